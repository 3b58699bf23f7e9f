package replica

import (
	"math"

	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// DefaultResultCacheBytes is the usual value of Config.ResultCacheBytes.
	DefaultResultCacheBytes = 32 << 20
	// cacheEntryOverheadBytes approximates the heap of an entry beyond its encoded size.
	cacheEntryOverheadBytes = 1024
)

// cacheKey holds everything that a fresh answer depends on. The revision is read after the barrier,
// so no write and no switch has to invalidate anything.
type cacheKey struct {
	catalogNumber uint64
	generationID  uint64
	revision      keyspace.Timestamp
	// request includes the user or the principals.
	request string
}

// resultCache holds fresh responses, which must not be modified.
type resultCache = otter.Cache[cacheKey, *pb.SearchResponse]

// newResultCache returns nil if maxBytes is 0.
func newResultCache(maxBytes uint64) *resultCache {
	if maxBytes == 0 {
		return nil
	}
	return otter.Must(&otter.Options[cacheKey, *pb.SearchResponse]{
		MaximumWeight: maxBytes,
		Weigher: func(key cacheKey, response *pb.SearchResponse) uint32 {
			return uint32(min(uint64(len(key.request)+response.SizeVT()+cacheEntryOverheadBytes), math.MaxUint32))
		},
	})
}

func buildCacheKey(current *state, generationID uint64, view *catalog.View, request *pb.SearchRequest) (cacheKey, error) {
	encoded, err := request.MarshalVT()
	return cacheKey{current.catalogNumber, generationID, view.Revision, string(encoded)}, err
}
