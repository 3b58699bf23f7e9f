package keyspace

import (
	"math"
	"testing"
)

func TestIsCoveredByRejectsGapsAndOverlaps(t *testing.T) {
	org := Range{Key{5, 0}, Key{5, math.MaxUint64}}
	left, right := Range{Key{1, 0}, Key{5, 9}}, Range{Key{5, 10}, Key{7, 0}}
	for name, testCase := range map[string]struct {
		parts    []Range
		expected bool
	}{
		"one part":     {[]Range{FullRange}, true},
		"two parts":    {[]Range{left, right}, true},
		"no part":      {nil, false},
		"missing tail": {[]Range{left}, false},
		"missing head": {[]Range{right}, false},
		"gap":          {[]Range{left, {Key{5, 11}, right.Last}}, false},
		"overlap":      {[]Range{left, {Key{5, 9}, right.Last}}, false},
		"wraparound":   {[]Range{FullRange, FullRange}, false},
	} {
		if actual := org.IsCoveredBy(testCase.parts); actual != testCase.expected {
			t.Errorf("%s: IsCoveredBy = %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestPositionStringsSortInPositionOrder(t *testing.T) {
	positions := []Position{{}, {0, 1}, {9, 300}, {10, 2}, {1 << 62, 1}}
	for i, position := range positions {
		if parsed, err := ParsePosition(position.String()); err != nil || parsed != position {
			t.Errorf("ParsePosition(%s) = %v, %v", position, parsed, err)
		}
		if i > 0 && (positions[i-1].String() >= position.String() || positions[i-1].Compare(position) >= 0) {
			t.Errorf("%s does not sort before %s", positions[i-1], position)
		}
	}
	if _, err := ParsePosition("00"); err == nil {
		t.Error("ParsePosition accepted a short string")
	}
}

func TestHashNameIsStable(t *testing.T) {
	const expected = 0x2d06800538d394c2 // XXH3-64 of the empty string.
	if actual := HashName(""); actual != expected {
		t.Errorf("HashName = %#x, expected %#x", actual, uint64(expected))
	}
}
