package history

import (
	"fmt"

	"github.com/genswitch/genswitch/client"
)

// checkSent checks that the state which an answer shows had been sent, and returns it.
func checkSent[V any](s subject, getName func() string, states register[V], shown rank) (state[V], bool) {
	found, isSent := states.findSent(shown, s.End)
	return found, s.checkRule(RuleNoRefusedWrite, isSent, func() string {
		return fmt.Sprintf("%s shows %v, but every write of it was refused or not yet sent", getName(), shown)
	})
}

// checkFloor checks under rule that an answer shows nothing older than what was known before.
func checkFloor[V any](s subject, rule Rule, getName func() string, floor state[V], shown rank) bool {
	return s.checkRule(rule, shown >= floor.rank, func() string {
		return fmt.Sprintf("%s shows %v, but %v was acknowledged or shown at %s",
			getName(), shown, floor.rank, formatTime(floor.settled))
	})
}

// checkStored checks a linearizable read of a register, and returns the state if it is possible.
func checkStored[V any](s subject, getName func() string, states register[V], shown rank) (state[V], bool) {
	found, isSent := checkSent(s, getName, states, shown)
	return found, isSent && checkFloor(s, RuleNoLostWrite, getName, states.getFloor(s.Start), shown)
}

func nameDocument(index DocumentIndex) func() string {
	return func() string { return fmt.Sprintf("document %d", index) }
}

func nameACL(index DocumentIndex) func() string {
	return func() string { return fmt.Sprintf("the ACL of document %d", index) }
}

func nameMembership(group, principal string) func() string {
	return func() string { return fmt.Sprintf("the membership of %s in %s", principal, group) }
}

func (c *checker) checkWrite(w *Write, counts tally) {
	s := subject{&w.Call, counts, func() string {
		return fmt.Sprintf("reply %q to %s in %s", w.Result, w.Op, c.header.Orgs[w.Org].Name)
	}}
	if w.Op == client.OpEraseOrg || !c.checkNotErased(s, w.Org) {
		return
	}
	if isMembershipOp(w.Op) {
		states := c.findMembership(w.Org, w.Group, w.Principal).states
		checkReply(s, nameMembership(w.Group, w.Principal), states, w.getRank(), w.Result, w.ResultVersion)
		return
	}
	document := c.getDocument(w.Document)
	if w.Op == client.OpSetACL {
		checkReply(s, nameACL(w.Document), document.acl, makeRank(w.ACL.Version, false), w.Result, w.ResultVersion)
		return
	}
	checkReply(s, nameDocument(w.Document), document.content, w.getRank(), w.Result, w.ResultVersion)
	if w.ACL != nil && w.ACLResult == client.ResultApplied {
		checkApplied(s, nameACL(w.Document), document.acl, makeRank(w.ACL.Version, false))
	}
}

// checkReply treats the reply to a write as a read of the register after that write.
func checkReply[V any](s subject, getName func() string, states register[V], written rank, result string, version int64) {
	shown := written
	if result == client.ResultSuperseded {
		// The reply does not say whether the winner is a tombstone, so take the higher candidate.
		shown = makeRank(version, true)
		if _, isSent := states.findSent(shown, s.End); !isSent {
			shown = makeRank(version, false)
		}
	}
	isConsistent := shown.getVersion() == version && (result == client.ResultSuperseded) == (shown > written)
	if !s.checkRule(RuleNoLostWrite, isConsistent, func() string {
		return fmt.Sprintf("%s is at version %d after a write of %v", getName(), version, written)
	}) {
		return
	}
	if result == client.ResultApplied {
		checkApplied(s, getName, states, written)
	} else {
		checkStored(s, getName, states, shown)
	}
}

// checkApplied checks that a write which changed a register was not known to be obsolete.
func checkApplied[V any](s subject, getName func() string, states register[V], written rank) {
	floor := states.getFloor(s.Start)
	s.checkRule(RuleNoLostWrite, written > floor.rank, func() string {
		return fmt.Sprintf("%s accepted %v as new, but %v was acknowledged or shown at %s",
			getName(), written, floor.rank, formatTime(floor.settled))
	})
}

