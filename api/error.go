package api

import (
	"fmt"
	"time"
)

// The stable values of Error.Code and BulkItem.Code.
const (
	CodeInvalidRequest       = "invalid_request"
	CodeTooLarge             = "too_large"
	CodeUnauthenticated      = "unauthenticated"
	CodeForbidden            = "forbidden"
	CodeNotFound             = "not_found"
	CodeGenerationGone       = "generation_gone"
	CodeOrgErased            = "org_erased"
	CodeVersionConflict      = "version_conflict"
	CodeVersionFenced        = "version_fenced"
	CodeGenerationExists     = "generation_exists"
	CodeGenerationNotReady   = "generation_not_ready"
	CodeGenerationInUse      = "generation_in_use"
	CodeGateFailed           = "gate_failed"
	CodeNoRollbackTarget     = "no_rollback_target"
	CodeEpochConflict        = "epoch_conflict"
	CodePreconditionRequired = "precondition_required"
	CodeUpgradeBlocked       = "upgrade_blocked"
	CodeInsufficientDisk     = "insufficient_disk"
	CodeUnknownDescendants   = "unknown_descendants"
	CodeRestoreConflict      = "restore_conflict"
	CodeBackupDamaged        = "backup_damaged"
	CodeStorageFailed        = "storage_failed"
	CodeWithheld             = "withheld"
	CodeRestoring            = "restoring"
	CodeOverloaded           = "overloaded"
	CodeUnavailable          = "unavailable"
)

// Error is an error response. Failures without a response, such as a timeout, have other types.
type Error struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Checks is set for CodeGateFailed.
	Checks []Check `json:"checks,omitempty"`
	// ACLResult is set for a put whose ACL is durable although its content has failed.
	ACLResult string `json:"acl_result,omitempty"`
	// Sequence and Epoch are the current values of SequenceHeader and Route.Epoch. They are set for CodePreconditionRequired.
	Sequence *uint64 `json:"sequence,omitempty"`
	Epoch    *uint64 `json:"epoch,omitempty"`
	// RequestID is the value of RequestIDHeader.
	RequestID string `json:"-"`
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%d): %s", e.Code, e.Status, e.Detail) }
