package client

import (
	"context"
	"net/http"

	"github.com/genswitch/genswitch/api"
)

// CreateToken registers a token. A retried attempt can leave another in the list, whose secret
// nobody received.
func (c *Client) CreateToken(ctx context.Context, scope CreateTokenRequest) (*AccessToken, error) {
	return callJSON[AccessToken](ctx, c, http.MethodPost, "/v1/tokens", scope)
}

// CreateUserToken narrows the client's search token to one user of org. The result is not listed. It
// has the ID of the client's token, and is revoked with it.
func (c *Client) CreateUserToken(ctx context.Context, org string, scope CreateUserTokenRequest) (*AccessToken, error) {
	return callJSON[AccessToken](ctx, c, http.MethodPost, formatOrgPath(org)+"/user-tokens", scope)
}

// ListTokens returns the registered tokens, oldest first.
func (c *Client) ListTokens(ctx context.Context) ([]AccessToken, error) {
	list, err := callJSON[api.TokenList](ctx, c, http.MethodGet, "/v1/tokens", nil)
	if err != nil {
		return nil, err
	}
	return list.Tokens, nil
}

// RevokeToken takes about 3 s. After it succeeds, no router accepts a new request with the token.
// The tokens that it registered stay valid, so that a token can create its own replacement.
func (c *Client) RevokeToken(ctx context.Context, id string) (*AccessToken, error) {
	return callJSON[AccessToken](ctx, c, http.MethodDelete, "/v1/tokens/"+escapeSegment(id), nil)
}

// RevokeTokenWithDescendants is RevokeToken for the token and all that it created, directly or through others.
// An error with CodeUnknownDescendants means that it revoked those, and lists tokens of version 0.1.0 that may be further ones.
func (c *Client) RevokeTokenWithDescendants(ctx context.Context, id string) (*AccessToken, error) {
	return callJSON[AccessToken](ctx, c, http.MethodDelete, "/v1/tokens/"+escapeSegment(id)+"?descendants=true", nil)
}
