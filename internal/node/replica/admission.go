package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

const (
	// operationCostBytes is the amount of text that costs as much to apply and index as one operation.
	operationCostBytes = 4 << 10
	// A record whose cost exceeds largeRecordBytes delays the requests behind it noticeably.
	largeRecordBytes = 128 << 10

	// A record ends with the operation that brings its work on stored ACLs to maxRecordACLBytes. The router sends the rest again.
	maxRecordACLBytes = 1 << 20

	// permissionCostBytes bounds the encoding of an operation without its ACL and content.
	permissionCostBytes = 1 << 10
	// The sum of these is within the log's reserve for changelog.ClassUrgent, which has no share for each organization.
	maxSmallPermissionBytes = 3 << 20
	maxLargePermissionBytes = 4 << 20

	maxPermissionWait  = 250 * time.Millisecond
	maxEditWait        = 500 * time.Millisecond
	maxLargeRecordWait = 2 * time.Second
	// An admitted bulk record, or large batch of permission changes, waits at most this long for the rate of bulk work.
	maxTextPacingDelay       = 2 * time.Second
	maxPermissionPacingDelay = 250 * time.Millisecond
	maxRecordPacingInterval  = 100 * time.Millisecond
	// Edits that cost up to ordinaryEditBytesPerCore in each interval of applyState take a few percent of a node, whatever its latency.
	ordinaryEditBytesPerCore = 128 << 10
	// The arriving edits are a flood once their cost has exceeded floodBytesPerCore in each interval by floodBurstIntervals times that.
	floodBytesPerCore   = 2 * ordinaryEditBytesPerCore
	floodBurstIntervals = 10
	// maxQueuedBytes bounds the cost of the waiting records of each limiter.
	maxQueuedBytes = 256 << 20
)

// requestLimiter keeps the work on a node short of the point at which every request queues for a
// core or behind the log.
type requestLimiter struct {
	edits, permissions                 *admission.Limiter
	bulk, largeEdits, largePermissions *admission.Limiter
	// overflowEdits admits the small edits that edits has refused, except in a flood. A stalled machine fills edits at any rate. A
	// refusal would not shorten that stall, and the ACL of a refused put makes its readers' answers stale until the retry.
	overflowEdits *admission.Limiter
	// aclLookups bounds the cores that compare the ACLs of refused puts.
	aclLookups *admission.Limiter
	pressure   *pressure.Controller
	coreCount  int64
	// editBytes is the cost of the small edits that were admitted since the last applyState. Only that method uses editShare.
	editBytes atomic.Int64
	editShare int64
	// excessBytes is the cost of the small edits that have arrived, less floodBytesPerCore for each core and interval since.
	excessBytes atomic.Int64
}

func newRequestLimiter(controller *pressure.Controller) *requestLimiter {
	coreCount := int64(max(2, pressure.GetCoreCount()))
	newWriteLimiter := func(name string, capacity admission.Usage, maxWait time.Duration, yieldsTo ...*admission.Limiter) *admission.Limiter {
		return admission.NewLimiter(admission.Config{
			Refusal: "the node has no capacity for further " + name, MaxWait: maxWait, YieldsTo: yieldsTo,
			Capacity: capacity, QueueCapacity: admission.Usage{RequestCount: 1024 * coreCount, ByteCount: maxQueuedBytes},
		})
	}
	l := &requestLimiter{pressure: controller, coreCount: coreCount}
	l.permissions = newWriteLimiter("permission changes", getPermissionCapacity(maxSmallPermissionBytes), maxPermissionWait)
	l.largePermissions = newWriteLimiter("batches of permission changes", getPermissionCapacity(maxLargePermissionBytes), maxLargeRecordWait)
	l.aclLookups = newWriteLimiter("ACLs of refused puts", admission.Usage{RequestCount: max(2, coreCount/2), ByteCount: maxQueuedBytes}, maxLargeRecordWait)
	capacity := admission.Usage{RequestCount: 32 * coreCount, ByteCount: 32 * coreCount * largeRecordBytes}
	l.edits = newWriteLimiter("edits", capacity, maxEditWait, l.permissions, l.largePermissions)
	l.overflowEdits = newWriteLimiter("edits", admission.Usage{RequestCount: 256 * coreCount, ByteCount: capacity.ByteCount}, 0, l.permissions, l.largePermissions)
	l.largeEdits = newWriteLimiter("large edits", capacity, maxLargeRecordWait, l.permissions, l.largePermissions)
	l.bulk = newWriteLimiter("bulk writes", capacity, maxLargeRecordWait, l.edits, l.permissions, l.largePermissions)
	return l
}

