package router

import (
	"errors"
	"strconv"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// filteredBodyBytes is the first capacity of a filtered body. A request waits for twice as much, so that a flood
// cannot refuse the later reservations of a small one.
const filteredBodyBytes = 16 << 10

// mayHaveRevocation reports whether err is the router's refusal of a put or a bulk request, of which nothing has been written.
func (x *exchange) mayHaveRevocation(err error) bool {
	return x.endpoint.hasPuts && (x.class == classEdit || x.class == classBulk) && !x.hasReadFailed && apierror.HasCode(err, apierror.Overloaded)
}

// runWithoutEdits runs a refused request as one of classRefusedEdit: it reads the body without the content of its edits, which
// fail with refusal, and writes its permission changes.
func (s *server) runWithoutEdits(x *exchange, refusal error) (result response, err error) {
	x.reportRefusal()
	x.editRefusal, x.filter = refusal, &contentFilter{isLineDelimited: x.class == classBulk, hasher: &contentHasher{memory: s.partialLineMemory}}
	if err := s.receiveFilteredBody(x); err != nil {
		x.class = classRefusedEdit
		return response{}, err
	}
	return s.runHandler(x, x.endpoint)
}

func (s *server) receiveFilteredBody(x *exchange) error {
	defer x.filter.hasher.endLine()
	received := x.filter.removeContent(x.body)
	ticket, err := s.limiters[classRefusedEdit].Acquire(x.request.Context(), x.org, int64(len(received))+2*filteredBodyBytes)
	if x.releaseTicket(); err != nil {
		return err
	}
	x.ticket, x.prepaidBytes, x.body = ticket, 2*filteredBodyBytes, append([]byte(nil), received...)
	x.filter.stopsAtPermissionChange = x.filter.isLineDelimited
	if err := x.receiveBody(x.endpoint.getMaxBodyBytes()); err != nil && !errors.Is(err, errPermissionChange) {
		return err
	} else if err == nil {
		x.filter.hasher.endLine()
	}
	if x.filter.hasReachedPermissionChange() {
		// Without capacity there, the request stays in its class.
		if ticket, err := s.limiters[classRefusedPermission].Acquire(x.request.Context(), x.org, int64(cap(x.body))+2*filteredBodyBytes); err == nil {
			x.ticket.Release()
			x.ticket, x.prepaidBytes = ticket, 2*filteredBodyBytes
		}
	}
	x.filter.stopsAtPermissionChange = false
	return x.receiveBody(x.endpoint.getMaxBodyBytes())
}

// errPermissionChange interrupts the reading of a filtered body, which can then continue.
var errPermissionChange = errors.New("the body has a permission change")

// maxRefusedEditListBytes holds every document.RefusedEdits.
const maxRefusedEditListBytes = 16 << 10

// refusedEditList is the value of refused_edits.
type refusedEditList []*pb.RefusedEdit

// UnmarshalJSON accepts an array of api.RefusedEdit.
func (l *refusedEditList) UnmarshalJSON(text []byte) error {
	var edits []struct {
		api.RefusedEdit
		// An earlier importer sends this. Its line must be valid, so that errUndeclaredWithholding fails the whole request.
		LineHash string `json:"line_hash"`
	}
	if len(text) > maxRefusedEditListBytes || decodeJSON(text, &edits) != nil {
		return newInvalidError("refused_edits must be an array of objects with version and content_hash, of at most %d bytes", maxRefusedEditListBytes)
	}
	for _, edit := range edits {
		hash, err := strconv.ParseUint(edit.ContentHash, 16, 64)
		if err != nil || edit.Version < 1 {
			return newInvalidError("refused_edits has version %d and content_hash %.40q, expected a positive version and a hexadecimal hash", edit.Version, edit.ContentHash)
		}
		*l = append(*l, &pb.RefusedEdit{Version: edit.Version, ContentHash: max(hash, document.InvalidContentHash), IsAttributeUpdate: edit.IsAttributeUpdate})
	}
	return nil
}
