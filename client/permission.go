package client

import (
	"context"
	"net/http"
	"net/url"
)

// GetACL reads a document's ACL linearizably, even if the document is deleted or has no content yet.
// It fails with CodeNotFound if there is no ACL.
func (c *Client) GetACL(ctx context.Context, org, id string) (*ACL, error) {
	return callJSON[ACL](ctx, c, http.MethodGet, formatDocumentPath(org, id)+"/acl", nil)
}

// ListMembers returns up to 1,000 direct members of group. after is empty, or the Next of the previous page.
func (c *Client) ListMembers(ctx context.Context, org, group, after string) (*MemberList, error) {
	path := formatOrgPath(org) + "/groups/" + escapeSegment(group) + "/members?after=" + url.QueryEscape(after)
	return callJSON[MemberList](ctx, c, http.MethodGet, path, nil)
}

// ListGroups returns every group that a search by user would use.
func (c *Client) ListGroups(ctx context.Context, org, user string) (*GroupList, error) {
	return callJSON[GroupList](ctx, c, http.MethodGet, formatOrgPath(org)+"/users/"+escapeSegment(user)+"/groups", nil)
}
