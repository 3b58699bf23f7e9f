package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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
		if err := converter.convertHit(&next); err != nil {
			next.setInvalid(err)
		}
		return sendRecord(next)
	})
}

// checkDenyPaths reads the input files until some hit has had a value at each path of the deny list, and then rewinds them.
func (m *importer) checkDenyPaths(ctx context.Context) error {
	paths := m.options.Mapping.ListDenyPaths()
	if len(paths) == 0 || m.options.Index != nil {
		return nil
	} else if m.hasPipe() {
		return errors.New("a --field for deny is checked before the first write, which a pipe does not allow; save the hits to a file")
	}
	for next, err := range m.iterateRecords() {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		} else if paths = slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(next.hitPaths, path) }); len(paths) == 0 {
			break
		}
	}
	if len(paths) > 0 {
		return fmt.Errorf("no hit has a value at %q for the deny list; correct or remove that --field", paths[0])
	}
	m.inputByteCount.Store(0)
	for _, input := range m.inputs {
		if _, err := input.seeker.Seek(input.startOffset, io.SeekStart); err != nil {
			return input.wrapError(err)
		}
	}
	return nil
}

func (s *ImportSummary) countHitPath(path string, count int64) {
	if s.HitPathCounts == nil {
		s.HitPathCounts = map[string]int64{}
	}
	if s.HitPathCounts[path] > 0 || len(s.HitPathCounts) < opensearch.MaxPathCount {
		s.HitPathCounts[path] += count
	}
}
