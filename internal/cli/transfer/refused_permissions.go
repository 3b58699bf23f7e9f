package transfer

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
)

// principalsPerWeight is the number of principals that take about the memory of a refused line without any.
const principalsPerWeight = 32

// getPermissionWeight returns what a refused permission change counts towards maxInvalidEditCount.
func getPermissionWeight(line *client.Operation) int {
	return 1 + (len(line.Allow)+len(line.Deny))/principalsPerWeight
}

// getRefusedPermission returns the line that closes the register of an invalid or conflicting permission change, or nil.
func (r *record) getRefusedPermission() *client.Operation {
	if status := r.outcome.Status; status != http.StatusBadRequest && status != http.StatusRequestEntityTooLarge && r.outcome.Code != client.CodeVersionConflict {
		return nil
	}
	var fields struct {
		Group     string `json:"group"`
		Principal string `json:"principal"`
	}
	text := r.getRefusedLine()
	_ = json.Unmarshal(text, &fields, verbatimStrings) // The members before an error are set.
	var acl client.ACL
	line := &client.Operation{Op: r.op, Org: r.org, ID: r.id, Version: r.version, Refused: true}
	switch {
	case r.isMembershipChange():
		line.ID, line.Group, line.Principal = "", fields.Group, fields.Principal
	case r.op == client.OpSetACL:
		line.Deny = document.GetInvalidPrincipals(text)
	case r.op == client.OpPut:
		encoded, hasLists := r.invalidDocumentACL, false
		if isAbsent(encoded) {
			encoded, hasLists = document.FindInvalidPutACL(text)
		}
		if encoded == nil && !hasLists {
			return nil
		}
		acl = decodeRefusedACL(encoded)
		line.Op, line.Version = client.OpSetACL, acl.Version
	case r.op != client.OpDelete:
		return nil
	}
	if encoded, err := json.Marshal(line); err != nil || len(encoded) > maxRefusedLineBytes {
		return nil // The names are invalid.
	}
	if r.op == client.OpPut {
		line.Allow, line.Deny = acl.Allow, acl.Deny
	}
	return line
}

// maxRefusedLineBytes exceeds the length of such a line with valid names and without lists.
const maxRefusedLineBytes = 8 << 10

// decodeRefusedACL keeps lists that may be valid, since an ACL that repeats the stored one must close nothing.
func decodeRefusedACL(encoded []byte) client.ACL {
	var versioned struct {
		Version jsontext.Value `json:"version"`
	}
	_ = json.Unmarshal(encoded, &versioned, verbatimStrings) // The members before an error are set.
	var acl struct {
		client.ACL
		// AnyVersion hides ACL.Version, which accepts no string.
		AnyVersion jsontext.Value `json:"version"`
	}
	isTooLong := func(principal string) bool { return len(principal) > len("group:")+identifier.MaxBytes }
	if json.Unmarshal(encoded, &acl, json.RejectUnknownMembers(true)) != nil || len(acl.Allow)+len(acl.Deny) > identifier.MaxACLPrincipals ||
		slices.ContainsFunc(slices.Concat(acl.Allow, acl.Deny), isTooLong) {
		acl.Allow, acl.Deny = nil, document.GetInvalidPrincipals(encoded)
	}
	return client.ACL{Version: decodeVersion(versioned.Version), Allow: acl.Allow, Deny: acl.Deny}
}

type refusedPermission struct {
	line *client.Operation
	// outcome is set once the line has been sent.
	outcome atomic.Pointer[client.BulkItem]
}

// dependentLines names the lines that must follow a refusedPermission.
type dependentLines struct {
	kind int
	hash uint64
}

const (
	orgLines = iota
	membershipLines
	aclLines
	editsWithoutACL
)

// refusedPermissions does across requests what a router does within one: it closes the register of a failed permission
// change before a line that relies on it.
type refusedPermissions struct {
	mutex       sync.Mutex
	byDependent map[dependentLines][]*refusedPermission
	// count is the sum of getPermissionWeight.
	count int
	// hasForgotten has the kinds of dependentLines of the changes beyond maxInvalidEditCount.
	hasForgotten [editsWithoutACL + 1]bool
}

func newRefusedPermissions(resumed []*client.Operation) *refusedPermissions {
	permissions := &refusedPermissions{byDependent: map[dependentLines][]*refusedPermission{}}
	for _, line := range resumed {
		permissions.addLine(line)
	}
	if permissions.count > maxInvalidEditCount {
		permissions.hasForgotten = [...]bool{true, true, true, true}
	}
	return permissions
}

// listDependents returns the lines that rely on the permission change line.
func listDependents(line *client.Operation) []dependentLines {
	key := newRecordKey(line.Op, line.Org, line.ID, line.Version, false)
	dependents := []dependentLines{{membershipLines, key.orgHash}, {editsWithoutACL, key.documentHash}}
	if key.isMembershipChange() {
		dependents = []dependentLines{{orgLines, key.orgHash}}
	} else if key.op == client.OpDelete {
		dependents = append(dependents, dependentLines{aclLines, key.documentHash})
	}
	return dependents
}

// addLine ignores nil.
func (p *refusedPermissions) addLine(line *client.Operation) {
	if line == nil {
		return
	}
	dependents, added := listDependents(line), &refusedPermission{line: line}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count += getPermissionWeight(line)
	for _, dependent := range dependents {
		if p.count > maxInvalidEditCount {
			p.hasForgotten[dependent.kind] = true
		} else {
			p.byDependent[dependent] = append(p.byDependent[dependent], added)
		}
	}
}

func (k *recordKey) listDependentKinds() []dependentLines {
	switch all := (dependentLines{orgLines, k.orgHash}); {
	case k.isMembershipChange():
		return []dependentLines{all, {membershipLines, k.orgHash}}
	case k.op == client.OpSetACL:
		return []dependentLines{all, {aclLines, k.documentHash}}
	case k.hasACL:
		return []dependentLines{all}
	case k.isEdit():
		return []dependentLines{all, {editsWithoutACL, k.documentHash}}
	default:
		return nil
	}
}

// insertLines returns lines, each after the unsent refused permission changes on which it relies.
func (p *refusedPermissions) insertLines(lines []requestLine) (extended []requestLine, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count == 0 {
		return lines, nil
	}
	isInserted, isListed := map[*refusedPermission]bool{}, map[dependentLines]bool{}
	for _, next := range lines {
		var dependents []dependentLines
		if next.record != nil {
			dependents = next.record.listDependentKinds()
		}
		for _, dependent := range dependents {
			if p.hasForgotten[dependent.kind] {
				return nil, next.record.wrapError(fmt.Errorf("the line may rely on one of over %d refused permission changes, where %d principals count as one; correct those first", maxInvalidEditCount, principalsPerWeight))
			}
			unsent, found := p.byDependent[dependent]
			if !found || isListed[dependent] {
				continue
			}
			isListed[dependent] = true
			p.byDependent[dependent] = slices.DeleteFunc(unsent, func(refused *refusedPermission) bool { return refused.outcome.Load() != nil })
			for _, refused := range p.byDependent[dependent] {
				if !isInserted[refused] {
					text, _ := json.Marshal(refused.line) // getRefusedPermission has encoded it before.
					isInserted[refused], extended = true, append(extended, requestLine{text: text, prerequisiteOutcome: &refused.outcome})
				}
			}
		}
		extended = append(extended, next)
	}
	return extended, nil
}
