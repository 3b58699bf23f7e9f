package store

import "github.com/cockroachdb/pebble/v2"

// commitBatch is the only way to commit a batch, because it keeps s.documentRows and s.detachedACLOrgs consistent with Pebble.
// It does not sync.
func (s *Store) commitBatch(batch *pebble.Batch) error {
	// Pebble takes the contents of a large batch away. Nothing reads the rows early, since only their writer uses the cache.
	err := s.recordWrites(batch)
	if err == nil {
		err = s.db.CommitBatch(batch)
	}
	if err != nil {
		s.documentRows.removeAllRows()
	}
	return err
}

func (s *Store) recordWrites(batch *pebble.Batch) error {
	for reader := batch.Reader(); ; {
		switch kind, key, value, hasEntry, err := reader.Next(); {
		case !hasEntry:
			return err
		case kind == pebble.InternalKeyKindRangeDelete:
			s.documentRows.removeAllRows()
		case key[0] == tableDocuments:
			s.documentRows.setRow(key, value)
		case key[0] == tableACLs:
			s.detachedACLOrgs.Store(decodeKeyPrefix(key).OrgHash, nil)
		}
	}
}
