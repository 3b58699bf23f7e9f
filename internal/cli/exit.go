package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/genswitch/genswitch/client"
)

// Exit codes. They are part of the documented interface.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
	// exitRefused means that the cluster answered and changed nothing.
	exitRefused = 3
	// exitIncomplete means that the outcome is unknown or pending, and that a retry is safe.
	exitIncomplete = 4
	// exitPartial means that an import wrote some records and refused the others, or that a revocation may have missed descendants.
	exitPartial = 5
)

// exitError attaches an exit code to an error.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	return exitFailure
}

// classifyClientError attaches the exit code for an error of the HTTP client, unless err has one.
func classifyClientError(err error) error {
	if _, hasCode := errors.AsType[*exitError](err); hasCode {
		return err
	}
	if response, ok := errors.AsType[*client.Error](err); ok {
		if response.Code == client.CodeUnknownDescendants {
			return &exitError{exitPartial, err}
		}
		if response.Code == client.CodeBackupDamaged {
			return &exitError{exitFailure, err}
		}
		if response.Status < http.StatusInternalServerError && response.Code != client.CodeStorageFailed {
			return &exitError{exitRefused, err}
		}
		return &exitError{exitIncomplete, err}
	}
	if _, ok := errors.AsType[*url.Error](err); ok || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return &exitError{exitIncomplete, err}
	}
	return err
}
