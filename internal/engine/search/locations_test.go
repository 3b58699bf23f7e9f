package search

import (
	"math/rand/v2"
	"testing"
)

func TestLocationTableHoldsLocationsOfAnySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	slots := []uint32{1, 2, maxPackedSlot, maxPackedSlot + 1, 1 << 20}
	documents := []uint32{0, 7, 1<<documentBits - 1, 1 << documentBits, 1 << 31}
	var table locationTable
	expected := map[Ordinal]documentLocation{}
	for range 10_000 {
		ordinal, next := Ordinal(random.IntN(200)), documentLocation{slots[random.IntN(len(slots))], documents[random.IntN(len(documents))]}
		if random.IntN(4) == 0 {
			next = documentLocation{}
		}
		table.setLocation(ordinal, next)
		expected[ordinal] = next
		ordinal = Ordinal(random.IntN(220))
		if actual, packed := table.getLocation(ordinal), table.packed.loadLocation(ordinal); actual != expected[ordinal] ||
			packed != actual && packed != (documentLocation{}) {
			t.Fatalf("ordinal %d is at %v, and at %v for a view, expected %v", ordinal, actual, packed, expected[ordinal])
		}
	}
}
