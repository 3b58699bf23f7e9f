package router

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	retryAfterSeconds    = "1"
	maxPooledBufferBytes = 1 << 20
	streamBufferBytes    = 64 << 10
	// net/http writes a response of over 4 KiB, with its header, in several parts, each of which would be a packet.
	minCorkedBytes = 3 << 10
)

// response is the result of a handler.
type response struct {
	// status defaults to 200.
	status int
	// body is encoded as JSON, unless it is nil, or streamed and a *net.Buffers of JSON.
	body any
	// isStreamed is for a body whose JSON can be much larger than its value.
	isStreamed bool
}

// problem is an RFC 9457 problem details object.
type problem struct {
	Type  string `json:"type"`
	Title string `json:"title"`
	api.Error
}

var statusByCode = map[apierror.Code]int{
	apierror.InvalidRequest:       http.StatusBadRequest,
	apierror.TooLarge:             http.StatusRequestEntityTooLarge,
	apierror.Unauthenticated:      http.StatusUnauthorized,
	apierror.Forbidden:            http.StatusForbidden,
	apierror.NotFound:             http.StatusNotFound,
	apierror.GenerationGone:       http.StatusGone,
	apierror.OrgErased:            http.StatusGone,
	apierror.VersionConflict:      http.StatusConflict,
	apierror.VersionFenced:        http.StatusConflict,
	apierror.GenerationExists:     http.StatusConflict,
	apierror.GenerationNotReady:   http.StatusConflict,
	apierror.GenerationInUse:      http.StatusConflict,
	apierror.GateFailed:           http.StatusConflict,
	apierror.NoRollbackTarget:     http.StatusConflict,
	apierror.EpochConflict:        http.StatusConflict,
	apierror.PreconditionRequired: http.StatusPreconditionRequired,
	apierror.UpgradeBlocked:       http.StatusConflict,
	apierror.InsufficientDisk:     http.StatusConflict,
	apierror.UnknownDescendants:   http.StatusConflict,
	apierror.RestoreConflict:      http.StatusConflict,
	apierror.BackupDamaged:        http.StatusFailedDependency,
	apierror.StorageFailed:        http.StatusFailedDependency,
	apierror.Withheld:             http.StatusFailedDependency,
	apierror.Restoring:            http.StatusServiceUnavailable,
	apierror.Overloaded:           http.StatusTooManyRequests,
	apierror.Unavailable:          http.StatusServiceUnavailable,
}

// classifyError returns the HTTP status and the public form of err. Codes that have a meaning only
// inside the cluster become Unavailable.
func classifyError(err error) (int, *apierror.Error) {
	converted := apierror.Convert(err)
	if status, isPublic := statusByCode[converted.Code]; isPublic {
		return status, converted
	}
	return http.StatusServiceUnavailable, &apierror.Error{Code: apierror.Unavailable, Detail: converted.Detail}
}

func buildProblem(err error) response {
	result := buildProblemWithStatus(classifyError(err))
	if missing, isMissing := errors.AsType[*missingPreconditionError](err); isMissing {
		body := result.body.(*problem)
		body.Sequence, body.Epoch = &missing.route.Sequence, &missing.route.Epoch
	}
	return result
}

func buildProblemWithStatus(status int, err *apierror.Error, checks ...api.Check) response {
	public := api.Error{Status: status, Code: string(err.Code), Detail: err.Detail, Checks: checks}
	return response{status: status, body: &problem{"about:blank", http.StatusText(status), public}}
}

func newInvalidError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidRequest, format, arguments...)
}

// An error detail may quote a part of invalid input. Names come from structs, so none is repeated.
var encodeOptions = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

var responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (x *exchange) writeResponse(result response) error {
	if result.isStreamed {
		x.writeHeader(result)
		return x.sendBody(func() error {
			buffered := bufio.NewWriterSize(x, streamBufferBytes)
			return cmp.Or(writeStreamedBody(buffered, result.body), buffered.WriteByte('\n'), buffered.Flush())
		})
	}
	buffer := responseBuffers.Get().(*bytes.Buffer)
	defer func() {
		if buffer.Reset(); buffer.Cap() <= maxPooledBufferBytes {
			responseBuffers.Put(buffer)
		}
	}()
	if result.body != nil {
		if err := json.MarshalWrite(buffer, result.body, encodeOptions); err != nil {
			return x.writeResponse(buildProblem(apierror.New(apierror.Unavailable, "encode response: %v", err)))
		}
		buffer.WriteByte('\n')
		x.writer.Header().Set("Content-Length", strconv.Itoa(buffer.Len()))
	}
	x.writeHeader(result)
	if buffer.Len() <= progressBytes {
		x.releaseTicket()
	}
	return x.sendBody(func() error {
		if socket, hasSocket := x.request.Context().Value(socketKey{}).(*clientSocket); hasSocket && buffer.Len() >= minCorkedBytes {
			socket.setCork(1)
			defer socket.setCork(0)
			_, err := x.Write(buffer.Bytes())
			return cmp.Or(err, x.controller.Flush())
		}
		_, err := x.Write(buffer.Bytes())
		return err
	})
}

func writeStreamedBody(output io.Writer, body any) error {
	if encoded, isEncoded := body.(*net.Buffers); isEncoded {
		_, err := encoded.WriteTo(output)
		return err
	}
	return json.MarshalWrite(output, body, encodeOptions)
}

func (x *exchange) writeHeader(result response) {
	header := x.writer.Header()
	header.Set("Cache-Control", "no-store")
	// An end user gets no exact time, which also depends on documents that the user cannot read.
	if x.class == classQuery && result.status < http.StatusBadRequest && x.claims != nil && x.claims.User == "" {
		header.Set(api.ServerTimingHeader, api.FormatServerTiming(time.Since(x.startTime)))
	}
	if _, isProblem := result.body.(*problem); isProblem {
		header.Set("Content-Type", "application/problem+json")
	} else if result.body != nil {
		header.Set("Content-Type", "application/json")
	}
	if result.status == http.StatusTooManyRequests {
		header.Set("Retry-After", retryAfterSeconds)
	}
	if result.status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	if x.hasLargeUnreadBody() {
		// The response goes out before finish drops the rest of the body. HTTP/2 needs no such option.
		_ = x.controller.EnableFullDuplex()
		header.Set("Connection", "close")
	}
	x.writer.WriteHeader(max(result.status, http.StatusOK))
}
