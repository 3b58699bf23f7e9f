package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowCacheReturnsTheLastWriteOrNothing(t *testing.T) {
	cache, expected, random := newRowCache(4*maxCachedRowBytes), map[string][]byte{}, rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte { return fmt.Append(nil, "key", random.IntN(1+random.IntN(300))) }
	var hitCount int
	for step := range 50_000 {
		key, value := drawKey(), bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(15)))
		cache.setRow(key, value)
		if expected[string(key)] = value; step%1000 == 0 {
			cache.removeAllRows()
			clear(expected)
		}
		key = drawKey()
		if actual := cache.getRow(key); actual != nil {
			require.Equal(t, expected[string(key)], actual, "step %d", step)
			hitCount++
		}
	}
	require.Greater(t, hitCount, 5000)
}
