package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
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
}

// Document is the content of a document and, optionally, its ACL.
type Document struct {
	Version    int64      `json:"version"`
	Title      string     `json:"title,omitempty"`
	Body       string     `json:"body,omitempty"`
	Attributes Attributes `json:"attributes,omitempty"`
	ACL        *ACL       `json:"acl,omitempty"`
}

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
	Version  int64  `json:"version,omitempty"`
	Position string `json:"position,omitempty"`
	// ACLResult is set for a put with an ACL.
	ACLResult string `json:"acl_result,omitempty"`
}

func formatOrgPath(org string) string { return "/v1/orgs/" + escapeSegment(org) }

func formatDocumentPath(org, id string) string {
	return formatOrgPath(org) + "/documents/" + escapeSegment(id)
}

func formatMemberPath(org, group, principal string, version int64) string {
	return formatOrgPath(org) + "/groups/" + escapeSegment(group) + "/members/" + escapeSegment(principal) + formatVersion(version)
}

func formatVersion(version int64) string { return "?version=" + strconv.FormatInt(version, 10) }

// PutDocument replaces all content of a document, and its ACL if document has one.
func (c *Client) PutDocument(ctx context.Context, org, id string, document Document) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodPut, formatDocumentPath(org, id), document)
}

// DeleteDocument deletes a document's content. Its ACL is kept.
func (c *Client) DeleteDocument(ctx context.Context, org, id string, version int64) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodDelete, formatDocumentPath(org, id)+formatVersion(version), nil)
}

// SetACL replaces a document's ACL.
func (c *Client) SetACL(ctx context.Context, org, id string, acl ACL) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodPut, formatDocumentPath(org, id)+"/acl", acl)
}

// AddMember adds principal to group, whose name has no "group:" prefix.
func (c *Client) AddMember(ctx context.Context, org, group, principal string, version int64) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodPut, formatMemberPath(org, group, principal, version), nil)
}

// RemoveMember removes principal from group, whose name has no "group:" prefix.
func (c *Client) RemoveMember(ctx context.Context, org, group, principal string, version int64) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodDelete, formatMemberPath(org, group, principal, version), nil)
}

// GetDocument reads a document linearizably. It fails with CodeNotFound if the document is absent
// or deleted.
func (c *Client) GetDocument(ctx context.Context, org, id string) (*Document, error) {
	return callJSON[Document](ctx, c, http.MethodGet, formatDocumentPath(org, id), nil)
}

// GetDocumentAsUser is GetDocument, but also fails with CodeNotFound if user may not read it.
func (c *Client) GetDocumentAsUser(ctx context.Context, org, id, user string) (*Document, error) {
	return callJSON[Document](ctx, c, http.MethodGet, formatDocumentPath(org, id)+"?user="+url.QueryEscape(user), nil)
}
