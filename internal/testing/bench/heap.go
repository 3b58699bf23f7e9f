package bench

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/google/pprof/profile"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const otherPackage = "other"

var internalPackagePattern = regexp.MustCompile(`/genswitch/internal/(?:\w+/)*(\w+)\.`)

// measureLiveHeap returns the bytes that survive a garbage collection in all of nodes, by the
// innermost package of this module on the allocating stack. The runtime samples one allocation in
// every 512 KiB, so a figure of 100 MB has a standard error of 7%, and one of 10 GB of 0.7%.
func measureLiveHeap(ctx context.Context, nodes []*localcluster.Process) (map[string]int64, error) {
	liveBytes := map[string]int64{}
	for _, node := range nodes {
		heap, err := fetchHeapProfile(ctx, node.ProfileAddress)
		if err != nil {
			return nil, fmt.Errorf("read the heap profile of %s: %w", node.Name, err)
		}
		column, err := heap.SampleIndexByName("inuse_space")
		if err != nil {
			return nil, err
		}
		for _, sample := range heap.Sample {
			liveBytes[findAllocatingPackage(sample)] += sample.Value[column]
		}
	}
	maps.DeleteFunc(liveBytes, func(_ string, byteCount int64) bool { return byteCount == 0 })
	return liveBytes, nil
}

func fetchHeapProfile(ctx context.Context, address string) (*profile.Profile, error) {
	encoded, err := fetchURL(ctx, "http://"+address+"/debug/pprof/heap?gc=1")
	if err != nil {
		return nil, err
	}
	return profile.ParseData(encoded)
}

func findAllocatingPackage(sample *profile.Sample) string {
	for _, location := range sample.Location {
		for _, line := range location.Line {
			if match := internalPackagePattern.FindStringSubmatch(line.Function.Name); match != nil {
				return match[1]
			}
		}
	}
	return otherPackage
}

// formatLiveHeap lists the largest packages, the rest and the total.
func formatLiveHeap(liveBytes map[string]int64, documentReplicaCount int) string {
	const listedCount = 7
	if len(liveBytes) == 0 {
		return ""
	}
	formatRow := func(name string, byteCount int64) string {
		return fmt.Sprintf("%s\t%s\t%.1f\n", name, formatMegabytes(byteCount), float64(byteCount)/float64(documentReplicaCount))
	}
	text := "Live heap after the main job\tAll nodes\tBytes per document replica\n"
	var listedBytes, totalBytes int64
	for rank, name := range slices.SortedFunc(maps.Keys(liveBytes), func(a, b string) int { return int(liveBytes[b] - liveBytes[a]) }) {
		totalBytes += liveBytes[name]
		if rank < listedCount && name != otherPackage {
			listedBytes += liveBytes[name]
			text += formatRow(name, liveBytes[name])
		}
	}
	return text + formatRow(otherPackage, totalBytes-listedBytes) + formatRow("Total", totalBytes)
}
