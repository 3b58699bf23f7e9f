package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/genswitch/genswitch/api"
)

// HasCode reports whether err wraps an Error with code.
func HasCode(err error, code string) bool {
	typed := getError(err)
	return typed != nil && typed.Code == code
}

// IsOutcomeUnknown reports whether a write that returned err may have been applied nevertheless.
func IsOutcomeUnknown(err error) bool {
	typed := getError(err)
	return err != nil && (typed == nil || typed.Status >= http.StatusInternalServerError)
}

// IsTransient reports whether repeating the call that returned err may succeed.
func IsTransient(err error) bool {
	return IsOutcomeUnknown(err) || err != nil && isRetryableRefusal(getError(err).Status)
}

// isRetryableRefusal takes the status, since the response of a proxy has no code.
func isRetryableRefusal(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
}

// isDialError reports whether an attempt failed before it had a connection, and so sent nothing.
func isDialError(err error) bool {
	cause, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && cause.Op == "dial"
}

// refusedRetryError is the refusal of a request that an earlier attempt may have applied. It wraps only that attempt's error.
type refusedRetryError struct {
	unknownOutcome, refusal error
}

func (e *refusedRetryError) Error() string {
	return fmt.Sprintf("%v; that attempt may have been applied, and its retry was refused: %v", e.unknownOutcome, e.refusal)
}

func (e *refusedRetryError) Unwrap() error { return e.unknownOutcome }

// combineAttemptErrors returns the error of a call whose last attempt returned err. unknownOutcome is nil, or the error
// of an earlier attempt that may have been applied.
func combineAttemptErrors(unknownOutcome, err error) error {
	if unknownOutcome == nil || err == nil || IsOutcomeUnknown(err) {
		return err
	}
	return &refusedRetryError{unknownOutcome, err}
}

func getError(err error) *Error {
	typed, _ := errors.AsType[*Error](err)
	return typed
}

func decodeError(response *http.Response, body []byte) *Error {
	decoded := &Error{}
	if err := json.Unmarshal(body, decoded); err != nil || decoded.Code == "" {
		// The response of a proxy.
		decoded = &Error{Detail: fmt.Sprintf("%.200s", body)}
	}
	if location, err := response.Location(); err == nil && response.StatusCode < http.StatusBadRequest {
		decoded.Detail = fmt.Sprintf("the request is redirected to %.200q; configure the URL that serves the API", location.Redacted())
	}
	decoded.Status, decoded.RequestID = response.StatusCode, response.Header.Get(api.RequestIDHeader)
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		decoded.RetryAfter = time.Duration(seconds) * time.Second
	}
	return decoded
}
