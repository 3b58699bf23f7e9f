package api

import (
	"bytes"
	"encoding/json"
)

// Attributes maps names to JSON scalars or arrays of scalars. Decoded numbers have the type
// json.Number, so that integers stay exact.
type Attributes map[string]any

// UnmarshalJSON implements json.Unmarshaler.
func (a *Attributes) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode((*map[string]any)(a))
}

// ACL lists the principals ("user:ID", "group:ID" or "everyone") that may and may not read a
// document. Its version is independent of the content's.
type ACL struct {
	Version int64    `json:"version"`
	Allow   []string `json:"allow,omitempty"`
	Deny    []string `json:"deny,omitempty"`
	// Sections has the lists of each section by its name. No user reads a section that is absent here.
	Sections map[string]SectionACL `json:"sections,omitempty"`
	// Epoch is the ACL register's current one. Only a write with a fenced version needs it.
	Epoch int64 `json:"epoch,omitzero"`
	// AwaitedVersion is that of the last put before this ACL. If the ACL changes the lists, it hides the
	// document until the text has that version. The ACL in a put must omit it, and awaits that put.
	AwaitedVersion int64 `json:"awaited_version,omitzero"`
	// AwaitedAttributesVersion is the same for the last attribute update.
	AwaitedAttributesVersion int64 `json:"awaited_attributes_version,omitzero"`
	// ExactText also hides a text whose version is above the awaited one. It is for a source whose puts all have an ACL.
	ExactText bool `json:"exact_text,omitzero"`
}

// Document is the content of a document and, optionally, its ACL.
type Document struct {
	Version int64  `json:"version"`
	Title   string `json:"title,omitempty"`
	Body    string `json:"body,omitempty"`
	// Sections has further texts by name. A user reads one only if ACL.Sections allows it too, and a read omits the others.
	Sections map[string]string `json:"sections,omitempty"`
	// ContentType is the format of Body and Sections: ContentTypePlain or ContentTypeHTML. If it is empty, the scheme decides.
	ContentType string     `json:"content_type,omitempty"`
	Attributes  Attributes `json:"attributes,omitempty"`
	ACL         *ACL       `json:"acl,omitempty"`
	// Epoch is the content register's current one. Only a write with a fenced version needs it.
	Epoch int64 `json:"epoch,omitzero"`
}

// The values of Document.ContentType.
const (
	ContentTypePlain = "text/plain"
	ContentTypeHTML  = "text/html"
)

// The values of WriteResult.Result and WriteResult.ACLResult.
const (
	ResultApplied    = "applied"
	ResultDuplicate  = "duplicate"
	ResultSuperseded = "superseded"
)

// WriteResult describes a durable write.
type WriteResult struct {
	Result string `json:"result,omitempty"`
	// Version is the register's version now.
	Version  int64  `json:"version,omitzero"`
	Position string `json:"position,omitempty"`
	// ACLResult is set for a put with an ACL.
	ACLResult string `json:"acl_result,omitempty"`
	// Closed means that a register of the write gives nobody access, because of an unfinished repair or an unwritten revocation.
	Closed bool `json:"closed,omitzero"`
}

// AttributeUpdate replaces all attributes of a document and keeps its text. Its version is from the sequence of the document's puts.
type AttributeUpdate struct {
	Version int64 `json:"version"`
	// Attributes may be empty but not nil.
	Attributes Attributes `json:"attributes"`
	// Epoch is as in Document.
	Epoch int64 `json:"epoch,omitzero"`
}
