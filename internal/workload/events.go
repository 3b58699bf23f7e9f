package workload

import (
	"math"
	"math/rand/v2"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/corpus"
	"github.com/genswitch/genswitch/internal/history"
)

// initialVersion is the version of every register that the load writes.
const initialVersion = 1

// The mix of writes. Edits that are neither deletes nor tag edits replace the text, and an edit of
// a deleted document restores it.
const (
	deleteShare  = 0.06
	tagEditShare = 0.2
	// editACLShare is the share of puts that carry a new ACL.
	editACLShare = 0.1
	// membershipShare is the share of permission changes that concern a group instead of an ACL.
	membershipShare = 0.3
	// lateShare is the share of new events that overtake an older event of the same register.
	lateShare = 0.04
)

// event is one write of the source system. Sending it twice sends the same bytes.
type event struct {
	org      *orgLayout
	change   history.Change
	revision int32
	// witness and witnessDocument are a user and a document whose search result the event can change.
	witness         string
	witnessDocument history.DocumentIndex
}

// documentState counts the changes to a document since the load.
type documentState struct {
	editCount, aclChangeCount, revision int32
	isDeleted                           bool
}

func (d documentState) getVersion() int64    { return initialVersion + int64(d.editCount) }
func (d documentState) getACLVersion() int64 { return initialVersion + int64(d.aclChangeCount) }

// eventSource plays the source system, which assigns versions whether or not the cluster accepts
// its writes. seed and orgs are immutable; the rest belongs to one goroutine at a time.
type eventSource struct {
	seed       uint64
	orgs       []orgLayout
	corpusOrgs []corpus.Org

	random      *rand.Rand
	documents   []documentState
	memberships [][]membershipSlot
}

func newEventSource(seed uint64, source corpus.Source) *eventSource {
	s := &eventSource{
		seed:       seed,
		corpusOrgs: source.GetOrgs(),
		random:     rand.New(rand.NewPCG(seed, 0)),
		documents:  make([]documentState, source.GetDocumentCount()),
	}
	for index, org := range s.corpusOrgs {
		layout := newOrgLayout(history.OrgIndex(index), org)
		s.orgs = append(s.orgs, layout)
		s.memberships = append(s.memberships, layout.buildMemberships())
	}
	return s
}

func (s *eventSource) findOrg(document history.DocumentIndex) *orgLayout {
	return &s.orgs[corpus.FindOrg(s.corpusOrgs, int(document))]
}

// drawOrg weights organizations by their size, which follows Zipf's law.
func (s *eventSource) drawOrg() *orgLayout {
	return s.findOrg(history.DocumentIndex(s.random.IntN(len(s.documents))))
}

// drawPopularDocument draws the document of rank r with a probability close to proportional to 1/r.
func (s *eventSource) drawPopularDocument(org *orgLayout) history.DocumentIndex {
	rank := int(math.Pow(float64(org.DocumentCount+1), s.random.Float64()))
	return history.DocumentIndex(org.FirstDocument + min(rank, org.DocumentCount) - 1)
}

func (s *eventSource) buildPut(org *orgLayout, document history.DocumentIndex, state documentState, hasACL bool) event {
	change := history.Change{
		Op: client.OpPut, Document: document, Version: state.getVersion(),
		Content: &history.Content{Attributes: drawAttributes(s.seed, document, state.getVersion())},
	}
	if hasACL {
		change.ACL = org.buildACL(document, org.planACL(s.seed, document, state.getACLVersion()))
	}
	return event{org, change, state.revision, getAdminName(0), document}
}

// buildInitialPut returns the write that loads document. It is safe for concurrent use.
func (s *eventSource) buildInitialPut(document history.DocumentIndex) event {
	return s.buildPut(s.findOrg(document), document, documentState{}, true)
}

func buildMembershipEvent(org *orgLayout, slot membershipSlot) event {
	change := history.Change{Op: client.OpRemoveMember, Version: slot.version, Group: slot.group, Principal: slot.principal}
	if slot.isPresent {
		change.Op = client.OpAddMember
	}
	return event{org: org, change: change, witness: slot.witness}
}

// drawEdit returns the next edit in org. late, if not nil, is an older event of the same document
// that the caller delivers afterwards.
func (s *eventSource) drawEdit(org *orgLayout) (next event, late *event) {
	document := s.drawPopularDocument(org)
	state := &s.documents[document]
	if !drawChance(s.random, lateShare) {
		return s.advanceContent(org, document, !state.isDeleted && drawChance(s.random, deleteShare)), nil
	}
	var older event
	switch s.random.IntN(3) {
	case 0: // The source system replays its first event, which has the first ACL too.
		older = s.buildInitialPut(document)
	case 1: // A delete with the same version as the put wins.
		older = s.advanceContent(org, document, false)
		state.editCount--
		return s.advanceContent(org, document, true), &older
	default:
		older = s.advanceContent(org, document, false)
	}
	return s.advanceContent(org, document, drawChance(s.random, 0.5)), &older
}

func (s *eventSource) advanceContent(org *orgLayout, document history.DocumentIndex, isDelete bool) event {
	state := &s.documents[document]
	state.editCount++
	state.isDeleted = isDelete
	if isDelete {
		change := history.Change{Op: client.OpDelete, Document: document, Version: state.getVersion()}
		return event{org, change, state.revision, getAdminName(0), document}
	}
	if !drawChance(s.random, tagEditShare) {
		state.revision++
	}
	hasACL := drawChance(s.random, editACLShare)
	if hasACL {
		state.aclChangeCount++
	}
	return s.buildPut(org, document, *state, hasACL)
}

// drawPermissionChange is the counterpart of drawEdit for ACLs and memberships.
func (s *eventSource) drawPermissionChange(org *orgLayout) (next event, late *event) {
	var advance func() event
	if drawChance(s.random, membershipShare) {
		slots := s.memberships[org.index][adminCount:]
		slot := &slots[s.random.IntN(len(slots))]
		advance = func() event { return s.advanceMembership(org, slot) }
	} else {
		document := s.drawPopularDocument(org)
		advance = func() event { return s.advanceACL(org, document) }
	}
	if drawChance(s.random, lateShare) {
		older := advance()
		late = &older
	}
	return advance(), late
}

func (s *eventSource) advanceACL(org *orgLayout, document history.DocumentIndex) event {
	state := &s.documents[document]
	before := org.planACL(s.seed, document, state.getACLVersion())
	state.aclChangeCount++
	after := org.planACL(s.seed, document, state.getACLVersion())
	witness := org.getTeamAgent(before.team)
	if before.allowsRequester != after.allowsRequester {
		witness = org.getRequester(document)
	}
	change := history.Change{Op: client.OpSetACL, Document: document, ACL: org.buildACL(document, after)}
	return event{org: org, change: change, witness: witness, witnessDocument: document}
}

func (s *eventSource) advanceMembership(org *orgLayout, slot *membershipSlot) event {
	const maxDrawCount = 200
	slot.version++
	slot.isPresent = !slot.isPresent
	e := buildMembershipEvent(org, *slot)
	for range maxDrawCount {
		e.witnessDocument = org.drawDocument(s.random)
		if org.planACL(s.seed, e.witnessDocument, s.documents[e.witnessDocument].getACLVersion()).dependsOnGroup(slot.group) {
			break
		}
	}
	return e
}

func (e *event) isEdit() bool { return e.change.Op == client.OpPut || e.change.Op == client.OpDelete }
