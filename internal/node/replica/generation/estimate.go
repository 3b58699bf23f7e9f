package generation

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/sharing"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/build"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// An estimate indexes about maxSampledBytes, in minSampleCount to maxSampleCount samples for each new index.
	maxSampledBytes         = 64 << 20
	maxDiskOnlySampledBytes = 32 << 20
	minSampleCount          = 8
	// A creation waits for the slowest node's estimate. So that of disk space ends after firstSampledBytes, if the index fits firstSampleMargin times.
	firstSampledBytes = 4 << 20
	firstSampleMargin = 1.5
	maxSampleCount    = 512
	// defaultDiskSampleTimeout leaves time for the rest of a creation.
	defaultDiskSampleTimeout = 3 * time.Second
	// These are a node's CPU times beside its workers: to copy, verify and write the files, and to plan, attach and audit the documents.
	nodeSecondsPerIndexByte = 4e-9
	nodeSecondsPerDocument  = 2e-6
	// contentionFactor is the CPU time of work on busy cores, over that of a sample. journal/build-estimate.md has the errors.
	contentionFactor = 1.2
	// minBuildCores is what a build gets on a saturated node.
	minBuildCores = 0.25
	// The load is measured for loadMeasurementDuration, before the samples add to it.
	loadMeasurementDuration = time.Second
)

// sampledOrg is an organization's part of one partition.
type sampledOrg struct {
	org  *catalog.Org
	view *catalog.View
}

// sampledIndex is a node's part of an index that a build would create.
type sampledIndex struct {
	scheme []byte
	orgs   []sampledOrg
	size   catalog.Size
}

// sample is one segment that a worker has built for an estimate. cost is that of its texts.
type sample struct{ cost, indexBytes, cpuSeconds float64 }

// EstimateBuild indexes samples of catalogs, and predicts this node's part of a build that replicaCount replicas share.
func (x *Indexer) EstimateBuild(ctx context.Context, request *pb.EstimateBuildRequest, catalogs []*catalog.Catalog, replicaCount int,
) (*pb.NodeEstimate, error) {
	indexes, total, err := listNewIndexes(cmp.Or(request.Generation, &pb.Generation{Scheme: request.Scheme}), catalogs)
	if err != nil || len(indexes) == 0 {
		return &pb.NodeEstimate{}, err
	}
	if !request.IsDiskOnly {
		return x.sampleBuild(ctx, indexes, total, replicaCount, maxSampledBytes, measureCoreLoad(ctx, loadMeasurementDuration))
	}
	ctx, cancel := context.WithTimeout(ctx, x.diskSampleTimeout)
	defer cancel()
	estimate, err := x.sampleBuild(ctx, indexes, total, replicaCount, firstSampledBytes, coreLoad{})
	if err == nil && firstSampleMargin*float64(estimate.DiskBytes) > float64(x.Pressure.GetState().Space.GetBuildBytes()) {
		estimate, err = x.sampleBuild(ctx, indexes, total, replicaCount, maxDiskOnlySampledBytes, coreLoad{})
	}
	if err != nil {
		x.Logger.Warn("a sample failed or timed out, so the size of the index is assumed", "error", err)
		return &pb.NodeEstimate{TextBytes: uint64(total.TextBytes), DiskBytes: sharing.AssumeIndexBytes(uint64(total.TextBytes))}, nil
	}
	return estimate, nil
}

// sampleBuild is EstimateBuild for indexes of size total, from about sampledBytes of their text.
func (x *Indexer) sampleBuild(ctx context.Context, indexes []sampledIndex, total catalog.Size, replicaCount int, sampledBytes float64, load coreLoad,
) (_ *pb.NodeEstimate, err error) {
	totalCost := build.GetTotalCost(total)
	workerCount := min(max(x.Pressure.GetWorkerLimit(), 1), getScanWorkerCount(totalCost/int64(replicaCount), builder.GetCoreShare()))
	var diskBytes, secondsPerWorker float64
	for _, index := range indexes {
		var samples []sample
		cost := float64(build.GetTotalCost(index.size))
		queueErr := x.scheduler.runJob(ctx, job{class: overdueClass, run: func() {
			samples, err = x.buildSamples(ctx, index, min(cost, sampledBytes*cost/float64(totalCost)), sampledBytes/minSampleCount)
		}})
		if err = cmp.Or(queueErr, err); err != nil {
			return nil, err
		}
		for _, built := range samples {
			diskBytes += cost * built.indexBytes / built.cost / float64(len(samples))
		}
		secondsPerWorker += extrapolateSeconds(samples, cost/float64(replicaCount*workerCount))
	}
	cpuSeconds := contentionFactor * (secondsPerWorker*float64(workerCount) + diskBytes*nodeSecondsPerIndexByte + float64(total.DocumentCount)*nodeSecondsPerDocument)
	return &pb.NodeEstimate{
		TextBytes: uint64(total.TextBytes), DiskBytes: uint64(diskBytes), MemoryBytes: uint64(int64(workerCount) * pressure.GetWorkerBytes()),
		Seconds:    max(secondsPerWorker, cpuSeconds/max(float64(pressure.GetCoreCount())-load.processCores, minBuildCores)),
		CpuSeconds: cpuSeconds, CoreSet: load.coreSet, IdleCores: load.idleCores,
	}, nil
}

