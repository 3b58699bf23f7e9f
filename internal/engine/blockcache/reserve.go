package blockcache

import "sync"

// reserveRegionBytes is the address space by which a PageReserve grows.
const reserveRegionBytes = 64 * hugePageSize

// PageReserve holds memory that has been written once, and that the kernel may reclaim at any time. On a virtual machine, the first
// write to a page is a fault of the host, which costs 20 times as much as clearing it. Linux allocates the page that was freed last,
// so a release just before an allocation avoids that fault. See journal/build-cost.md. It is safe for concurrent use.
type PageReserve struct {
	mutex   sync.Mutex
	regions []region
	// byteCount is the written prefix of regions, in whole huge pages.
	byteCount int64
}

// ResizeByOnePage adds or releases one huge page to approach targetBytes. It returns the change in bytes, which is 0 at the target.
func (r *PageReserve) ResizeByOnePage(targetBytes int64) (changeBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousBytes := r.byteCount
	if r.byteCount+hugePageSize <= targetBytes {
		r.addPageLocked()
	} else if r.byteCount > max(targetBytes, 0) {
		r.releasePageLocked()
	}
	return r.byteCount - previousBytes
}

// GetSize returns the bytes of the reserve, including those that the kernel has reclaimed.
func (r *PageReserve) GetSize() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byteCount
}

// Release frees byteCount bytes, rounded down to huge pages, or all that the reserve has.
func (r *PageReserve) Release(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ; byteCount >= hugePageSize && r.byteCount > 0; byteCount -= hugePageSize {
		r.releasePageLocked()
	}
}

// addPageLocked does nothing if the process is out of address space, or if the kernel could not reclaim the page.
func (r *PageReserve) addPageLocked() {
	if r.byteCount%reserveRegionBytes == 0 {
		added, err := reserveRegion(reserveRegionBytes, hugePageSize)
		if err != nil {
			return
		}
		added.setHugePages(true)
		r.regions = append(r.regions, added)
	}
	page := r.getNextPageLocked()
	populatePages(page)
	if r.byteCount += hugePageSize; markPagesReclaimable(page) != nil {
		r.releasePageLocked()
	}
}

func (r *PageReserve) releasePageLocked() {
	r.byteCount -= hugePageSize
	if freePages(r.getNextPageLocked()); r.byteCount%reserveRegionBytes == 0 {
		_ = r.regions[len(r.regions)-1].unmap() // A failure leaves only unused addresses.
		r.regions = r.regions[:len(r.regions)-1]
	}
}

func (r *PageReserve) getNextPageLocked() []byte {
	return r.regions[len(r.regions)-1].data[r.byteCount%reserveRegionBytes:][:hugePageSize]
}
