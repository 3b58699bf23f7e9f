package withholding

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/jsonitems"
)

// Scope is what a failed line may concern. Its zero value is everything.
type Scope struct {
	Org string `json:"org,omitempty"`
	// IsDocument limits the scope to the document ID of Org, or to its documents if ID is empty.
	IsDocument bool   `json:"document,omitzero"`
	ID         string `json:"id,omitempty"`
}

var documentOps = []string{api.OpPut, api.OpDelete, api.OpSetAttributes, api.OpSetACL, api.OpAwaitText}

// NewScope returns the scope of a line with these names, which may be invalid. affectsAccess is false if its failure withholds nothing.
func NewScope(op, org, id string) (_ Scope, affectsAccess bool) {
	switch {
	case op == api.OpSetSynonyms:
		return Scope{}, false
	case identifier.Validate("org", org) != nil:
		return Scope{}, true
	case !slices.Contains(documentOps, op):
		return Scope{Org: org}, true
	case identifier.Validate("id", id) != nil:
		return Scope{Org: org, IsDocument: true}, true
	default:
		return Scope{Org: org, IsDocument: true, ID: id}, true
	}
}

// FormatPlaceholder returns an invalid bulk line that has the scope s.
func (s Scope) FormatPlaceholder() []byte {
	line := api.Operation{Org: s.Org, ID: s.ID}
	if s.IsDocument {
		line.Op = api.OpPut
	}
	text, _ := json.Marshal(&line) // NewScope has validated the names.
	return text
}

// Names has the members of a line that determine its scope. One that is absent is empty, and one that is uncertain is false.
type Names struct {
	Op  jsontext.Value `json:"op"`
	Org jsontext.Value `json:"org"`
	ID  jsontext.Value `json:"id"`
}

// ReadNames accepts malformed JSON, in which a name is certain only if it occurs once, before the error.
// Too many members or elements count as such an error.
func ReadNames(text []byte) (names Names) {
	if prefix, _ := jsonitems.Truncate(text); json.Unmarshal(prefix, &names, jsontext.AllowInvalidUTF8(true)) == nil {
		return names
	}
	for name, value := range map[string]*jsontext.Value{`"op"`: &names.Op, `"org"`: &names.Org, `"id"`: &names.ID} {
		if count := bytes.Count(text, []byte(name)); count > 1 || count == 1 && len(*value) == 0 {
			*value = jsontext.Value("false")
		}
	}
	return names
}

// DecodeName returns "" unless value is a string of valid Unicode.
func DecodeName(value jsontext.Value) string {
	name, err := jsontext.AppendUnquote(nil, value)
	if err != nil {
		return ""
	}
	return string(name)
}
