package opensearch

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"time"
)

const (
	aliasName = "documents"
	// refreshInterval is the longest that keeps an edit visible within the 5 s that genswitch promises.
	refreshInterval = "4s"
	// reindexBatchSize makes bulk requests of about 7 MB.
	reindexBatchSize = 1000
)

// IndexConfig holds the settings in which the fastest configuration depends on the comparison.
type IndexConfig struct {
	ShardCount int
	// CopyCount includes the primary.
	CopyCount  int
	SliceCount int
	// IsSorted sorts each segment by organization, which makes queries faster and indexing slower.
	IsSorted bool
	// HasTermVectors enables the fast vector highlighter, which makes snippets faster and indexing slower.
	HasTermVectors bool
	// UsesSegmentReplication copies segments to the replicas instead of indexing on each.
	UsesSegmentReplication bool
	// ReindexesWithReplicas keeps the replicas during a reindex. Otherwise they recover afterwards.
	ReindexesWithReplicas bool
	// MergesAfterReindex merges each shard into one segment.
	MergesAfterReindex bool
	// UsesPlainAnalysis leaves only the tokenizer, lowercasing and the stemmer in the second index.
	UsesPlainAnalysis bool
	// UsesRequestCache caches the result of every search until the next refresh.
	UsesRequestCache bool
	// ExtraSettings are added to those of every index.
	ExtraSettings map[string]string
}

// buildAnalyzer returns the counterpart of the initial scheme's analyzer or of the benchmark scheme's.
func (c *IndexConfig) buildAnalyzer(isInitial bool) object {
	switch {
	case isInitial:
		return object{"tokenizer": "simple_words", "filter": []string{"lowercase"}}
	case c.UsesPlainAnalysis:
		return object{"tokenizer": "standard", "filter": []string{"lowercase", "stem_english"}}
	default:
		return object{"tokenizer": "standard", "filter": []string{"split_identifiers", "lowercase", "asciifolding", "cjk_bigram", "stem_english"}}
	}
}

func (c *IndexConfig) buildServingSettings() object {
	return object{"number_of_replicas": c.CopyCount - 1, "refresh_interval": refreshInterval, "translog.durability": "request"}
}

func (c *IndexConfig) buildReindexSettings() object {
	settings := object{"refresh_interval": -1, "translog.durability": "async"}
	if !c.ReindexesWithReplicas {
		settings["number_of_replicas"] = 0
	}
	return settings
}

func (c *IndexConfig) buildDefinition(isInitial bool) object {
	settings := object{
		"number_of_shards":              c.ShardCount,
		"translog.flush_threshold_size": "4gb",
		// A tombstone must outlive the reindex, which would otherwise restore the document.
		"gc_deletes": "1h",
		"analysis": object{
			"analyzer":  object{"default": c.buildAnalyzer(isInitial)},
			"tokenizer": object{"simple_words": object{"type": "char_group", "tokenize_on_chars": []string{"whitespace", "punctuation", "symbol"}}},
			"filter": object{
				"split_identifiers": object{"type": "word_delimiter_graph", "stem_english_possessive": false},
				"stem_english":      object{"type": "stemmer", "language": "porter2"},
			},
		},
	}
	maps.Copy(settings, c.buildServingSettings())
	if !isInitial {
		maps.Copy(settings, c.buildReindexSettings())
	}
	if c.IsSorted {
		settings["sort.field"] = "org"
	}
	if c.UsesSegmentReplication {
		settings["replication.type"] = "SEGMENT"
	}
	for name, value := range c.ExtraSettings {
		settings[name] = value
	}
	keyword, body := object{"type": "keyword", "doc_values": false}, object{"type": "text"}
	if c.HasTermVectors {
		body["term_vector"] = "with_positions_offsets"
	}
	return object{"settings": settings, "mappings": object{
		"dynamic":  "strict",
		"_routing": object{"required": true},
		"properties": object{
			"org":     object{"type": "keyword", "doc_values": c.IsSorted},
			"version": object{"type": "long", "index": false, "doc_values": false},
			"title":   object{"type": "text"},
			"body":    body,
			"allow":   keyword,
			"deny":    keyword,
			// These are the attributes of the workload.
			"attributes": object{"properties": object{"status": keyword, "tags": keyword, "updated": object{"type": "long"}}},
		},
	}}
}

func (g *Gateway) createIndex(ctx context.Context, name string, isInitial bool) error {
	if err := g.rest.call(ctx, http.MethodPut, "/"+name, g.config.buildDefinition(isInitial), nil); err != nil {
		return err
	}
	return g.waitUntilAllocated(ctx, name)
}

