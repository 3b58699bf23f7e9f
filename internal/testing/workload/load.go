package workload

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const (
	defaultLoadParallelism = 8
	// A bulk request ends at whichever limit it reaches first.
	batchTextBytes      = 2 << 20
	batchOperationCount = 2000
	// A block is consecutive documents that are loaded together, about blockTextBytes of them. Blocks are
	// shuffled, so that concurrent requests go to different organizations and therefore different partitions.
	blockTextBytes        = 850_000
	maxBlockDocumentCount = 1000
	minBlockCount         = 16
	sizeSampleCount       = 1000
)

// LoadOptions tunes Load.
type LoadOptions struct {
	// Parallelism is the number of bulk requests in flight, from all generators. The default is 8.
	Parallelism int
	// Timeout, if not 0, is the time after which no further documents are sent. The traffic and the check allow for those that are missing.
	Timeout time.Duration
	// IsSequential loads one organization after another.
	IsSequential bool
	// QueriesPerSecond, if positive, is the rate of checked queries during the load. It requires a single generator.
	QueriesPerSecond float64
	// OnProgress, if set, is called after each bulk request, by one goroutine at a time.
	OnProgress func(LoadProgress)
}

// LoadProgress counts what the cluster has acknowledged.
type LoadProgress struct {
	DocumentsDone, DocumentsTotal int
	// TextBytes is the size of titles and bodies.
	TextBytes int64
	Elapsed   time.Duration
}

// Load writes every membership and the first revision of every document with its ACL. It retries
// refused and failed writes until ctx ends.
func (w *Workload) Load(ctx context.Context, options LoadOptions) (LoadProgress, error) {
	start := time.Now()
	var mutex sync.Mutex
	progress := LoadProgress{DocumentsTotal: w.source.GetDocumentCount()}
	addProgress := func(added LoadProgress) {
		mutex.Lock()
		defer mutex.Unlock()
		progress.DocumentsDone += added.DocumentsDone
		progress.TextBytes += added.TextBytes
		progress.Elapsed = time.Since(start)
		if options.OnProgress != nil {
			options.OnProgress(progress)
		}
	}
	options.Parallelism = cmp.Or(options.Parallelism, defaultLoadParallelism)
	isLate := func() bool { return options.Timeout > 0 && time.Since(start) > options.Timeout }
	if len(w.followers.members) > 0 {
		err := w.distributeLoad(ctx, options, isLate, addProgress)
		return progress, err
	}
	var loaded loadedSample
	if options.QueriesPerSecond > 0 {
		defer w.startLoadQueries(ctx, options.QueriesPerSecond, &loaded)()
	}
	blocks := func(yield func([]event) bool) {
		w.events.listInitialBlocks(w.getBlockDocumentCount(), options.IsSequential)(func(block []event) bool { return !isLate() && yield(block) })
	}
	err := w.loadConcurrently(ctx, options.Parallelism, blocks, func(b *batch) {
		if b.documentCount > 0 {
			loaded.addDocument(b.lastDocument)
		}
		addProgress(LoadProgress{DocumentsDone: b.documentCount, TextBytes: b.textBytes})
	})
	return progress, err
}

