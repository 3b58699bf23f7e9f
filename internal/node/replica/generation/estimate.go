package generation

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	// An estimate indexes samples of up to maxSampleBytes, until it has maxSampledBytes, maxSampleCount or as much as the node holds.
	maxSampleBytes  = 8 << 20
	maxSampledBytes = 64 << 20
	maxSampleCount  = 512
	// storeSecondsPerIndexByte is a replica's CPU time to copy, verify and write a file (journal/faster-rebuild.md).
	storeSecondsPerIndexByte = 4e-9
	// minBuildCores is what a build gets on a saturated node.
	minBuildCores = 0.25
	// The load of requests is measured for loadMeasurementDuration, before the samples add to it.
	loadMeasurementDuration = 500 * time.Millisecond
)

// sampledOrg is an organization's part of one partition.
type sampledOrg struct {
	org  *catalog.Org
	view *catalog.View
}

// sample is one segment that a worker has built for an estimate. cost is that of its texts.
type sample struct{ cost, indexBytes, seconds float64 }

// EstimateBuild indexes samples of catalogs under scheme, and predicts this node's part of a build that replicaCount replicas share.
func (x *Indexer) EstimateBuild(ctx context.Context, scheme []byte, catalogs []*catalog.Catalog, replicaCount int) (*pb.NodeEstimate, error) {
	var orgs []sampledOrg
	var total catalog.Size
	for _, documents := range catalogs {
		for _, org := range documents.GetOrgs() {
			orgs = append(orgs, sampledOrg{org, org.GetView()})
			total.Add(orgs[len(orgs)-1].view.Size)
		}
	}
	totalCost := getTotalCost(total)
	if totalCost == 0 {
		return &pb.NodeEstimate{}, nil
	}
	var samples []sample
	var err error
	servingCores := measureProcessCores(ctx)
	queueErr := x.scheduler.runJob(ctx, job{class: overdueClass, run: func() { samples, err = x.buildSamples(ctx, scheme, orgs, totalCost) }})
	if err = cmp.Or(queueErr, err); err != nil {
		return nil, err
	}

	var diskBytes, workerSeconds float64
	for _, built := range samples {
		diskBytes += float64(totalCost) * built.indexBytes / built.cost / float64(len(samples))
	}
	// The first samples fill the worker's caches.
	warm := samples[len(samples)/2:]
	for _, built := range warm {
		workerSeconds += float64(totalCost) / float64(replicaCount) * built.seconds / built.cost / float64(len(warm))
	}
	workerCount := min(max(x.Pressure.GetWorkerLimit(), 1), getScanWorkerCount(totalCost/int64(replicaCount)))
	freeCores := max(float64(pressure.GetCoreCount())-servingCores, minBuildCores)
	return &pb.NodeEstimate{
		TextBytes: uint64(total.TextBytes), DiskBytes: uint64(diskBytes), MemoryBytes: uint64(int64(workerCount) * pressure.GetWorkerBytes()),
		Seconds: max(workerSeconds/float64(workerCount), (workerSeconds+diskBytes*storeSecondsPerIndexByte)/freeCores),
	}, nil
}

func measureProcessCores(ctx context.Context) float64 {
	start, startSeconds := time.Now(), getProcessCPUSeconds()
	ctxtime.TrySleep(ctx, loadMeasurementDuration)
	return (getProcessCPUSeconds() - startSeconds) / time.Since(start).Seconds()
}

func getProcessCPUSeconds() float64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// buildSamples chooses organizations in proportion to their cost, so each sample stands for an equal share of totalCost.
func (x *Indexer) buildSamples(ctx context.Context, scheme []byte, orgs []sampledOrg, totalCost int64) (samples []sample, _ error) {
	worker, err := builder.StartWorker(builder.LowPriority)
	if err != nil {
		return nil, err
	}
	defer worker.Stop()
	slices.SortFunc(orgs, func(a, b sampledOrg) int { return cmp.Compare(a.view.Size.TextBytes, b.view.Size.TextBytes) })
	ends, end := make([]int64, len(orgs)), int64(0)
	for i, listed := range orgs {
		end += getTotalCost(listed.view.Size)
		ends[i] = end
	}
	for i, sampledCost := 0, 0.0; i < maxSampleCount && sampledCost < float64(min(totalCost, maxSampledBytes)); i++ {
		// Multiples of the golden ratio cover the range evenly for any number of samples.
		_, fraction := math.Modf(float64(i+1) * math.Phi)
		offset := int64(fraction * float64(totalCost))
		index, _ := slices.BinarySearch(ends, offset+1)
		chosen := orgs[index]
		built, err := x.buildSample(ctx, worker, scheme, chosen, float64(ends[index]-offset)/float64(getTotalCost(chosen.view.Size)))
		if err != nil {
			return nil, err
		}
		if built.cost > 0 {
			samples, sampledCost = append(samples, built), sampledCost+built.cost
		}
	}
	return samples, nil
}

// buildSample indexes consecutive documents, from startFraction of the organization's ordinals on.
func (x *Indexer) buildSample(ctx context.Context, worker *builder.Worker, scheme []byte, source sampledOrg, startFraction float64) (built sample, _ error) {
	start, count := time.Now(), source.view.GetOrdinalCount()
	entries, err := worker.BuildSegments(ctx, scheme, func(addText func(string, builder.Text) error) error {
		for i := catalog.Ordinal(0); i < count && built.cost < maxSampleBytes; i++ {
			entry := source.view.GetDocument((catalog.Ordinal(startFraction*float64(count)) + i) % count).Entry
			if entry.TextTimestamp == 0 {
				continue
			}
			err := source.org.ReadText(x.Store, source.view.GetTextKey(entry), func(id, text []byte) error {
				built.cost += float64(getCost(entry))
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
	built.seconds = time.Since(start).Seconds()
	return built, err
}
