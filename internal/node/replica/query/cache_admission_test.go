package query

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheWithoutHitsAdmitsOnlyRepeatedRequests(t *testing.T) {
	cache := newAnswerCache(DefaultCacheBytes)
	for i := range 2 * maxInsertionCredit {
		key := cacheKey{request: strconv.Itoa(i)}
		isRepeated, isInserted := cache.recordRequest(key)
		require.Equal(t, [2]bool{false, i < maxInsertionCredit}, [2]bool{isRepeated, isInserted}, "first request %d", i)
		isRepeated, isInserted = cache.recordRequest(key)
		require.True(t, isRepeated && isInserted, "second request %d", i)
	}
}
