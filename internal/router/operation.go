package router

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	kindPut           = pb.OperationKind_OPERATION_KIND_PUT
	kindDelete        = pb.OperationKind_OPERATION_KIND_DELETE
	kindSetACL        = pb.OperationKind_OPERATION_KIND_SET_ACL
	kindAddMember     = pb.OperationKind_OPERATION_KIND_ADD_MEMBER
	kindRemoveMember  = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	kindSetAttributes = pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
	kindEraseOrg      = pb.OperationKind_OPERATION_KIND_ERASE_ORG
	kindResetContent  = pb.OperationKind_OPERATION_KIND_RESET_CONTENT
	kindResetACL      = pb.OperationKind_OPERATION_KIND_RESET_ACL
	kindResetMember   = pb.OperationKind_OPERATION_KIND_RESET_MEMBER
)

// operationNames holds the value of "op" for each kind.
var operationNames = []string{
	kindPut: "put", kindDelete: "delete", kindSetACL: "set_acl", kindAddMember: "add_member", kindRemoveMember: "remove_member",
	kindEraseOrg: "erase_org", kindResetContent: "reset_content", kindResetACL: "reset_acl", kindResetMember: "reset_member",
	kindSetAttributes: "set_attributes",
}

// In the types of this file, a field that is absent or null is nil. They serve both directions,
// so the feed's output is valid bulk input.

type aclJSON struct {
	Version version        `json:"version"`
	Allow   *principalList `json:"allow"`
	Deny    *principalList `json:"deny"`
}

type putJSON struct {
	Version    version            `json:"version"`
	Title      *string            `json:"title,omitzero"`
	Body       *string            `json:"body,omitzero"`
	Attributes *encodedAttributes `json:"attributes,omitzero"`
	ACL        *aclJSON           `json:"acl,omitzero"`
}

// lineJSON is a line of a bulk request or a change of the feed.
type lineJSON struct {
	Op        string  `json:"op"`
	Org       string  `json:"org"`
	ID        *string `json:"id,omitzero"`
	Group     *string `json:"group,omitzero"`
	Principal *string `json:"principal,omitzero"`
	putJSON
	Allow     *principalList `json:"allow,omitzero"`
	Deny      *principalList `json:"deny,omitzero"`
	Position  *string        `json:"position,omitzero"`
	Repair    *api.Repair    `json:"repair,omitzero"`
	ACLRepair *api.Repair    `json:"acl_repair,omitzero"`

	PastWrites    pastWriteList `json:"past_writes,omitzero"`
	ACLPastWrites pastWriteList `json:"acl_past_writes,omitzero"`
	// Backups of record version 2 have these instead: the highest removal among each register's past writes.
	DeletedVersion  version `json:"deleted_version,omitzero"`
	EmptyACLVersion version `json:"empty_acl_version,omitzero"`
}

// buildACL validates an ACL whose fields are named with prefix, and turns its lists into sets.
func (a *aclJSON) buildACL(prefix string) (*pb.ACL, error) {
	if err := requireVersion(prefix+"version", a.Version); err != nil {
		return nil, err
	}
	if len(getValue(a.Allow))+len(getValue(a.Deny)) > maxACLPrincipals {
		return nil, errTooManyPrincipals
	}
	allow, allowErr := buildPrincipalSet(prefix+"allow", getValue(a.Allow))
	deny, denyErr := buildPrincipalSet(prefix+"deny", getValue(a.Deny))
	return &pb.ACL{Version: int64(a.Version), Allow: allow, Deny: deny}, cmp.Or(allowErr, denyErr)
}

func buildPrincipalSet(field string, principals []string) ([]string, error) {
	for _, principal := range principals {
		if err := validatePrincipal(field, principal); err != nil {
			return nil, err
		}
	}
	slices.Sort(principals)
	return slices.Compact(principals), nil
}

// buildOperation validates a put and compresses its text.
func (p *putJSON) buildOperation(org, id string) (*pb.Operation, error) {
	err := requireVersion("version", p.Version)
	if err != nil {
		return nil, err
	}
	title, body := getValue(p.Title), getValue(p.Body)
	if textBytes := len(title) + len(body); textBytes > document.MaxTextBytes {
		return nil, apierror.New(apierror.TooLarge, "title and body have %d bytes together, the limit is %d (8 MiB)", textBytes, document.MaxTextBytes)
	}
	operation := &pb.Operation{Kind: kindPut, Org: org, Id: id, Version: int64(p.Version)}
	if p.ACL != nil {
		if operation.Acl, err = p.ACL.buildACL("acl."); err != nil {
			return nil, err
		}
	}
	operation.Content = document.EncodeContent([]byte(title), []byte(body), getValue(p.Attributes))
	return operation, nil
}

// parseLine converts one line of a bulk request.
func parseLine(data []byte) (*pb.Operation, error) {
	var line lineJSON
	if err := decodeJSON(data, &line); err != nil {
		return nil, err
	}
	operation, err := line.buildLineOperation()
	if err != nil {
		return nil, err
	}
	return operation, line.setReplayFields(operation)
}

