package router

import (
	"cmp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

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
	ACL       jsontext.Value `json:"acl"`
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

// newUnknownACL returns an ACL whose lists equal no valid ones.
func newUnknownACL(version int64) *pb.ACL { return &pb.ACL{Version: version, Deny: []string{""}} }

// identifyPutACL returns the ACL of an invalid put. It may be valid itself.
func identifyPutACL(text []byte) *pb.ACL {
	var parsed aclJSON
	if decodeJSON(text, &parsed) == nil {
		if acl, err := parsed.buildACL(""); err == nil {
			return acl
		}
	}
	return newUnknownACL(new(decodeInvalidLine(text)).getVersion())
}

// identifyInvalidLine returns an operation with IsInvalid and without Content, or nil if the line names no register.
func identifyInvalidLine(text []byte) *pb.Operation {
	if len(text) < minLineBytes {
		return nil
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
		// An unknown field may be a misspelled list.
		operation.Acl, operation.Version = newUnknownACL(operation.Version), 0
	case kind == kindPut && len(line.ACL) > 0 && line.ACL.Kind() != 'n':
		operation.Acl = identifyPutACL(line.ACL)
	case kind != kindPut && kind != kindSetAttributes && kind != kindDelete:
		return nil
	}
	if cmp.Or(err, identifier.Validate("org", operation.Org), identifier.Validate("id", operation.Id)) != nil {
		return nil
	}
	return operation
}
