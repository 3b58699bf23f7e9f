package catalog

import (
	"hash/maphash"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

const maxRecordedReleases = 1024

// nameReleases has the last position at which each principal lost its ID. Its earlier grants cannot be found from then on.
// The zero value has none.
type nameReleases struct {
	// byHash lacks those at or before floor.
	byHash map[uint64]keyspace.Timestamp
	floor  keyspace.Timestamp
}

func (r *nameReleases) recordRelease(name []byte, timestamp keyspace.Timestamp) {
	if len(r.byHash) >= maxRecordedReleases {
		r.byHash, r.floor = nil, timestamp
	}
	if r.byHash == nil {
		r.byHash = map[uint64]keyspace.Timestamp{}
	}
	r.byHash[maphash.Bytes(hashSeed, name)] = timestamp
}

// findLastRelease returns a position at or after the last release of each of names.
func (r *nameReleases) findLastRelease(names []string) keyspace.Timestamp {
	timestamp := r.floor
	for _, name := range names {
		timestamp = max(timestamp, r.byHash[maphash.String(hashSeed, name)])
	}
	return timestamp
}
