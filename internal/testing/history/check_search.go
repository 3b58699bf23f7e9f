package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// VisibilityLimit is the time within which every live generation shows a write.
const VisibilityLimit = 5 * time.Second

func (c *checker) newSearchSubject(search *Search, counts tally) subject {
	return subject{&search.Call, counts, func() string {
		return fmt.Sprintf("search %.60q in %s as user %q, answered by %s with stale=%t",
			search.Query, c.header.Orgs[search.Org].Name, search.User, search.Generation, search.Stale)
	}}
}

func (c *checker) checkSearch(search *Search, counts tally) error {
	s := c.newSearchSubject(search, counts)
	c.checkGeneration(s, search)
	if len(search.Hits) == 0 && search.Probe == nil {
		return nil
	}
	user := c.resolveAccess(search.Org, search.User, search.Start, search.End)
	for _, hit := range search.Hits {
		if err := c.checkHit(s, search, user, hit); err != nil {
			return err
		}
	}
	if problem := findListProblem(search); problem != "" {
		s.checkRule(RuleOneGeneration, false, func() string { return problem })
	}
	if search.Probe != nil {
		c.checkProbe(s, search, user)
	}
	if search.Sort != nil {
		return c.checkSortOrder(s, search)
	}
	return nil
}

// findListProblem describes why the hits cannot be one ranked list, or returns "".
func findListProblem(search *Search) string {
	if len(search.Hits) > search.Limit {
		return fmt.Sprintf("%d hits exceed the limit of %d", len(search.Hits), search.Limit)
	}
	for i, hit := range search.Hits {
		if search.Sort == nil && i > 0 && hit.Score > search.Hits[i-1].Score {
			return fmt.Sprintf("hit %d has score %g after %g", i, hit.Score, search.Hits[i-1].Score)
		}
		if slices.ContainsFunc(search.Hits[:i], func(earlier Hit) bool { return earlier.Document == hit.Document }) {
			return fmt.Sprintf("document %d is listed twice", hit.Document)
		}
	}
	return ""
}

func (c *checker) checkHit(s subject, search *Search, user *access, hit Hit) error {
	if !c.hasDocument(search.Org, hit.Document) || hit.Version <= 0 {
		s.checkRule(RuleNoRefusedWrite, false, func() string {
			return fmt.Sprintf("the organization has no document %d with version %d", hit.Document, hit.Version)
		})
		return nil
	}
	document := c.getDocument(hit.Document)
	getName, shown := nameDocument(hit.Document), makeRank(hit.Version, false)
	content, isSent := checkSent(s, getName, document.content, shown)
	if !isSent {
		return nil
	}
	floor, rule := document.content.getFloor(search.Start), RuleNoOlderVersion
	if floor.rank.isTombstone() {
		rule = RuleNoDeletedDocument
	}
	if !checkFloor(s, rule, getName, floor, shown) {
		return nil
	}
	checkReadable(s, user, document, hit.Document, content)

	problem, err := c.findContentProblem(search, hit, content.value)
	s.checkRule(RuleHitMatchesVersion, problem == "", func() string {
		return fmt.Sprintf("document %d at %v (revision %d) %s", hit.Document, shown, content.value.revision, problem)
	})
	return err
}

// findContentProblem describes how hit contradicts the content of its version, or returns "".
func (c *checker) findContentProblem(search *Search, hit Hit, content contentValue) (string, error) {
	switch {
	case hit.TitleHash != content.TitleHash:
		return "has another title", nil
	case hit.Attributes != nil && *hit.Attributes != content.Attributes:
		return fmt.Sprintf("has attributes %+v, but the hit shows %+v", content.Attributes, *hit.Attributes), nil
	case !search.Filter.matchAttributes(content.Attributes):
		return fmt.Sprintf("has attributes %+v, which filter %+v rejects", content.Attributes, search.Filter), nil
	case search.Probe != nil && (hit.Document != search.Probe.Document || !search.Probe.matchRevision(content.revision)):
		return "does not contain the query's term", nil
	case hit.Snippet == "":
		return "", nil
	}
	source, err := c.getSource()
	if err != nil {
		return "", err
	}
	if !strings.Contains(GetDocumentText(source, hit.Document, content.revision).Body, hit.Snippet) {
		return fmt.Sprintf("does not contain the snippet %.200q", hit.Snippet), nil
	}
	return "", nil
}

func (p *Probe) matchRevision(revision int32) bool {
	return p.Revision == AnyRevision || p.Revision == revision
}

// checkProbe checks that the probed document is present if it has to be.
func (c *checker) checkProbe(s subject, search *Search, user *access) {
	index := search.Probe.Document
	document := c.getDocument(index)
	isShown := slices.ContainsFunc(search.Hits, func(hit Hit) bool { return hit.Document == index })
	floor := document.content.getFloor(search.Start)
	if !isShown && floor.rank.isTombstone() {
		// The probe could have resurrected the document; checkHit counts the probes that show it.
		s.checkRule(RuleNoDeletedDocument, true, nil)
	}
	_, mustMatch := document.content.classifyStates(search.Start, search.End, func(content state[contentValue]) bool {
		return content.rank.hasValue() && search.Probe.matchRevision(content.value.revision) &&
			search.Filter.matchAttributes(content.value.Attributes)
	})
	if !mustMatch {
		return
	}
	if !user.mustRead(document) {
		if !isShown {
			s.checkRule(RuleNoLeak, true, nil)
		}
		return
	}
	explain := func() string {
		return fmt.Sprintf("document %d is missing, although %v was acknowledged or shown at %s and the user could read it",
			index, floor.rank, formatTime(floor.settled))
	}
	if !search.Stale {
		s.checkRule(RuleFreshComplete, isShown, explain)
	}
	// A stale answer may omit a document whose latest write is recent, whatever came before, or is awaited.
	if _, isUnchanged := document.content.classifyStates(search.Start, search.End,
		func(content state[contentValue]) bool { return content.rank == floor.rank }); !isUnchanged || search.Stale && document.mayAwaitText(search.Start, search.End) {
		return
	}
	if !c.timeline.overlapsFault(search.Start-VisibilityLimit, search.End) {
		s.checkRule(RuleVisibility, isShown || search.Start-floor.settled <= VisibilityLimit, explain)
	}
	if horizon, found := c.timeline.findGateHorizon(search, c.header.Orgs[search.Org].Name); found && floor.settled < horizon {
		s.checkRule(RuleGate, isShown, func() string {
			return fmt.Sprintf("%s; the gate covered all writes before %s", explain(), formatTime(horizon))
		})
	}
}
