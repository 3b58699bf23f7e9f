package restore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const recoveredIDPrefix = "recovered-"

// recoveredIDPattern matches the results of newRecoveredRestoreID. Clients choose IDs with that prefix too.
var recoveredIDPattern = regexp.MustCompile(`^` + recoveredIDPrefix + `[1-9]\d*-(0|[1-9]\d*)$`)

// dataLossRemedy ends each refusal that protects a split organization's denials.
const dataLossRemedy = "stop the searches of the split organizations, add --accept-data-loss, and send all their memberships again"

// ReleaseClosedScopes lists each restore that depends on an inspection as ended, without opening its scope. AdoptClosedScopes then inspects that scope
// again, to which a new recovery can have added a part of a backup, or the memberships of open documents. A running restore would erase that state.
func ReleaseClosedScopes(next *pb.ClusterMap) {
	for _, running := range slices.Clone(next.Configuration.Restores) {
		switch {
		case !clustermap.DependsOnInspection(running):
		case isCanceled(running):
			moveToEndedRestores(next, running, phaseCanceled)
		default:
			running.Failure = ""
			moveToEndedRestores(next, running, phaseActive)
		}
	}
}

// FailRestoresOfRecreatedPartition leaves only the cancellation to each restore with an upload into keys. The copy from which a recovery
// recreates that partition can lack lines that its parent has counted before the split.
func FailRestoresOfRecreatedPartition(next *pb.ClusterMap, keys keyspace.Range) {
	for i, running := range next.Configuration.Restores {
		if running.UploadNumber > 0 && !isCanceled(running) && keyspace.GetScopeRange(running.Org).Overlaps(keys) {
			next.Configuration.Restores[i] = &pb.Restore{Id: running.Id, Org: running.Org, Source: running.Source, Phase: phaseIdle,
				Failure: "`recover` has recreated a partition from a copy that can lack lines of the restore: run `genswitch restore cancel`, and repeat the restore"}
		}
	}
}

// checkCancellation refuses to delete the memberships of an organization whose documents a recovery has left open in another partition.
func (c *Coordinator) checkCancellation(ctx context.Context, request *pb.ChangeRestoreRequest) error {
	current, err := c.ReadMap(ctx)
	if err != nil {
		return err
	}
	running, err := findRestore(current, request.Id)
	if err != nil || request.AcceptsDataLoss || current.Configuration.RecoveryNumber == 0 || isCanceled(running) || running.Phase == phaseActive {
		return err
	}
	replies, err := c.inspectScope(ctx, running.Org)
	if err != nil {
		return err
	}
	return checkMembershipsOutliveDocuments(request.Id, replies)
}

func checkMembershipsOutliveDocuments(id string, replies []*pb.InspectRestoreResponse) error {
	for _, open := range replies {
		if open.HasRegisters && findHomePartition(open, replies).GetProgress() != nil {
			return newConflict("canceling restore %q would delete the memberships of a split organization whose documents stay open in the range %s, "+
				"so their denials would not hold. Prefer `genswitch restore activate` if `genswitch restore status` offers it. To cancel anyway, "+dataLossRemedy, id, keyspace.DecodeRange(open.Range))
		}
	}
	return nil
}

// findHomePartition returns the reply with the memberships of the first organization of documents, or nil if documents has erased
// that organization. Only the first organization of a partition can have its memberships in another one.
func findHomePartition(documents *pb.InspectRestoreResponse, replies []*pb.InspectRestoreResponse) *pb.InspectRestoreResponse {
	homeKey := keyspace.Key{OrgHash: keyspace.DecodeRange(documents.Range).First.OrgHash}
	index := slices.IndexFunc(replies, func(home *pb.InspectRestoreResponse) bool { return keyspace.DecodeRange(home.Range).Contains(homeKey) })
	if index < 0 || slices.ContainsFunc(documents.ErasedOrgs, func(org string) bool { return keyspace.GetHomeKey(org) == homeKey }) {
		return nil
	}
	return replies[index]
}

// hasOutdatedMemberships reports whether a split organization in the scope of org has its memberships from an earlier upload than some of its documents.
func hasOutdatedMemberships(m *pb.ClusterMap, org string, replies []*pb.InspectRestoreResponse) bool {
	return slices.ContainsFunc(replies, func(documents *pb.InspectRestoreResponse) bool {
		return (documents.HasRegisters || documents.Progress != nil) && getLoadedUpload(m, org, findHomePartition(documents, replies)) < getLoadedUpload(m, org, documents)
	})
}

// getLoadedUpload returns the last upload into the scope of org that the partition of reply has applied. It returns math.MaxUint64
// if no later one has a line, if that scope is open, or if reply is nil.
func getLoadedUpload(m *pb.ClusterMap, org string, reply *pb.InspectRestoreResponse) uint64 {
	for _, orphan := range reply.GetOrphans() {
		ended, _ := findRestore(m, orphan.RestoreId) // It is nil if the map lacks the restore.
		loaded := orphan.UploadNumber - uint64(min(len(orphan.Streams), 1))
		if orphan.Org == org && loaded < cmp.Or(ended.GetLastNonemptyUploadNumber(), ended.GetUploadNumber()) {
			return loaded
		}
	}
	return math.MaxUint64
}

