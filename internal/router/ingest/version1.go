package ingest

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/version"
)

// This file adapts records to cluster version 1, whose partitions withhold nothing themselves.

const maxConcurrentRegisterReads = 32

// ServeEarlierClient selects the records of cluster version 1, in which a conflict hides its document from later membership changes
// instead of withholding them. The earlier importer relies on that for its refused_edits, and the earlier feeder would repeat a
// conflict with the same withheld lines indefinitely. It applies to the later calls of WriteLines.
func (r *Request) ServeEarlierClient() { r.failures.isFromEarlierClient = true }

// promoteConflict makes a conflict of line's document withhold it, and so the later membership changes too.
func (f *failureTracker) promoteConflict(line *Line) {
	if failure, mustFollow := f.protectedConflicts.FindFailure(document.DescribeLine(line.Operation, line.Number)); mustFollow && !isMembership(line.Operation) {
		f.failedLines.AddFailure(failure)
	}
}

// detectConflictBetweenKinds withholds the lines that depend on s if its refused edit has the version of a refused one of the other kind.
// Record format 4 awaits that version for both, so the put would satisfy a grant although the attribute update conflicts. It requires mutex.
func (f *failureTracker) detectConflictBetweenKinds(s *step, edit document.RefusedEdit) {
	mayConflict := func(other document.RefusedEdit) bool {
		return other.Version == edit.Version && other.IsAttributeUpdate != edit.IsAttributeUpdate
	}
	if f.clusterVersion < version.Version2 && slices.ContainsFunc(f.refusedEdits[s.key], mayConflict) {
		failure, _ := document.DescribeFailure(s.operation, s.line.Number, nil)
		f.conflictingRefusals.AddFailure(failure)
	}
}

// findVersionOfBothKinds returns the highest version of both a put and an attribute update that s awaits, if its line
// has refused_edits and the partition would not compare the two. Otherwise it returns 0.
func (f *failureTracker) findVersionOfBothKinds(s *step) (highest int64) {
	if f.clusterVersion >= version.Version2 || len(s.line.Operation.RefusedEdits) == 0 {
		return 0
	}
	for _, put := range s.operation.RefusedEdits {
		isUpdateOfVersion := func(edit *pb.RefusedEdit) bool { return edit.IsAttributeUpdate && edit.Version == put.Version }
		if !put.IsAttributeUpdate && put.Version > highest && slices.ContainsFunc(s.operation.RefusedEdits, isUpdateOfVersion) {
			highest = put.Version
		}
	}
	return highest
}

// withholdConflictBetweenKinds returns what remains of record. A step for which findVersionOfBothKinds is above the stored
// version is withheld, as by record format 5. Once one of the two edits is stored, format 4 compares the other with it.
func (r *Request) withholdConflictBetweenKinds(ctx context.Context, partition keyspace.PartitionID, record []step) ([]step, error) {
	s := &record[0]
	sharedVersion := r.failures.findVersionOfBothKinds(s)
	if sharedVersion == 0 || r.bulk == nil {
		return record, nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.bulk.Record)
	defer cancel()
	stored, err := r.writer.readContent(ctx, partition, s.operation.Org, s.operation.Id, math.MaxInt64)
	if apierror.HasCode(err, apierror.OrgErased) {
		return record, nil
	} else if err != nil || stored.version >= sharedVersion {
		return record, err
	}
	r.failures.addResult(s, partition, &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_CONTENT_REQUIRED})
	if s.operation.Acl == nil {
		return nil, nil
	}
	s.operation = document.BuildWithheldACL(s.operation)
	return record, nil
}

// omitHarmlessClosures returns record without the withheld steps that revoke nothing, whose registers record format 4 would
// close nevertheless. A step whose register cannot be read stays.
func (r *Request) omitHarmlessClosures(ctx context.Context, partition keyspace.PartitionID, record []step) (kept []step) {
	if r.bulk == nil {
		return record
	}
	ctx, cancel := context.WithTimeout(ctx, r.bulk.Record/2)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentRegisterReads)
	isHarmless, storedVersions := make([]bool, len(record)), make([]int64, len(record))
	for i, s := range record {
		if s.operation.IsWithheld || s.operation.RequiresStoredValue {
			reads.Go(func() error {
				if check, err := r.writer.checkRevocation(ctx, partition, s.operation); err == nil {
					isHarmless[i], storedVersions[i] = !check.mayRevoke, check.storedVersion
				}
				return nil
			})
		}
	}
	_ = reads.Wait() // No read returns its error.
	type writeID struct {
		row     [3]string
		version int64
		epoch   uint64
	}
	isWritten, hasWrite := map[[3]string]bool{}, map[writeID]bool{}
	for i, s := range record {
		operation := s.operation
		row := [3]string{operation.Org, operation.Id, operation.Principal}
		if isHarmless[i] && !isWritten[row] {
			s.line.isWithheld = true
			continue
		}
		id := writeID{row, operation.Acl.GetVersion(), document.GetACLEpoch(operation)}
		if isMembership(operation) {
			id.version, id.epoch = operation.Version, operation.Epoch
		}
		s.hasReachedVersion = id.version <= storedVersions[i] || hasWrite[id]
		kept, isWritten[row] = append(kept, s), true
		hasWrite[id] = hasWrite[id] || !operation.IsWithheld && !operation.RequiresStoredValue && !s.isOptional
	}
	return kept
}

