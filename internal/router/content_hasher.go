package router

import (
	"bytes"
	"cmp"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/genswitch/genswitch/internal/base/document"
)

// maxPartialLineBytes bounds the buffers above filteredBodyBytes of all of a router's contentHashers together.
const maxPartialLineBytes = 64 << 20

type lineHash struct {
	lineNumber  int
	contentHash uint64
}

// contentHasher hashes the content of each line of a stream, and keeps only one line at a time.
type contentHasher struct {
	memory        *semaphore.Weighted
	reservedBytes int64
	partialLine   []byte
	// isTruncated means that memory has had no capacity for the current line.
	isTruncated bool
	// hasPermissionChange is set at the end of the first line that is no edit.
	hasPermissionChange bool
	lineCount           int
	hashes              []lineHash
}

func (h *contentHasher) extendLine(part []byte) {
	if neededBytes := len(h.partialLine) + len(part); neededBytes > cap(h.partialLine) && !h.isTruncated {
		capacity := max(neededBytes, 2*cap(h.partialLine), filteredBodyBytes)
		if capacity > filteredBodyBytes {
			if h.isTruncated = !h.memory.TryAcquire(int64(capacity) - h.reservedBytes); h.isTruncated {
				h.releaseBuffer()
				return
			}
			h.reservedBytes = int64(capacity)
		}
		h.partialLine = append(make([]byte, 0, capacity), h.partialLine...)
	}
	if !h.isTruncated {
		h.partialLine = append(h.partialLine, part...)
	}
}

func (h *contentHasher) endLine() {
	if h.lineCount++; !h.isTruncated && len(h.partialLine) >= minLineBytes {
		line := bytes.TrimPrefix(h.partialLine, byteOrderMark)
		h.hashes = append(h.hashes, lineHash{h.lineCount, document.HashEditJSON(line)})
		h.hasPermissionChange = h.hasPermissionChange || summarizeLine(line[:min(len(line), peekBytes)]).isPermissionChange()
	}
	if h.partialLine, h.isTruncated = h.partialLine[:0], false; h.reservedBytes > 0 {
		h.releaseBuffer()
	}
}

func (h *contentHasher) releaseBuffer() {
	h.memory.Release(h.reservedBytes)
	h.partialLine, h.reservedBytes = nil, 0
}

func (h *contentHasher) getHash(lineNumber int) uint64 {
	index, isFound := slices.BinarySearchFunc(h.hashes, lineNumber, func(hash lineHash, number int) int { return cmp.Compare(hash.lineNumber, number) })
	if !isFound {
		return document.UnreadContentHash
	}
	return h.hashes[index].contentHash
}
