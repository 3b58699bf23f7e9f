package restore

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// The functions of this file change a copy of the cluster map, without I/O. A repeated request changes nothing.

const (
	phasePreparing  = pb.RestorePhase_RESTORE_PHASE_PREPARING
	phaseReceiving  = pb.RestorePhase_RESTORE_PHASE_RECEIVING
	phaseApplying   = pb.RestorePhase_RESTORE_PHASE_APPLYING
	phaseIdle       = pb.RestorePhase_RESTORE_PHASE_IDLE
	phaseActivating = pb.RestorePhase_RESTORE_PHASE_ACTIVATING
	phaseCanceling  = pb.RestorePhase_RESTORE_PHASE_CANCELING
	phaseActive     = pb.RestorePhase_RESTORE_PHASE_ACTIVE
	phaseCanceled   = pb.RestorePhase_RESTORE_PHASE_CANCELED
)

const (
	// Every partition stores every running restore.
	maxRunningCount = 64
	maxEndedCount   = 64
)

func newConflict(format string, arguments ...any) error {
	return apierror.New(apierror.RestoreConflict, format, arguments...)
}

func listRestores(m *pb.ClusterMap) []*pb.Restore {
	return slices.Concat(m.EndedRestores, m.Configuration.Restores)
}

// findRestore also finds a restore that has ended recently.
func findRestore(m *pb.ClusterMap, id string) (*pb.Restore, error) {
	for _, restore := range listRestores(m) {
		if restore.Id == id {
			return restore, nil
		}
	}
	return nil, apierror.New(apierror.NotFound, "no restore has the ID %q", id)
}

// reportRestore returns restore as clients see it: it has ended only once every partition has opened its scope.
func reportRestore(m *pb.ClusterMap, restore *pb.Restore) *pb.Restore {
	if restore.EndRevision <= m.DeliveredConfiguration.GetRevision() {
		return restore
	}
	reported := restore.CloneVT()
	if reported.Phase = phaseCanceling; restore.Phase == phaseActive {
		reported.Phase = phaseActivating
	}
	return reported
}

// findOverlappingRestore returns a running restore that overlaps the scope of org, or nil.
func findOverlappingRestore(m *pb.ClusterMap, org string) *pb.Restore {
	for _, other := range m.Configuration.Restores {
		if keyspace.GetScopeRange(other.Org).Overlaps(keyspace.GetScopeRange(org)) {
			return other
		}
	}
	return nil
}

func checkScopeIsFree(m *pb.ClusterMap, org string) error {
	if other := findOverlappingRestore(m, org); other != nil {
		return newConflict("restore %q of %s has not ended: activate or cancel it first", other.Id, backup.DescribeScope(other.Org))
	}
	if len(m.Configuration.Restores) >= maxRunningCount {
		return newConflict("the limit is %d restores at a time: activate or cancel one first", maxRunningCount)
	}
	return nil
}

func addRestore(next *pb.ClusterMap, id string, creation *pb.RestoreCreation, erasedOrgCount int) error {
	if existing, err := findRestore(next, id); err == nil {
		return ReplaceSource(existing, creation)
	}
	if err := checkScopeIsFree(next, creation.Org); err != nil {
		return err
	}
	next.Configuration.Restores = append(next.Configuration.Restores,
		&pb.Restore{Id: id, Org: creation.Org, Source: creation.Source, Phase: phasePreparing, ErasedOrgCount: uint64(erasedOrgCount)})
	return nil
}

func describeSource(source *pb.RestoreSource) string {
	if source == nil {
		return "export files"
	}
	return fmt.Sprintf("%s from %s", backup.DescribeScope(source.Org), source.Url)
}

// ReplaceSource lets a repeated creation resume a restore after a failure, or choose another backup of its repository.
func ReplaceSource(restore *pb.Restore, creation *pb.RestoreCreation) error {
	switch source := creation.Source; {
	case restore.Org != creation.Org:
		return newConflict("restore %q covers %s, expected %s", restore.Id, backup.DescribeScope(restore.Org), backup.DescribeScope(creation.Org))
	case describeSource(restore.Source) != describeSource(source):
		return newConflict("restore %q reads %s, expected %s: cancel it first", restore.Id, describeSource(restore.Source), describeSource(source))
	case source == nil || CheckTakesUploads(restore) != nil:
	case !source.Follows && source.Sequence < restore.LastBackup.GetSequence():
		return newConflict("restore %q has backup %d already, which is later than %d: name backup %[2]d to continue with it; going back needs a cancellation, which empties the target",
			restore.Id, restore.LastBackup.Sequence, source.Sequence)
	default:
		restore.Source = source
	}
	return nil
}

