package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const groupPrefix = "group:"

type principalSet map[string]bool

func (s principalSet) containsAny(principals []string) bool {
	return slices.ContainsFunc(principals, func(principal string) bool { return s[principal] })
}

// principalBounds brackets a user's principals over an interval: they always include certain and
// never exceed possible.
type principalBounds struct{ certain, possible principalSet }

func (b principalBounds) mayPass(acl state[accessList]) bool {
	return acl.rank != 0 && b.possible.containsAny(acl.value.allow) && !b.certain.containsAny(acl.value.deny)
}

func (b principalBounds) mustPass(acl state[accessList]) bool {
	return acl.rank != 0 && b.certain.containsAny(acl.value.allow) && !b.possible.containsAny(acl.value.deny)
}

// access decides what one user could read during [from, to].
type access struct {
	org      orgModel
	user     string
	from, to Time
	bounds   principalBounds
}

func (m *model) resolveAccess(org OrgIndex, user string, from, to Time) *access {
	a := &access{org: m.orgs[org], user: user, from: from, to: to}
	a.bounds = a.resolvePrincipals(from, to)
	return a
}

func (a *access) resolvePrincipals(from, to Time) principalBounds {
	isUncertain := false
	traverse := func(needsAll bool) principalSet {
		queue := []string{"user:" + a.user, "everyone"}
		reached := principalSet{queue[0]: true, queue[1]: true}
		for i := 0; i < len(queue); i++ {
			for _, edge := range a.org[queue[i]] {
				some, all := edge.states.classifyStates(from, to, hasValue)
				isUncertain = isUncertain || some != all
				if (all || some && !needsAll) && !reached[edge.group] {
					reached[edge.group] = true
					queue = append(queue, edge.group)
				}
			}
		}
		return reached
	}
	certain := traverse(true)
	if !isUncertain {
		return principalBounds{certain, certain}
	}
	return principalBounds{certain, traverse(false)}
}

// mustRead reports whether the user passed the document's ACL at every instant.
func (a *access) mustRead(document *documentModel) bool {
	_, all := document.acl.classifyStates(a.from, a.to, a.bounds.mustPass)
	return all
}

// mayRead reports whether there is one instant at which the document can have held content while
// its ACL and the memberships let the user read it.
//
// Each state is possible during one interval, and intervals that intersect all contain the latest
// of their starts. So it suffices to try the start of the window and each later start of a write.
func (a *access) mayRead(document *documentModel, content state[contentValue]) bool {
	from, to := max(a.from, content.sent), min(a.to, document.content.getExpiry(content.rank))
	isStable := len(a.bounds.certain) == len(a.bounds.possible)
	mayReadAt := func(instant Time) bool {
		if instant < from || instant > to {
			return false
		}
		bounds := a.bounds
		if !isStable {
			bounds = a.resolvePrincipals(instant, instant)
		}
		some, _ := document.acl.classifyStates(instant, instant, func(acl state[accessList]) bool {
			return acl.rank.getVersion() >= content.value.minACLVersion && content.rank.getVersion() >= acl.value.awaitedVersion && bounds.mayPass(acl)
		})
		return some
	}
	if mayReadAt(from) {
		return true
	}
	for acl := range document.acl.listPossible(from, to) {
		if mayReadAt(acl.sent) {
			return true
		}
	}
	for principal := range a.bounds.possible {
		for _, edge := range a.org[principal] {
			for s := range edge.states.listPossible(from, to) {
				if mayReadAt(s.sent) {
					return true
				}
			}
		}
	}
	return false
}

// describeAccess lists the possible ACLs of document and the user's principals.
func (a *access) describeAccess(document *documentModel) string {
	var text strings.Builder
	for acl := range document.acl.listPossible(a.from, a.to) {
		if acl.rank == 0 {
			text.WriteString("no ACL; ")
			continue
		}
		fmt.Fprintf(&text, "ACL %v (sent at %s) allows %v and denies %v; ",
			acl.rank, formatTime(acl.sent), acl.value.allow, acl.value.deny)
	}
	fmt.Fprintf(&text, "the user held %v", slices.Sorted(maps.Keys(a.bounds.certain)))
	uncertain := slices.DeleteFunc(slices.Sorted(maps.Keys(a.bounds.possible)),
		func(principal string) bool { return a.bounds.certain[principal] })
	if len(uncertain) > 0 {
		fmt.Fprintf(&text, " and at times possibly %v", uncertain)
	}
	return text.String()
}