func (c *checker) checkRead(r *Read, counts tally) {
	s := subject{&r.Call, counts, func() string {
		return fmt.Sprintf("GET in %s as user %q", c.header.Orgs[r.Org].Name, r.User)
	}}
	document := c.getDocument(r.Document)
	var user *access
	if r.User != "" {
		user = c.resolveAccess(r.Org, r.User, r.Start, r.End)
	}
	if r.Content == nil {
		_, isLive := document.content.classifyStates(r.Start, r.End, hasValue)
		s.checkRule(RuleNoLostWrite, !isLive || user != nil && (!user.mustRead(document) || document.mayAwaitText(r.Start, r.End)), func() string {
			floor := document.content.getFloor(r.Start)
			return fmt.Sprintf("document %d is not found, but %v was acknowledged or shown at %s",
				r.Document, floor.rank, formatTime(floor.settled))
		})
		return
	}
	content, isPossible := c.checkContent(s, document, r.Document, makeRank(r.Version, false), r.Content)
	checkACL(s, document, r.Document, r.ACL)
	if isPossible && user != nil {
		checkReadable(s, user, document, r.Document, content)
	}
}

func (c *checker) checkContent(s subject, document *documentModel, index DocumentIndex, shown rank, content *Content) (state[contentValue], bool) {
	found, isPossible := checkStored(s, nameDocument(index), document.content, shown)
	if isPossible && content != nil {
		if found.value.lacksBodyHash {
			found.value.BodyHash = HashText(GetDocumentText(c.loadedSource, index, 0).Body)
		}
		s.checkRule(RuleHitMatchesVersion, *content == found.value.Content, func() string {
			return fmt.Sprintf("document %d at %v has content %+v, expected %+v", index, shown, *content, found.value.Content)
		})
	}
	return found, isPossible
}

// checkACL checks a stored ACL, which is nil if the answer has none.
func checkACL(s subject, document *documentModel, index DocumentIndex, acl *ACL) {
	var shown rank
	if acl != nil {
		shown = makeRank(acl.Version, false)
	}
	if found, isPossible := checkStored(s, nameACL(index), document.acl, shown); isPossible && shown != 0 {
		isEqual := isSameSet(acl.Allow, found.value.allow) && isSameSet(acl.Deny, found.value.deny)
		s.checkRule(RuleNoLostWrite, isEqual, func() string {
			return fmt.Sprintf("the ACL of document %d is %+v, expected %+v", index, *acl, found.value)
		})
	}
}

func checkReadable(s subject, user *access, document *documentModel, index DocumentIndex, content state[contentValue]) {
	s.checkRule(RuleNoLeak, user.mayRead(document, content), func() string {
		return fmt.Sprintf("the user could read %v of document %d at no instant: %s",
			content.rank, index, user.describeAccess(document))
	})
}

// checkFeed replays a feed and checks every register of its organization, present or not.
func (c *checker) checkFeed(f *Feed, counts tally) {
	org := c.header.Orgs[f.Org]
	s := subject{&f.Call, counts, func() string { return "change feed of " + org.Name }}
	if erasure := c.getErasure(f.Org); erasure.from <= f.End {
		checkErasedFeed(s, f, erasure)
		return
	}
	contents := map[DocumentIndex]Change{}
	acls := map[DocumentIndex]*ACL{}
	memberships := map[*membership]rank{}
	for _, change := range f.Changes {
		edge := c.findMembership(f.Org, change.Group, change.Principal)
		isKnown := edge != nil || !isMembershipOp(change.Op) && change.Op != client.OpEraseOrg && c.hasDocument(f.Org, change.Document)
		if !s.checkRule(RuleNoRefusedWrite, isKnown, func() string { return fmt.Sprintf("nobody sent %+v", change) }) {
			continue
		}
		if edge != nil {
			memberships[edge] = max(memberships[edge], change.getRank())
			continue
		}
		if earlier := contents[change.Document]; change.Op != client.OpSetACL && change.getRank() > earlier.getRank() {
			contents[change.Document] = change
		}
		if earlier := acls[change.Document]; change.ACL != nil && (earlier == nil || change.ACL.Version > earlier.Version) {
			acls[change.Document] = change.ACL
		}
	}
	for offset := range org.DocumentCount {
		index := DocumentIndex(org.FirstDocument + offset)
		change, document := contents[index], c.getDocument(index)
		c.checkContent(s, document, index, change.getRank(), change.Content)
		checkACL(s, document, index, acls[index])
	}
	for principal, edges := range c.orgs[f.Org] {
		for _, edge := range edges {
			checkStored(s, nameMembership(edge.group, principal), edge.states, memberships[edge])
		}
	}
}
