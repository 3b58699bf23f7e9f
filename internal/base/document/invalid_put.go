package document

import (
	"bytes"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// These match nothing within a valid string, whose quotes are escaped.
var (
	aclMemberPattern   = regexp.MustCompile(`"acl"\s*:\s*\{`)
	listMemberPattern  = regexp.MustCompile(`"(allow|deny)"\s*:\s*\[`)
	misnamedACLPattern = regexp.MustCompile(`:\s*\{\s*"(version|allow|deny)"\s*:`)
)

// FindInvalidPutACL returns the acl member of the line of an invalid put, or nil. Both may have a syntax error.
// Without that member, hasLists reports whether the line has allow or deny, or an ACL under another name.
func FindInvalidPutACL(line []byte) (acl []byte, hasLists bool) {
	var put struct {
		ACL        *jsontext.Value `json:"acl"`
		Allow      *jsontext.Value `json:"allow"`
		Deny       *jsontext.Value `json:"deny"`
		Attributes jsontext.Value  `json:"attributes"`
		Others     jsontext.Value  `json:",embed"`
	}
	err := json.Unmarshal(line, &put, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	if put.ACL != nil && len(*put.ACL) > 0 {
		return *put.ACL, false
	} else if err == nil {
		return nil, put.Allow != nil || put.Deny != nil || misnamedACLPattern.Match(put.Others)
	}
	match := aclMemberPattern.FindIndex(line)
	if match == nil {
		return nil, listMemberPattern.Match(line)
	}
	acl = line[match[1]-1:]
	if value, err := jsontext.NewDecoder(bytes.NewBuffer(acl)).ReadValue(); err == nil {
		return value, false
	}
	return acl, false
}
