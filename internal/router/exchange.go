package router

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
)

// exchange is one request and its response.
type exchange struct {
	writer     http.ResponseWriter
	request    *http.Request
	controller *http.ResponseController
	startTime  time.Time
	// steps has the times from startTime to the end of each step that precedes the handler.
	steps struct{ authorized, admitted, received time.Duration }
	// returnsProfile is the field profile of a search.
	returnsProfile bool
	// endpoint is nil for an unknown method or path, and claims without a validly signed token.
	endpoint *endpoint
	claims   *pb.TokenClaims
	// tokenCheck is nil unless partitions must check the token again.
	tokenCheck *pb.TokenCheck
	// auditFields are further keys and values for the log of an admin action. They hold no text of users.
	auditFields []any
	// isUrgent is set once an authorized action begins that runs even while the audit log's disk is full.
	isUrgent bool

	// The validated identifiers of the path. For a bulk request, org is only what admission charges.
	org, id, group, principal, name string
	query                           url.Values

	// bodyReader yields the part of the body that is not in body yet. It is nil after the end.
	bodyReader io.Reader
	body       []byte
	// filter, if set, drops part of the receivedBytes that have been read from bodyReader.
	filter        *contentFilter
	receivedBytes int64
	// hasReadFailed means that the upload timed out or was evicted.
	hasReadFailed bool
	// ticket is nil until the request is admitted.
	ticket *admission.Ticket
	class  requestClass
	// hasSplitMembershipTicket means that ticket is of classSplitMembership, although class is classBulk.
	hasSplitMembershipTicket bool
	// prepaidBytes is the part of ticket that is not in use yet.
	prepaidBytes int64
	// editRefusal is the error of classEdit or classBulk, if the request runs only for its permission changes.
	editRefusal error
}

func newExchange(writer http.ResponseWriter, request *http.Request) *exchange {
	x := &exchange{writer: writer, request: request, controller: http.NewResponseController(writer), startTime: time.Now()}
	if request.ContentLength != 0 {
		x.bodyReader = request.Body
		x.setReadDeadline(0)
	}
	return x
}

// hasLargeUnreadBody is false for a body that net/http drops by itself, keeping the connection.
func (x *exchange) hasLargeUnreadBody() bool {
	return x.bodyReader != nil && (x.request.ContentLength < 0 || x.request.ContentLength > maxSmallBodyBytes)
}

func (x *exchange) releaseTicket() {
	if x.ticket != nil {
		x.ticket.Release()
	}
	x.ticket, x.body = nil, nil
}

// finish releases the ticket and drops what is left of the body. Closing the connection instead
// would reset it, and a client that sends all before it reads would never see the response.
func (x *exchange) finish() {
	x.releaseTicket()
	if x.hasLargeUnreadBody() && x.controller.Flush() == nil {
		x.setReadDeadline(0)
		_, _ = io.CopyN(io.Discard, x.bodyReader, maxDiscardedBytes)
	}
}

// parseURL validates the identifiers of the path and the names of the query parameters.
func (x *exchange) parseURL(endpoint *endpoint, segments []string) (err error) {
	for i, pattern := range endpoint.segments {
		target, validate := (*string)(nil), identifier.Validate
		switch pattern {
		case "{org}":
			target = &x.org
		case "{id}":
			target = &x.id
		case "{group}":
			target = &x.group
		case "{name}":
			target = &x.name
		case "{principal}":
			target, validate = &x.principal, identifier.ValidatePrincipal
		default:
			continue
		}
		field := pattern[1 : len(pattern)-1]
		if *target, err = url.PathUnescape(segments[i]); err != nil {
			return newInvalidError("%s: %v", field, err)
		}
		if err := validate(field, *target); err != nil {
			return err
		}
	}
	if x.request.URL.RawQuery == "" || endpoint.class == classPublic {
		return nil
	}
	if x.query, err = url.ParseQuery(x.request.URL.RawQuery); err != nil {
		return newInvalidError("query string: %v", err)
	}
	for name, values := range x.query {
		if !slices.Contains(endpoint.queryNames, name) {
			return newInvalidError("unknown query parameter %.200q", name)
		}
		if len(values) > 1 {
			return newInvalidError("query parameter %s is repeated", name)
		}
	}
	return nil
}

// getQueryIdentifier returns "" if the parameter is absent. An empty value is an error: "?user="
// must not turn the permission check off.
func (x *exchange) getQueryIdentifier(name string) (string, error) {
	if !x.query.Has(name) {
		return "", nil
	}
	return x.query.Get(name), identifier.Validate(name, x.query.Get(name))
}

// getQueryBoolean returns false if the parameter is absent.
func (x *exchange) getQueryBoolean(name string) (bool, error) {
	value := x.query.Get(name)
	if x.query.Has(name) && value != "true" && value != "false" {
		return false, newInvalidError("%s is %.40q, expected true or false", name, value)
	}
	return value == "true", nil
}

// getQueryPositiveInteger returns nil if the parameter is absent.
func (x *exchange) getQueryPositiveInteger(name string) (value *uint64, _ error) {
	if x.query.Has(name) {
		parsed, err := strconv.ParseUint(x.query.Get(name), 10, 64)
		if err != nil || parsed == 0 {
			return nil, newInvalidError("%s is %.40q, expected a positive integer", name, x.query.Get(name))
		}
		value = &parsed
	}
	return value, nil
}

func (x *exchange) checkBodyLength(maxBytes int64) error {
	if max(x.request.ContentLength, x.receivedBytes) > maxBytes {
		return apierror.New(apierror.TooLarge, "request body exceeds the limit of %d bytes", maxBytes)
	}
	return nil
}