// describeOccupiedScope explains the refusal of a scope that has registers.
func describeOccupiedScope(m *pb.ClusterMap, org string) string {
	detail := "the cluster has data, and a restore never merges: restore into a new cluster, or restore one organization that this cluster lacks"
	if org != "" {
		detail = fmt.Sprintf("organization %q has data, and a restore never merges: restore it into a cluster that lacks it", org)
	}
	for _, ended := range slices.Backward(m.EndedRestores) {
		if ended.Org == org && ended.Phase == phaseActive {
			return fmt.Sprintf("%s; restore %q was activated here with the backup at position %s", detail, ended.Id, ended.Position)
		}
	}
	return detail
}

func isActivated(restore *pb.Restore) bool {
	return restore.Phase == phaseActivating || restore.Phase == phaseActive || restore.IsActivationRequested
}

func isCanceled(restore *pb.Restore) bool {
	return restore.Phase == phaseCanceling || restore.Phase == phaseCanceled
}

// CheckTakesUploads refuses a restore whose activation or cancellation has been requested.
func CheckTakesUploads(restore *pb.Restore) error {
	switch {
	case isActivated(restore):
		return newConflict("restore %q has been activated, so it takes no further backup", restore.Id)
	case isCanceled(restore):
		return newConflict("restore %q has been canceled", restore.Id)
	}
	return nil
}

// checkChain refuses an upload that does not continue the restore's backups. position is that of its trailer.
func checkChain(restore *pb.Restore, upload *pb.RestoreUpload, position string) error {
	if err := backup.VerifyScope(upload.Org, restore.Org); err != nil {
		return newConflict("%v", err)
	}
	last := restore.LastBackup
	if last == nil {
		if upload.After != "" {
			return newConflict("the backup is an increment after position %s, but restore %q has no full backup yet", upload.After, restore.Id)
		}
		return nil
	}
	parent := backup.BuildManifest(int(last.FormatVersion), last.Org, last.After, restore.Position)
	if err := backup.VerifyIncrement(parent, backup.BuildManifest(int(upload.FormatVersion), upload.Org, upload.After, position)); err != nil {
		return newConflict("the backup does not continue restore %q at position %s: %v", restore.Id, restore.Position, err)
	}
	return nil
}

func startUpload(restore *pb.Restore, start *pb.RestoreUploadStart) error {
	switch err := CheckTakesUploads(restore); {
	case err != nil:
		return err
	case isAdopted(restore):
		return newConflict("restore %q takes no backup: %s", restore.Id, restore.Failure)
	case restore.Source != nil && start.Upload.Sequence == 0:
		return newConflict("restore %q reads %s, and takes no export file: cancel it first", restore.Id, describeSource(restore.Source))
	case start.UploadNumber == restore.UploadNumber && start.Upload.EqualVT(restore.Upload):
		return nil
	case start.UploadNumber != restore.UploadNumber+1:
		return newConflict("the upload's number is %d, expected %d: another command may be using restore %q", start.UploadNumber, restore.UploadNumber+1, restore.Id)
	case restore.Phase == phaseApplying:
		return apierror.New(apierror.Unavailable, "restore %q is still applying upload %d", restore.Id, restore.UploadNumber)
	}
	// The trailer is unknown until the commit.
	if err := checkChain(restore, start.Upload, restore.Position); err != nil {
		return err
	}
	restore.Phase, restore.UploadNumber, restore.Upload, restore.Failure = phasePreparing, start.UploadNumber, start.Upload, ""
	return nil
}

// commitUpload advances the restore's position, if received is all lines of the upload.
func commitUpload(restore *pb.Restore, commit *pb.RestoreCommit, received *pb.UploadProgress, unixTime int64) error {
	switch err := CheckTakesUploads(restore); {
	case commit.UploadNumber == restore.UploadNumber && restore.Upload == nil && commit.Position == restore.Position && !isCanceled(restore):
		return nil
	case err != nil:
		return err
	case commit.UploadNumber != restore.UploadNumber || restore.Phase != phaseReceiving || received == nil:
		return newConflict("restore %q is not receiving upload %d", restore.Id, commit.UploadNumber)
	case received.LineCount != commit.LineCount:
		return newConflict("the partitions have %d lines of upload %d, expected %d", received.LineCount, commit.UploadNumber, commit.LineCount)
	}
	if err := checkChain(restore, restore.Upload, commit.Position); err != nil {
		return err
	}
	restore.Phase, restore.LastBackup, restore.Upload, restore.Position, restore.CommitTime = phaseApplying, restore.Upload, nil, commit.Position, unixTime
	restore.BackupCount++
	if restore.LineCount += commit.LineCount; commit.LineCount > 0 {
		restore.LastNonemptyUploadNumber = commit.UploadNumber
	}
	return nil
}

