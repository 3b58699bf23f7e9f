package opensearch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const maxPageHitCount = 1000

// object is a part of a request's JSON.
type object = map[string]any

type shardReader struct {
	*Index
	settings indexSettings
	mapping  Mapping
	visit    func(resolved Mapping, hit []byte, next Cursor) error
}

// hitPosition locates a hit. Only one with an explanation has NodeID.
type hitPosition struct {
	Index  string  `json:"_index"`
	ID     string  `json:"_id"`
	NodeID string  `json:"_node"`
	Sort   []int64 `json:"sort"`
}

// readShard stays on the copy of the shard that has answered first. Copies refresh at different times, so one can
// lack a changed document at its old sequence number while another still lacks it at the new one.
func (r *shardReader) readShard(ctx context.Context, cursor Cursor) error {
	hitCount, nodeID := min(cmp.Or(r.settings.MaxResultWindow, maxPageHitCount), maxPageHitCount), ""
	for {
		hits, err := r.readPage(ctx, cursor, hitCount, nodeID)
		switch {
		case errors.Is(err, errResponseTooLarge) && hitCount > 1:
			hitCount = max(hitCount/10, 1)
		case nodeID != "" && hasStatus(err, http.StatusBadRequest, "no data nodes with criteria"):
			// After a refresh, every other copy has what the lost one has shown.
			if err := r.refreshShards(ctx, r.settings); err != nil {
				return err
			}
			nodeID = ""
		case err != nil || len(hits) == 0:
			return err
		}
		for _, hit := range hits {
			var position hitPosition
			if err := json.Unmarshal(hit, &position, lenientStrings); err != nil {
				return fmt.Errorf("a hit of shard %d: %w", cursor.Shard, err)
			} else if position.Index != r.settings.concreteName {
				return r.newReplacedError(position.Index)
			} else if nodeID = cmp.Or(nodeID, position.NodeID); nodeID == "" {
				return fmt.Errorf("hit %q of shard %d has no _node", position.ID, cursor.Shard)
			} else if err := cursor.advancePast(position); err != nil {
				return err
			} else if err := r.visit(r.mapping, hit, cursor); err != nil {
				return err
			}
		}
	}
}

func (c *Cursor) advancePast(position hitPosition) error {
	switch {
	case len(position.Sort) == 1 && position.Sort[0] >= c.NextSequenceNumber:
		c.NextSequenceNumber, c.LastIDs = position.Sort[0]+1, []string{position.ID}
	case len(position.Sort) == 1 && position.Sort[0] == c.NextSequenceNumber-1 && !slices.Contains(c.LastIDs, position.ID):
		c.LastIDs = append(c.LastIDs, position.ID)
	default:
		return fmt.Errorf("hit %q of shard %d has the sort values %v, expected one from %d", position.ID, c.Shard, position.Sort, c.NextSequenceNumber)
	}
	return nil
}

// readPage lets OpenSearch choose the copy if nodeID is empty.
func (r *shardReader) readPage(ctx context.Context, cursor Cursor, hitCount int, nodeID string) ([]jsontext.Value, error) {
	preference := fmt.Sprint("_shards:", cursor.Shard)
	if nodeID != "" {
		preference += "|_only_nodes:" + nodeID
	} else if r.settings.ReplicationType == "SEGMENT" {
		// Its replicas receive a refresh only later.
		preference += "|_primary"
	}
	lastNumber := cursor.NextSequenceNumber - 1
	alreadyRead := object{"bool": object{"filter": []object{{"term": object{"_seq_no": lastNumber}}, {"ids": object{"values": cursor.LastIDs}}}}}
	request := object{
		"size": hitCount, "sort": "_seq_no", "search_after": []int64{lastNumber - 1}, "version": true, "track_total_hits": false, "explain": nodeID == "",
		"query": object{"bool": object{"filter": object{"match_all": object{}}, "must_not": alreadyRead}}, "docvalue_fields": r.mapping.ListDenyPaths(),
	}
	var page struct {
		Hits struct {
			Hits []jsontext.Value `json:"hits"`
		} `json:"hits"`
	}
	// A filter makes OpenSearch encode each _source again. Otherwise the response has its stored bytes, with comments and in any encoding.
	parameters := url.Values{"preference": {preference}, "filter_path": {"hits.hits"}, "allow_partial_search_results": {"false"}}
	if err := r.callWithRetries(ctx, http.MethodPost, "_search", parameters, request, &page); err != nil {
		return nil, err
	}
	return page.Hits.Hits, nil
}
