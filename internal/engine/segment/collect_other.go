//go:build !amd64

package segment

func (w *postingsWriter) collectFields(positions []uint32) uint32 {
	return w.collectFieldsPortable(positions)
}

func prefetchElements(_, _ []uint32) {}
