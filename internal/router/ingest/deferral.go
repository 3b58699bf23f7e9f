package ingest

import (
	"cmp"
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// In a split organization, each alternation between memberships and documents of other partitions costs a round trip. An edit
// that revokes nothing can instead follow the membership changes, once its document awaits it like a refused one.

// maxOrderedAlternations is the number of alternations that an organization's lines may have before documents are hidden to save them.
const maxOrderedAlternations = 16

// deferral asks a partition whether the edits of one document can wait. Its Operation is nil if they cannot.
type deferral struct {
	Line
	key keyspace.Key
}

func (d *deferral) addStep(s step) {
	request, edit := d.Operation, s.operation
	if request == nil {
		return
	}
	request.Acl, request.ExactText = cmp.Or(request.Acl, edit.Acl), request.ExactText || edit.ExactText
	hasOtherLists := edit.Acl != nil && (!slices.Equal(request.Acl.Allow, edit.Acl.Allow) || !slices.Equal(request.Acl.Deny, edit.Acl.Deny))
	isNewest := !slices.ContainsFunc(request.RefusedEdits, func(earlier *pb.RefusedEdit) bool { return earlier.Version >= edit.Version })
	if !document.IsEdit(edit) || edit.IsInvalid || hasOtherLists || !isNewest || len(request.RefusedEdits) == document.MaxRefusedEditsOfKind {
		d.Operation = nil
	} else {
		request.RefusedEdits = append(request.RefusedEdits, document.RefusedEdits{describeEdit(s.line)}.Encode()...)
	}
}

// planDeferrals returns the deferrals that are worth asking for, and each organization's last membership change.
func planDeferrals(current *clustermap.Map, steps []step, maxAlternations int) (requests []step, lastMemberships map[uint64]*Line) {
	lastMemberships = map[uint64]*Line{}
	for _, s := range steps {
		if isMembership(s.operation) && !s.operation.IsInvalid {
			lastMemberships[s.key.OrgHash] = s.line
		}
	}
	var deferrals []*deferral
	deferralsByKey, alternationCounts, followsDocument := map[keyspace.Key]*deferral{}, map[uint64]int{}, map[uint64]bool{}
	for _, s := range steps {
		switch org, last := s.key.OrgHash, lastMemberships[s.key.OrgHash]; {
		case last == nil || s.line.Number > last.Number:
		case isMembership(s.operation) && followsDocument[org]:
			alternationCounts[org], followsDocument[org] = alternationCounts[org]+1, false
		case !current.FindPartition(s.key).Range.Contains(keyspace.GetHomeKey(s.operation.Org)):
			if followsDocument[org] = true; deferralsByKey[s.key] == nil {
				request := &pb.Operation{Kind: kindAwaitText, Org: s.operation.Org, Id: s.operation.Id, DefersEdits: true}
				deferralsByKey[s.key] = &deferral{Line{Number: s.line.Number, Operation: request}, s.key}
				deferrals = append(deferrals, deferralsByKey[s.key])
			}
			deferralsByKey[s.key].addStep(s)
		}
	}
	for _, d := range deferrals {
		if d.Operation != nil && alternationCounts[d.key.OrgHash] > maxAlternations {
			requests = append(requests, step{line: &d.Line, operation: d.Operation, key: d.key})
		}
	}
	return requests, lastMemberships
}

// deferEdits returns steps with the edits that can wait behind the last membership change of their organization.
func (r *Request) deferEdits(ctx context.Context, current *clustermap.Map, steps []step) []step {
	requests, lastMemberships := planDeferrals(current, steps, r.writer.maxAlternations)
	if len(requests) == 0 {
		return steps
	}
	// A request that meets a split has no result, so its edits keep their positions.
	r.writeByMap(ctx, current, requests)
	isDeferred := map[keyspace.Key]bool{}
	for _, request := range requests {
		isDeferred[request.key] = request.line.Result.Result != ""
	}
	reordered, deferredByOrg := make([]step, 0, len(steps)), map[uint64][]step{}
	for _, s := range steps {
		org, last := s.key.OrgHash, lastMemberships[s.key.OrgHash]
		if isDeferred[s.key] && s.line.Number < last.Number {
			deferredByOrg[org] = append(deferredByOrg[org], s)
		} else if reordered = append(reordered, s); s.line == last {
			reordered = append(reordered, deferredByOrg[org]...)
		}
	}
	return reordered
}
