package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

func TestShardsCoverEveryKeyOnce(t *testing.T) {
	for _, count := range []int{1, 2, 3, 7, maxShardCount} {
		var shards []keyspace.Range
		for index := range count {
			keys, err := parseShard(fmt.Sprintf("%d/%d", index, count))
			require.NoError(t, err)
			shards = append(shards, keys)
		}
		if !keyspace.FullRange.IsCoveredBy(shards) {
			t.Errorf("%d shards have a gap or an overlap", count)
		}
	}
	for _, text := range []string{"", "1", "0/0", "2/2", "-1/2", "0/1025", "a/b"} {
		if _, err := parseShard(text); err == nil {
			t.Errorf("shard %q is accepted", text)
		}
	}
}