func (g *Gateway) waitUntilAllocated(ctx context.Context, name string) error {
	return g.rest.call(ctx, http.MethodGet, "/_cluster/health/"+name+"?wait_for_status=green&timeout=30m", nil, nil)
}

func (g *Gateway) refreshIndex(ctx context.Context, name string) error {
	return g.rest.call(ctx, http.MethodPost, "/"+name+"/_refresh", nil, nil)
}

// waitUntilSegmentsCopied returns once each replica has been seen level with its primary. With
// segment replication, a refresh does not wait for the replicas, from which a reindex may read.
func (g *Gateway) waitUntilSegmentsCopied(ctx context.Context, name string) error {
	type replicaKey struct{ shard, node string }
	levelReplicas := map[replicaKey]bool{}
	for isWaiting := g.config.UsesSegmentReplication; isWaiting; {
		time.Sleep(pollInterval)
		// A shard that has never had a segment has no row.
		var rows []map[string]string
		if err := g.rest.call(ctx, http.MethodGet, "/_cat/segment_replication/"+name+"?format=json", nil, &rows); err != nil {
			return err
		}
		isWaiting = false
		for _, row := range rows {
			key := replicaKey{row["shardId"], row["target_node"]}
			levelReplicas[key] = levelReplicas[key] || row["checkpoints_behind"] == "0"
			isWaiting = isWaiting || !levelReplicas[key]
		}
	}
	return nil
}

// copyDocuments reindexes source into destination, which must be receiving every write already.
// External versions make the newer of a copy and a live write win.
func (g *Gateway) copyDocuments(ctx context.Context, source, destination string) error {
	if err := g.refreshIndex(ctx, source); err != nil {
		return err
	}
	if err := g.waitUntilSegmentsCopied(ctx, source); err != nil {
		return err
	}
	var response struct{ Failures []json.RawMessage }
	err := g.rest.call(ctx, http.MethodPost, fmt.Sprint("/_reindex?slices=", g.config.SliceCount), object{
		"conflicts": "proceed",
		"source":    object{"index": source, "size": reindexBatchSize},
		"dest":      object{"index": destination, "version_type": "external"},
	}, &response)
	if err == nil && len(response.Failures) > 0 {
		return fmt.Errorf("reindex: %d failures, the first: %.600s", len(response.Failures), response.Failures[0])
	}
	return err
}

// prepareForServing makes a reindexed index durable, searchable and fully replicated.
func (g *Gateway) prepareForServing(ctx context.Context, name string) error {
	// After a flush, a new replica copies files instead of replaying the translog.
	operations := []string{"_flush"}
	if g.config.MergesAfterReindex {
		operations = append(operations, "_forcemerge?max_num_segments=1")
	}
	for _, operation := range operations {
		if err := g.rest.call(ctx, http.MethodPost, "/"+name+"/"+operation, nil, nil); err != nil {
			return err
		}
	}
	if err := g.rest.call(ctx, http.MethodPut, "/"+name+"/_settings", g.config.buildServingSettings(), nil); err != nil {
		return err
	}
	if err := g.waitUntilAllocated(ctx, name); err != nil {
		return err
	}
	return g.refreshIndex(ctx, name)
}

// moveAlias atomically points the alias at the index with a name, and at no other.
func (g *Gateway) moveAlias(ctx context.Context, previousName, name string) error {
	actions := []object{{"add": object{"index": name, "alias": aliasName}}}
	if previousName != "" {
		actions = append(actions, object{"remove": object{"index": previousName, "alias": aliasName}})
	}
	return g.rest.call(ctx, http.MethodPost, "/_aliases", object{"actions": actions}, nil)
}

// CheckDocumentCounts compares each index with the documents whose writes were acknowledged. It
// allows for those whose last write failed. No write may be in flight.
func (g *Gateway) CheckDocumentCounts(ctx context.Context) error {
	minCount, maxCount := g.state.countDocuments()
	for _, generation := range g.listGenerations() {
		var response struct{ Count int }
		if err := g.refreshIndex(ctx, generation.Name); err != nil {
			return err
		}
		if err := g.rest.call(ctx, http.MethodGet, "/"+generation.Name+"/_count?preference=_primary", nil, &response); err != nil {
			return err
		}
		if response.Count < minCount || response.Count > maxCount {
			return fmt.Errorf("index %s has %d documents, expected %d to %d", generation.Name, response.Count, minCount, maxCount)
		}
	}
	return nil
}
