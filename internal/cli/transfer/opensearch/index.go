package opensearch

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const maxPageHitCount = 1000

// Index is an index of a running cluster.
type Index struct {
	// URL is the cluster's. It may have a user and a password.
	URL *url.URL
	// Name may be an alias of one index.
	Name string
}

// Cursor is the position after a hit. Each shard is read in the order of its sequence numbers, which every write raises. So a
// cursor never expires, and a document that changes meanwhile moves ahead of it.
type Cursor struct {
	// IndexUUID is empty at the start.
	IndexUUID          string `json:"index_uuid"`
	Shard              int    `json:"shard"`
	NextSequenceNumber int64  `json:"next_sequence_number"`
}

// ReadHits calls visit with the JSON of each hit after cursor, until either fails.
func (x *Index) ReadHits(ctx context.Context, mapping Mapping, cursor Cursor, visit func(hit []byte, next Cursor) error) error {
	uuid, shardCount, err := x.readSettings(ctx)
	if err != nil {
		return err
	} else if cursor.IndexUUID != "" && cursor.IndexUUID != uuid {
		return fmt.Errorf("index %q has the UUID %s, but the checkpoint has %s; run without --resume to start again", x.Name, uuid, cursor.IndexUUID)
	} else if err := x.checkFieldsExist(ctx, mapping.ListDenyPaths()); err != nil {
		return err
	}
	for cursor.IndexUUID = uuid; cursor.Shard < shardCount; cursor = (Cursor{IndexUUID: uuid, Shard: cursor.Shard + 1}) {
		if err := x.readShard(ctx, cursor, visit); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) readSettings(ctx context.Context) (uuid string, shardCount int, _ error) {
	var indexes map[string]struct {
		Settings struct {
			UUID       string `json:"index.uuid"`
			ShardCount int    `json:"index.number_of_shards,string"`
		} `json:"settings"`
	}
	if err := x.callWithRetries(ctx, "_settings", url.Values{"flat_settings": {"true"}}, nil, &indexes); err != nil {
		return "", 0, err
	}
	for _, index := range indexes {
		uuid, shardCount = index.Settings.UUID, index.Settings.ShardCount
	}
	if len(indexes) != 1 || shardCount == 0 {
		return "", 0, fmt.Errorf("%q names %d indexes, expected one with shards; import each by itself, since their IDs can collide", x.Name, len(indexes))
	}
	return uuid, shardCount, nil
}

func (x *Index) checkFieldsExist(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	var capabilities struct {
		Fields map[string]jsontext.Value `json:"fields"`
	}
	err := x.callWithRetries(ctx, "_field_caps", url.Values{"fields": {strings.Join(paths, ",")}}, nil, &capabilities)
	for _, path := range paths {
		if err == nil && capabilities.Fields[path] == nil {
			return fmt.Errorf("index %q has no field %q for the deny list", x.Name, path)
		}
	}
	return err
}

func (x *Index) readShard(ctx context.Context, cursor Cursor, visit func(hit []byte, next Cursor) error) error {
	parameters := url.Values{"preference": {"_shards:" + strconv.Itoa(cursor.Shard)}, "allow_partial_search_results": {"false"}}
	for hitCount := maxPageHitCount; ; {
		var page struct {
			Hits struct {
				Hits []jsontext.Value `json:"hits"`
			} `json:"hits"`
		}
		request := map[string]any{"size": hitCount, "sort": "_seq_no", "search_after": []int64{cursor.NextSequenceNumber - 1}, "version": true, "track_total_hits": false}
		if err := x.callWithRetries(ctx, "_search", parameters, request, &page); errors.Is(err, errResponseTooLarge) && hitCount > 1 {
			hitCount = max(hitCount/10, 1)
			continue
		} else if err != nil || len(page.Hits.Hits) == 0 {
			return err
		}
		for _, hit := range page.Hits.Hits {
			var position struct {
				Sort []int64 `json:"sort"`
			}
			if json.Unmarshal(hit, &position, lenientStrings) != nil || len(position.Sort) != 1 || position.Sort[0] < cursor.NextSequenceNumber {
				return fmt.Errorf("a hit of shard %d has the sort values %v, expected one from %d", cursor.Shard, position.Sort, cursor.NextSequenceNumber)
			}
			cursor.NextSequenceNumber = position.Sort[0] + 1
			if err := visit(hit, cursor); err != nil {
				return err
			}
		}
	}
}
