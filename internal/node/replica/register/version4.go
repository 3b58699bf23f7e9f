package register

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// MergeVersion4 is Merge for a record of version 4, in which a failed line changes its own register, and withholds no other.
// Logs hold such records indefinitely, so its results never change.
func MergeVersion4(state State, operation *pb.Operation, timestamp uint64) (State, *pb.WriteResult, error) {
	if operation.IsInvalid {
		state.refuseInvalid(operation, timestamp)
		return state, &pb.WriteResult{Outcome: omitted}, nil
	}
	operation = state.omitCorrectedEdits(operation)
	return mergeWrite(state, operation, write{timestamp: timestamp, isVersion4: true})
}

// refuseInvalid applies an operation that IsInvalid.
func (s *State) refuseInvalid(operation *pb.Operation, timestamp uint64) {
	refused := write{Value: newMembershipValue(operation), timestamp: timestamp}
	switch {
	case operation.Principal != "":
		s.Membership.closeUntilReplaced(&refused)
	case operation.Acl != nil:
		refused.Value = Value{Version: operation.Acl.Version, IsPresent: true, ACL: operation.Acl}
		if !s.recordInvalidLine(hashValue(&refused.Value), refused.Version, s.ACL.Version) {
			s.ACL.closeUntilReplaced(&refused)
		}
	default:
		// Closed content would look deleted to reads without a user, so the delete is awaited like an edit.
		previous := s.Bounds
		awaited, _ := s.getAwaitedVersions(&pb.RefusedEdit{Version: cmp.Or(operation.Version, s.Content.Version), ContentHash: document.InvalidContentHash})
		if s.raiseAwaitedVersions(awaited.AwaitedVersion, 0); s.Bounds != previous {
			s.BoundsTimestamp = timestamp
		}
	}
}

// protectDependents follows a conflict or a fence.
func (s *State) protectDependents(operation *pb.Operation, result *pb.WriteResult, timestamp uint64) {
	if operation.PrecedesGrant {
		s.raiseAwaitedVersions(result.RefusedVersions.GetAwaitedVersion(), result.RefusedVersions.GetAwaitedAttributesVersion())
	}
	if result.Outcome == versionConflict && operation.ClosesAclOnConflict {
		s.ACL.closeUntilReplaced(&write{Value: NewACLValue(operation.Acl), timestamp: timestamp})
	}
}

// deferEdits applies an operation that DefersEdits.
func (s *State) deferEdits(operation *pb.Operation) pb.Outcome {
	_, isDecided := s.getAwaitedVersions(operation.RefusedEdits...)
	changesAccess := operation.Acl != nil && !document.HaveEqualLists(s.ACL.ACL, operation.Acl) ||
		operation.ExactText && slices.ContainsFunc(operation.RefusedEdits, func(edit *pb.RefusedEdit) bool { return edit.Version < s.Content.Version })
	switch hasReaders := HasReaders(s.ACL.ACL); {
	case !isDecided || hasReaders && changesAccess:
		return omitted
	case !hasReaders && len(operation.RefusedEdits) == 1:
		return duplicate
	default:
		return s.awaitText(operation)
	}
}

// maxInvalidLineCount bounds State.InvalidLineHashes. The repetition of a forgotten line counts as a reuse of its version.
const maxInvalidLineCount = 8

// recordInvalidLine reports whether the stored value is the correction of an invalid line: it has the line's version, and
// was written after the line first arrived. Any other invalid line with that version may be a further change.
func (s *State) recordInvalidLine(lineHash uint64, version, storedVersion int64) (isCorrected bool) {
	lineHash += uint64(version) // An import can take the version from a flag.
	isKnown := slices.Contains(s.InvalidLineHashes, lineHash)
	if !isKnown && version > storedVersion {
		s.InvalidLineHashes = append([]uint64{lineHash}, s.InvalidLineHashes[:min(len(s.InvalidLineHashes), maxInvalidLineCount-1)]...)
	}
	return isKnown && version == storedVersion
}

// omitCorrectedEdits returns operation without those of its refused edits for which recordInvalidLine is true.
func (s *State) omitCorrectedEdits(operation *pb.Operation) *pb.Operation {
	if !slices.ContainsFunc(operation.RefusedEdits, func(edit *pb.RefusedEdit) bool { return edit.LineHash != 0 }) {
		return operation
	}
	operation = operation.CloneVT()
	operation.RefusedEdits = slices.DeleteFunc(operation.RefusedEdits, func(edit *pb.RefusedEdit) bool {
		storedVersion := s.Content.Version
		if edit.IsAttributeUpdate {
			storedVersion = s.getVisibleVersion()
		}
		return edit.LineHash != 0 && s.recordInvalidLine(edit.LineHash, edit.Version, storedVersion)
	})
	return operation
}
