package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// A record ends at either limit. Both bound how long it delays the records behind it in the log.
	maxRecordBytes      = 1 << 20
	maxRecordOperations = 250
	// maxRecordsInFlight applies to one request and one partition.
	maxRecordsInFlight = 4
	// A refused record is sent again for this long, which slows a loader down without failing it.
	overloadRetryTimeout = 2 * time.Second
	overloadRetryDelay   = 20 * time.Millisecond
)

// partitionBatch is the lines of one bulk request for one partition. All of urgent is written
// before any of ordinary, and within each the lines of a key keep their order.
type partitionBatch struct {
	// urgent is the lines without text, and the revoking puts, that follow no other put of the same document.
	urgent   []*bulkItem
	ordinary []*bulkItem
}

func groupItems(current *clustermap.Map, items []*bulkItem) map[keyspace.PartitionID]*partitionBatch {
	batches := map[keyspace.PartitionID]*partitionBatch{}
	// A hash collision only makes a line ordinary, with all later lines of that key.
	putKeys := map[keyspace.Key]bool{}
	for _, item := range items {
		key := keyspace.GetOperationKey(item.operation)
		partition := current.FindPartition(key).ID
		batch := batches[partition]
		if batch == nil {
			batch = &partitionBatch{}
			batches[partition] = batch
		}
		if isEdit(item.operation.Kind) && !item.isRevokingPut {
			putKeys[key] = true
		}
		if putKeys[key] {
			batch.ordinary = append(batch.ordinary, item)
		} else {
			batch.urgent = append(batch.urgent, item)
		}
	}
	return batches
}

// writeItems sets the outcome of valid lines other than erasures. Lines that meet a split are grouped again. A
// failure ends all later lines of its keys, so those keep their order.
func (s *server) writeItems(ctx context.Context, current *clustermap.Map, pending []*bulkItem) {
	defer completeResets(findResetValues(pending))
	for {
		var writers sync.WaitGroup
		for partition, batch := range groupItems(current, pending) {
			writers.Go(func() { s.writeBatch(ctx, partition, batch) })
		}
		writers.Wait()
		pending = slices.DeleteFunc(pending, func(item *bulkItem) bool { return !item.isMisrouted })
		var outdated []*clustermap.Partition
		for _, item := range pending {
			if partition := current.FindPartition(keyspace.GetOperationKey(item.operation)); !slices.Contains(outdated, partition) {
				outdated = append(outdated, partition)
			}
		}
		if len(pending) == 0 || !s.learnSplits(ctx, outdated) {
			return
		}
		current = s.getMap()
	}
}

func (s *server) writeBatch(ctx context.Context, partition keyspace.PartitionID, batch *partitionBatch) {
	if err := s.writeStream(ctx, partition, pb.WriteClass_WRITE_CLASS_PERMISSION, batch.urgent); err != nil {
		failItems(batch.ordinary, err)
		return
	}
	var writers sync.WaitGroup
	for _, stream := range splitStreams(batch.ordinary) {
		writers.Go(func() { _ = s.writeStream(ctx, partition, pb.WriteClass_WRITE_CLASS_BULK, stream) })
	}
	writers.Wait()
}

// writeStream is writeInOrder, and then repeats the lines without text that were refused for class or for the text of others.
func (s *server) writeStream(ctx context.Context, partition keyspace.PartitionID, class pb.WriteClass, items []*bulkItem) error {
	refused, err := s.writeInOrder(ctx, partition, class, items)
	if !apierror.HasCode(err, apierror.Overloaded) || slices.ContainsFunc(refused, isResetItem) {
		return err
	}
	isEditItem := func(item *bulkItem) bool { return isEdit(item.operation.Kind) }
	if class != pb.WriteClass_WRITE_CLASS_PERMISSION || slices.ContainsFunc(refused, isEditItem) {
		var edits refusedEdits
		for _, item := range refused {
			edits.addItem(item)
		}
		_, _ = s.writeInOrder(ctx, partition, pb.WriteClass_WRITE_CLASS_PERMISSION, s.refuseGrants(ctx, &edits, slices.DeleteFunc(refused, isEditItem)))
	}
	return err
}

// splitStreams divides items by key, in order, so that several records can be in flight.
func splitStreams(items []*bulkItem) [][]*bulkItem {
	byteCount := 0
	for _, item := range items {
		byteCount += item.operation.SizeVT()
	}
	streams := make([][]*bulkItem, min(1+max(byteCount/maxRecordBytes, len(items)/maxRecordOperations), maxRecordsInFlight))
	for _, item := range items {
		index := keyspace.GetOperationKey(item.operation).DocumentHash % uint64(len(streams))
		streams[index] = append(streams[index], item)
	}
	return streams
}

// writeInOrder writes one record after another and sets the outcome of all items. The first error
// fails the remaining items, which it returns, so an unavailable partition costs one timeout. A
// refusal for indexing lag fails only those of the lagging organizations.
func (s *server) writeInOrder(ctx context.Context, partition keyspace.PartitionID, class pb.WriteClass, items []*bulkItem) (failed []*bulkItem, lastErr error) {
	for len(items) > 0 {
		var operations []*pb.Operation
		for byteCount := 0; len(operations) < min(len(items), maxRecordOperations) && byteCount < maxRecordBytes; {
			operation := items[len(operations)].operation
			operations = append(operations, operation)
			byteCount += operation.SizeVT()
		}
		outcome, err := s.writeRecordWithBackoff(ctx, partition, class, operations, items[0].mayBeApplied)
		for _, item := range items[:len(operations)] {
			item.mayBeApplied = item.mayBeApplied || outcome.hasUnknownAttempt
		}
		if err != nil {
			var refused []*bulkItem
			refused, items = splitFailedItems(items, err)
			failItems(refused, err)
			failed, lastErr = append(failed, refused...), err
			continue
		}
		if items[0].mayBeApplied {
			markRepeatedItems(items, outcome.results)
		}
		for i, result := range outcome.results {
			items[i].setOutcome(formatWriteResult(partition, operations[i], result))
			items[i].operation = nil
		}
		items = items[len(outcome.results):]
	}
	return failed, lastErr
}

// splitFailedItems separates the items to which err applies from the others. It applies to at least one.
func splitFailedItems(items []*bulkItem, err error) (failed, remaining []*bulkItem) {
	laggingOrgs := apierror.Convert(err).LaggingOrgs
	for _, item := range items {
		if slices.Contains(laggingOrgs, item.operation.Org) {
			failed = append(failed, item)
		} else {
			remaining = append(remaining, item)
		}
	}
	if len(failed) == 0 {
		return items, nil
	}
	return failed, remaining
}

func (s *server) writeRecordWithBackoff(
	ctx context.Context, partition keyspace.PartitionID, class pb.WriteClass, operations []*pb.Operation, mayBeApplied bool,
) (recordOutcome, error) {
	if err := checkBulkDeadline(ctx); err != nil {
		return recordOutcome{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	deadline := time.Now().Add(overloadRetryTimeout)
	for delay := overloadRetryDelay; ; delay *= 2 {
		outcome, err := s.writeRecord(ctx, partition, class, operations, mayBeApplied)
		if !apierror.HasCode(err, apierror.Overloaded) || delay > time.Until(deadline) || !ctxtime.TrySleep(ctx, delay) {
			return outcome, err
		}
	}
}

func failItems(items []*bulkItem, err error) {
	for _, item := range items {
		item.setOutcome(api.WriteResult{}, err)
	}
}