// RequestActivation opens the scope of restore with its last complete backup.
func RequestActivation(restore *pb.Restore) error {
	switch {
	case isActivated(restore):
	case isCanceled(restore):
		return CheckTakesUploads(restore)
	case restore.BackupCount == 0 && isAdopted(restore):
		return newConflict("restore %q has no complete backup: %s", restore.Id, restore.Failure)
	case restore.BackupCount == 0:
		return newConflict("restore %q has no complete backup: repeat the restore, or cancel it", restore.Id)
	case restore.Phase == phaseApplying:
		restore.IsActivationRequested = true
	default:
		restore.Phase, restore.Upload, restore.Failure = phaseActivating, nil, ""
	}
	return nil
}

func requestCancellation(restore *pb.Restore) error {
	if restore.Phase == phaseActive {
		return newConflict("restore %q is active, so it cannot be canceled", restore.Id)
	} else if !isCanceled(restore) {
		restore.KeepsStagedErasures = restore.Phase == phaseApplying
		restore.Phase, restore.Upload, restore.IsActivationRequested, restore.Failure = phaseCanceling, nil, false, ""
	}
	return nil
}

// HasWork reports whether the controller ends the phase of restore.
func HasWork(restore *pb.Restore) bool {
	return restore.Phase != phaseReceiving && restore.Phase != phaseIdle
}

// finishPhase follows replies without further work from all partitions of the scope, which had at least the configuration worked.
func finishPhase(next *pb.ClusterMap, restore *pb.Restore, worked *pb.Configuration, replies []*pb.AdvanceRestoreResponse) {
	var isScopeOpen bool
	var appliedLineCount uint64
	for _, reply := range replies {
		isScopeOpen = isScopeOpen || reply.Progress == nil
		appliedLineCount += reply.Progress.GetAppliedLineCount()
	}
	abandonPhase := func(nextPhase pb.RestorePhase, failure string) {
		restore.Phase, restore.Failure, restore.Upload, restore.IsActivationRequested = nextPhase, failure, nil, false
		if restore.Source != nil {
			restore.Source.Activates = false
		}
	}
	switch {
	case restore.Phase == phaseCanceling:
		endRestore(next, restore, worked, phaseCanceled)
	case isScopeOpen && restore.BackupCount == 0:
		// A write arrived between the check of the scope and its closing.
		abandonPhase(phaseCanceling, describeOccupiedScope(next, restore.Org))
	case isScopeOpen && !isAdopted(restore) || appliedLineCount < restore.LineCount:
		abandonPhase(phaseIdle, fmt.Sprintf("the partitions have %d lines of the restore, expected %d; `recover` or old disks have lost the others: cancel the restore and repeat it",
			appliedLineCount, restore.LineCount))
	case restore.Phase == phaseActivating || restore.IsActivationRequested:
		endRestore(next, restore, worked, phaseActive)
	case restore.Upload != nil:
		restore.Phase = phaseReceiving
	default:
		restore.Phase = phaseIdle
	}
}

// endRestore is the decision that opens the scope in every partition.
func endRestore(next *pb.ClusterMap, restore *pb.Restore, worked *pb.Configuration, phase pb.RestorePhase) {
	moveToEndedRestores(next, restore, phase)
	isDelivered := func(id string) bool { return slices.Contains(next.DeliveredConfiguration.GetEndedRestoreIds(), id) }
	next.Configuration.EndedRestoreIds = append(slices.DeleteFunc(next.Configuration.EndedRestoreIds, isDelivered), restore.Id)
	next.Configuration.RestoreEnds = slices.DeleteFunc(next.Configuration.RestoreEnds, func(end *pb.RestoreEnd) bool {
		ended, _ := findRestore(next, end.RestoreId) // It is nil once the map has forgotten the restore.
		return !slices.Contains(next.Configuration.EndedRestoreIds, end.RestoreId) && ended.GetPhase() != phaseActive
	})
	if !version.IsVersion1(worked) { // Otherwise the partitions have recorded no WorkRevision.
		end := &pb.RestoreEnd{RestoreId: restore.Id, WorkRevision: worked.Revision, IsActivated: phase == phaseActive, Org: restore.Org}
		next.Configuration.RestoreEnds = append(next.Configuration.RestoreEnds, end)
	}
}

func moveToEndedRestores(next *pb.ClusterMap, restore *pb.Restore, phase pb.RestorePhase) {
	restore.Phase, restore.IsActivationRequested, restore.EndRevision = phase, false, next.Configuration.Revision+1
	if restore.Org == "" {
		next.PendingRoute = nil
	}
	next.Configuration.Restores = slices.DeleteFunc(next.Configuration.Restores, func(other *pb.Restore) bool { return other == restore })
	next.EndedRestores = append(next.EndedRestores[max(0, len(next.EndedRestores)+1-maxEndedCount):], restore)
}
