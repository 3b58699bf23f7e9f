package router

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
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

// leaseTimeout keeps the wait for a lease, that for admission and requestTimeout under 10 s together.
const leaseTimeout = 1400 * time.Millisecond

// rootClaims are those of the token in the credentials directory, which is not in the registry.
var rootClaims = &pb.TokenClaims{Id: access.RootTokenID, Role: pb.Role_ROLE_ADMIN}

var roleNames = map[pb.Role]string{pb.Role_ROLE_SEARCH: "search", pb.Role_ROLE_WRITE: "write", pb.Role_ROLE_ADMIN: "admin"}

// writeRoleKinds are the bulk operations of the write role. Any other needs the admin role.
var writeRoleKinds = []pb.OperationKind{kindPut, kindDelete, kindSetAttributes, kindSetACL, kindAwaitText, kindAddMember, kindRemoveMember}

var errUnconfirmedRegistry = apierror.New(apierror.Unavailable, "the router reaches no partition, so it cannot confirm that the token is not revoked")

// authenticateRequest sets x.claims if the signature is valid, even if the token no longer is.
func (s *server) authenticateRequest(x *exchange) error {
	scheme, token, _ := strings.Cut(x.request.Header.Get("Authorization"), " ")
	if token = strings.TrimLeft(token, " "); strings.EqualFold(scheme, "Bearer") {
		if x.claims = s.signer.VerifyToken(token); x.claims == nil && s.isRootToken(token) {
			x.claims = rootClaims
			return s.checkConnectivity(x)
		}
	}
	switch {
	case x.claims == nil:
		return apierror.New(apierror.Unauthenticated, "the header Authorization must be \"Bearer\" and a valid token")
	case access.IsExpired(x.claims, x.startTime):
		return apierror.New(apierror.Unauthenticated, "token %s expired at %s", x.claims.Id,
			convertUnixTime(x.claims.ExpiryTime).Format(time.RFC3339))
	case !s.lease.WaitUntilValid(context.WithoutCancel(x.request.Context()), leaseTimeout):
		return s.addRefusal(errUnconfirmedRegistry)
	}
	for {
		isRevoked, current := s.lease.IsRecentlyRevoked(x.claims), s.watcher.GetMap()
		if isRevoked || access.IsRevoked(x.claims, current.Encoded) {
			return apierror.New(apierror.Unauthenticated, "token %s is revoked, or belongs to another cluster", x.claims.Id)
		}
		if !access.IsNewerThanMap(x.claims, current.Encoded) {
			return nil
		}
		if err := s.waitForMapOfToken(context.WithoutCancel(x.request.Context()), x.claims); err != nil {
			return err
		}
	}
}

// waitForMapOfToken fails at once if the control group lacks that map too, as after a restore of its disks.
func (s *server) waitForMapOfToken(ctx context.Context, claims *pb.TokenClaims) error {
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	var isLost atomic.Bool
	var call sync.WaitGroup
	call.Go(func() {
		if reply, err := callControl(ctx, s, pb.ControlClient.GetSequence, &pb.GetSequenceRequest{}); err == nil && reply.MapVersion < claims.MapVersion {
			isLost.Store(true)
			cancel()
		}
	})
	var err error
	for current := s.watcher.GetMap(); err == nil && current.Version < claims.MapVersion; {
		current, err = s.watcher.FetchNewerMap(ctx, current)
	}
	cancel()
	if call.Wait(); isLost.Load() {
		return apierror.New(apierror.Unauthenticated, "token %s was created after the copy from which the cluster's disks were restored", claims.Id)
	} else if err != nil {
		return apierror.New(apierror.Unavailable, "the router has not received the cluster map with token %s yet", claims.Id)
	}
	return nil
}

var errNoPartition = apierror.New(apierror.Unavailable, "the router reaches no partition that has a majority")

// addRefusal extends an error of a router that reaches no node, if it has no cluster ID, or if the nodes run another version or belong to another cluster or history.
func (s *server) addRefusal(err error) error {
	if errors.Is(s.lease.GetRenewalError(), errLostMap) {
		return apierror.New(apierror.Unavailable, "the router cannot confirm that tokens are not revoked: %v", errLostMap)
	}
	if refusal := cmp.Or(s.pool.BindFromCredentials(), s.pool.GetRecentRefusal()); refusal != nil {
		return apierror.New(apierror.Unavailable, "%s: %v", apierror.Convert(err).Detail, refusal)
	}
	return err
}

// checkConnectivity makes a cut-off router refuse the root token as quickly as any other. Admin requests pass, since
// they are needed during an outage.
func (s *server) checkConnectivity(x *exchange) error {
	if x.endpoint != nil && x.endpoint.class != classAdmin && s.lease.IsLost() && !s.lease.WaitUntilValid(x.request.Context(), leaseTimeout) {
		return s.addRefusal(errNoPartition)
	}
	return nil
}

// isRootToken compares digests, so that its duration reveals neither the token nor its length.
func (s *server) isRootToken(token string) bool {
	digest := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(digest[:], s.tokenDigest[:]) == 1
}

// authorizeRequest needs the parsed URL of x.
func authorizeRequest(x *exchange, rule accessRule) error {
	switch rule {
	case accessPublic, accessAnyToken:
		return nil
	case accessOrgSearch:
		return checkScope(x.claims, pb.Role_ROLE_SEARCH, x.org)
	case accessOrgWrite:
		return checkScope(x.claims, pb.Role_ROLE_WRITE, x.org)
	case accessOrgAdmin:
		return checkScope(x.claims, pb.Role_ROLE_ADMIN, x.org)
	case accessBulk:
		return checkRole(x.claims, pb.Role_ROLE_WRITE)
	case accessFeed:
		return checkScope(x.claims, pb.Role_ROLE_ADMIN, x.query.Get("org"))
	case accessClusterAdmin:
		return checkScope(x.claims, pb.Role_ROLE_ADMIN, "")
	}
	return apierror.New(apierror.Forbidden, "the endpoint declares no access rule")
}

func checkRole(claims *pb.TokenClaims, role pb.Role) error {
	if claims.Role != role && claims.Role != pb.Role_ROLE_ADMIN {
		return apierror.New(apierror.Forbidden, "token %s has the role %s, expected %s", claims.Id, roleNames[claims.Role], roleNames[role])
	}
	return nil
}

// checkScope requires all organizations if org is empty.
func checkScope(claims *pb.TokenClaims, role pb.Role, org string) error {
	if err := checkRole(claims, role); err != nil || access.CoversOrg(claims, org) {
		return err
	}
	if org == "" {
		return apierror.New(apierror.Forbidden, "token %s is limited to some organizations, and the request concerns all", claims.Id)
	}
	return apierror.New(apierror.Forbidden, "token %s does not cover the organization %q", claims.Id, org)
}

func (x *exchange) authorizeLine(operation *pb.Operation) error {
	if slices.Contains(writeRoleKinds, operation.Kind) {
		return checkScope(x.claims, pb.Role_ROLE_WRITE, operation.Org)
	}
	return checkScope(x.claims, pb.Role_ROLE_ADMIN, operation.Org)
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
		return "", newInvalidError("user is required for a token with the role %s", roleNames[x.claims.Role])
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
