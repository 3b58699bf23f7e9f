package api

import "time"

// The roles of a token. RoleAdmin includes the other two, except that only RoleSearch issues user tokens.
const (
	RoleAdmin  = "admin"
	RoleWrite  = "write"
	RoleSearch = "search"
)

// The values of AccessToken.State.
const (
	TokenActive  = "active"
	TokenExpired = "expired"
	TokenRevoked = "revoked"
)

// CreateTokenRequest is the scope of a new token.
type CreateTokenRequest struct {
	Name string `json:"name,omitempty"`
	Role string `json:"role"`
	// Orgs is nil for all organizations. An empty list is refused.
	Orgs []string `json:"orgs,omitzero"`
	// User, unless it is empty, binds a search token of one organization to that user.
	User string `json:"user,omitempty"`
	// Attributes, unless it is nil, lists the only attributes that the user may read.
	Attributes []string `json:"attributes,omitzero"`
	// TTLSeconds is 0 for no expiry. A token never outlives the expiry of the one that creates it.
	TTLSeconds int64 `json:"ttl_seconds,omitempty"`
}

// CreateUserTokenRequest describes a user token.
type CreateUserTokenRequest struct {
	User string `json:"user"`
	// Attributes, unless it is nil, lists the only attributes that the user may read.
	Attributes []string `json:"attributes,omitzero"`
	// TTLSeconds defaults to an hour, and is at most a day.
	TTLSeconds int64 `json:"ttl_seconds,omitempty"`
}

// AccessToken describes a bearer token.
type AccessToken struct {
	ID         string    `json:"id"`
	Name       string    `json:"name,omitempty"`
	Role       string    `json:"role"`
	Orgs       []string  `json:"orgs,omitempty"`
	User       string    `json:"user,omitempty"`
	Attributes []string  `json:"attributes,omitempty"`
	State      string    `json:"state"`
	CreatedAt  time.Time `json:"created_at"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	// CreatedBy is the ID of the token that registered this one, "root", or empty for a token of version 0.1.0.
	CreatedBy string `json:"created_by,omitempty"`
	// Token is the secret. Only the call that creates it returns it.
	Token string `json:"token,omitempty"`
}

// TokenList holds registered tokens, oldest first.
type TokenList struct {
	Tokens []AccessToken `json:"tokens"`
}
