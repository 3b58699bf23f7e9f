// Package bitmap has a set of small integers whose words the caller may read and write, and reuse without allocation.
package bitmap

import (
	"math"
	"math/bits"
	"slices"
)

// Set has a bit for each index, such as the documents of a segment or the positions of a text.
type Set []uint64

// ResetEmpty makes s an empty set of bitCount bits.
func (s *Set) ResetEmpty(bitCount int) {
	*s = append((*s)[:0], make(Set, (bitCount+63)/64)...)
}

// ResetFull makes s the set of all indexes below bitCount.
func (s *Set) ResetFull(bitCount int) {
	s.ResetEmpty(bitCount)
	for i := range *s {
		(*s)[i] = math.MaxUint64 >> max(64*(i+1)-bitCount, 0)
	}
}

func (s *Set) CopyFrom(other Set) { *s = append((*s)[:0], other...) }

func (s Set) AddBit(index uint32)    { s[index/64] |= 1 << (index % 64) }
func (s Set) RemoveBit(index uint32) { s[index/64] &^= 1 << (index % 64) }
func (s Set) FlipBit(index uint32)   { s[index/64] ^= 1 << (index % 64) }

// GetBit returns 1 if s has index, and otherwise 0.
func (s Set) GetBit(index uint32) int { return int(s[index/64] >> (index % 64) & 1) }

// LoadWord returns the 64 bits from firstBit on. Those outside s are 0.
func (s Set) LoadWord(firstBit int) (word uint64) {
	index, shift := firstBit>>6, uint(firstBit&63)
	if uint(index) < uint(len(s)) {
		word = s[index] >> shift
	}
	if uint(index+1) < uint(len(s)) {
		word |= s[index+1] << (64 - shift)
	}
	return word
}

func (s Set) IsEmpty() bool {
	return !slices.ContainsFunc(s, func(word uint64) bool { return word != 0 })
}

func (s Set) CountBits() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s Set) RemoveAll(other Set) {
	for i, word := range other {
		s[i] &^= word
	}
}

func (s Set) RetainAll(other Set) {
	for i, word := range other {
		s[i] &= word
	}
}

// AddShifted adds each element of other plus shift, as far as the words of s reach.
func (s Set) AddShifted(other Set, shift int) {
	for i := range s {
		s[i] |= other.LoadWord(64*i - shift)
	}
}

func (s Set) ListBits(yield func(uint32) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// FindNext returns the first index of s from start on, or a number above all.
func (s Set) FindNext(start uint32) uint32 {
	for ; int(start/64) < len(s); start = start&^63 + 64 {
		if word := s[start/64] >> (start % 64); word != 0 {
			return start + uint32(bits.TrailingZeros64(word))
		}
	}
	return start
}
