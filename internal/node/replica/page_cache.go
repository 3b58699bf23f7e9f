package replica

import "github.com/prometheus/procfs"

// logAndRegisterShare is the part of the page cache that is left to the log and the store's registers.
const logAndRegisterShare = 0.1

// limitCachedTexts gives the page cache to the indexes first. Otherwise the kernel keeps the texts, and
// evicts a generation while it is built (journal/large-fixes.md). It ignores a container's memory limit.
func (s *Service) limitCachedTexts() {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if memory, err := filesystem.Meminfo(); err == nil && memory.MemAvailable != nil {
		availableBytes := float64(*memory.MemAvailable << 10)
		s.store.LimitCachedTexts(int64((1-logAndRegisterShare)*availableBytes) - s.indexer.GetFileBytes())
	}
}
