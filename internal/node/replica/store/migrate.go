package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/legacy"
)

const (
	formatVersion = 5
	// Versions below minDetachedACLFormatVersion embed every ACL.
	minDetachedACLFormatVersion = 4
	// minFormatVersion is that of release 0.1.0.
	minFormatVersion = 2
)

// upgradeFormat brings the store to formatVersion. It can be repeated after a crash.
func (s *Store) upgradeFormat() error {
	if err := s.raiseFormatVersion(); err != nil {
		return err
	}
	// This follows the new version, so that no earlier release opens a store with detached ACLs.
	isPending, err := s.readValue([]byte{tableUpgrade}, func([]byte) error { return nil })
	if !isPending || err != nil {
		return err
	}
	if err := s.detachACLs(keyspace.FullRange); err != nil {
		return err
	}
	// Earlier versions left deleted data in files, such as that of a replica which 0.1.0 had moved away.
	s.garbage.sweepMutex.Lock()
	defer s.garbage.sweepMutex.Unlock()
	batch := s.db.NewBatch()
	if err = errors.Join(s.requestScrub(batch), batch.Delete([]byte{tableUpgrade}, nil)); err == nil {
		err = s.commitBatch(batch)
	}
	return errors.Join(err, batch.Close())
}

func (s *Store) raiseFormatVersion() error {
	var version byte
	_, err := s.readValue([]byte{tableFormat}, func(value []byte) error {
		if len(value) != 1 || value[0] < minFormatVersion || value[0] > formatVersion {
			return fmt.Errorf("format version is %x, expected %02x to %02x", value, minFormatVersion, formatVersion)
		}
		version = value[0]
		return nil
	})
	if version == formatVersion || err != nil {
		return err
	}
	if version == minFormatVersion {
		if err := s.upgradePartitions(); err != nil {
			return err
		}
	}
	if version != 0 && version < minDetachedACLFormatVersion {
		if err := s.db.Set([]byte{tableUpgrade}, nil, pebble.NoSync); err != nil {
			return err
		}
	}
	return s.db.Set([]byte{tableFormat}, []byte{formatVersion}, pebble.NoSync)
}

func (s *Store) upgradePartitions() error {
	return s.ScanPartitions(func(id keyspace.PartitionID, state *pb.StoredPartition) error {
		batch := s.NewBatch(id)
		err := batch.upgradePartition(state)
		if err == nil {
			err = batch.Commit(state)
		}
		return errors.Join(err, batch.Close())
	})
}

// upgradePartition converts a partition of format version 2, which lists its erasures in its state and
// has repair counts only in the reset table.
func (b *Batch) upgradePartition(state *pb.StoredPartition) (err error) {
	keys := keyspace.DecodeRange(state.Range)
	b.Ancestors = state.Ancestors
	for _, erasure := range state.Erasures {
		erased := keyspace.GetOrgRange(erasure.Org)
		erased.First.DocumentHash, erased.Last.DocumentHash = keys.GetDocumentHashes(erased.First.OrgHash)
		err = errors.Join(err, b.addErasure(erasure.Org, erased.Encode(), keyspace.Timestamp(erasure.Timestamp)))
	}
	state.Erasures = nil
	return errors.Join(err, b.store.scanSpan(getRangeSpan(tableResets, keys), b.upgradeRepairedRegister))
}

func (b *Batch) upgradeRepairedRegister(resetKey, value []byte) error {
	reset, timestamp, err := decodeReset(resetKey, value)
	if err != nil {
		return err
	}
	history := legacy.NewUnmarkedHistory(reset.Version, timestamp)
	if reset.Kind == pb.OperationKind_OPERATION_KIND_RESET_MEMBER {
		membership, err := b.GetMembership(reset.Org, reset.Id, reset.Principal)
		if membership.History = history; membership.Version == 0 {
			membership.Timestamp, membership.Removed = timestamp, true
		}
		return errors.Join(err, setMessage(b.batch, membership.encodeKey(), membership.StoredMembership))
	}
	document, err := b.readDocument(reset.Org, reset.Id)
	if reset.Kind == pb.OperationKind_OPERATION_KIND_RESET_ACL {
		document.AclHistory, document.AclTimestamp = history, cmp.Or(document.AclTimestamp, timestamp)
	} else {
		document.ContentHistory, document.ContentTimestamp = history, cmp.Or(document.ContentTimestamp, timestamp)
	}
	return errors.Join(err, setMessage(b.batch, document.encodeKey(), document.StoredDocument))
}
