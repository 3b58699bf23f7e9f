package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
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
