package store

import (
	"context"
	"errors"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/textfile"
)

// textGaps is the garbage that a scrub overwrites in place, because it cannot copy the live texts: the disk is full, or one is unreadable.
type textGaps map[textfile.Number][]textfile.Location

// findTextGaps returns the garbage of the files up to lastFile. Only snapshots from before its return can refer to it.
func (s *Store) findTextGaps(ctx context.Context, lastFile textfile.Number) (textGaps, error) {
	s.urgentCollectionCount.Add(1)
	defer s.urgentCollectionCount.Add(-1)
	s.collectMutex.Lock()
	defer s.collectMutex.Unlock()
	usages, err := s.measureFiles(ctx)
	if err != nil {
		return nil, err
	}
	live := map[textfile.Number][]textfile.Location{}
	for _, usage := range usages {
		// A file that cannot be sealed has been deleted.
		if usage.Number <= lastFile && usage.liveBytes < usage.RecordBytes && s.texts.SealFile(usage.Number) == nil {
			live[usage.Number] = nil
		}
	}
	err = s.scanLocations(ctx, getRangeSpan(tableTexts, keyspace.FullRange), func(_ []byte, location textfile.Location) error {
		if locations, isSelected := live[location.File]; isSelected {
			live[location.File] = append(locations, location)
		}
		return nil
	})
	// The sweeps and relocations that left the gaps must survive a crash before the gaps are overwritten.
	if err := errors.Join(err, s.texts.Sync(), s.db.FlushUnlessCanceled(ctx)); err != nil {
		return nil, err
	}
	gaps := textGaps{}
	for _, file := range s.texts.ListFiles() {
		if locations, isSelected := live[file.Number]; isSelected {
			gaps[file.Number] = file.FindGaps(locations)
		}
	}
	return gaps, nil
}

func (s *Store) overwriteTextGaps(ctx context.Context, gaps textGaps) error {
	for number, fileGaps := range gaps {
		if err := errors.Join(s.texts.OverwriteGaps(number, fileGaps), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// GetTableBytes returns a recent size of the tables and memtables, all of which a scrub writes. It never blocks.
func (s *Store) GetTableBytes() uint64 { return s.tableBytes.Load() }
