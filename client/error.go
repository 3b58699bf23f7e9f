package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// The stable values of Error.Code and BulkItem.Code.
const (
	CodeInvalidRequest     = "invalid_request"
	CodeTooLarge           = "too_large"
	CodeUnauthenticated    = "unauthenticated"
	CodeForbidden          = "forbidden"
	CodeNotFound           = "not_found"
	CodeGenerationGone     = "generation_gone"
	CodeOrgErased          = "org_erased"
	CodeVersionConflict    = "version_conflict"
	CodeGenerationExists   = "generation_exists"
	CodeGenerationNotReady = "generation_not_ready"
	CodeGenerationInUse    = "generation_in_use"
	CodeGateFailed         = "gate_failed"
	CodeNoRollbackTarget   = "no_rollback_target"
	CodeEpochConflict      = "epoch_conflict"
	CodeInsufficientDisk   = "insufficient_disk"
	CodeOverloaded         = "overloaded"
	CodeUnavailable        = "unavailable"
)

// Error is an error response. Failures without a response, such as a timeout, have other types.
type Error struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Checks is set for CodeGateFailed.
	Checks []Check `json:"checks,omitempty"`
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%d): %s", e.Code, e.Status, e.Detail) }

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
func IsTransient(err error) bool { return IsOutcomeUnknown(err) || HasCode(err, CodeOverloaded) }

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
	decoded.Status = response.StatusCode
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		decoded.RetryAfter = time.Duration(seconds) * time.Second
	}
	return decoded
}
