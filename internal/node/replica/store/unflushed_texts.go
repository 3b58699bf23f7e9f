package store

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// removeUnflushedTexts frees the texts that the previous process appended after its last flush, and that the replay of the log
// appends again. It scans the whole text table, so a disk with space for both copies leaves them to the first collection.
// It must precede every change of that table: only the state that pebble.Open has loaded is durable.
func (s *Store) removeUnflushedTexts(ctx context.Context) error {
	if usage, err := diskspace.Measure(s.config.FS, s.config.Directory); err == nil && usage.GetBuildBytes() == 0 {
		sizes := map[textfile.Number]int64{}
		err := s.scanLocations(ctx, getRangeSpan(tableTexts, keyspace.FullRange), func(_ []byte, location textfile.Location) error {
			sizes[location.File] = max(sizes[location.File], int64(location.Offset)+int64(location.Length))
			return nil
		})
		if err != nil {
			return err
		}
		return s.texts.TruncateFiles(sizes)
	}
	return nil
}
