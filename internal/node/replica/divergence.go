package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const minRegisterDigestVersion = 2

var _ changelog.DigestingStateMachine = (*replica)(nil)

// extendDigest hashes values into the chain of all records and their results.
func (r *replica) extendDigest(batch *store.Batch, values ...uint64) {
	if batch.RecordVersion == 0 {
		return
	}
	encoded := make([]byte, 0, 32)
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	r.stored.Digest = xxh3.HashSeed(encoded, r.stored.Digest)
}

// digestRegisters extends the chain by the partition's contents at its first record of minRegisterDigestVersion or later.
// Records of version 0 are outside the chain, and their results can depend on the release that applied them.
func (r *replica) digestRegisters(batch *store.Batch) error {
	if r.stored.HasDigestedRegisters || batch.RecordVersion < minRegisterDigestVersion {
		return nil
	}
	if r.stored.HasDigestedRegisters = true; r.stored.Range == nil {
		return nil
	}
	var digests catalog.Digests
	var versions versionDigest
	keys, reader := keyspace.DecodeRange(r.stored.Range), r.registry.store.Reader
	err := errors.Join(
		reader.ScanMemberships(keys, func(membership store.Membership) {
			digests.AddMembership(membership)
			versions.addRegister(membership.Version, "member", membership.Org, membership.Group, membership.Principal)
		}),
		reader.ScanDocumentsInPlace(keys, func(document store.Document) error {
			if acl := digests.AddDocument(document); !document.IsLive() {
				digests.ACLs += acl
			}
			versions.addRegister(document.Version, "content", document.Org, document.ID)
			versions.addRegister(document.GetVisibleVersion(), "attributes", document.Org, document.ID)
			versions.addRegister(document.Acl.GetVersion(), "acl", document.Org, document.ID)
			return nil
		}))
	r.extendDigest(batch, uint64(digests.Documents), uint64(digests.ACLs), uint64(digests.Memberships), versions.sum)
	return err
}

// versionDigest sums the hashes of registers' versions, those of tombstones included.
type versionDigest struct{ sum uint64 }

// addRegister ignores version 0, since releases differ in whether they store a register that has only been reset.
func (d *versionDigest) addRegister(version int64, names ...string) {
	if version == 0 {
		return
	}
	hash := uint64(version)
	for _, name := range names {
		hash = xxh3.HashStringSeed(name, hash)
	}
	d.sum += hash
}

// needsRegisterDigest is false while the replica applies a record or a snapshot.
func (r *replica) needsRegisterDigest() bool {
	if !r.applyMutex.TryRLock() {
		return false
	}
	defer r.applyMutex.RUnlock()
	return r.state.Load() != nil && !r.stored.HasDigestedRegisters
}

// requestRegisterDigests appends an empty record to each partition that this node leads, and that has had none since the upgrade.
func (s *writeService) requestRegisterDigests() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, r := range s.getReplicas() {
		if ctx.Err() != nil || !r.needsRegisterDigest() {
			continue
		}
		// A follower refuses the record, and the next call repeats one that failed.
		_, _ = s.Append(ctx, &pb.AppendRequest{PartitionId: uint32(r.id)})
	}
}

// GetDigest implements changelog.DigestingStateMachine.
func (r *replica) GetDigest() (digest uint64, wasDiverged bool) {
	_, unlock := lockForLog(r, nil)
	defer unlock()
	wasDiverged, r.stored.IsDiverged = r.stored.IsDiverged, false
	return r.stored.Digest, wasDiverged
}

// SetDiverged implements changelog.DigestingStateMachine.
func (r *replica) SetDiverged(isDiverged bool) { r.isDiverged.Store(isDiverged) }