func (l *lineJSON) buildLineOperation() (*pb.Operation, error) {
	operation, err := l.buildVerbatimOperation()
	if err == nil && l.getFeedTimestamp() == 0 {
		err = rejectPrefixedIDs(operation)
	}
	return operation, err
}

func (l *lineJSON) buildVerbatimOperation() (*pb.Operation, error) {
	kind := pb.OperationKind(slices.Index(operationNames, l.Op))
	if kind < kindPut {
		return nil, newInvalidError("op is %.40q, expected put, delete, set_attributes, set_acl, add_member or remove_member", l.Op)
	}
	if err := cmp.Or(l.checkFields(kind), validateIdentifier("org", l.Org), requireVersion("version", l.Version)); err != nil {
		return nil, err
	}
	if kind == kindEraseOrg {
		return &pb.Operation{Kind: kind, Org: l.Org}, nil
	}
	if isMembership(kind) {
		operation := &pb.Operation{Kind: kind, Org: l.Org, Id: getValue(l.Group), Principal: getValue(l.Principal), Version: int64(l.Version)}
		return operation, cmp.Or(validateIdentifier("group", operation.Id), validatePrincipal("principal", operation.Principal))
	}
	id := getValue(l.ID)
	if err := validateIdentifier("id", id); err != nil {
		return nil, err
	}
	switch kind {
	case kindPut:
		return l.buildOperation(l.Org, id)
	case kindSetAttributes:
		return attributeUpdateJSON{l.Version, l.Attributes}.buildOperation(l.Org, id)
	case kindDelete, kindResetContent, kindResetACL:
		return &pb.Operation{Kind: kind, Org: l.Org, Id: id, Version: int64(l.Version)}, nil
	default:
		acl, err := (&aclJSON{l.Version, l.Allow, l.Deny}).buildACL("")
		return &pb.Operation{Kind: kind, Org: l.Org, Id: id, Acl: acl}, err
	}
}

func isMembership(kind pb.OperationKind) bool {
	return kind == kindAddMember || kind == kindRemoveMember || kind == kindResetMember
}

// checkFields rejects the fields of other kinds. Ignoring "deny" on a put would leak the document.
func (l *lineJSON) checkFields(kind pb.OperationKind) error {
	for _, field := range [...]struct {
		name                 string
		isPresent, isAllowed bool
	}{
		{"id", l.ID != nil, !isMembership(kind) && kind != kindEraseOrg},
		{"group", l.Group != nil, isMembership(kind)},
		{"principal", l.Principal != nil, isMembership(kind)},
		{"title", l.Title != nil, kind == kindPut},
		{"body", l.Body != nil, kind == kindPut},
		{"attributes", l.Attributes != nil, isEdit(kind)},
		{"acl", l.ACL != nil, kind == kindPut},
		{"allow", l.Allow != nil, kind == kindSetACL},
		{"deny", l.Deny != nil, kind == kindSetACL},
	} {
		if field.isPresent && !field.isAllowed {
			return newInvalidError("unknown field %q for op %s", field.name, l.Op)
		}
	}
	return nil
}

func formatACL(acl *pb.ACL) *aclJSON {
	if acl.GetVersion() == 0 {
		return nil
	}
	return &aclJSON{version(acl.Version), new(principalList(acl.Allow)), new(principalList(acl.Deny))}
}

// formatPut is the inverse of putJSON.buildOperation.
func formatPut(operation *pb.Operation) (putJSON, error) {
	content := operation.GetContent()
	title, body, err := document.DecodeText(content.GetText(), make([]byte, 0, content.GetTextBytes()))
	return putJSON{
		Version: version(operation.Version), Title: new(string(title)), Body: new(string(body)),
		Attributes: new(encodedAttributes(content.GetAttributes())), ACL: formatACL(operation.Acl),
	}, err
}

// formatLine is the inverse of parseLine.
func formatLine(operation *pb.Operation) (line lineJSON, err error) {
	line = lineJSON{Op: operationNames[operation.Kind], Org: operation.Org, ID: new(operation.Id)}
	line.Version, line.Repair, line.ACLRepair = version(operation.Version), formatRepair(operation.Repair), formatRepair(operation.AclRepair)
	line.PastWrites, line.ACLPastWrites = formatPastWrites(operation.PastWrites), formatPastWrites(operation.AclPastWrites)
	switch operation.Kind {
	case kindPut:
		line.putJSON, err = formatPut(operation)
	case kindSetAttributes:
		line.Attributes = new(encodedAttributes(operation.Content.GetAttributes()))
	case kindSetACL:
		acl := formatACL(operation.Acl)
		line.Version, line.Allow, line.Deny = acl.Version, acl.Allow, acl.Deny
	case kindEraseOrg:
		line.ID = nil
	case kindAddMember, kindRemoveMember, kindResetMember:
		line.ID, line.Group, line.Principal = nil, line.ID, new(operation.Principal)
	}
	return line, err
}