// addEpochClosures adds a second closure behind each withheld step that names an epoch. Record format 4 ignores that
// epoch, and closes nothing for the version and value of a repaired mistake. The second closure differs in one of those,
// so it would outlast a line whose version the register has reached.
func addEpochClosures(record []step) (extended []step) {
	for _, s := range record {
		extended = append(extended, s)
		if original := s.operation; original.Epoch != 0 && !s.hasReachedVersion && (original.IsWithheld || original.RequiresStoredValue) {
			s.operation = original.CloneVT()
			// After a finalization, the step must still only close.
			s.operation.IsWithheld, s.operation.RequiresStoredValue = true, false
			switch s.operation.Epoch = 0; original.Kind {
			case kindSetACL:
				s.operation.Acl = &pb.ACL{Version: original.Acl.Version, Deny: []string{"invalid"}}
			case pb.OperationKind_OPERATION_KIND_ADD_MEMBER:
				s.operation.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
			default:
				s.operation.Version--
			}
			extended = append(extended, s)
		}
	}
	return extended
}

type revocationCheck struct {
	// mayRevoke is as register.State.MayRevoke.
	mayRevoke     bool
	storedVersion int64
}

// readRevocation compares operation with its register. It uses only calls of cluster version 1.
func (w *Writer) readRevocation(ctx context.Context, partition keyspace.PartitionID, operation *pb.Operation) (revocationCheck, error) {
	return dispatch.CallAnyReplica(ctx, w.config.Dispatcher, partition, func(ctx context.Context, client pb.DataClient) (revocationCheck, error) {
		var mayRevoke bool
		name := &pb.RegisterName{Kind: api.RegisterACL, Id: operation.Id, Principal: operation.Principal}
		if isMembership(operation) {
			// Members are ordered by length and then bytewise, so the page starts at the principal.
			preceding := []byte(operation.Principal)
			preceding[len(preceding)-1]--
			page, err := client.ListMembers(ctx, &pb.ListMembersRequest{PartitionId: uint32(partition), Org: operation.Org, Group: operation.Id, After: string(preceding), Limit: 1})
			if err != nil {
				return revocationCheck{}, err
			}
			isMember := len(page.Members) > 0 && page.Members[0].Principal == operation.Principal
			name.Kind, mayRevoke = api.RegisterMembership, isMember != (operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER) || string(preceding) > operation.Principal
		} else {
			stored, err := client.GetACL(ctx, &pb.GetACLRequest{PartitionId: uint32(partition), Org: operation.Org, Id: operation.Id})
			if err != nil {
				return revocationCheck{}, err
			}
			mayRevoke = operation.Acl.Version > stored.Acl.GetVersion() && (operation.AwaitedVersion != 0 || document.NarrowsLists(stored.Acl, operation.Acl))
		}
		status, err := client.GetRegister(ctx, &pb.GetRegisterRequest{PartitionId: uint32(partition), Org: operation.Org, Name: name})
		// During a repair, the register can still have the mistake's version.
		if status.GetRepair().GetIsRepairing() {
			return revocationCheck{mayRevoke: true}, err
		}
		return revocationCheck{mayRevoke || status.GetIsClosed(), status.GetVersion()}, err
	})
}

// convertToVersion1 replaces operations of request. A withheld one closes its register as an invalid one. An operation on which a
// later one of the record relies protects its own register after a conflict, since that later one is then still written.
// So does one for whose index precedesMembership is true.
func convertToVersion1(request *pb.WriteRequest, precedesMembership func(index int) bool) {
	operations := request.Operations
	// An earlier leader would omit an ACL that repeats the lists of a closed register.
	request.OptionalIndexes = slices.DeleteFunc(request.OptionalIndexes, func(index uint32) bool { return operations[index].IsWithheld })
	type documentID struct{ org, id string }
	hasLaterACL, hasLaterEdit, hasLaterMembership := map[documentID]bool{}, map[documentID]bool{}, map[string]bool{}
	for i, operation := range slices.Backward(operations) {
		id, isEdit := documentID{operation.Org, operation.Id}, document.IsEdit(operation)
		hasLaterMembership[id.org] = hasLaterMembership[id.org] || precedesMembership(i)
		precedesGrant := (isEdit || operation.Kind == kindAwaitText) && (hasLaterACL[id] || isEdit && hasLaterEdit[id] || hasLaterMembership[id.org])
		closesACL := operation.Acl != nil && (hasLaterEdit[id] || hasLaterMembership[id.org])
		switch {
		case operation.IsWithheld || operation.RequiresStoredValue:
			operations[i] = operation.CloneVT()
			operations[i].IsInvalid, operations[i].IsWithheld, operations[i].RequiresStoredValue = true, false, false
			continue
		case isMembership(operation):
			hasLaterMembership[id.org] = true
		case operation.Kind == kindSetACL:
			hasLaterACL[id] = true
		case isEdit:
			hasLaterEdit[id], hasLaterACL[id] = true, hasLaterACL[id] || operation.Acl != nil
		}
		if precedesGrant || closesACL || operation.IgnoresEqualLists {
			operations[i] = operation.CloneVT()
			operations[i].PrecedesGrant, operations[i].ClosesAclOnConflict, operations[i].IgnoresEqualLists = precedesGrant, closesACL, false
		}
	}
}

// convertFromVersion1 completes the results of the operations of convertToVersion1. It reports every register that may have closed.
func convertFromVersion1(operations []*pb.Operation, results []*pb.WriteResult) {
	for i, result := range results {
		switch operation := operations[i]; {
		case operation.IsInvalid && result.Outcome == pb.Outcome_OUTCOME_OMITTED:
			result.Outcome, result.IsClosed = pb.Outcome_OUTCOME_WITHHELD, true
		case operation.PrecedesGrant && result.RefusedVersions != nil, operation.ClosesAclOnConflict && result.Outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT:
			result.IsClosed = true
		}
	}
}
