package pressure

import "golang.org/x/sys/unix"

// The runtime clears, and so touches, all of an allocation that starts on a page which it has used before.
const hugeHeapPieceBytes = 16 << 20

// AdviseHugeHeap allocates byteCount bytes, and advises huge pages for them. The runtime never unmaps its heap, so the
// advice outlasts the next garbage collection, which frees them.
func AdviseHugeHeap(byteCount int64) {
	pieces := make([][]byte, (byteCount+hugeHeapPieceBytes-1)/hugeHeapPieceBytes)
	for index := range pieces {
		pieces[index] = make([]byte, hugeHeapPieceBytes)
		_ = unix.Madvise(pieces[index], unix.MADV_HUGEPAGE) // A refusal leaves small pages.
	}
}
