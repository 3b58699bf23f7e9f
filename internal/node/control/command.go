package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// maxCommandCount bounds the history in the map. A command that was issued before all of them is refused.
const maxCommandCount = 256

// command is one attempt of an operator's request. Attempts can arrive repeatedly and arbitrarily late. The request
// takes effect at most once, never after it was refused, and never after a conflicting command that followed its sequence.
type command struct {
	// identity is nil for a request that has only this attempt and no precondition.
	identity *pb.CommandIdentity
	// apply changes next, and names the target in record. It returns a *gateError if a gate refuses.
	apply func(next *pb.ClusterMap, record *pb.CommandRecord) error
	// conflicts reports whether the command of record could undo later.
	conflicts conflictRule
}

type conflictRule func(record, later *pb.CommandRecord) bool

func hasSameTarget(record, later *pb.CommandRecord) bool {
	return later.GenerationName == record.GenerationName && later.NodeId == record.NodeId && later.BackupTarget == record.BackupTarget
}

// conflictsWithRemoval is the rule of drop and pause, whose safety depends on their generation's role in the route.
func conflictsWithRemoval(record, later *pb.CommandRecord) bool {
	return hasSameTarget(record, later) || slices.Contains(later.RoutedGenerationIds, record.GenerationId)
}

// conflictsWithRollback ignores cutovers, since a rollback must win a race with one. activatedID is the generation
// that the rollback makes active, or 0 if it only ends a rollout.
func conflictsWithRollback(record, later *pb.CommandRecord, activatedID uint64) bool {
	return later.IsWithdrawal && !later.IsPartial && (hasSameTarget(record, later) || later.GenerationId == activatedID)
}

// conflictsWithCutover ignores other cutovers to the same generation, since stages commute.
func conflictsWithCutover(record, later *pb.CommandRecord) bool {
	if hasSameTarget(record, later) {
		return later.IsWithdrawal
	}
	return later.HasChangedEpoch || later.IsCutover
}

// GetSequence returns the sequence for a new command.
func (s *Service) GetSequence(ctx context.Context, _ *pb.GetSequenceRequest) (*pb.GetSequenceResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.GetSequenceResponse, error) {
		current, err := c.readMap(ctx)
		return &pb.GetSequenceResponse{Sequence: current.GetCommands().GetSequence(), MapVersion: current.GetVersion()}, err
	})
}

// commitCommand applies or refuses the command and records that, unless an earlier attempt is recorded.
// It returns a map that has the record, or the recorded refusal.
func (c *controller) commitCommand(ctx context.Context, attempt command) (updated *pb.ClusterMap, record *pb.CommandRecord, err error) {
	updated, err = c.updateMap(ctx, func(next *pb.ClusterMap) (err error) {
		if record = findCommand(next, attempt.identity); record != nil {
			return nil
		}
		before := next.CloneVT()
		if record, err = attempt.applyIfCurrent(before, next); err != nil {
			refusal := apierror.Convert(err)
			if !isFinalRefusal(refusal.Code) {
				return err
			}
			next.Reset()
			proto.Merge(next, before)
			record = &pb.CommandRecord{RefusalCode: string(refusal.Code), RefusalDetail: strings.ToValidUTF8(refusal.Detail, "\uFFFD")}
			if failed, isFailedGate := errors.AsType[*gateError](err); isFailedGate {
				record.FailedGate = failed.result
				clearGateDetails(next.Commands)
			} else if withdrawal, isWithdrawal := errors.AsType[*withdrawalError](err); isWithdrawal {
				record.GenerationName, record.IsWithdrawal = withdrawal.generationName, true
			}
		}
		record.RequestId = attempt.identity.GetRequestId()
		appendCommand(next, record)
		return nil
	})
	if err == nil && record.RefusalCode != "" {
		return nil, record, &apierror.Error{Code: apierror.Code(record.RefusalCode), Detail: record.RefusalDetail}
	}
	return updated, record, err
}

func appendCommand(next *pb.ClusterMap, record *pb.CommandRecord) {
	records := append(next.Commands.GetRecords(), record)
	next.Commands = &pb.CommandHistory{Sequence: next.Commands.GetSequence() + 1, Records: records[max(len(records)-maxCommandCount, 0):]}
}