// loadConcurrently keeps parallelism bulk requests in flight.
func (w *Workload) loadConcurrently(ctx context.Context, parallelism int, blocks iter.Seq[[]event], reportBatch func(*batch)) error {
	pullBlock, stop := iter.Pull(blocks)
	defer stop()
	var mutex sync.Mutex
	takeBlock := func() ([]event, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		return pullBlock()
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range parallelism {
		workers.Go(func() error {
			return w.loadBlocks(ctx, func(yield func([]event) bool) {
				for block, isTaken := takeBlock(); isTaken && yield(block); {
					block, isTaken = takeBlock()
				}
			}, reportBatch)
		})
	}
	return workers.Wait()
}

func (w *Workload) getBlockDocumentCount() int {
	sampleBytes := 1
	for i := range sizeSampleCount {
		sampleBytes += len(w.source.GetDocument(i*w.source.GetDocumentCount()/sizeSampleCount, 0).Body)
	}
	// A small corpus must still make many blocks.
	return max(1, min(blockTextBytes*sizeSampleCount/sampleBytes, maxBlockDocumentCount, w.source.GetDocumentCount()/minBlockCount))
}

// listInitialBlocks yields the events of the load.
func (s *eventSource) listInitialBlocks(blockDocumentCount int, isSequential bool) iter.Seq[[]event] {
	return func(yield func([]event) bool) {
		for block := range s.listMembershipBlocks() {
			if !yield(block) {
				return
			}
		}
		s.listDocumentBlocks(s.listInitialRanges(s.ownOrgs, blockDocumentCount, isSequential))(yield)
	}
}

func (s *eventSource) listMembershipBlocks() iter.Seq[[]event] {
	return func(yield func([]event) bool) {
		for _, org := range s.ownOrgs {
			var block []event
			for _, slot := range org.BuildMemberships() {
				if slot.IsPresent {
					block = append(block, buildMembershipEvent(org, slot))
				}
			}
			if !yield(block) {
				return
			}
		}
	}
}

// listInitialRanges returns the blocks of orgs in the order of the load.
func (s *eventSource) listInitialRanges(orgs []*orgLayout, blockDocumentCount int, isSequential bool) (ranges []history.DocumentRange) {
	for _, org := range orgs {
		for offset := 0; offset < org.DocumentCount; offset += blockDocumentCount {
			ranges = append(ranges, history.DocumentRange{
				First: history.DocumentIndex(org.FirstDocument + offset), Count: int32(min(blockDocumentCount, org.DocumentCount-offset)),
			})
		}
	}
	shuffled := slices.Clone(ranges)
	s.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	if isSequential {
		return ranges
	}
	return shuffled
}

// listDocumentBlocks is safe for concurrent use.
func (s *eventSource) listDocumentBlocks(ranges []history.DocumentRange) iter.Seq[[]event] {
	return func(yield func([]event) bool) {
		for _, documents := range ranges {
			block := make([]event, documents.Count)
			for offset := range block {
				block[offset] = s.buildInitialPut(documents.First + history.DocumentIndex(offset))
			}
			if !yield(block) {
				return
			}
		}
	}
}

// batch holds the unacknowledged operations of one bulk request, parallel to their records.
type batch struct {
	operations    []client.Operation
	writes        []*history.Write
	documentCount int
	textBytes     int64
	lastDocument  history.DocumentIndex
}

func (w *Workload) loadBlocks(ctx context.Context, blocks iter.Seq[[]event], reportBatch func(*batch)) error {
	var b batch
	flushBatch := func() error {
		if len(b.operations) == 0 {
			return nil
		}
		if err := w.retryUntilDone(ctx, "bulk load", client.IsTransient, func() error { return w.sendBatch(ctx, &b) }); err != nil {
			return err
		}
		reportBatch(&b)
		b = batch{}
		return nil
	}
	for block := range blocks {
		for i := range block {
			operation, write := w.prepareWrite(&block[i])
			b.operations, b.writes = append(b.operations, operation), append(b.writes, write)
			if operation.Op == client.OpPut {
				b.documentCount, b.lastDocument = b.documentCount+1, write.Document
				b.textBytes += int64(len(operation.Title) + len(operation.Body))
			}
			if b.textBytes >= batchTextBytes || len(b.operations) >= batchOperationCount {
				if err := flushBatch(); err != nil {
					return err
				}
			}
		}
	}
	return flushBatch()
}

// sendBatch makes one attempt, records it for each operation, and keeps in b those that failed.
// It returns a permanent failure if there is one, and otherwise any failure.
func (w *Workload) sendBatch(ctx context.Context, b *batch) error {
	call := history.Call{Router: anyRouter}
	var response *client.BulkResponse
	requestErr := w.runAttempt(ctx, &call, longAttemptTimeout, func(ctx context.Context, router *client.Client) (err error) {
		if response, err = router.WriteBulk(ctx, b.operations); err == nil && len(response.Items) != len(b.operations) {
			return fmt.Errorf("the response has %d items for %d operations", len(response.Items), len(b.operations))
		}
		return err
	})
	var failure error
	keptCount := 0
	load := history.Load{Call: call}
	for i, write := range b.writes {
		write.Call = call
		err := requestErr
		if err == nil {
			err = response.Items[i].GetError()
			setOutcome(&write.Call, err)
			setResult(write, &response.Items[i].WriteResult)
		}
		if !load.AddWrite(write) {
			w.recorder.AddRecord(history.Record{Write: write})
		}
		if err != nil {
			b.operations[keptCount], b.writes[keptCount] = b.operations[i], write
			keptCount++
			if failure == nil || client.IsTransient(failure) {
				failure = err
			}
		}
	}
	// With several generators, recordLoadedRanges does this in the history of the documents' owner.
	if len(load.Documents) > 0 && w.events.shardCount == 1 {
		w.recorder.AddRecord(history.Record{Load: &load})
	}
	b.operations, b.writes = b.operations[:keptCount], b.writes[:keptCount]
	return failure
}
