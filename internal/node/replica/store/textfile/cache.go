package textfile

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LimitCachedBytes evicts from the page cache, once each, the synced files beyond the newest maxBytes.
// Writes leave a file in large folios, and the read of one record keeps a whole folio cached. Later
// reads cache only their own pages. It must not be called concurrently.
func (s *Set) LimitCachedBytes(maxBytes int64) (evictedBytes int64) {
	files := s.getFiles()
	slices.SortFunc(files, func(a, b *file) int { return cmp.Compare(b.number, a.number) })
	for _, f := range files {
		size := f.size.Load()
		// A file below fileBytes may still be appended to, and the kernel keeps pages that are not written yet.
		if maxBytes -= size; maxBytes >= 0 || f.isEvicted || size < s.fileBytes || f.syncedSize.Load() < size {
			continue
		}
		f.isEvicted, evictedBytes = true, evictedBytes+size
		// Advice cannot affect correctness, so its errors are ignored.
		_ = f.useHandle(func(handle vfs.File) error {
			vfs.RandomReadsOption.Apply(handle)
			return evictPages(handle)
		})
	}
	return evictedBytes
}
