package workload

import (
	"math"
	"math/rand/v2"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

type orgLayout = history.OrgLayout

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

func (d documentState) getVersion() int64    { return history.InitialVersion + int64(d.editCount) }
func (d documentState) getACLVersion() int64 { return history.InitialVersion + int64(d.aclChangeCount) }

// eventSource plays the source system, which assigns versions whether or not the cluster accepts
// its writes. It produces events for one shard's organizations.
type eventSource struct {
	seed       uint64
	orgs       []orgLayout
	corpusOrgs []corpus.Org
	shardOrgs

	// The fields below belong to one goroutine at a time. The maps hold only what traffic has changed.
	mix         Mix
	random      *rand.Rand
	documents   map[history.DocumentIndex]*documentState
	memberships map[history.OrgIndex][]history.MembershipSlot
}

func newEventSource(seed uint64, source corpus.Source, shard Shard) *eventSource {
	s := &eventSource{
		seed:        seed,
		corpusOrgs:  source.GetOrgs(),
		random:      rand.New(rand.NewPCG(seed, uint64(shard.Index))),
		documents:   map[history.DocumentIndex]*documentState{},
		memberships: map[history.OrgIndex][]history.MembershipSlot{},
	}
	for index, org := range s.corpusOrgs {
		s.orgs = append(s.orgs, history.NewOrgLayout(history.OrgIndex(index), org))
	}
	s.shardOrgs = selectOrgs(s.orgs, shard)
	return s
}

// ensureState returns the state of a document that is about to change.
func (s *eventSource) ensureState(document history.DocumentIndex) *documentState {
	if s.documents[document] == nil {
		s.documents[document] = &documentState{}
	}
	return s.documents[document]
}

func (s *eventSource) getACLVersion(document history.DocumentIndex) int64 {
	if state := s.documents[document]; state != nil {
		return state.getACLVersion()
	}
	return history.InitialVersion
}

func (s *eventSource) findOrg(document history.DocumentIndex) *orgLayout {
	return &s.orgs[corpus.FindOrg(s.corpusOrgs, int(document))]
}

func (s *eventSource) drawOrg() *orgLayout { return s.drawOwnOrg(s.random) }

// drawPopularDocument draws the document of rank r with a probability close to proportional to 1/r.
func drawPopularDocument(random *rand.Rand, org *orgLayout) history.DocumentIndex {
	rank := int(math.Pow(float64(org.DocumentCount+1), random.Float64()))
	return history.DocumentIndex(org.FirstDocument + min(rank, org.DocumentCount) - 1)
}

func (s *eventSource) buildPut(org *orgLayout, document history.DocumentIndex, state documentState, hasACL bool) event {
	change := history.Change{
		Op: client.OpPut, Document: document, Version: state.getVersion(),
		Content: &history.Content{Attributes: history.DrawAttributes(s.seed, document, state.getVersion())},
	}
	if hasACL {
		change.ACL = org.BuildACL(document, org.PlanACL(s.seed, document, state.getACLVersion()))
	}
	return event{org, change, state.revision, history.GetAdminName(0), document}
}

// buildInitialPut returns the write that loads document. It is safe for concurrent use.
func (s *eventSource) buildInitialPut(document history.DocumentIndex) event {
	org := s.findOrg(document)
	return event{org, org.BuildInitialPut(s.seed, document), 0, history.GetAdminName(0), document}
}

func buildMembershipEvent(org *orgLayout, slot history.MembershipSlot) event {
	change := history.Change{Op: client.OpRemoveMember, Version: slot.Version, Group: slot.Group, Principal: slot.Principal}
	if slot.IsPresent {
		change.Op = client.OpAddMember
	}
	return event{org: org, change: change, witness: slot.Witness}
}

// drawEdit returns the next edit in org. late, if not nil, is an older event of the same document
// that the caller delivers afterwards.
func (s *eventSource) drawEdit(org *orgLayout) (next event, late *event) {
	document := drawPopularDocument(s.random, org)
	state := s.ensureState(document)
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
	state := s.ensureState(document)
	state.editCount++
	state.isDeleted = isDelete
	if isDelete {
		change := history.Change{Op: client.OpDelete, Document: document, Version: state.getVersion()}
		return event{org, change, state.revision, history.GetAdminName(0), document}
	}
	state.revision = s.mix.drawRevision(s.random, state.revision)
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
		if s.memberships[org.Index] == nil {
			s.memberships[org.Index] = org.BuildMemberships()
		}
		slots := s.memberships[org.Index][history.AdminCount:]
		slot := &slots[s.random.IntN(len(slots))]
		advance = func() event { return s.advanceMembership(org, slot) }
	} else {
		document := drawPopularDocument(s.random, org)
		advance = func() event { return s.advanceACL(org, document) }
	}
	if drawChance(s.random, lateShare) {
		older := advance()
		late = &older
	}
	return advance(), late
}

func (s *eventSource) advanceACL(org *orgLayout, document history.DocumentIndex) event {
	state := s.ensureState(document)
	before := org.PlanACL(s.seed, document, state.getACLVersion())
	state.aclChangeCount++
	after := org.PlanACL(s.seed, document, state.getACLVersion())
	witness := org.GetTeamAgent(before.Team)
	if before.AllowsRequester != after.AllowsRequester {
		witness = org.GetRequester(document)
	}
	change := history.Change{Op: client.OpSetACL, Document: document, ACL: org.BuildACL(document, after)}
	return event{org: org, change: change, witness: witness, witnessDocument: document}
}

func (s *eventSource) advanceMembership(org *orgLayout, slot *history.MembershipSlot) event {
	const maxDrawCount = 200
	slot.Version++
	slot.IsPresent = !slot.IsPresent
	e := buildMembershipEvent(org, *slot)
	for range maxDrawCount {
		e.witnessDocument = org.DrawDocument(s.random)
		if org.PlanACL(s.seed, e.witnessDocument, s.getACLVersion(e.witnessDocument)).DependsOnGroup(slot.Group) {
			break
		}
	}
	return e
}

func (e *event) isEdit() bool { return e.change.Op == client.OpPut || e.change.Op == client.OpDelete }
