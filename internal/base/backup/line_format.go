package backup

import (
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
)

// FormatLine returns the line, without a terminator, of an INSTALL or an ERASE_ORG.
func FormatLine(operation *pb.Operation) ([]byte, error) {
	line, state := &lineJSON{Org: operation.Org}, operation.State
	switch {
	case operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG:
		line.Op, line.Version = opEraseOrg, 1
	case state.SizeVT() == 0:
		return nil, fmt.Errorf("operation %s on %q has no register state", operation.Kind, operation.Id)
	case state.Membership != nil:
		line.Op, line.Group, line.Principal = opRemoveMember, operation.Id, operation.Principal
		line.Version, line.Repair = state.Membership.Version, formatRepair(state.Membership.Repair)
		if state.Membership.IsMember {
			line.Op = opAddMember
		}
	case operation.Id == keyspace.SynonymsID:
		sets, err := synonym.DecodeSets(state.Attributes.GetAttributes())
		if err != nil {
			return nil, err
		}
		line.Op, line.Version, line.Sets, line.Repair = opSetSynonyms, state.Attributes.GetVersion(), sets, formatRepair(state.Content.GetRepair())
	default:
		line.ID = operation.Id
		if err := line.setContent(state); err != nil {
			return nil, err
		}
		line.setPermissions(state)
	}
	return json.Marshal(line)
}

func (l *lineJSON) setContent(state *pb.RegisterState) error {
	update := state.Attributes
	if state.Content == nil {
		if update != nil {
			l.Op, l.Version, l.Attributes = opSetAttributes, update.Version, replaceNil(update.Attributes)
		}
		return nil
	}
	l.Op, l.Version, l.Repair = opDelete, state.Content.Version, formatRepair(state.Content.Repair)
	if update.GetVersion() != 0 {
		l.AttributeUpdate = &attributeUpdateJSON{update.Version, update.Attributes}
	}
	content := state.Content.Content
	if content == nil {
		return nil
	}
	title, body, err := document.DecodeText(content.Text, make([]byte, 0, content.TextBytes))
	l.Op, l.Title, l.Body, l.Attributes = opPut, new(string(title)), new(string(body)), replaceNil(content.Attributes)
	if l.ContentType = document.GetContentType(content.Text); err == nil {
		l.Sections, err = document.FormatSectionTexts(content.Text)
	}
	return err
}

// setPermissions must follow setContent.
func (l *lineJSON) setPermissions(state *pb.RegisterState) {
	if state.Acl != nil {
		acl, repair := state.Acl.Acl, formatRepair(state.Acl.Repair)
		if l.Op == "" {
			l.Op, l.Version, l.Allow, l.Deny, l.Repair = opSetACL, acl.GetVersion(), replaceNil(acl.GetAllow()), replaceNil(acl.GetDeny()), repair
			l.Sections = document.FormatSectionACLs(acl)
		} else {
			l.ACL = &aclJSON{acl.GetVersion(), acl.GetAllow(), acl.GetDeny(), document.FormatSectionACLs(acl), repair}
		}
	}
	if bounds := state.Bounds; bounds != nil {
		if l.Bounds = (&boundsJSON{bounds.AwaitedVersion, bounds.AwaitedAttributesVersion, bounds.ExactTextVersion}); l.Op == "" {
			l.Op = opSetBounds
		}
	}
}

// replaceNil keeps omitzero from dropping an empty field.
func replaceNil[Element any](elements []Element) []Element {
	if elements == nil {
		return []Element{}
	}
	return elements
}

func formatRepair(state *pb.RepairState) *repairJSON {
	if state == nil {
		return nil
	}
	repair := &repairJSON{Epoch: state.Epoch, Token: state.Token, IsRepairing: state.IsRepairing, RefusedVersion: state.RefusedVersion}
	for _, fence := range state.Fences {
		repair.Fences = append(repair.Fences, fenceJSON{fence.Version, fence.MinVersion, fence.ValueHash})
	}
	return repair
}