func getPermissionCapacity(byteCount int64) admission.Usage {
	return admission.Usage{RequestCount: byteCount / permissionCostBytes, ByteCount: byteCount}
}

// applyState sizes the limiters of text by the controller's window. Text shrinks that, so it must not limit permission changes.
func (l *requestLimiter) applyState(state pressure.State) {
	for _, limiter := range []*admission.Limiter{l.edits, l.bulk, l.largeEdits} {
		if limiter.HasWaiters() {
			l.pressure.ReportFullWindow()
		}
		if limiter != l.edits {
			limiter.SetByteCapacity(max(int64(state.WindowBytes), pressure.MinWindowBytes))
		}
	}
	// Only one organization's share shrinks, and half of the least one waits for the next batch of edits. Ordinary traffic fills
	// that share too if the machines are slow. It is then too small for the rate, which a flood is not.
	if isOrdinary := l.editBytes.Swap(0) < ordinaryEditBytesPerCore*l.coreCount; !l.edits.HasWaiters() {
		l.editShare -= l.editShare / 8
	} else if isOrdinary {
		l.editShare *= 2
	} else {
		l.editShare /= 2
		l.pressure.ReportWaitingEdits()
	}
	l.editShare = min(max(l.editShare, int64(state.WindowBytes)/largeRecordBytes, 4*l.coreCount), 24*l.coreCount)
	l.edits.SetOrgRequestCount(l.editShare)
	// The upper bound ends a flood floodBurstIntervals after its last edit.
	excessBytes := l.excessBytes.Swap(0) - floodBytesPerCore*l.coreCount
	l.excessBytes.Add(min(max(excessBytes, 0), 2*l.getFloodBurstBytes()))
}

func (l *requestLimiter) getFloodBurstBytes() int64 {
	return floodBurstIntervals * floodBytesPerCore * l.coreCount
}

// admitSmallEdit is admitRecord for changelog.ClassEdit and a cost of at most largeRecordBytes.
func (l *requestLimiter) admitSmallEdit(ctx context.Context, org string, cost, aclBytes int64) (release func(), err error) {
	l.excessBytes.Add(cost)
	ticket, err := l.edits.AcquireWithWork(ctx, org, cost, aclBytes)
	if err == nil {
		l.editBytes.Add(cost)
	} else if ctx.Err() == nil && l.excessBytes.Load() <= l.getFloodBurstBytes() {
		ticket, err = l.overflowEdits.AcquireWithWork(ctx, org, cost, aclBytes)
	}
	return ticket.Release, err
}

// estimateCost returns the work of a record, in bytes of text.
func estimateCost(operations []*pb.Operation) (byteCount int64) {
	for _, operation := range operations {
		byteCount += operationCostBytes + int64(operation.Content.GetTextBytes()) + int64(operation.Acl.SizeVT()+len(operation.Content.GetAttributes()))
	}
	return byteCount
}

