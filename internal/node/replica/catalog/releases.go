package catalog

import (
	"hash/maphash"
	"maps"
	"slices"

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
	// A floor at the present would be after every router's token.
	if len(r.byHash) >= maxRecordedReleases {
		r.floor = slices.Sorted(maps.Values(r.byHash))[maxRecordedReleases/2-1]
		maps.DeleteFunc(r.byHash, func(_ uint64, released keyspace.Timestamp) bool { return released <= r.floor })
	} else if r.byHash == nil {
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
