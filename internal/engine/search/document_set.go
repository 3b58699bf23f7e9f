package search

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/bitmap"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// documentSet is a bitmap of the documents of one segment, or of ordinals.
type documentSet = bitmap.Set

func resetSlice[Slice ~[]T, T any](values Slice, length int) Slice {
	return append(values[:0], make(Slice, length)...)
}

// extendSlice returns values with at least the given length, and keeps what its capacity holds.
func extendSlice[T any](values []T, length int) []T {
	length = max(length, len(values))
	return slices.Grow(values, length-len(values))[:length]
}

// intersectLevels removes the documents that lack a dense term.
func intersectLevels(d documentSet, levels segment.Levels) {
	for i, word := range d {
		if word != 0 {
			d[i] &= levels.GetPresence(i)
		}
	}
}
