package analysis

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// These tests compare the kernels that the processor selects with the portable ones.

func TestClassifyBlocksEqualsPortable(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 1)), make([]byte, 8*blockBytes)
	for range 500 {
		for i := range text {
			text[i] = byte(random.IntN(256))
		}
		cutter, actual := newPieceCutter(generateScheme(random).Analyzer), make([]blockMasks, random.IntN(9))
		expected := slices.Clone(actual)
		cutter.classifyBlocks(text, actual)
		cutter.classifyBlocksPortable(text, expected)
		for i, masks := range actual {
			actual[i].letterJoiners &^= masks.letters & masks.digits
			actual[i].digitJoiners &^= masks.letters & masks.digits
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("text=%q: masks=%x, expected %x", text, actual, expected)
		}
	}
}

func TestListBitIndexesEqualsPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		masks := make([]uint64, random.IntN(5))
		for i := range masks {
			masks[i] = []uint64{0, ^uint64(0), random.Uint64(), random.Uint64() & random.Uint64()}[random.IntN(4)]
		}
		actual, expected := make([]uint32, len(masks)*blockBytes), make([]uint32, len(masks)*blockBytes)
		actual, expected = actual[:listBitIndexes(masks, actual, 7)], expected[:listBitIndexesPortable(masks, expected, 7)]
		if !slices.Equal(actual, expected) {
			t.Fatalf("masks=%x: indexes=%v, expected %v", masks, actual, expected)
		}
	}
}

func TestListIndexesWithBitEqualsPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 2000 {
		values, bit := make([]TermID, 100), TermID(1)<<random.IntN(32)
		for i := range values {
			values[i] = TermID(random.Uint32())
		}
		values = values[:random.IntN(70)]
		actual, expected := make([]uint32, len(values)+kernelSlack), make([]uint32, len(values))
		actual, expected = actual[:listIndexesWithBit(values, actual, bit)], expected[:listIndexesWithBitPortable(values, expected, bit)]
		if !slices.Equal(actual, expected) {
			t.Fatalf("values=%x, bit=%x: indexes=%v, expected %v", values, bit, actual, expected)
		}
	}
}

func TestProbeBucketsEqualsPortable(t *testing.T) {
	random, table, w := rand.New(rand.NewPCG(3, 3)), newKeyTable(), window{offset: 1000}
	values := map[string]TermID{}
	for i := range 20_000 {
		w.starts = append(w.starts, w.offset+uint32(len(w.text)))
		for range 1 + random.IntN(inlineKeyBytes+3) {
			w.text = append(w.text, "a\x00\xff"[random.IntN(3)])
		}
		w.ends = append(w.ends, w.offset+uint32(len(w.text)))
		key := table.encodeKey(w.getPiece(i))
		if value, empty := table.getValue(w.getPiece(i), key); value == absentValue && i%2 == 0 {
			table.addKey(w.getPiece(i), key, empty, TermID(i))
			values[string(w.getPiece(i))] = TermID(i)
		}
	}
	w.text = append(w.text, windowPadding...)
	w.probeTable(&table)
	expected, foundCount := make([]TermID, len(w.values)), 0
	table.probeBucketsPortable(w.text, w.offset, w.starts, w.ends, expected, w.keys)
	for i, actual := range w.values {
		if value, exists := values[string(w.getPiece(i))]; actual != expected[i] || actual != absentValue && (!exists || actual != value) {
			t.Fatalf("key=%q: value=%d, portable value=%d, expected %d", w.getPiece(i), actual, expected[i], value)
		} else if actual != absentValue {
			foundCount++
		}
	}
	if foundCount < len(values) {
		t.Errorf("foundCount=%d, expected at least %d", foundCount, len(values))
	}
}
