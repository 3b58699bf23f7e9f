package client

import (
	"context"
	"net/http"
)

// SetSynonyms replaces all synonyms of org. They hold for every search that starts afterwards, in every generation.
func (c *Client) SetSynonyms(ctx context.Context, org string, synonyms Synonyms) (*WriteResult, error) {
	return callJSON[WriteResult](ctx, c, http.MethodPut, formatOrgPath(org)+"/synonyms", synonyms)
}

// GetSynonyms reads the synonyms of org linearizably. Their version is 0 if it has never had any.
func (c *Client) GetSynonyms(ctx context.Context, org string) (*Synonyms, error) {
	return callJSON[Synonyms](ctx, c, http.MethodGet, formatOrgPath(org)+"/synonyms", nil)
}
