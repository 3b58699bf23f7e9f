package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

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

// SetAttributes replaces all attributes of a document, without sending or indexing its text again.
func (c *Client) SetAttributes(ctx context.Context, org, id string, update AttributeUpdate) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodPut, formatDocumentPath(org, id)+"/attributes", update)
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

// GetDocumentAsUser is GetDocument, but also fails with CodeNotFound if user may not read it. It omits the sections that user may not read.
func (c *Client) GetDocumentAsUser(ctx context.Context, org, id, user string) (*Document, error) {
	return callJSON[Document](ctx, c, http.MethodGet, formatDocumentPath(org, id)+"?user="+url.QueryEscape(user), nil)
}