// lacksMemberships reports whether a recovery has found outdated memberships for restore, which may be nil, and no request has accepted that.
// No other restore has a CommitTime without a backup.
func lacksMemberships(restore *pb.Restore) bool {
	return restore.GetCommitTime() != 0 && restore.BackupCount == 0
}

// requestActivationWithDataLoss is RequestActivation, also for a restore that lacks memberships.
func requestActivationWithDataLoss(running *pb.Restore) error {
	if lacksMemberships(running) && !isCanceled(running) {
		running.BackupCount = 1
	}
	return RequestActivation(running)
}

// AdoptClosedScopes gives a new restore to each scope that a recovery has left closed without one. All partitions must have the recovery's configuration.
func (c *Coordinator) AdoptClosedScopes(ctx context.Context) error {
	current := c.Watcher.GetMap().Encoded
	replies, err := c.inspectScope(ctx, "")
	if err != nil {
		return err
	}
	var orgs []string
	for _, orphan := range listOrphans(replies) {
		orgs = append(orgs, orphan.Org)
	}
	for _, running := range current.Configuration.Restores {
		if hasClosedWholeScope(running) {
			orgs = append(orgs, running.Org)
		}
	}
	repliesByOrg := map[string][]*pb.InspectRestoreResponse{"": replies}
	for _, org := range orgs {
		if repliesByOrg[org] == nil {
			if repliesByOrg[org], err = c.inspectScope(ctx, org); err != nil {
				return err
			}
		}
	}
	_, err = c.UpdateMap(ctx, func(next *pb.ClusterMap) error {
		if getLastEndRevision(next) != getLastEndRevision(current) || next.Configuration.RecoveryNumber != current.Configuration.RecoveryNumber {
			return nil // An end or a recovery may have changed a scope of replies. runAdoptions or that recovery repeats the inspection.
		}
		for _, running := range current.Configuration.Restores {
			recordLostActivation(next, running, repliesByOrg[running.Org])
		}
		for _, orphan := range listOrphans(replies) {
			adoptClosedScope(next, orphan, listOrphans(replies), repliesByOrg[orphan.Org])
		}
		return nil
	})
	return err
}

func listOrphans(replies []*pb.InspectRestoreResponse) (orphans []*pb.RestoreProgress) {
	for _, reply := range replies {
		orphans = append(orphans, reply.Orphans...)
	}
	return orphans
}

// hasClosedWholeScope reports whether every partition of running has once been found closed, so that only an activation can have opened one with registers.
func hasClosedWholeScope(running *pb.Restore) bool {
	return !isAdopted(running) && !isCanceled(running) && (running.BackupCount > 0 || running.Phase == phaseReceiving)
}

// recordLostActivation ends a restore whose activation a recovery has removed from the map, but not from all partitions, and adopts those that
// are closed. inspected is the restore before replies, which describe its scope.
func recordLostActivation(next *pb.ClusterMap, inspected *pb.Restore, replies []*pb.InspectRestoreResponse) {
	running, err := findRestore(next, inspected.Id)
	if err != nil || !hasClosedWholeScope(inspected) || isCanceled(running) || !slices.ContainsFunc(replies, (*pb.InspectRestoreResponse).GetHasRegisters) {
		return
	}
	if !isActivated(inspected) {
		running.LastNonemptyUploadNumber = math.MaxUint64 // The lost maps can have had further uploads.
	}
	running.Upload, running.Failure = nil, ""
	moveToEndedRestores(next, running, phaseActive)
	var orphaned []*pb.InspectRestoreResponse
	for _, reply := range replies {
		if reply = reply.CloneVT(); reply.Progress != nil {
			reply.Orphans = append(reply.Orphans, reply.Progress)
		}
		orphaned = append(orphaned, reply)
	}
	orphans := listOrphans(orphaned)
	if index := slices.IndexFunc(orphans, func(orphan *pb.RestoreProgress) bool { return orphan.RestoreId == running.Id }); index >= 0 {
		adoptClosedScope(next, orphans[index], orphans, orphaned)
	}
}

// runAdoptions calls AdoptClosedScopes whenever a restore has ended in a recovered cluster, since that restore may have overlapped a closed scope.
func (c *Coordinator) runAdoptions(ctx context.Context) {
	var handledRevision uint64
	for ctx.Err() == nil {
		current, mapChanged := c.Watcher.SubscribeToMap()
		if needsAdoption(current.Encoded, handledRevision) {
			if err := c.AdoptClosedScopes(ctx); err != nil {
				ctxtime.TrySleep(ctx, retryDelay)
				continue
			}
			handledRevision = getLastEndRevision(current.Encoded)
		}
		select {
		case <-mapChanged:
		case <-ctx.Done():
		}
	}
}

// needsAdoption reports whether m has finished its last recovery, and its last ended restore has another EndRevision than handledRevision.
func needsAdoption(m *pb.ClusterMap, handledRevision uint64) bool {
	return m.FinishedRecoveryNumber > 0 && m.FinishedRecoveryNumber >= m.Configuration.RecoveryNumber && getLastEndRevision(m) != handledRevision
}

