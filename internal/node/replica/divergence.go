package replica

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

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

// GetDigest implements changelog.DigestingStateMachine.
func (r *replica) GetDigest() (digest uint64, wasDiverged bool) {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	wasDiverged, r.stored.IsDiverged = r.stored.IsDiverged, false
	return r.stored.Digest, wasDiverged
}

// SetDiverged implements changelog.DigestingStateMachine.
func (r *replica) SetDiverged(isDiverged bool) { r.isDiverged.Store(isDiverged) }
