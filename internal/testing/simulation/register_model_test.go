package simulation

import (
	"slices"
	"strings"

	"github.com/genswitch/genswitch/client"
)

const (
	applied, duplicate, superseded = client.ResultApplied, client.ResultDuplicate, client.ResultSuperseded
	conflict, fenced               = client.CodeVersionConflict, client.CodeVersionFenced
)

// value is one write of a register. The zero value is no write.
type value struct {
	version   int64
	isPresent bool
	// A document has a title and one attribute.
	title, status string
	// sections and sectionLists have the zero value for each of sectionNames that is absent.
	sections [len(sectionNames)]string
	lists
	sectionLists [len(sectionNames)]lists
}

// lists has sorted principals, separated by spaces.
type lists struct{ allow, deny string }

func (v value) hasEqualLists(other value) bool {
	return v.lists == other.lists && v.sectionLists == other.sectionLists
}

// isNarrowedBy reports whether incoming may take a reader from l.
func (l lists) isNarrowedBy(incoming lists) bool {
	hasOther := func(list, others string) bool {
		return slices.ContainsFunc(strings.Fields(list), func(principal string) bool { return !slices.Contains(strings.Fields(others), principal) })
	}
	return l.allow != "" && (hasOther(l.allow, incoming.allow) || hasOther(incoming.deny, l.deny))
}

func (v value) losesReaders(incoming value) bool {
	isNarrowed := v.isNarrowedBy(incoming.lists)
	for index, section := range v.sectionLists {
		isNarrowed = isNarrowed || v.allow != "" && section.isNarrowedBy(incoming.sectionLists[index])
	}
	return isNarrowed
}

func compareValues(stored, incoming value) string {
	switch {
	case incoming == stored:
		return duplicate
	case incoming.version > stored.version, incoming.version == stored.version && !incoming.isPresent:
		return applied
	case incoming.version < stored.version, !stored.isPresent:
		return superseded
	default:
		return conflict
	}
}

func isRefusal(outcome string) bool { return outcome == conflict || outcome == fenced }

// registerModel can be copied, since its slices are replaced and never modified.
type registerModel struct {
	value
	epoch          int64
	token          string
	isRepairing    bool
	refusedVersion int64
	discarded      []value
	// minFencedVersions has the start of the fence for each of discarded.
	minFencedVersions []int64

	// Only a content register has the fields below. update is zero unless it is newer than value.
	update                         value
	awaitedText, awaitedAttributes int64
}

func (r *registerModel) isClosed() bool { return r.isRepairing || r.refusedVersion != 0 }

func (r *registerModel) isAwaiting() bool {
	return r.isPresent && (r.version < r.awaitedText || r.getAttributes().version < r.awaitedAttributes)
}

func (r *registerModel) getAttributes() value {
	if r.update.isPresent {
		return r.update
	}
	return value{version: r.version, isPresent: r.isPresent, status: r.status}
}

func (r *registerModel) listFences() (versions []int64) {
	for _, mistake := range r.discarded {
		versions = append(versions, mistake.version)
	}
	return versions
}

func (r *registerModel) hasFence(version int64) bool {
	for index, mistake := range r.discarded {
		if r.minFencedVersions[index] <= version && version <= mistake.version {
			return true
		}
	}
	return false
}

func (r *registerModel) hasPayload(other value) bool {
	other.version = r.version
	return other == r.value
}

// decideWrite returns the outcome of incoming, which competes with stored and names epoch.
func (r *registerModel) decideWrite(stored, incoming value, epoch int64) string {
	outcome := compareValues(stored, incoming)
	if outcome == applied && r.hasFence(incoming.version) && epoch != r.epoch {
		return fenced
	}
	return outcome
}

func (r *registerModel) storeValue(incoming value) {
	r.value = incoming
	if r.refusedVersion <= r.version {
		r.refusedVersion = 0
	}
	if r.update.version <= r.version {
		r.update = value{}
	}
}

// writePermission writes a delete, an ACL or a membership.
func (r *registerModel) writePermission(incoming value, epoch int64) string {
	outcome := r.decideWrite(r.value, incoming, epoch)
	switch outcome {
	case applied:
		r.storeValue(incoming)
	case fenced:
		r.closeUntilReplaced(incoming)
	}
	return outcome
}

// closeUntilReplaced is for a permission change that is newer than the stored one, and is not written.
func (r *registerModel) closeUntilReplaced(incoming value) {
	if isOverwritten := slices.Contains(r.discarded, value{version: incoming.version}) && r.hasPayload(incoming); !isOverwritten && !slices.Contains(r.discarded, incoming) {
		r.refusedVersion = max(r.refusedVersion, incoming.version)
	}
}

// editVersions are the versions of a put and of an attribute update, or 0.
type editVersions struct{ text, attributes int64 }

func (r *registerModel) awaitEdits(edits editVersions) {
	r.awaitedText, r.awaitedAttributes = max(r.awaitedText, edits.text), max(r.awaitedAttributes, edits.attributes)
}

// getRetryVersion returns the version that a grant awaits after edit, which competes with stored, has been refused.
func (r *registerModel) getRetryVersion(stored, edit value) int64 {
	if slices.Contains(r.discarded, edit) {
		return 0
	}
	return map[string]int64{applied: edit.version, conflict: edit.version + 1}[compareValues(stored, edit)]
}

// getHighestValue returns what a repair would have to discard. An awaited version has no content.
func (r *registerModel) getHighestValue() value {
	highest := r.value
	for _, other := range []value{r.update, {version: max(r.awaitedText, r.awaitedAttributes), isPresent: true}} {
		if other.version > highest.version {
			highest = other
		}
	}
	return highest
}

// beginRepair discards nothing if stuck is zero.
func (r *registerModel) beginRepair(stuck value, minVersion int64, token string) {
	r.epoch, r.token, r.isRepairing = r.epoch+1, token, true
	r.refusedVersion, r.awaitedText, r.awaitedAttributes = 0, 0, 0
	if stuck.version != 0 {
		r.value, r.update, r.discarded = value{}, value{}, append(slices.Clip(r.discarded), stuck)
		r.minFencedVersions = append(slices.Clip(r.minFencedVersions), minVersion)
	}
}
