package router

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/router/auth"
)

// accessRule says which tokens may call an endpoint. The zero value admits none.
type accessRule int

const (
	// accessPublic needs no token.
	accessPublic accessRule = iota + 1
	// accessAnyToken is for an endpoint that reads nothing of the cluster.
	accessAnyToken
	// These need the role, or the admin role, and the organization in the path.
	accessOrgSearch
	accessOrgWrite
	accessOrgAdmin
	// accessBulk needs the write or admin role. authorizeLine checks each line.
	accessBulk
	// accessFeed needs the admin role and the organization in the query, or all if it names none.
	accessFeed
	// accessClusterAdmin needs the admin role for all organizations.
	accessClusterAdmin
)

// writeRoleKinds are the bulk operations of the write role. Any other needs the admin role.
var writeRoleKinds = []pb.OperationKind{kindPut, kindDelete, kindSetAttributes, kindSetACL, kindAwaitText, kindAddMember, kindRemoveMember, kindSetSynonyms}

// isCheckedByPartitions reports whether each success of e calls a partition, which then checks the token again. e may be nil.
func (e *endpoint) isCheckedByPartitions() bool {
	return e != nil && e.pattern != userTokensPattern && (e.access == accessOrgSearch || e.access == accessOrgWrite || e.access == accessBulk)
}

// authenticateRequest sets x.claims if the signature is valid, even if the token no longer is.
func authenticateRequest(authorizer *auth.Authorizer, x *exchange) (err error) {
	if x.claims, err = authorizer.VerifyHeader(x.request.Header.Get("Authorization"), x.startTime); err != nil {
		return err
	}
	if auth.IsRoot(x.claims) {
		// A cut-off router refuses the root token as quickly as any other. Admin requests pass, since they are needed during an outage.
		if x.endpoint != nil && x.endpoint.class != classAdmin && authorizer.Lease.IsLost() {
			return authorizer.WaitForPartition(x.request.Context())
		}
		return nil
	}
	ctx := context.WithoutCancel(x.request.Context())
	if !x.endpoint.isCheckedByPartitions() {
		return authorizer.CheckBehindBarrier(ctx, x.claims)
	}
	x.tokenCheck, err = authorizer.CheckUnderLease(ctx, x.claims)
	return err
}

// authorizeRequest needs the parsed URL of x.
func authorizeRequest(x *exchange, rule accessRule) error {
	switch rule {
	case accessPublic, accessAnyToken:
		return nil
	case accessOrgSearch:
		return auth.CheckScope(x.claims, pb.Role_ROLE_SEARCH, x.org)
	case accessOrgWrite:
		return auth.CheckScope(x.claims, pb.Role_ROLE_WRITE, x.org)
	case accessOrgAdmin:
		return auth.CheckScope(x.claims, pb.Role_ROLE_ADMIN, x.org)
	case accessBulk:
		return auth.CheckRole(x.claims, pb.Role_ROLE_WRITE)
	case accessFeed:
		return auth.CheckScope(x.claims, pb.Role_ROLE_ADMIN, x.query.Get("org"))
	case accessClusterAdmin:
		return auth.CheckScope(x.claims, pb.Role_ROLE_ADMIN, "")
	}
	return apierror.New(apierror.Forbidden, "the endpoint declares no access rule")
}

func (x *exchange) authorizeLine(operation *pb.Operation) error {
	if slices.Contains(writeRoleKinds, operation.Kind) {
		return auth.CheckScope(x.claims, pb.Role_ROLE_WRITE, operation.Org)
	}
	return auth.CheckScope(x.claims, pb.Role_ROLE_ADMIN, operation.Org)
}

// authorizeUser returns the user whose permissions apply to a read. It is empty, which means no
// permission check, only for the admin role.
func (x *exchange) authorizeUser(requested string) (string, error) {
	switch bound := x.claims.User; {
	case bound != "" && requested != "" && requested != bound:
		return "", apierror.New(apierror.Forbidden, "user is %.256q, but the token is bound to %q", requested, bound)
	case bound != "":
		return bound, validateUnprefixedID("the token's user", bound)
	case requested == "" && x.claims.Role != pb.Role_ROLE_ADMIN:
		return "", newInvalidError("user is required for a token with the role %s", auth.RoleNames[x.claims.Role])
	case requested == "":
		return "", nil
	}
	return requested, validateUnprefixedID("user", requested)
}

// getChargedOrg keeps a bulk request from using the admission share of an organization outside its scope.
func (x *exchange) getChargedOrg() string {
	if access.CoversOrg(x.claims, x.org) {
		return x.org
	}
	return x.claims.Orgs[0]
}
