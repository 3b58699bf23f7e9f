package router

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// orgStages divides the replayed or ordered lines of one organization into stages, which are written in turn. A membership follows
// the ACLs that it depends on by a stage, since those can be refused with their edits. A later line may be in an earlier stage than
// that membership only if it admits no reader whom the membership excludes. All other lines are in stage 0.
type orgStages struct {
	// minAddition and minRemoval are the least stages of the next add_member and remove_member. No stage exceeds minAddition.
	minAddition, minRemoval int
	// maxAddition and maxRemoval are the greatest stages of those lines so far.
	maxAddition, maxRemoval int
	// failureStatus, if not 0, is the greater of 429 and 503 that a line of failedStage got.
	failureStatus, failedStage int
}

// assignDocumentStage returns the stage of item. stage is that of the previous line of its document.
func (o *orgStages) assignDocumentStage(item *bulkItem, stage int, dependencies aclDependencies) int {
	hidesDocument := item.kind == kindDelete || item.kind == kindSetACL && len(item.operation.Acl.GetAllow()) == 0
	if item.mustKeepOrder() && !hidesDocument {
		if stage = max(stage, o.maxRemoval); dependencies.mayDenyAfter(item) {
			stage = max(stage, o.maxAddition)
		}
	}
	// A removal admits a reader only by lifting a deny.
	if !dependencies.neverDenies[item.key] {
		o.minRemoval = max(o.minRemoval, stage)
	}
	if mayDeny, isDependency := dependencies.mayDenyByLine[item.Line]; isDependency {
		if o.minAddition = max(o.minAddition, stage+1); mayDeny {
			o.minRemoval = max(o.minRemoval, stage+1)
		}
	}
	return stage
}

// assignMembershipStage returns the stage of item. stage is that of the previous line of its principal.
func (o *orgStages) assignMembershipStage(item *bulkItem, stage int) int {
	switch {
	case !item.mustKeepOrder():
		return stage
	case item.kind == kindAddMember:
		stage = o.minAddition
	default:
		stage = max(stage, o.minRemoval)
	}
	// The memberships of different users commute, but a group may contain any user.
	if !strings.HasPrefix(item.operation.Principal, "user:") {
		stage = max(stage, o.maxAddition, o.maxRemoval)
		o.minRemoval = stage
	}
	if item.kind == kindAddMember {
		o.maxAddition = stage
	} else {
		o.maxRemoval = max(o.maxRemoval, stage)
	}
	return stage
}

// requestStages maps Key.OrgHash to the stages of each organization that has a line of aclDependencies.
type requestStages map[uint64]*orgStages

// splitStages keeps the order of the lines of each document and principal.
func (r requestStages) splitStages(items []*bulkItem, dependencies aclDependencies) [][]*bulkItem {
	if len(r) == 0 && len(dependencies.mayDenyByLine) == 0 {
		return [][]*bulkItem{items}
	}
	type subject struct {
		key       keyspace.Key
		principal string
	}
	var stages [][]*bulkItem
	lastStages := map[subject]int{}
	for _, item := range items {
		if _, isDependency := dependencies.mayDenyByLine[item.Line]; isDependency && r[item.key.OrgHash] == nil {
			r[item.key.OrgHash] = &orgStages{}
		}
		org, id := r[item.key.OrgHash], subject{item.key, item.operation.Principal}
		if org != nil && isMembership(item.kind) {
			lastStages[id] = org.assignMembershipStage(item, lastStages[id])
		} else if org != nil {
			lastStages[id] = org.assignDocumentStage(item, lastStages[id], dependencies)
		}
		stage := lastStages[id]
		for len(stages) <= stage {
			stages = append(stages, nil)
		}
		stages[stage] = append(stages[stage], item)
	}
	return stages
}

// refuseItems fails the items of stage that may not pass a failure in an earlier one, and returns the others. After a 429, those are
// deletes, direct memberships and ACLs, which refuseGrants then checks. Nothing passes a 503, so that it costs one timeout.
func (r requestStages) refuseItems(stage int, items []*bulkItem) (others []*bulkItem) {
	for _, item := range items {
		org := r[item.key.OrgHash]
		item.followsFailedStage = org != nil && org.failureStatus != 0 && stage > org.failedStage
		if item.followsFailedStage && (org.failureStatus != http.StatusTooManyRequests || isEdit(item.kind) || isOrderedMembership(item)) {
			item.refuseGrant(apierror.New(apierror.Overloaded, "the line must follow earlier lines of its organization, one of which got status %d", org.failureStatus))
		} else {
			others = append(others, item)
		}
	}
	return others
}

func (r requestStages) addFailure(stage int, item *bulkItem) {
	if org := r[item.key.OrgHash]; org != nil && isTransientStatus(item.Status) && !item.followsFailedStage {
		org.failureStatus, org.failedStage = max(org.failureStatus, item.Status), stage
	}
}

// writeStages sets the outcome of items, the valid lines of a window other than erasures. It leaves the failed organizations in stages.
func (s *server) writeStages(ctx context.Context, x *exchange, stages requestStages, items []*bulkItem) {
	var dependencies aclDependencies
	if slices.ContainsFunc(items, isResetItem) {
		// A reset must be written together with the next value of its register.
		stages = nil
	} else if hasLaterWindow := len(x.body) > 0; hasLaterWindow || slices.ContainsFunc(items, isOrderedMembership) {
		dependencies = s.findACLDependencies(ctx, &x.refusedEdits, items)
	}
	for stage, stageItems := range stages.splitStages(items, dependencies) {
		s.writeItems(ctx, s.getMap(), s.refuseGrants(ctx, &x.refusedEdits, stages.refuseItems(stage, stageItems)))
		for _, item := range stageItems {
			stages.addFailure(stage, item)
		}
	}
	maps.DeleteFunc(stages, func(_ uint64, org *orgStages) bool { return org.failureStatus == 0 })
}

func isOrderedMembership(item *bulkItem) bool { return isMembership(item.kind) && item.mustKeepOrder() }