// clearGateDetails bounds the size of the history, which every change of it sends to all processes.
func clearGateDetails(history *pb.CommandHistory) {
	for _, record := range history.GetRecords() {
		for _, check := range record.FailedGate.GetChecks() {
			check.Detail = ""
		}
	}
}

// isFinalRefusal is false if another attempt may succeed, or may have.
func isFinalRefusal(code apierror.Code) bool {
	return code != apierror.Unavailable && code != apierror.ReplicaNotReady && code != apierror.CommandExpired && code != apierror.PreconditionRequired
}

// applyIfCurrent leaves next in an undefined state if it fails. A command that changes and prunes nothing has no conflict, but
// its record still refuses the earlier commands that would undo it.
func (attempt command) applyIfCurrent(before, next *pb.ClusterMap) (*pb.CommandRecord, error) {
	later, err := listLaterCommands(before, attempt.identity)
	if err != nil {
		return nil, err
	}
	record := &pb.CommandRecord{}
	if err := attempt.apply(next, record); err != nil {
		return nil, err
	}
	if err := checkGenerationChange(before.Configuration, next.Configuration); err != nil {
		return nil, err
	}
	if record.HasChangedEpoch = next.Configuration.Route.Epoch != before.Configuration.Route.Epoch; record.HasChangedEpoch {
		for _, route := range []*pb.Route{before.Configuration.Route, next.Configuration.Route} {
			record.RoutedGenerationIds = append(record.RoutedGenerationIds, route.ActiveGenerationId, route.PreviousGenerationId, route.Rollout.GetGenerationId())
			for _, pin := range route.Pins {
				record.RoutedGenerationIds = append(record.RoutedGenerationIds, pin.GenerationId)
			}
		}
	}
	if record.HasChangedMap = !next.EqualVT(before); !record.HasChangedMap && record.MinBackupSequence == 0 {
		return record, nil
	}
	return record, checkConflicts(record, later, attempt.conflicts)
}

// findCommand returns nil unless m has a record of the command.
func findCommand(m *pb.ClusterMap, identity *pb.CommandIdentity) *pb.CommandRecord {
	for _, record := range m.Commands.GetRecords() {
		if identity != nil && bytes.Equal(record.RequestId, identity.RequestId) {
			return record
		}
	}
	return nil
}

// listLaterCommands returns the records after the sequence of identity.
func listLaterCommands(m *pb.ClusterMap, identity *pb.CommandIdentity) ([]*pb.CommandRecord, error) {
	if identity == nil {
		return nil, nil
	}
	records, last := m.Commands.GetRecords(), m.Commands.GetSequence()
	first := last - uint64(len(records))
	if identity.Sequence < first || identity.Sequence > last {
		return nil, apierror.New(apierror.CommandExpired, "the request has the sequence %d, expected %d to %d", identity.Sequence, first, last)
	}
	return records[identity.Sequence-first:], nil
}

func checkConflicts(record *pb.CommandRecord, later []*pb.CommandRecord, conflicts conflictRule) error {
	for _, other := range later {
		isEffective := other.RefusalCode == "" || other.IsWithdrawal && record.IsCutover
		if !isEffective || !conflicts(record, other) {
			continue
		}
		subject := fmt.Sprintf("generation %q", other.GenerationName)
		if other.HasChangedEpoch {
			subject = "the route"
		} else if other.BackupTarget != "" {
			subject = other.BackupTarget
		} else if other.NodeId != 0 {
			subject = "node " + clustermap.NodeID(other.NodeId).String()
		}
		return apierror.New(apierror.EpochConflict, "another request for %s has succeeded since this one was issued", subject)
	}
	return nil
}

// findTarget is findGeneration, and names the generation in record.
func findTarget(configuration *pb.Configuration, name string, record *pb.CommandRecord) (*pb.Generation, error) {
	generation, err := findGeneration(configuration, name)
	record.GenerationName, record.GenerationId = name, generation.GetId()
	return generation, err
}
