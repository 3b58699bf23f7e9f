package multisource

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

var errSourceDown = errors.New("the source is down")

type fakeSource struct {
	itemDuration time.Duration
	// hasItem is nil for a source that has all items.
	hasItem func(int) bool
	isDown  bool
}

type fetchResult struct {
	itemCounts []int
	missing    []int
	duration   time.Duration
	err        error
}

// fetchItems fetches 1,000 items in batches of 10, and fails the test if one arrives twice.
func fetchItems(t *testing.T, sources ...fakeSource) (result fetchResult) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var mutex sync.Mutex
		start, isReceived := time.Now(), map[int]bool{}
		result.itemCounts = make([]int, len(sources))
		download := Download[int, int]{BatchBytes: 10, GetSize: func(int) int64 { return 1 }}
		for i := range 1000 {
			download.Items = append(download.Items, i)
		}
		download.Sources = slices.Clone(download.Items[:len(sources)])
		download.FetchBatch = func(ctx context.Context, index int, items []int) ([]int, error) {
			source := sources[index]
			if source.isDown {
				return items, errSourceDown
			}
			return slices.DeleteFunc(slices.Clone(items), func(item int) bool {
				if source.hasItem != nil && !source.hasItem(item) || !ctxtime.TrySleep(ctx, source.itemDuration) {
					return false
				}
				mutex.Lock()
				defer mutex.Unlock()
				if isReceived[item] {
					t.Errorf("item %d has arrived twice", item)
				}
				isReceived[item] = true
				result.itemCounts[index]++
				return true
			}), ctx.Err()
		}
		result.missing, result.err = download.FetchAll(t.Context())
		result.duration = time.Since(start)
		require.Len(t, isReceived, 1000-len(result.missing))
	})
	return result
}

func TestSourcesSendInProportionToTheirRates(t *testing.T) {
	result := fetchItems(t, fakeSource{itemDuration: 10 * time.Millisecond}, fakeSource{itemDuration: 10 * time.Millisecond}, fakeSource{itemDuration: 50 * time.Millisecond})
	require.NoError(t, result.err)
	require.Empty(t, result.missing)
	require.InDelta(t, 1000/11, result.itemCounts[2], 20)
	require.Less(t, result.duration, 2700*time.Millisecond)
}

func TestSilentSourceDelaysOnlyBriefly(t *testing.T) {
	result := fetchItems(t, fakeSource{itemDuration: time.Hour}, fakeSource{itemDuration: time.Millisecond}, fakeSource{isDown: true})
	require.NoError(t, result.err)
	require.Equal(t, []int{0, 1000, 0}, result.itemCounts)
	require.Less(t, result.duration, time.Second)
}

func TestSlowSourceStillSendsWhatOnlyItHas(t *testing.T) {
	result := fetchItems(t, fakeSource{itemDuration: 2 * time.Second}, fakeSource{itemDuration: time.Millisecond, hasItem: func(item int) bool { return item%100 != 0 }})
	require.NoError(t, result.err)
	require.Empty(t, result.missing)
	require.Less(t, result.itemCounts[0], 20)
}

func TestItemsThatNoSourceSuppliesAreReturnedWithTheErrors(t *testing.T) {
	result := fetchItems(t, fakeSource{isDown: true}, fakeSource{hasItem: func(item int) bool { return item != 7 }})
	require.Equal(t, []int{7}, result.missing)
	require.ErrorIs(t, result.err, errSourceDown)
}
