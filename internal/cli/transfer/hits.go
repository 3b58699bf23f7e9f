package transfer

import (
	"context"
	"errors"

	"github.com/genswitch/genswitch/internal/cli/transfer/opensearch"
)

// hitSourceField marks a line as a hit of OpenSearch.
const hitSourceField = "_source"

// convertHit is convertLine for a hit.
func (s *ndjsonSource) convertHit(result *record) error {
	document, paths, err := s.options.Mapping.ConvertHit(result.text)
	if err != nil {
		s.identifyInvalidLine(document, result)
		return err
	}
	result.hitPaths = paths
	return s.convertLine(document, result)
}

// readIndex passes the records of the hits after resumed to sendRecord. A record's line number counts the hits.
func (m *importer) readIndex(ctx context.Context, resumed checkpoint, sendRecord func(record) error) error {
	options := m.options.SourceOptions
	converter := ndjsonSource{options: &options, lineNumber: resumed.Summary.RecordCount}
	return m.options.Index.ReadHits(ctx, m.options.Mapping, resumed.IndexCursor, func(mapping opensearch.Mapping, hit []byte, cursor opensearch.Cursor) error {
		options.Mapping = mapping
		converter.lineNumber++
		next := record{lineNumber: converter.lineNumber, text: hit, indexCursor: cursor}
		if err := converter.convertHit(&next); errors.Is(err, opensearch.ErrMissingSelector) {
			return err
		} else if err != nil {
			next.setInvalid(err)
		}
		return sendRecord(next)
	})
}

func (s *ImportSummary) countHitPath(path string, count int64) {
	if s.HitPathCounts == nil {
		s.HitPathCounts = map[string]int64{}
	}
	if s.HitPathCounts[path] > 0 || len(s.HitPathCounts) < opensearch.MaxPathCount {
		s.HitPathCounts[path] += count
	}
}
