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
)

// maxRememberedACLBytes bounds what is kept of a refused ACL. A longer one counts as different from the stored one.
const maxRememberedACLBytes = 512

// unknownLists are no valid lists of an ACL.
var unknownLists = []string{""}

// getRefusedPermission returns the line that closes the register of an invalid or conflicting permission change, or nil.
func (r *record) getRefusedPermission() *client.Operation {
	if status := r.outcome.Status; status != http.StatusBadRequest && status != http.StatusRequestEntityTooLarge && r.outcome.Code != client.CodeVersionConflict {
		return nil
	}
	var fields struct {
		Group     string         `json:"group"`
		Principal string         `json:"principal"`
		ACL       jsontext.Value `json:"acl"`
	}
	text := r.line
	if text == nil {
		text = r.text
	}
	_ = json.Unmarshal(text, &fields, verbatimStrings) // The members before an error are set.
	line := &client.Operation{Op: r.op, Org: r.org, ID: r.id, Version: r.version, Refused: true}
	switch {
	case r.isMembershipChange():
		line.ID, line.Group, line.Principal = "", fields.Group, fields.Principal
	case r.op == client.OpSetACL:
		line.Deny = unknownLists
	case r.hasACL:
		var acl client.ACL
		if json.Unmarshal(fields.ACL, &acl, json.RejectUnknownMembers(true)) != nil || len(fields.ACL) > maxRememberedACLBytes {
			acl.Allow, acl.Deny = nil, unknownLists
		}
		line.Op, line.Version, line.Allow, line.Deny = client.OpSetACL, acl.Version, acl.Allow, acl.Deny
	case r.op != client.OpDelete:
		return nil
	}
	if encoded, err := json.Marshal(line); err != nil || len(encoded) > maxRefusedLineBytes {
		return nil // The names are invalid.
	}
	return line
}

// maxRefusedLineBytes exceeds the length of such a line with valid names.
const maxRefusedLineBytes = 8 << 10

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
	count       int
	// hasForgotten has the kinds of dependentLines of the changes beyond maxInvalidEditCount.
	hasForgotten [editsWithoutACL + 1]bool
}

func newRefusedPermissions(resumed []*client.Operation) *refusedPermissions {
	permissions := &refusedPermissions{byDependent: map[dependentLines][]*refusedPermission{}}
	for _, line := range resumed {
		permissions.addLine(line)
	}
	if len(resumed) > maxInvalidEditCount {
		permissions.hasForgotten = [...]bool{true, true, true, true}
	}
	return permissions
}

// addLine ignores nil.
func (p *refusedPermissions) addLine(line *client.Operation) {
	if line == nil {
		return
	}
	key, added := newRecordKey(line.Op, line.Org, line.ID, line.Version, false), &refusedPermission{line: line}
	dependents := []dependentLines{{membershipLines, key.orgHash}, {editsWithoutACL, key.documentHash}}
	if key.isMembershipChange() {
		dependents = []dependentLines{{orgLines, key.orgHash}}
	} else if key.op == client.OpDelete {
		dependents = append(dependents, dependentLines{aclLines, key.documentHash})
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count++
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
				return nil, next.record.wrapError(fmt.Errorf("the line may rely on one of over %d refused permission changes; correct those first", maxInvalidEditCount))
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
