// Package apierror defines the errors that cross process boundaries, with their stable codes.
package apierror

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Code classifies an Error. With any code except Unavailable and UnknownDescendants, a write was not applied.
type Code string

// Codes that the HTTP API returns.
const (
	InvalidRequest       Code = "invalid_request"
	TooLarge             Code = "too_large"
	Unauthenticated      Code = "unauthenticated"
	Forbidden            Code = "forbidden"
	NotFound             Code = "not_found"
	GenerationGone       Code = "generation_gone"
	OrgErased            Code = "org_erased"
	VersionConflict      Code = "version_conflict"
	VersionFenced        Code = "version_fenced"
	GenerationExists     Code = "generation_exists"
	GenerationNotReady   Code = "generation_not_ready"
	GenerationInUse      Code = "generation_in_use"
	GateFailed           Code = "gate_failed"
	NoRollbackTarget     Code = "no_rollback_target"
	EpochConflict        Code = "epoch_conflict"
	PreconditionRequired Code = "precondition_required"
	UpgradeBlocked       Code = "upgrade_blocked"
	InsufficientDisk     Code = "insufficient_disk"
	UnknownDescendants   Code = "unknown_descendants"
	RestoreConflict      Code = "restore_conflict"
	BackupDamaged        Code = "backup_damaged"
	StorageFailed        Code = "storage_failed"
	Withheld             Code = "withheld"
	Restoring            Code = "restoring"
	Overloaded           Code = "overloaded"
	Unavailable          Code = "unavailable"
)

// Codes that tell a caller inside the cluster to try elsewhere.
const (
	// NotLeader means that the request needs the group's leader.
	NotLeader Code = "not_leader"
	// ReplicaNotReady means that the node has no such replica, or that the replica is catching up.
	ReplicaNotReady Code = "replica_not_ready"
	// WrongRange means that the partition does not hold the key: the caller's map is out of date.
	WrongRange Code = "wrong_range"
	// HedgeExpired means that a hedged search was stopped, because it is too long to run on two replicas.
	HedgeExpired Code = "hedge_expired"
)

// RegistryOutdated means that a partition no longer lists all revocations since the router checked the token.
const RegistryOutdated Code = "registry_outdated"

// CommandExpired means that this attempt of a control command changed nothing, but that an earlier one may have.
const CommandExpired Code = "command_expired"

// Error is a failure with a stable code. A gRPC handler can return it directly.
type Error struct {
	Code   Code
	Detail string
	// LeaderNodeID is the probable leader for NotLeader, or 0.
	LeaderNodeID uint64
	// LaggingOrgs, if not empty, limits an Overloaded to the operations of these organizations.
	LaggingOrgs []string
}

// New returns an Error with a formatted detail.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewRestoring refuses a read or a write of org, or of the whole cluster if org is empty.
func NewRestoring(org string) *Error {
	target := "the cluster"
	if org != "" {
		target = fmt.Sprintf("organization %q", org)
	}
	return New(Restoring, "%s serves no reads and takes no writes until its restore is activated: see `genswitch restore status`", target)
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// EncodeFields encodes all of e but its Detail.
func (e *Error) EncodeFields() *pb.ErrorDetail {
	return &pb.ErrorDetail{Code: string(e.Code), LeaderNodeId: e.LeaderNodeID, LaggingOrgs: e.LaggingOrgs}
}

// DecodeFields is the inverse of EncodeFields.
func DecodeFields(fields *pb.ErrorDetail, detail string) *Error {
	return &Error{Code: Code(fields.Code), Detail: detail, LeaderNodeID: fields.LeaderNodeId, LaggingOrgs: fields.LaggingOrgs}
}

// GRPCStatus encodes e for the wire. gRPC would drop the code with a message that is not UTF-8.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(codes.Aborted, strings.ToValidUTF8(e.Detail, "\uFFFD"))
	detailed, err := plain.WithDetails(e.EncodeFields())
	if err != nil {
		return plain
	}
	return detailed
}

// Convert returns the Error that the non-nil err wraps or encodes. Any other error, such as a
// timeout or a broken connection, becomes Unavailable.
func Convert(err error) *Error {
	if typed, ok := errors.AsType[*Error](err); ok {
		return typed
	}
	decoded := status.Convert(err)
	for _, detail := range decoded.Details() {
		if typed, ok := detail.(*pb.ErrorDetail); ok {
			return DecodeFields(typed, decoded.Message())
		}
	}
	return &Error{Code: Unavailable, Detail: decoded.Message()}
}

// HasCode reports whether err is non-nil and converts to code.
func HasCode(err error, code Code) bool { return err != nil && Convert(err).Code == code }
