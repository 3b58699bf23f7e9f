package legacy

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// registerState is a register in memory. An operation decides all of its registers before any is stored, so a refusal changes nothing.
type registerState struct {
	id     registerID
	writes writeList
	// updates is the attribute updates, if this is a document's content. They share its versions and repairs.
	updates writeList
	repairs repairSet
	// resetTimestamp is the position at which repairs last changed.
	resetTimestamp uint64
	// These are the fields of pb.RegisterHistory.
	minFeedTimestamp, repairFeedTimestamp uint64
	precedesRepair                        bool
	pendingReset                          *pb.StoredReset
	discardedHashes                       []uint64
	lossReport                            *pb.LossReport
	// repairHashes is pb.Repair.DiscardedHashes.
	repairHashes []uint64
	// recordVersion is the format version of the record that changes the register.
	recordVersion uint32

	// These tell what needs a new position: the value, the attribute update, and the reset.
	hasNewValue, hasNewUpdate, hasNewRepairs bool
}

// registerChange is the part of an operation that concerns one register.
type registerChange struct {
	knownWrite
	isUpdate bool
	repair   *pb.Repair
	// pastWrites is the writes that this one supersedes in its feed, or those that the log has for a repair.
	pastWrites []*pb.PastWrite
	// removedVersion replaces pastWrites in a feed of record version 2. It is that of the highest removal among them, or 0.
	removedVersion int64
}

func newChange(operation *pb.Operation, summary write, repair *pb.Repair, value *pb.RegisterValue) registerChange {
	change := registerChange{knownWrite: knownWrite{write: summary, minVersion: summary.version, feedTimestamp: operation.FeedTimestamp}, repair: repair}
	change.isReplayed = repair != nil || operation.FeedTimestamp != 0
	// The feed omits the writes that this one superseded.
	change.hasUnknownHistory = change.isReplayed
	if !summary.isRemoval {
		change.value = value
	}
	return change
}

func (r *Row) loadRegister(id registerID, stored register, value *pb.RegisterValue) (*registerState, error) {
	state := &registerState{
		id: id, repairs: decodeRepairs(stored.history.GetRepair()), repairFeedTimestamp: stored.history.GetRepairFeedTimestamp(),
		minFeedTimestamp: stored.history.GetMinFeedTimestamp(), precedesRepair: stored.history.GetPrecedesRepair(),
		pendingReset: stored.history.GetPendingReset(), discardedHashes: stored.history.GetDiscardedHashes(),
		repairHashes: stored.history.GetRepair().GetDiscardedHashes(), lossReport: stored.history.GetLossReport(),
	}
	var err error
	if state.writes, err = loadWrites(stored, value); err == nil && len(state.repairs) > 0 {
		var reset *pb.StoredReset
		reset, err = r.Storage.ReadReset(id.resetKind)
		state.resetTimestamp = reset.Timestamp
	}
	return state, err
}

// loadWrites returns the writes of stored with their payloads. value is the current one, or nil.
func loadWrites(stored register, value *pb.RegisterValue) (writes writeList, err error) {
	if encoded := stored.history.GetWrites(); len(encoded) > 0 {
		writes, err = decodeWrites(encoded)
	} else {
		writes = convertLegacyWrites(stored)
	}
	for _, payload := range [...]*pb.RegisterValue{stored.history.GetDirectValue(), value} {
		if index, found := slices.BinarySearchFunc(writes, knownWrite{write: write{version: payload.GetVersion()}}, compareWrites); found {
			writes[index].value = payload
		}
	}
	return writes, err
}

// buildHistory keeps the payload of a direct write that a replayed one supersedes. A delete releases the text, unless
// its version is implausible.
func (r *registerState) buildHistory() *pb.RegisterHistory {
	history := &pb.RegisterHistory{
		Repair: r.repairs.encodeRepairs(), RepairFeedTimestamp: r.repairFeedTimestamp, MinFeedTimestamp: r.minFeedTimestamp, PrecedesRepair: r.precedesRepair,
		PendingReset: r.pendingReset, DiscardedHashes: r.discardedHashes, LossReport: r.lossReport,
	}
	if history.Repair != nil {
		history.Repair.DiscardedHashes = r.repairHashes
	}
	if current, direct := r.writes.getHighest(), r.writes.getHighestDirect(); current.isReplayed &&
		(r.id.resetKind != resetContent || !r.getVisibleWrite().isRemoval || isImplausibleVersion(current.version, direct.version)) {
		history.DirectValue = direct.value
	}
	r.writes = r.writes.compactWrites(r.recordVersion)
	history.Writes = r.writes.encodeWrites()
	return history
}

// hasLostValue reports whether a replayed repair has left a write as the highest whose payload is no longer stored.
func (r *registerState) hasLostValue() bool {
	highest := r.writes.getHighest()
	return highest.value == nil && !highest.isRemoval && r.id.resetKind != resetMember
}

// getVisibleWrite returns the register's value. In place of a lost one, that is a removal that supersedes every older write, and
// yields to a repetition of the lost one.
func (r *registerState) getVisibleWrite() knownWrite {
	highest := r.writes.getHighest()
	if r.hasLostValue() {
		return knownWrite{write: write{version: highest.version - 1, isRemoval: true}}
	}
	return highest
}

// getVisibleUpdate returns nil if no attribute update overrides the content.
func (r *registerState) getVisibleUpdate() *pb.RegisterValue {
	if update := r.updates.getHighest(); update.version > r.writes.getHighest().version {
		return update.value
	}
	return nil
}

func (r *registerState) getHighestVersion() int64 {
	return max(r.writes.getHighest().version, r.updates.getHighest().version)
}

