package router

import (
	"cmp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// invalidLineJSON has the members of an invalid line, or of its ACL, that say what it was to replace.
type invalidLineJSON struct {
	Op        string         `json:"op"`
	Org       string         `json:"org"`
	ID        string         `json:"id"`
	Group     string         `json:"group"`
	Principal string         `json:"principal"`
	Version   jsontext.Value `json:"version"`
	Refused   bool           `json:"refused"`
}

func decodeInvalidLine(text []byte) (line invalidLineJSON) {
	_ = json.Unmarshal(text, &line, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)) // The members before an error are set.
	return line
}

// getVersion returns 0 if the version is absent or invalid.
func (l *invalidLineJSON) getVersion() int64 {
	var parsed version
	if json.Unmarshal(l.Version, &parsed) != nil {
		return 0
	}
	return int64(parsed)
}

// identifyACL returns the ACL that text has, which may be valid although its line is not.
func identifyACL(text []byte) *pb.ACL {
	var parsed lineJSON
	if decodeJSON(text, &parsed) == nil {
		if acl, err := (&aclJSON{Version: parsed.Version, Allow: parsed.Allow, Deny: parsed.Deny}).buildACL(""); err == nil {
			return acl
		}
	}
	// An unknown field may be a misspelled list.
	return &pb.ACL{Version: new(decodeInvalidLine(text)).getVersion(), Deny: document.GetInvalidPrincipals(text)}
}

// identifyInvalidLine returns an operation with IsInvalid and without Content, or nil if the line names no register.
func identifyInvalidLine(text []byte) (_ *pb.Operation, isMarkedRefused bool) {
	if len(text) < minLineBytes {
		return nil, false
	}
	line := decodeInvalidLine(text)
	kind := pb.OperationKind(slices.Index(operationNames, line.Op))
	operation := &pb.Operation{Kind: kind, Org: line.Org, Id: line.ID, Version: line.getVersion(), IsInvalid: true}
	var err error
	switch {
	case kind == kindAddMember || kind == kindRemoveMember:
		operation.Id, operation.Principal = line.Group, line.Principal
		err = cmp.Or(identifier.ValidatePrincipal("principal", line.Principal), rejectPrefixedIDs(operation))
	case kind == kindSetACL:
		operation.Acl, operation.Version = identifyACL(text), 0
	case kind == kindPut:
		if acl, hasLists := document.FindInvalidPutACL(text); acl != nil || hasLists {
			operation.Acl = identifyACL(acl)
		}
	case kind != kindSetAttributes && kind != kindDelete:
		return nil, false
	}
	if cmp.Or(err, identifier.Validate("org", operation.Org), identifier.Validate("id", operation.Id)) != nil {
		return nil, false
	}
	return operation, line.Refused
}
