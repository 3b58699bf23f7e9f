package replica

import (
	"context"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const (
	maxMembershipLogLength = 1 << 14
	// membershipLogRetention exceeds the timeout of a router's request.
	membershipLogRetention = 30 * time.Second
)

type membershipEntry struct {
	change    *pb.Change
	isReset   bool
	applyTime time.Time
}

// membershipLog has the recent membership writes of the organization that continues in the next
// partition. Unlike the store, it keeps superseded ones.
type membershipLog struct {
	mutex   sync.Mutex
	entries []membershipEntry
	// entries is complete after both discardedTimestamp and the state's loadTimestamp.
	discardedTimestamp uint64
}

func (l *membershipLog) addUpdates(keys keyspace.Range, batch *store.Batch) {
	home, isSplit := keys.FindSplitHome()
	if !isSplit {
		return
	}
	for _, update := range batch.Updates {
		if update.ErasedOrg != "" && keyspace.GetHomeKey(update.ErasedOrg) == home {
			// An erasure ends all memberships, so no earlier state can be continued.
			l.addEntry(membershipEntry{change: &pb.Change{Timestamp: uint64(update.Timestamp)}})
			l.discardAll()
		} else if update.Membership.StoredMembership != nil && keyspace.GetHomeKey(update.Membership.Org) == home {
			change, isReset := batch.BuildMembershipChange(update)
			l.addEntry(membershipEntry{change, isReset, time.Now()})
		}
	}
	l.discardWhile(func(membershipEntry) bool { return len(l.entries) > maxMembershipLogLength })
}

func (l *membershipLog) addEntry(entry membershipEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, entry)
}

func (l *membershipLog) discardWhile(isDiscarded func(oldest membershipEntry) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.entries) > 0 && isDiscarded(l.entries[0]) {
		l.discardedTimestamp, l.entries[0] = l.entries[0].change.Timestamp, membershipEntry{}
		l.entries = l.entries[1:]
	}
}

func (l *membershipLog) discardAll() { l.discardWhile(func(membershipEntry) bool { return true }) }

func (l *membershipLog) discardExpired(now time.Time) {
	l.discardWhile(func(oldest membershipEntry) bool { return now.Sub(oldest.applyTime) > membershipLogRetention })
}

func (l *membershipLog) listEntries(afterTimestamp uint64) (entries []membershipEntry, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := sort.Search(len(l.entries), func(i int) bool { return l.entries[i].change.Timestamp > afterTimestamp })
	return slices.Clone(l.entries[index:]), afterTimestamp >= l.discardedTimestamp
}

// ReadRevocations implements pb.DataServer.
func (s *feedService) ReadRevocations(ctx context.Context, request *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
	return serveRead(ctx, s.host, request.PartitionId, func(r *replica, current *state) (*pb.ReadRevocationsResponse, error) {
		return r.readRevocations(current, request)
	})
}

// listRecentMemberships returns the entries after afterTimestamp, and their organization's view at the last one.
func (r *replica) listRecentMemberships(current *state, afterTimestamp uint64) (entries []membershipEntry, view *catalog.View, isComplete bool) {
	r.applyMutex.RLock()
	defer r.applyMutex.RUnlock()
	if entries, isComplete = r.recentMemberships.listEntries(afterTimestamp); len(entries) > 0 {
		org := entries[0].change.Operation.Org
		view = current.catalog.GetView(org)
		// Two organizations can have one hash.
		isComplete = isComplete && !slices.ContainsFunc(entries, func(entry membershipEntry) bool { return entry.change.Operation.Org != org })
	}
	return entries, view, isComplete && afterTimestamp >= uint64(current.loadTimestamp) && r.checkCatalog(current) == nil
}

// findChangedGroups returns nil if the log lacks a write of the interval, of which there must be one. A write for any group may concern the user.
func (r *replica) findChangedGroups(current *state, request *pb.ResolveUserRequest) *pb.ChangedGroups {
	entries, view, isComplete := r.listRecentMemberships(current, request.GetChangedAfterTimestamp())
	if !isComplete || len(entries) == 0 || entries[0].change.Operation.Org != request.Org {
		return nil
	}
	var gained, lost []string
	for _, entry := range entries {
		operation := entry.change.Operation
		user, isUser := strings.CutPrefix(operation.Principal, "user:")
		switch {
		case isUser && user != request.User:
		case operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER && !entry.isReset:
			gained = append(gained, operation.Id)
		case isUser && !entry.isReset:
			lost = append(lost, operation.Id)
		default:
			// An addition may have reached the group through the removed nesting, which view lacks.
			gained, lost = append(gained, operation.Id), append(lost, operation.Id)
		}
	}
	return &pb.ChangedGroups{Gained: view.ResolveGroups(gained...), Lost: view.ResolveGroups(lost...)}
}

func (r *replica) readRevocations(current *state, request *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
	entries, view, isComplete := r.listRecentMemberships(current, request.AfterTimestamp)
	response := &pb.ReadRevocationsResponse{Range: current.keys.Encode(), HasChanged: !isComplete || len(entries) > 0}
	if !isComplete {
		return response, nil
	}
	groupFilter := roaring.New()
	for _, encoded := range request.GroupFilters {
		if len(encoded) == 0 {
			continue
		}
		var decoded roaring.Bitmap
		if err := decoded.UnmarshalBinary(encoded); err != nil {
			return nil, apierror.New(apierror.InvalidRequest, "decode group_filters: %v", err)
		}
		groupFilter.Or(&decoded)
	}
	response.Revocations, response.IsSufficient = selectRevocations(entries, view, groupFilter)
	return response, nil
}

// selectRevocations returns the additions to denied groups and the removals from the others. With those, the
// memberships from before entries put a user in no more allowed groups, and no fewer denied ones, than at any moment since.
//
// view has the nesting after entries. With the removed nestings, it has that of every moment, so each membership
// on a path to an allowed group counts as allowed, and each one on a path to a denied group as denied.
func selectRevocations(entries []membershipEntry, view *catalog.View, groupFilter *roaring.Bitmap) (revocations []*pb.Change, isSufficient bool) {
	removedParents := map[string][]string{}
	for _, entry := range entries {
		if operation := entry.change.Operation; operation.Kind == pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER {
			removedParents[operation.Principal] = append(removedParents[operation.Principal], "group:"+operation.Id)
		}
	}
	usages := map[string]catalog.GroupUsage{}
	for _, entry := range entries {
		operation := entry.change.Operation
		usage, found := usages[operation.Id]
		if !found {
			usage = view.GetGroupUsage(operation.Id, removedParents, groupFilter)
			usages[operation.Id] = usage
		}
		if entry.isReset || usage.IsAllowed && usage.IsDenied {
			return nil, false
		}
		if usage.IsDenied == (operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER) {
			revocations = append(revocations, entry.change)
		}
	}
	return revocations, true
}
