package control

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// isFromOtherHistory reports whether published, which came from a node that missed a restore of the control group's disks,
// would undo a request that the group has committed since.
func (c *controller) isFromOtherHistory(published *clustermap.Map) bool {
	return clustermap.UndoesRequest(published.Encoded, c.State.getMap())
}

// SupersedeMap returns a map that replaces lost, in a router that missed a restore of the disks or a recovery.
func (s *Service) SupersedeMap(ctx context.Context, lost *pb.ClusterMap) (*pb.ClusterMap, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ClusterMap, error) {
		return c.updateMap(ctx, func(next *pb.ClusterMap) error {
			// A greater version must not hide that nodes hold lost maps too.
			if err := c.checkHistory(ctx, next); err != nil {
				return err
			}
			if clustermap.UndoesRequest(lost, next) || clustermap.HasUnrecordedRestore(next, lost) {
				next.SupersededNonce = lost.Nonce
				if lost.Version+1 >= next.Version {
					// The nonce makes this a change even if the two histories have equal versions.
					next.Version, next.Nonce = lost.Version+1, lost.Nonce
				}
			}
			// An ancestor of next has no revocation that next lacks.
			copyRevocations(next, lost)
			copyRollback(next, lost)
			return nil
		})
	})
}

// adoptLostMap replaces next, which is a copy of the committed map. If the control group has executed requests
// that lost lacks, it keeps its generations, route and tokens.
func adoptLostMap(next, lost *pb.ClusterMap) {
	committed := next.CloneVT()
	next.Reset()
	proto.Merge(next, lost)
	if !clustermap.UndoesRequest(lost, committed) {
		// A machine that was restored with its memory continues its branch.
		copyRevocations(next, committed)
		return
	}
	next.Configuration, next.DeliveredConfiguration = committed.Configuration, committed.DeliveredConfiguration
	next.RouteChange, next.Tokens = committed.RouteChange, committed.Tokens
	// copyRollback must not take a route change of lost for a later one.
	next.RouteChange.Revision = max(next.RouteChange.Revision, lost.RouteChange.Revision)
	copyRevocations(next, lost)
}

// copyRevocations revokes in next what is revoked in source, which is from another history.
func copyRevocations(next, source *pb.ClusterMap) {
	isRevoked := map[string]bool{}
	for _, record := range source.Tokens {
		isRevoked[record.Claims.Id] = record.RevocationRevision != 0
	}
	// These may have been pruned from the registry.
	for _, revocation := range source.Configuration.GetRecentRevocations().GetRevocations() {
		isRevoked[revocation.TokenId] = true
	}
	// A revocation in source could not include the descendants that source lacks.
	for _, record := range selectSubtrees(next.Tokens, func(record *pb.TokenRecord) bool {
		_, isKnown := isRevoked[record.Claims.Id]
		return !isKnown && isRevoked[record.CreatorId]
	}) {
		isRevoked[record.Claims.Id] = true
	}
	revision := next.Configuration.Revision + 1
	for _, record := range next.Tokens {
		if record.RevocationRevision == 0 && isRevoked[record.Claims.Id] {
			record.RevocationRevision, next.Configuration.Revision = revision, revision
		}
	}
}

// copyRollback repeats the rollback and the pins that a recovery has undone because only lost had them, unless the operator has requested a route since.
func copyRollback(next, lost *pb.ClusterMap) {
	records := next.Commands.GetRecords()
	if lost.RouteChange.GetRevision() <= next.RouteChange.Revision || !clustermap.IsRecoveredFrom(next, lost) ||
		len(records) == maxCommandCount || slices.ContainsFunc(records, (*pb.CommandRecord).GetIsCutover) {
		return
	}
	lostRoute := lost.Configuration.Route
	for _, from := range next.Configuration.Generations {
		// A rollout can have followed the rollback.
		isRejected := lost.RouteChange.IsRollback && from.Id == getLastLeftID(lostRoute) || isTargetRejected(lost) && from.Id == lostRoute.PreviousGenerationId
		if planned, err := planRollback(next.Configuration, from); isRejected && err == nil && planned.ActiveGenerationId == lostRoute.ActiveGenerationId {
			switchRoute(next, planned, &pb.RouteChange{IsRollback: true})
		}
	}
	for _, from := range next.Configuration.Generations {
		for _, pin := range lostRoute.Pins {
			if targetID, err := findRollbackTarget(next.Configuration.Route, from); err != nil || targetID != pin.GenerationId {
				continue
			} else if planned, err := planPartialRollback(next.Configuration, from, pin.Orgs); planned != nil && err == nil {
				switchRoute(next, planned, &pb.RouteChange{})
			}
		}
	}
}
