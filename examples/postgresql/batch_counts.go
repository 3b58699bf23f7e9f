package main

import (
	"math"
	"slices"
	"sync"
)

// backfillOwner differs from the hash of every organization.
const backfillOwner int64 = math.MaxInt64

// batchCounts counts the batches that one queue has in flight. The owner of a batch is backfillOwner, or else
// the hash of its last organization, whose backlog has filled it if any has.
type batchCounts struct {
	mutex   sync.Mutex
	byOwner map[int64]int
}

func (c *batchCounts) addCount(owner int64, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byOwner[owner] += delta; c.byOwner[owner] == 0 {
		delete(c.byOwner, owner)
	}
}

// getClaimLimits excludes each owner that holds as many slots as are free. So one owner gets
// at most half of them, and several leave some to the next.
func (c *batchCounts) getClaimLimits(slotCount int) claimLimits {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	freeSlotCount, limits := slotCount, claimLimits{allowsBackfill: true}
	for _, count := range c.byOwner {
		freeSlotCount -= count
	}
	for owner, count := range c.byOwner {
		if owner == backfillOwner {
			limits.allowsBackfill = count < freeSlotCount
		} else if count >= freeSlotCount {
			limits.excludedOrgHashes = append(limits.excludedOrgHashes, owner)
		}
	}
	slices.Sort(limits.excludedOrgHashes)
	return limits
}