// decideChange updates r, unless the result is a refusal. fenceTimestamp is that of the record.
func (r *registerState) decideChange(operation *pb.Operation, change registerChange, fenceTimestamp uint64) *pb.WriteResult {
	switch {
	case isReset(operation):
		return r.replayReset(operation)
	case operation.StuckVersion != 0:
		return r.repairRegister(operation, change, fenceTimestamp)
	case change.isReplayed:
		return r.replayChange(change)
	case r.repeatsDiscardedWrite(change.knownWrite):
		return r.refuseDiscardedWrite(change.knownWrite)
	case r.isFenced(change.version, fenceTimestamp):
		return &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_FENCED}
	default:
		return &pb.WriteResult{Outcome: r.mergeChange(change, pb.Outcome_OUTCOME_VERSION_CONFLICT)}
	}
}

// isSafeRemoval reports whether a write can only hide a document. The removal of a member can lift a denial.
func (r *registerState) isSafeRemoval(known knownWrite) bool {
	return known.isRemoval && r.id.resetKind != resetMember
}

// isFenced reports whether a request may have been sent before a repair that discarded version.
func (r *registerState) isFenced(version int64, fenceTimestamp uint64) bool {
	return fenceTimestamp < r.resetTimestamp && r.repairs.containsVersion(version)
}

func hasEqualAttributes(a, b *pb.RegisterValue) bool {
	return bytes.Equal(a.GetContent().GetAttributes(), b.GetContent().GetAttributes())
}

func hasEqualPayload(a, b *pb.RegisterValue) bool {
	return bytes.Equal(a.GetContent().GetTextDigest(), b.GetContent().GetTextDigest()) && hasEqualAttributes(a, b) && a.GetAcl().EqualVT(b.GetAcl())
}

// mergeChange decides change by its version. tieOutcome is its outcome against another payload of that version.
func (r *registerState) mergeChange(change registerChange, tieOutcome pb.Outcome) pb.Outcome {
	if change.isUpdate {
		return r.mergeUpdate(change.knownWrite, tieOutcome)
	}
	const conflict = pb.Outcome_OUTCOME_VERSION_CONFLICT
	if update := r.getVisibleUpdate(); !change.isRemoval && change.version == update.GetVersion() && !hasEqualAttributes(update, change.value) {
		// Legacy records let such a put win, so one feed can have both.
		if tieOutcome == conflict && (!change.isReplayed || !r.updates.getHighest().isReplayed) || tieOutcome == pb.Outcome_OUTCOME_SUPERSEDED {
			return tieOutcome
		}
	}
	current := r.writes.getHighest()
	isEqual := !r.hasLostValue() && hasEqualPayload(current.value, change.value)
	outcome := register{write: current.write, isACL: r.id.resetKind == resetACL}.resolveWrite(change.write, isEqual)
	switch {
	case outcome != conflict:
	case r.hasLostValue() || tieOutcome != conflict && change.isRemoval:
		outcome = pb.Outcome_OUTCOME_APPLIED
	case tieOutcome != conflict && current.isRemoval:
		// No repair replaces an empty ACL of its own version.
		outcome = pb.Outcome_OUTCOME_SUPERSEDED
	default:
		outcome = tieOutcome
	}
	if outcome == pb.Outcome_OUTCOME_APPLIED {
		r.writes, r.hasNewValue, r.precedesRepair = r.writes.setHighest(change.knownWrite), true, false
	} else if outcome != conflict {
		r.writes = r.writes.addWrite(change.knownWrite)
	}
	return outcome
}

func (r *registerState) mergeUpdate(incoming knownWrite, tieOutcome pb.Outcome) pb.Outcome {
	content, current := r.writes.getHighest(), r.updates.getHighest()
	isPutVersion := incoming.version == content.version && content.value != nil && current.version <= content.version
	if isPutVersion {
		current = content
	}
	outcome := register{write: write{version: current.version}}.resolveWrite(incoming.write, hasEqualAttributes(current.value, incoming.value))
	switch {
	case incoming.version <= content.version && !isPutVersion:
		outcome = pb.Outcome_OUTCOME_SUPERSEDED
	case incoming.version == current.version && current.value == nil:
		outcome = pb.Outcome_OUTCOME_APPLIED
	case outcome != pb.Outcome_OUTCOME_VERSION_CONFLICT:
	case !isPutVersion || tieOutcome == pb.Outcome_OUTCOME_SUPERSEDED:
		outcome = tieOutcome
	}
	if outcome == pb.Outcome_OUTCOME_APPLIED {
		r.updates, r.hasNewUpdate = r.updates.setHighest(incoming), true
	} else if outcome != pb.Outcome_OUTCOME_VERSION_CONFLICT {
		r.updates = r.updates.addWrite(incoming)
	}
	return outcome
}

// addPastWrites skips the versions that lacked has discarded. It also skips a write that would be the highest, since none has a payload.
func (r *registerState) addPastWrites(change registerChange, lacked repairSet) {
	for _, past := range change.pastWrites {
		if lacked.containsVersion(past.Version) {
			continue
		}
		known := knownWrite{write: write{past.Version, past.IsRemoval, change.isReplayed}, minVersion: past.MinVersion, hasUnknownHistory: change.hasUnknownHistory}
		if past.IsAttributeUpdate && past.Version <= r.getHighestVersion() {
			r.updates = r.updates.addWrite(known)
		} else if !past.IsAttributeUpdate && compareWrites(known, r.writes.getHighest()) <= 0 {
			r.writes = r.writes.addWrite(known)
		}
	}
}

// getRepairTimestamp returns the position of the last repair, in the feed that brought it if there is one.
func (r *registerState) getRepairTimestamp() uint64 {
	return cmp.Or(r.repairFeedTimestamp, r.resetTimestamp)
}