// truncateBulkRecord returns the first operations, whose cost is within the rate of bulk work for maxRecordPacingInterval. The
// record stays large, so that only the leader indexes it. The router sends the rest again.
func (l *requestLimiter) truncateBulkRecord(operations []*pb.Operation) []*pb.Operation {
	remainingCost := max(l.pressure.GetState().BulkBytesPerSecond*maxRecordPacingInterval.Seconds(), largeRecordBytes)
	for i := range operations {
		if remainingCost -= float64(estimateCost(operations[i : i+1])); remainingCost < 0 {
			// The reply waits for the indexing of a large text, so the permission changes behind it stay in its record.
			end := i + 1
			for hasLargeText(operations[i]) && end < len(operations) && !document.IsEdit(operations[end]) {
				end++
			}
			return operations[:end]
		}
	}
	return operations
}

// classifyRecord decides the priority of a record. No record with an edit is urgent.
func classifyRecord(request *pb.WriteRequest) changelog.Class {
	switch {
	case !slices.ContainsFunc(request.Operations, document.IsEdit):
		return changelog.ClassUrgent
	case request.IsBulk:
		return changelog.ClassBulk
	default:
		return changelog.ClassEdit
	}
}

// admitWrite is the only admission of operations before the log, and admits all on a follower, whose proposal names its leader.
// The caller calls release after its proposal. A small edit passes only the check of the lag and admitSmallEdit.
func (s *writeService) admitWrite(ctx context.Context, r *replica, group *changelog.Group, operations []*pb.Operation, class changelog.Class, aclBytes int64) (release func(), _ error) {
	if !changelog.IsLeader(group) {
		return func() {}, nil
	}
	current, cost := r.state.Load(), estimateCost(operations)+aclBytes
	hasText := class != changelog.ClassUrgent && current != nil
	if hasText {
		if err := s.checkIndexingLag(r, current, operations, getMaxAdmittedLag(class)); err != nil {
			return nil, err
		} else if err := s.waitForLargeTexts(ctx, current, operations); err != nil {
			return nil, err
		}
	}
	releaseTicket, err := s.limiter.admitRecord(ctx, operations, class, cost, aclBytes)
	if err != nil {
		return nil, err
	}
	if hasText && cost > largeRecordBytes && !s.waitForIndexingCapacity(ctx, current, cost) {
		releaseTicket()
		return nil, apierror.New(apierror.Overloaded, "the node's indexing queue is too long for a record of %d bytes", cost)
	}
	return func() {
		if ctx.Err() == nil {
			releaseTicket()
		} else {
			// The record stays in the log without its caller, whose retries must not lengthen that backlog.
			group.RunAfterProposals(releaseTicket)
		}
	}, nil
}

// admitRecord admits a record whose cost is estimateCost plus aclBytes, or fails with Overloaded. The record
// counts for the organization of its first operation.
func (l *requestLimiter) admitRecord(ctx context.Context, operations []*pb.Operation, class changelog.Class, cost, aclBytes int64) (release func(), err error) {
	limiter, isLarge := l.largeEdits, cost > largeRecordBytes
	switch {
	case len(operations) == 0:
		return func() {}, nil
	case class == changelog.ClassUrgent:
		// Its operations are not indexed.
		if limiter, cost = l.permissions, cost-int64(len(operations))*(operationCostBytes-permissionCostBytes); isLarge {
			limiter = l.largePermissions
		}
	case class == changelog.ClassBulk:
		limiter = l.bulk
	case !isLarge:
		return l.admitSmallEdit(ctx, operations[0].Org, cost, aclBytes)
	}
	ticket, err := limiter.AcquireWithWork(ctx, operations[0].Org, cost, aclBytes)
	if err == nil && limiter == l.bulk {
		l.pressure.PaceBulkWork(ctx, cost, maxTextPacingDelay)
	} else if err == nil && limiter == l.largePermissions {
		l.pressure.PaceBulkWork(ctx, cost, maxPermissionPacingDelay)
	}
	if limiter != l.bulk && limiter != l.largeEdits {
		return ticket.Release, err
	}
	start := time.Now()
	return func() { time.AfterFunc(l.pressure.GetPause(time.Since(start)), ticket.Release) }, err
}
