package feed

import (
	"math/bits"
	"strconv"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

const maxShardCount = 1024

// parseShard returns the keys of shard I of N, written "I/N". The shards divide the organizations'
// hashes evenly, so an organization stays in one shard whatever its partitions are.
func parseShard(text string) (keyspace.Range, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	count, countErr := strconv.ParseUint(countText, 10, 64)
	if indexErr != nil || countErr != nil || index >= count || count > maxShardCount {
		return keyspace.Range{}, apierror.New(apierror.InvalidRequest, "shard is %.40q, expected I/N with 0 <= I < N <= %d", text, maxShardCount)
	}
	keys := keyspace.FullRange
	keys.First.OrgHash, _ = bits.Div64(index, 0, count)
	if index+1 < count {
		end, _ := bits.Div64(index+1, 0, count)
		keys.Last.OrgHash = end - 1
	}
	return keys, nil
}
