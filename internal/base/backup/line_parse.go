package backup

import (
	"cmp"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/jsonitems"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// ParseLine is the inverse of FormatLine. A state with content always has attributes. The error is an *apierror.Error.
func ParseLine(data []byte) (*pb.Operation, error) {
	if _, isTruncated := jsonitems.Truncate(data); isTruncated {
		return nil, apierror.New(apierror.InvalidRequest, "the line exceeds the limit of %d members and elements", jsonitems.MaxCount)
	}
	var line lineJSON
	if err := json.Unmarshal(data, &line, json.RejectUnknownMembers(true)); err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "the line is damaged or from a later release: %.300v", err)
	}
	return line.buildOperation()
}

func (l *lineJSON) buildOperation() (*pb.Operation, error) {
	if err := cmp.Or(identifier.Validate("org", l.Org), l.checkFields()); err != nil {
		return nil, err
	}
	operation := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: l.Org}
	switch l.Op {
	case opEraseOrg:
		operation.Kind, operation.Version = pb.OperationKind_OPERATION_KIND_ERASE_ORG, 1
		return operation, nil
	case opAddMember, opRemoveMember:
		operation.Id, operation.Principal = l.Group, l.Principal
		operation.State = &pb.RegisterState{Membership: &pb.MembershipState{Version: l.Version, IsMember: l.Op == opAddMember, Repair: l.Repair.buildState()}}
		return operation, cmp.Or(identifier.Validate("group", l.Group), identifier.ValidatePrincipal("principal", l.Principal), checkVersion(l.Version, l.Op == opAddMember))
	case opSetSynonyms:
		encoded, err := l.Sets.Encode()
		operation.Id, operation.State = keyspace.SynonymsID, &pb.RegisterState{Attributes: &pb.AttributesState{Version: l.Version, Attributes: encoded}}
		if l.Repair != nil {
			operation.State.Content = &pb.ContentState{Repair: l.Repair.buildState()}
		}
		return operation, cmp.Or(err, checkVersion(l.Version, l.Repair == nil || len(l.Sets) > 0))
	case opPut, opDelete, opSetAttributes, opSetACL, opSetBounds:
		operation.Id, operation.State = l.ID, &pb.RegisterState{}
		return operation, cmp.Or(identifier.Validate("id", l.ID), l.parseContent(operation.State), l.parsePermissions(operation.State))
	default:
		return nil, apierror.New(apierror.InvalidRequest, "op %.40q is unknown: the line is damaged or from a later release", l.Op)
	}
}

// checkFields rejects the fields of other ops, which a restore would otherwise drop.
func (l *lineJSON) checkFields() error {
	isContent, isMembership := l.Op == opPut || l.Op == opDelete, l.Op == opAddMember || l.Op == opRemoveMember
	isDocument := !isMembership && l.Op != opEraseOrg && l.Op != opSetSynonyms
	for _, field := range [...]struct {
		name        string
		isMisplaced bool
	}{
		{"id or bounds", (l.ID != "" || l.Bounds != nil) && !isDocument},
		{"group or principal", (l.Group != "" || l.Principal != "") && !isMembership},
		{"title or body", (l.Title != nil || l.Body != nil) && l.Op != opPut},
		{"sections", l.Sections != nil && l.Op != opPut && l.Op != opSetACL},
		{"content_type", l.ContentType != document.Undeclared && l.Op != opPut},
		{"sets", l.Sets != nil && l.Op != opSetSynonyms},
		{"attributes", l.Attributes != nil && l.Op != opPut && l.Op != opSetAttributes},
		{"allow or deny", (l.Allow != nil || l.Deny != nil) && l.Op != opSetACL},
		{"repair_state", l.Repair != nil && !isContent && !isMembership && l.Op != opSetACL && l.Op != opSetSynonyms},
		{"attribute_update", l.AttributeUpdate != nil && !isContent},
		{"acl", l.ACL != nil && !isContent && l.Op != opSetAttributes},
	} {
		if field.isMisplaced {
			return apierror.New(apierror.InvalidRequest, "op %.40q has no field %s", l.Op, field.name)
		}
	}
	return nil
}

func checkVersion(version int64, hasValue bool) error {
	if version < 0 || version == 0 && hasValue {
		return apierror.New(apierror.InvalidRequest, "version is %d, expected at least 1", version)
	}
	return nil
}

func (l *lineJSON) parseContent(state *pb.RegisterState) (err error) {
	update := cmp.Or(l.AttributeUpdate, &attributeUpdateJSON{})
	switch l.Op {
	case opSetAttributes:
		update = &attributeUpdateJSON{l.Version, l.Attributes}
	case opPut, opDelete:
		state.Content = &pb.ContentState{Version: l.Version, Repair: l.Repair.buildState()}
	default:
		return nil
	}
	state.Attributes = &pb.AttributesState{Version: update.Version, Attributes: update.Attributes}
	if l.Op == opPut {
		state.Content.Content, err = document.BuildContent([]byte(*cmp.Or(l.Title, new(""))), []byte(*cmp.Or(l.Body, new(""))), l.ContentType, l.Attributes, l.Sections)
	}
	return cmp.Or(err, checkVersion(l.Version, l.Op == opPut), checkVersion(update.Version, len(update.Attributes) > 0))
}

func (l *lineJSON) parsePermissions(state *pb.RegisterState) error {
	if bounds := l.Bounds; bounds != nil {
		state.Bounds = &pb.VersionBounds{AwaitedVersion: bounds.AwaitedVersion, AwaitedAttributesVersion: bounds.AwaitedAttributesVersion, ExactTextVersion: bounds.ExactTextVersion}
	}
	acl := l.ACL
	if l.Op == opSetACL {
		acl = &aclJSON{l.Version, l.Allow, l.Deny, l.Sections, l.Repair}
	}
	if acl == nil {
		return nil
	}
	value, err := document.BuildACL("acl.", acl.Version, acl.Allow, acl.Deny, acl.Sections)
	if state.Acl = (&pb.ACLState{Repair: acl.Repair.buildState()}); acl.Version != 0 {
		state.Acl.Acl = value
	}
	return cmp.Or(err, checkVersion(acl.Version, len(value.Allow)+len(value.Deny)+len(value.Sections) > 0))
}

func (r *repairJSON) buildState() *pb.RepairState {
	if r == nil {
		return nil
	}
	state := &pb.RepairState{Epoch: r.Epoch, Token: r.Token, IsRepairing: r.IsRepairing, RefusedVersion: r.RefusedVersion}
	for _, fence := range r.Fences {
		state.Fences = append(state.Fences, &pb.Fence{Version: fence.Version, MinVersion: fence.MinVersion, ValueHash: fence.ValueHash})
	}
	return state
}
