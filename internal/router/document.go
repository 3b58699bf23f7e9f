package router

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// textExpansion is the memory that a byte of text takes on its way into a response: decompressed,
// as a string and as JSON.
const textExpansion = 3

type documentJSON struct {
	ID string `json:"id"`
	putJSON
}

func (s *server) handleGetDocument(ctx context.Context, x *exchange) (response, error) {
	user, err := x.getQueryIdentifier("user")
	if err == nil {
		user, err = x.authorizeUser(user)
	}
	if err != nil {
		return response{}, err
	}
	put, err := s.readVisibleDocument(ctx, x, user)
	if x.claims.Role != pb.Role_ROLE_ADMIN {
		put.ACL = nil // It names other users and groups.
	}
	return response{body: &documentJSON{x.id, put}}, err
}

// readVisibleDocument returns the document in the path of x, or NotFound where readDocument returns nil.
func (s *server) readVisibleDocument(ctx context.Context, x *exchange, user string) (putJSON, error) {
	found, err := s.documents.readDocument(ctx, x.org, x.id, user)
	if err != nil {
		return putJSON{}, err
	}
	if found == nil {
		// One message for all three cases, so that it does not reveal which documents exist.
		return putJSON{}, apierror.New(apierror.NotFound, "document %q is absent, deleted or not readable", x.id)
	}
	if err := x.ticket.ReserveBytes(textExpansion * int64(found.Content.GetTextBytes())); err != nil {
		return putJSON{}, err
	}
	if len(x.claims.Attributes) > 0 {
		found.Content.Attributes = attribute.SelectNames(found.Content.Attributes, x.claims.Attributes)
	}
	return formatPut(found)
}
