package generation

import (
	"slices"
	"testing"
)

func TestEmptiestFilesAreRewrittenUntilFewBytesAreDead(t *testing.T) {
	const fileBytes = 100 << 20
	for name, c := range map[string]struct {
		livePercentages, expectedIndexes []int
		rewriteBytes                     int
	}{
		"few dead bytes in all": {[]int{100, 100, 100, 100, 60}, nil, 10 * fileBytes},
		"many dead bytes":       {[]int{80, 55, 100, 60}, []int{1, 3}, 10 * fileBytes},
		"limit of one pass":     {[]int{80, 55, 100, 60}, []int{1}, 1},
		"no rewrite":            {[]int{10, 0}, []int{1}, 0},
	} {
		var usages []fileUsage
		for _, percentage := range c.livePercentages {
			usages = append(usages, fileUsage{new(storedFile), fileBytes, fileBytes / 100 * percentage})
		}
		var actual []int
		for _, file := range selectFiles(usages, c.rewriteBytes) {
			actual = append(actual, slices.IndexFunc(usages, func(usage fileUsage) bool { return usage.file == file }))
		}
		if !slices.Equal(actual, c.expectedIndexes) {
			t.Errorf("%s: selected files %v, expected %v", name, actual, c.expectedIndexes)
		}
	}
}