// listNewIndexes returns the indexes of planned that it does not share and that have documents in catalogs, and their total size.
func listNewIndexes(planned *pb.Generation, catalogs []*catalog.Catalog) (indexes []sampledIndex, total catalog.Size, _ error) {
	layout, err := sharing.ParseLayout(planned)
	if err != nil {
		return nil, total, err
	}
	for position := range layout.Uses {
		indexes = append(indexes, sampledIndex{scheme: layout.EncodeIndexScheme(position)})
	}
	for _, documents := range catalogs {
		for _, org := range documents.GetOrgs() {
			if position, view := layout.FindUse(org.Name), org.GetView(); layout.Uses[position].Id == planned.Id {
				indexes[position].orgs = append(indexes[position].orgs, sampledOrg{org, view})
				indexes[position].size.Add(view.Size)
				total.Add(view.Size)
			}
		}
	}
	return slices.DeleteFunc(indexes, func(index sampledIndex) bool { return index.size.DocumentCount == 0 }), total, nil
}

// extrapolateSeconds returns the CPU time of a new worker for cost. Beyond samples it continues at the rate of their second half,
// since the first fills its caches.
func extrapolateSeconds(samples []sample, cost float64) (seconds float64) {
	var warm sample
	for i, built := range samples {
		seconds, cost = seconds+built.cpuSeconds*min(cost/built.cost, 1), max(cost-built.cost, 0)
		if i >= len(samples)/2 {
			warm.cost, warm.cpuSeconds = warm.cost+built.cost, warm.cpuSeconds+built.cpuSeconds
		}
	}
	return seconds + cost*warm.cpuSeconds/max(warm.cost, 1)
}

// buildSamples chooses organizations, and first documents, in proportion to their cost, so each sample stands for an equal share of source.
func (x *Indexer) buildSamples(ctx context.Context, source sampledIndex, maxTotalCost, maxSampleCost float64) (samples []sample, _ error) {
	orgs, totalCost := source.orgs, build.GetTotalCost(source.size)
	worker, err := builder.StartWorker(builder.LowPriority)
	if err != nil {
		return nil, err
	}
	defer worker.Stop()
	slices.SortFunc(orgs, func(a, b sampledOrg) int { return cmp.Compare(a.view.Size.TextBytes, b.view.Size.TextBytes) })
	ends, end := make([]int64, len(orgs)), int64(0)
	for i, listed := range orgs {
		end += build.GetTotalCost(listed.view.Size)
		ends[i] = end
	}
	for i, sampledCost := 0, 0.0; i < maxSampleCount && sampledCost < maxTotalCost; i++ {
		// Multiples of the golden ratio cover the range evenly for any number of samples.
		_, fraction := math.Modf(float64(i+1) * math.Phi)
		offset := int64(fraction * float64(totalCost))
		index, _ := slices.BinarySearch(ends, offset+1)
		chosen := orgs[index]
		built, err := x.buildSample(ctx, worker, source.scheme, chosen, maxSampleCost, findOrdinalByCost(chosen.view, ends[index]-offset-1))
		if err != nil {
			return nil, err
		}
		if built.cost > 0 {
			samples, sampledCost = append(samples, built), sampledCost+built.cost
		}
	}
	return samples, nil
}

// findOrdinalByCost returns the first ordinal at which the summed cost of the documents of view exceeds offset.
func findOrdinalByCost(view *catalog.View, offset int64) catalog.Ordinal {
	for ordinal := range view.GetOrdinalCount() {
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 {
			if offset -= build.GetCost(entry); offset < 0 {
				return ordinal
			}
		}
	}
	return 0
}

// buildSample indexes consecutive documents of source, from the ordinal start on.
func (x *Indexer) buildSample(ctx context.Context, worker *builder.Worker, scheme []byte, source sampledOrg, maxCost float64, start catalog.Ordinal,
) (built sample, _ error) {
	startSeconds, count := worker.GetCPUSeconds(), source.view.GetOrdinalCount()
	entries, err := worker.BuildSegments(ctx, scheme, func(addText func(string, builder.Text) error) error {
		for i := catalog.Ordinal(0); i < count && built.cost < maxCost; i++ {
			entry := source.view.GetDocument((start + i) % count).Entry
			if entry.TextTimestamp == 0 {
				continue
			}
			err := source.org.ReadText(x.Store, source.view.GetTextKey(entry), func(id, text []byte) error {
				built.cost += float64(build.GetCost(entry))
				return addText(source.org.Name, builder.Text{ID: string(id), Timestamp: uint64(entry.TextTimestamp), Encoded: text})
			})
			if err != nil && !errors.Is(err, store.ErrTextNotFound) {
				return err
			}
		}
		return nil
	})
	for _, entry := range entries {
		built.indexBytes += float64(entry.Segment.GetSize())
	}
	built.cpuSeconds = worker.GetCPUSeconds() - startSeconds
	return built, err
}
