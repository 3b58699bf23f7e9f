package history

import (
	"fmt"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// contentValue is what a put wrote.
type contentValue struct {
	Content
	revision int32
	// minACLVersion is the lowest ACL version that came with any put of this content. That ACL is
	// written first, so this content is never visible under an older one.
	minACLVersion int64
	// lacksBodyHash marks the content of a Load, whose body is generated only if an answer shows it.
	lacksBodyHash bool
}

// accessList is an ACL without its version.
type accessList struct {
	allow, deny []string
	// awaitedVersion is the lowest content that can be read under it. It is 0 unless only puts have brought these lists.
	awaitedVersion int64
}

type documentModel struct {
	content register[contentValue]
	acl     register[accessList]
	// awaitedPuts are those whose ACL may have been written without their content.
	awaitedPuts []awaitedPut
}

type awaitedPut struct {
	version int64
	sent    Time
}

// mayAwaitText reports whether an ACL can have hidden the document at some instant of [from, to].
func (d *documentModel) mayAwaitText(from, to Time) bool {
	return slices.ContainsFunc(d.awaitedPuts, func(put awaitedPut) bool {
		return put.sent <= to && d.content.getFloor(from).rank.getVersion() < put.version
	})
}

// lowerAwaitedVersions allows for an ACL that repeats the stored lists, and so awaits no more than those did.
func (d *documentModel) lowerAwaitedVersions() {
	lowestVersions := map[string]int64{}
	for i := range d.acl {
		value := &d.acl[i].value
		lists := fmt.Sprintf("%q %q", normalizeSet(value.allow), normalizeSet(value.deny))
		if lowest, found := lowestVersions[lists]; found {
			value.awaitedVersion = min(value.awaitedVersion, lowest)
		}
		lowestVersions[lists] = value.awaitedVersion
	}
}

// membership is the register of one principal in one group.
type membership struct {
	// group has the prefix "group:".
	group  string
	states register[struct{}]
}

// orgModel maps each principal to its direct memberships.
type orgModel map[string][]*membership

// model is what the whole history says about the possible states of the cluster over time. It is
// built from the records in any order, and is read-only after computeBounds.
type model struct {
	header *Header
	// documents holds only those that a call other than their Load wrote, or showed in another state.
	documents map[DocumentIndex]*documentModel
	loads     loadSet
	// loadedSource is the corpus, if loads is not empty.
	loadedSource corpus.Source
	// getSource opens the corpus on first use: a history without Load records seldom needs text.
	getSource func() (corpus.Source, error)
	orgs      []orgModel
	// principals lets all ACLs share one copy of each name.
	principals map[string]string
	admins     []*Admin
	// erasures holds those that were not refused.
	erasures map[OrgIndex][]*Call
	// readOrgs and readDocuments are what has been read back.
	readOrgs      map[OrgIndex]bool
	readDocuments map[DocumentIndex]OrgIndex
	faults        []*Fault
	// sequences is keyed by the name of the organization.
	sequences map[string]sequence
}

func newModel(header *Header) (*model, error) {
	m := &model{
		header: header, documents: map[DocumentIndex]*documentModel{}, loads: loadSet{},
		getSource: sync.OnceValues(header.Corpus.Open), principals: map[string]string{},
		readOrgs: map[OrgIndex]bool{}, readDocuments: map[DocumentIndex]OrgIndex{}, erasures: map[OrgIndex][]*Call{},
		sequences: map[string]sequence{},
	}
	documentCount := 0
	for _, org := range header.Orgs {
		if org.FirstDocument != documentCount || org.DocumentCount < 0 {
			return nil, fmt.Errorf("organization %q has %d documents from %d, expected them to start at %d",
				org.Name, org.DocumentCount, org.FirstDocument, documentCount)
		}
		documentCount += org.DocumentCount
		m.orgs = append(m.orgs, orgModel{})
	}
	return m, nil
}

func (m *model) hasDocument(org OrgIndex, document DocumentIndex) bool {
	return m.header.Orgs[org].HasDocument(int(document))
}

// ensureDocument returns the model of a document for additions.
func (m *model) ensureDocument(index DocumentIndex) *documentModel {
	if m.documents[index] == nil {
		m.documents[index] = &documentModel{}
	}
	return m.documents[index]
}

// getDocument returns the model of a document of the corpus. It requires computeBounds.
func (m *model) getDocument(index DocumentIndex) *documentModel {
	document := m.documents[index]
	if document == nil {
		document = &documentModel{}
		m.completeDocument(index, document)
	}
	return document
}

// completeDocument adds the document's Load and erasures, if it has any, and computes its bounds.
func (m *model) completeDocument(index DocumentIndex, document *documentModel) {
	if call := m.loads.findCall(index); call != nil {
		write := m.buildLoadWrite(index, call)
		document.addPut(write, true)
		document.addACL(write.ACL.Version, call, accessList{allow: write.ACL.Allow, deny: write.ACL.Deny})
	}
	if len(m.erasures) > 0 {
		for _, call := range m.erasures[OrgIndex(corpus.FindOrg(m.header.Orgs, int(index)))] {
			document.content.addWrite(erasedRank, call)
		}
	}
	document.content.computeBounds()
	if document.acl.computeBounds(); len(document.acl) > 1 {
		document.lowerAwaitedVersions()
	}
}

func (d *documentModel) addPut(w *Write, lacksBodyHash bool) {
	value := contentValue{Content: *w.Content, revision: w.Revision, lacksBodyHash: lacksBodyHash}
	if w.ACL != nil {
		value.minACLVersion = w.ACL.Version
	}
	if earlier, found := d.content.findSent(w.getRank(), never-1); found {
		value.minACLVersion = min(value.minACLVersion, earlier.value.minACLVersion)
	}
	if s := d.content.addWrite(w.getRank(), &w.Call); s != nil {
		s.value = value
	}
	d.content.addObservation(w.ResultVersion, w.End)
}

func (d *documentModel) addACL(version int64, call *Call, value accessList) {
	if earlier, found := d.acl.findSent(makeRank(version, false), never-1); found {
		value.awaitedVersion = min(value.awaitedVersion, earlier.value.awaitedVersion)
	}
	if s := d.acl.addWrite(makeRank(version, false), call); s != nil {
		s.value = value
	}
}

// isNews reports whether an answer that showed version at end can change the model of a document.
func (m *model) isNews(index DocumentIndex, version int64, end Time) bool {
	call := m.loads.findCall(index)
	return version != InitialVersion || call == nil || end < call.End
}

func (m *model) findMembership(org OrgIndex, group, principal string) *membership {
	for _, candidate := range m.orgs[org][principal] {
		if candidate.group[len(groupPrefix):] == group {
			return candidate
		}
	}
	return nil
}

// validateTarget checks that org exists and has all of documents.
func (m *model) validateTarget(org OrgIndex, documents ...DocumentIndex) error {
	if org < 0 || int(org) >= len(m.orgs) {
		return fmt.Errorf("organization %d is not in the header", org)
	}
	for _, document := range documents {
		if !m.hasDocument(org, document) {
			return fmt.Errorf("document %d is not in organization %d", document, org)
		}
	}
	return nil
}

// addRecord fails if the request in record is malformed. What an answer holds is never an error.
func (m *model) addRecord(record Record) error {
	switch {
	case record.Write != nil:
		return m.addWrite(record.Write)
	case record.Load != nil:
		return m.addLoad(record.Load)
	case record.Search != nil:
		return m.addSearch(record.Search)
	case record.Read != nil:
		return m.addRead(record.Read)
	case record.Feed != nil:
		if record.Feed.Outcome == OutcomeOK {
			m.readOrgs[record.Feed.Org] = true
		}
		return m.validateTarget(record.Feed.Org)
	case record.Admin != nil:
		m.admins = append(m.admins, record.Admin)
	case record.Fault != nil:
		m.faults = append(m.faults, record.Fault)
	case record.Transition != nil:
		m.sequences[record.Transition.Org] = append(m.sequences[record.Transition.Org], record.Transition)
	case record.Phase == nil && record.Listing == nil && record.Bulk == nil:
		return fmt.Errorf("a record has no known type")
	}
	return nil
}

func isMembershipOp(op string) bool { return op == client.OpAddMember || op == client.OpRemoveMember }

// getRank returns the rank of the content or membership that c writes.
func (c *Change) getRank() rank {
	return makeRank(c.Version, c.Op == client.OpDelete || c.Op == client.OpRemoveMember)
}

func (m *model) addWrite(w *Write) error {
	if w.Outcome == OutcomeDropped {
		return nil
	}
	if w.Op == client.OpEraseOrg {
		if w.mayTakeEffect() {
			m.erasures[w.Org] = append(m.erasures[w.Org], &w.Call)
		}
		return m.validateTarget(w.Org)
	}
	if isMembershipOp(w.Op) {
		return m.addMembershipWrite(w)
	}
	if err := m.validateTarget(w.Org, w.Document); err != nil {
		return err
	}
	document := m.ensureDocument(w.Document)
	switch {
	case w.Op == client.OpPut && w.Content != nil:
		document.addPut(w, false)
	case w.Op == client.OpDelete:
		document.content.addWrite(w.getRank(), &w.Call)
		document.content.addObservation(w.ResultVersion, w.End)
	case w.Op == client.OpSetACL && w.ACL != nil:
		document.acl.addObservation(w.ResultVersion, w.End)
	default:
		return fmt.Errorf("write of document %d has op %q without the fields of that op", w.Document, w.Op)
	}
	if w.ACL == nil {
		return nil
	}
	call := w.Call
	if w.ACLResult != "" {
		call.Outcome = OutcomeOK
	}
	document.addACL(w.ACL.Version, &call, accessList{m.internPrincipals(w.ACL.Allow), m.internPrincipals(w.ACL.Deny), w.Version})
	if w.Op == client.OpPut && call.mayTakeEffect() && (w.Outcome != OutcomeOK || w.RetryCount > 0) {
		document.awaitedPuts = append(document.awaitedPuts, awaitedPut{w.Version, w.Start})
	}
	return nil
}

func (m *model) addMembershipWrite(w *Write) error {
	if err := m.validateTarget(w.Org); err != nil {
		return err
	}
	target := m.findMembership(w.Org, w.Group, w.Principal)
	if target == nil {
		target = &membership{group: groupPrefix + w.Group}
		m.orgs[w.Org][w.Principal] = append(m.orgs[w.Org][w.Principal], target)
	}
	target.states.addWrite(w.getRank(), &w.Call)
	target.states.addObservation(w.ResultVersion, w.End)
	return nil
}

func (m *model) internPrincipals(names []string) []string {
	interned := make([]string, len(names))
	for i, name := range names {
		if interned[i] = m.principals[name]; interned[i] == "" {
			interned[i], m.principals[name] = name, name
		}
	}
	return interned
}

func (m *model) addSearch(s *Search) error {
	var targets []DocumentIndex
	if s.Probe != nil {
		targets = append(targets, s.Probe.Document)
	}
	if s.Sort != nil && !slices.Contains(SortAttributes, s.Sort.Attribute) {
		return fmt.Errorf("a search sorts by %q, expected one of %v", s.Sort.Attribute, SortAttributes)
	}
	if err := m.validateTarget(s.Org, targets...); err != nil {
		return err
	}
	for _, hit := range s.Hits {
		if m.hasDocument(s.Org, hit.Document) && m.isNews(hit.Document, hit.Version, s.End) {
			m.ensureDocument(hit.Document).content.addObservation(hit.Version, s.End)
		}
	}
	return nil
}

func (m *model) addRead(r *Read) error {
	if err := m.validateTarget(r.Org, r.Document); err != nil {
		return err
	}
	if r.Outcome == OutcomeOK && r.User == "" {
		m.readDocuments[r.Document] = r.Org
	}
	document := m.ensureDocument(r.Document)
	document.content.addObservation(r.Version, r.End)
	if r.ACL != nil {
		document.acl.addObservation(r.ACL.Version, r.End)
	}
	return nil
}

func (m *model) computeCoverage() (coverage Coverage) {
	for index, org := range m.header.Orgs {
		coverage.DocumentCount += org.DocumentCount
		if m.readOrgs[OrgIndex(index)] {
			coverage.ReadBackCount += org.DocumentCount
		}
	}
	for _, org := range m.readDocuments {
		if !m.readOrgs[org] {
			coverage.ReadBackCount++
		}
	}
	return coverage
}

func (m *model) computeBounds() {
	m.principals = nil
	for _, transitions := range m.sequences {
		transitions.sortByStart()
	}
	for index, document := range m.documents {
		m.completeDocument(index, document)
	}
	for _, org := range m.orgs {
		for _, memberships := range org {
			for _, membership := range memberships {
				membership.states.computeBounds()
			}
		}
	}
}