func getLastEndRevision(m *pb.ClusterMap) uint64 {
	if len(m.EndedRestores) == 0 {
		return 0
	}
	return m.EndedRestores[len(m.EndedRestores)-1].EndRevision
}

// isAdopted reports whether running is from adoptClosedScope, PlanClosingRestore or FailRestoresOfRecreatedPartition. No other has a backup or a failure without an upload.
// A field for that would be unknown to the partitions of cluster version 1.
func isAdopted(running *pb.Restore) bool {
	return running.UploadNumber == 0 && (running.BackupCount > 0 || running.Failure != "")
}

func newRecoveredRestoreID(next *pb.ClusterMap) string {
	return fmt.Sprintf("%s%d-%d", recoveredIDPrefix, next.Version, len(next.Configuration.Restores))
}

// IsFromRecovery reports whether a recovery has started running. Unlike other restores, it can leave partitions of its scope open for writes.
func IsFromRecovery(running *pb.Restore) bool {
	return recoveredIDPattern.MatchString(running.Id)
}

// CheckRecoveredScopes fails if m has a restore for which IsFromRecovery holds, and which waits for the operator.
func CheckRecoveredScopes(m *pb.ClusterMap) error {
	var scopes []string
	for _, running := range m.GetConfiguration().GetRestores() {
		if IsFromRecovery(running) && !HasWork(running) {
			scopes = append(scopes, backup.DescribeScope(running.Org))
		}
	}
	if len(scopes) == 0 {
		return nil
	}
	return newConflict("`recover` has closed partitions of %s, which no new backup includes until you follow `genswitch restore status`", strings.Join(scopes, ", "))
}

// adoptClosedScope repeats a cancellation unless that deletes the memberships of open documents, and allows the repetition of an activation unless one of
// orphans has only a part of a backup, or outdated memberships. It skips a scope that a running restore overlaps. replies describe the scope of orphan.
func adoptClosedScope(next *pb.ClusterMap, orphan *pb.RestoreProgress, orphans []*pb.RestoreProgress, replies []*pb.InspectRestoreResponse) {
	if checkScopeIsFree(next, orphan.Org) != nil {
		return
	}
	adopted := &pb.Restore{Id: newRecoveredRestoreID(next), Org: orphan.Org, Phase: phaseIdle}
	isPartial := slices.ContainsFunc(orphans, func(other *pb.RestoreProgress) bool {
		return other.Org == orphan.Org && len(other.Streams) > 0 && !other.IsStaging
	})
	// Successive recoveries can leave the partitions of a scope in different restores.
	ended, _ := findRestore(next, orphan.RestoreId) // It is nil if the map lacks the restore.
	hasOtherEnd := slices.ContainsFunc(orphans, func(other *pb.RestoreProgress) bool {
		otherEnded, _ := findRestore(next, other.RestoreId)
		return other.Org == orphan.Org && otherEnded.GetPhase() != ended.GetPhase()
	})
	// The restore that a second recovery has released has replaced the progress which showed that.
	hadOutdatedMemberships := slices.ContainsFunc(orphans, func(other *pb.RestoreProgress) bool {
		otherEnded, _ := findRestore(next, other.RestoreId)
		return other.Org == orphan.Org && lacksMemberships(otherEnded)
	})
	const remedy = "`genswitch restore cancel` empties the closed partitions"
	switch {
	case hasOtherEnd:
		adopted.Failure = "`recover` has taken partitions back to different restores: " + remedy
	case ended.GetPhase() == phaseCanceled && checkMembershipsOutliveDocuments(ended.Id, replies) != nil:
		adopted.Failure = fmt.Sprintf("`recover` has taken the memberships of a split organization back to the canceled restore %q, and its later documents are open: %s", ended.Id, remedy)
	case ended.GetPhase() == phaseCanceled:
		adopted.Phase = phaseCanceling
	case ended.GetPhase() != phaseActive:
		adopted.Failure = fmt.Sprintf("`recover` has lost restore %q: %s", orphan.RestoreId, remedy)
	case isPartial:
		adopted.Failure = fmt.Sprintf("`recover` has taken a partition back to an unfinished upload of restore %q, whose grants may lack their denials: %s", ended.Id, remedy)
	case hadOutdatedMemberships || hasOutdatedMemberships(next, orphan.Org, replies):
		adopted.CommitTime = max(ended.CommitTime, 1) // See lacksMemberships.
		adopted.Failure = fmt.Sprintf("`recover` has taken the memberships of a split organization back to before the backup that its documents have from restore %q, "+
			"so their denials may not hold. To open the partitions as they are with `genswitch restore activate`, %s", ended.Id, dataLossRemedy)
	default:
		adopted.BackupCount, adopted.CommitTime = 1, ended.CommitTime
		adopted.Failure = fmt.Sprintf("`recover` has taken partitions back to before the activation of restore %q, so they may have an earlier backup, or none: "+
			"`genswitch restore activate` opens them as they are, and %s", ended.Id, remedy)
	}
	next.Configuration.Restores = append(next.Configuration.Restores, adopted)
}
