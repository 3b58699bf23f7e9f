package opensearch

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	// maxRefreshInterval is the longest that an import waits for.
	maxRefreshInterval = time.Minute
	// refreshDuration is the time that a scheduled refresh is allowed to take.
	refreshDuration = 5 * time.Second
)

// Index is an index of a running cluster.
type Index struct {
	// URL is the cluster's. It may have a user and a password.
	URL *url.URL
	// Name may be an alias of one index. Every request uses it, so that the alias's filter applies.
	Name string
	// ReportWait is called before a wait for the index's next refresh.
	ReportWait func(time.Duration)
}

// Cursor is the position after a hit. Each shard is read in the order of its sequence numbers, which every write raises. So a
// cursor never expires, and a document that changes meanwhile moves ahead of it.
type Cursor struct {
	// IndexUUID is empty at the start.
	IndexUUID          string `json:"index_uuid"`
	Shard              int    `json:"shard"`
	NextSequenceNumber int64  `json:"next_sequence_number"`
	// LastIDs are the hits that have been read at NextSequenceNumber-1. A shrunk index has a number once for each original shard.
	LastIDs []string `json:"last_ids,omitempty"`
}

type indexSettings struct {
	concreteName    string
	UUID            string `json:"index.uuid"`
	ShardCount      int    `json:"index.number_of_shards,string"`
	MaxResultWindow int    `json:"index.max_result_window,string"`
	RefreshInterval string `json:"index.refresh_interval"`
	ReplicationType string `json:"index.replication.type"`
	SearchPipeline  string `json:"index.search.default_pipeline"`
}

// ReadHits calls visit with the JSON of each hit after cursor, until either fails. It passes the mapping that converts the hits of this index.
func (x *Index) ReadHits(ctx context.Context, mapping Mapping, cursor Cursor, visit func(resolved Mapping, hit []byte, next Cursor) error) error {
	settings, err := x.readSettings(ctx)
	if err != nil {
		return err
	} else if cursor.IndexUUID != "" && cursor.IndexUUID != settings.UUID {
		return fmt.Errorf("index %q has the UUID %s, but the checkpoint has %s; run without --resume to start again", x.Name, settings.UUID, cursor.IndexUUID)
	}
	reader := shardReader{Index: x, settings: settings, visit: visit}
	if err := x.refreshShards(ctx, settings); err != nil {
		return err
	} else if reader.mapping, err = x.resolveDenyPaths(ctx, mapping); err != nil {
		return err
	}
	for cursor.IndexUUID = settings.UUID; cursor.Shard < settings.ShardCount; cursor = (Cursor{IndexUUID: settings.UUID, Shard: cursor.Shard + 1}) {
		if err := reader.readShard(ctx, cursor); err != nil {
			return err
		}
		// The empty page that has ended the shard names no index.
		if current, err := x.readSettings(ctx); err != nil {
			return err
		} else if current.UUID != settings.UUID {
			return x.newReplacedError(current.concreteName)
		}
	}
	return nil
}

func (x *Index) newReplacedError(concreteName string) error {
	return fmt.Errorf("%q was replaced by the index %q during the import; run without --resume to start again", x.Name, concreteName)
}

func (x *Index) readSettings(ctx context.Context) (settings indexSettings, _ error) {
	var indexes map[string]struct {
		Settings indexSettings `json:"settings"`
	}
	if err := x.callWithRetries(ctx, http.MethodGet, "_settings", url.Values{"flat_settings": {"true"}}, nil, &indexes); err != nil {
		return settings, err
	}
	for name, index := range indexes {
		settings = index.Settings
		settings.concreteName = name
	}
	if len(indexes) != 1 || settings.ShardCount == 0 {
		return settings, fmt.Errorf("%q names %d indexes, expected one with shards; import each by itself, since their IDs can collide", x.Name, len(indexes))
	}
	// To bypass the pipeline could import documents that its filter hides.
	if pipeline := settings.SearchPipeline; pipeline != "" && pipeline != "_none" {
		return settings, fmt.Errorf("index %q has the default search pipeline %q, which can omit hits and change their fields; "+
			"set index.search.default_pipeline to _none for the import, and put any filter of the pipeline in an alias", x.Name, pipeline)
	}
	return settings, nil
}

// refreshShards makes every acknowledged write searchable. A user who may only read has to wait for that.
func (x *Index) refreshShards(ctx context.Context, settings indexSettings) error {
	var response struct {
		Shards struct {
			FailedCount int `json:"failed"`
		} `json:"_shards"`
	}
	err := x.callWithRetries(ctx, http.MethodPost, "_refresh", nil, nil, &response)
	if response.Shards.FailedCount > 0 {
		return fmt.Errorf("the refresh of index %q failed on %d shards", x.Name, response.Shards.FailedCount)
	} else if !hasStatus(err, http.StatusForbidden, "") {
		return err
	}
	// The settings of an index omit the cluster's default, which can be any interval.
	interval, parseErr := time.ParseDuration(settings.RefreshInterval)
	if parseErr != nil || interval <= 0 || interval > maxRefreshInterval {
		return fmt.Errorf("%w; the import could miss recent writes, so its user needs the permission indices:admin/refresh*, "+
			"or the index its own refresh_interval of at most %s; it has %s", err, maxRefreshInterval, cmp.Or(settings.RefreshInterval, "none"))
	}
	x.ReportWait(interval + refreshDuration)
	ctxtime.TrySleep(ctx, interval+refreshDuration)
	return ctx.Err()
}
