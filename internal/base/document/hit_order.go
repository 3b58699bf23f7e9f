package document

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// CompareHits defines the order of a page.
func CompareHits(left, right *pb.Hit) int {
	if len(left.SortKey) > 0 {
		return cmp.Or(bytes.Compare(left.SortKey, right.SortKey), strings.Compare(left.Id, right.Id))
	}
	if left.Score != right.Score {
		return cmp.Compare(right.Score, left.Score)
	}
	return strings.Compare(left.Id, right.Id)
}

// MeasureSortKeys returns the total size of the sort keys of hits.
func MeasureSortKeys(hits []*pb.Hit) (byteCount int) {
	for _, hit := range hits {
		byteCount += len(hit.SortKey)
	}
	return byteCount
}
