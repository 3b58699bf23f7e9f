package workload

import (
	"strconv"
	"testing"

	"github.com/genswitch/genswitch/internal/history"
)

func TestDocumentIDsOfDifferentOrgsDoNotCollide(t *testing.T) {
	seen := map[uint64]bool{}
	for org := range history.OrgIndex(12) {
		for index := 100_000; index < 130_000; index++ {
			hash := hashDocumentID(org, "t-"+strconv.Itoa(index))
			if seen[hash] {
				t.Fatalf("document %d of organization %d has the hash of an earlier one", index, org)
			}
			seen[hash] = true
		}
	}
}
