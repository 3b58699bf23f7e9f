package generation

import "github.com/genswitch/genswitch/internal/node/replica/catalog"

// A search would wait about a millisecond for the round of minAheadEditCount edits, which is worth the wake-up of a thread.
const minAheadEditCount = 4

// IndexAheadOfSearches follows edits of org that were committed together. If org has been searched since the last such edits,
// their round starts now. The next search would run the same round, and so delay itself and all that arrive meanwhile.
func (ix *Index) IndexAheadOfSearches(org *catalog.Org) {
	ix.mutex.RLock()
	o := ix.orgIndexes[org]
	ix.mutex.RUnlock()
	if o == nil {
		return
	}
	o.scheduleMutex.Lock()
	defer o.scheduleMutex.Unlock()
	if o.batch.editCount >= minAheadEditCount && o.load.deferredBytes == 0 && o.edits.isSearched.Swap(false) {
		go o.runRoundForQuery()
	}
}
