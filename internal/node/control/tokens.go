package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	// The registry is part of the cluster map, and each change sends all of it to every process.
	maxTokenCount         = 1000
	maxTokenRegistryBytes = 1 << 20

	revocationDeliveryTimeout = 5 * time.Second
	mapDeliveryTimeout        = time.Second
)

// CreateToken registers a token, and returns its record with the cluster ID and the map version in its claims.
func (s *Service) CreateToken(ctx context.Context, record *pb.TokenRecord) (*pb.TokenRecord, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (registered *pb.TokenRecord, err error) {
		updated, err := c.updateMap(ctx, func(next *pb.ClusterMap) (err error) {
			registered, err = registerToken(next, record.CloneVT(), time.Now())
			return err
		})
		if err != nil {
			return nil, err
		}
		c.sendMapToMembers(ctx, updated)
		return registered, ctx.Err()
	})
}

// sendMapToMembers gives a committed map to each member of the control group that answers within mapDeliveryTimeout. Routers fetch
// the map of a new token from them, and a member that outlives the majority would not learn it from the log.
func (c *controller) sendMapToMembers(ctx context.Context, committed *pb.ClusterMap) {
	runInParallel(c.Watcher.GetMap().Control.Replicas, func(_ int, member clustermap.Node) {
		// A member that is down must not prevent a creation.
		_, _ = transport.Call(ctx, c.Pool, member.GetTarget(), mapDeliveryTimeout, pb.NewNodeClient,
			func(ctx context.Context, client pb.NodeClient) (*pb.BootstrapResponse, error) {
				return client.Bootstrap(ctx, &pb.BootstrapRequest{Map: committed})
			})
	})
}

// registerToken returns the existing record after a retry. A full registry forgets the tokens that
// no router accepts any more, which stay invalid without a record.
func registerToken(next *pb.ClusterMap, record *pb.TokenRecord, now time.Time) (*pb.TokenRecord, error) {
	index, isFound := access.FindRecord(next.Tokens, record.Claims.GetId())
	if isFound {
		return next.Tokens[index], nil
	}
	// A request that started before its token's revocation must not add a descendant after it.
	if id := record.CreatorId; id != "" && id != access.RootTokenID && access.IsRevoked(&pb.TokenClaims{Id: id}, next) {
		return nil, apierror.New(apierror.Unauthenticated, "token %s is revoked", id)
	}
	record.Claims.ClusterId, record.Claims.MapVersion = next.ClusterId, next.Version
	next.Tokens = slices.Insert(next.Tokens, index, record)
	// A token counts as expired only if the router's clock, which set CreationTime, agrees with the controller's.
	if !pruneTokens(next, min(now.Unix(), record.CreationTime)) {
		return nil, apierror.New(apierror.InvalidRequest, "the limit is %d valid tokens with %d bytes in all: revoke some, or issue user tokens, which are not stored",
			maxTokenCount, maxTokenRegistryBytes)
	}
	return record, nil
}

func getParentID(record *pb.TokenRecord) string { return cmp.Or(record.AncestorId, record.CreatorId) }

// pruneTokens reports whether it could bring the registry within its limits. It deletes the revoked tokens, and
// then as few as possible of those that have expired by unixTime, earliest first, since that clock may be ahead.
func pruneTokens(next *pb.ClusterMap, unixTime int64) bool {
	isWithinLimits := func(tokenCount int) bool {
		return tokenCount <= maxTokenCount && (&pb.ClusterMap{Tokens: next.Tokens}).SizeVT() <= maxTokenRegistryBytes
	}
	if isWithinLimits(len(next.Tokens)) {
		return true
	}
	expiryTimes := []int64{0}
	for _, record := range next.Tokens {
		if record.Claims.ExpiryTime <= unixTime {
			expiryTimes = append(expiryTimes, record.Claims.ExpiryTime)
		}
	}
	slices.Sort(expiryTimes)
	for _, expiryTime := range slices.Compact(expiryTimes) {
		if isWithinLimits(deleteInvalidTokens(next, time.Unix(expiryTime, 0))) {
			return true
		}
	}
	return false
}

// deleteInvalidTokens keeps the ancestors of each valid token, so that it can still be revoked through them.
func deleteInvalidTokens(next *pb.ClusterMap, now time.Time) (validCount int) {
	isKept := map[string]bool{}
	for index, record := range next.Tokens {
		isRevokedEverywhere := record.RevocationRevision != 0 && record.RevocationRevision <= next.DeliveredConfiguration.GetRevision()
		if isRevokedEverywhere || access.IsExpired(record.Claims, now) {
			continue
		}
		validCount++
		for isFound := true; isFound && !isKept[next.Tokens[index].Claims.Id]; {
			isKept[next.Tokens[index].Claims.Id] = true
			index, isFound = access.FindRecord(next.Tokens, getParentID(next.Tokens[index]))
		}
	}
	next.Tokens = slices.DeleteFunc(next.Tokens, func(record *pb.TokenRecord) bool { return !isKept[record.Claims.Id] })
	return validCount
}

// selectSubtrees returns the records for which isRoot holds and all their descendants.
func selectSubtrees(records []*pb.TokenRecord, isRoot func(*pb.TokenRecord) bool) (selected []*pb.TokenRecord) {
	childrenByParent := map[string][]*pb.TokenRecord{}
	for _, record := range records {
		if isRoot(record) {
			selected = append(selected, record)
		} else {
			childrenByParent[getParentID(record)] = append(childrenByParent[getParentID(record)], record)
		}
	}
	for i := 0; i < len(selected); i++ {
		selected = append(selected, childrenByParent[selected[i].Claims.Id]...)
	}
	return selected
}

// markRevoked also returns the configuration revision that holds all revocations of request.
func markRevoked(next *pb.ClusterMap, request *pb.RevokeTokenRequest) (_ *pb.RevokeTokenResponse, revision uint64, _ error) {
	var revoked []*pb.TokenRecord
	// Earlier versions pruned a revoked creator, which was an admin, although it had valid descendants.
	response := &pb.RevokeTokenResponse{Record: &pb.TokenRecord{
		Claims: &pb.TokenClaims{Id: request.Id, Role: pb.Role_ROLE_ADMIN}, RevocationRevision: next.Configuration.Revision,
	}}
	index, isFound := access.FindRecord(next.Tokens, request.Id)
	if isFound {
		response.Record, revoked = next.Tokens[index], next.Tokens[index:index+1]
	}
	if request.IncludesDescendants {
		revoked = selectSubtrees(next.Tokens, func(record *pb.TokenRecord) bool {
			return record.Claims.Id == request.Id || record.CreatorId == request.Id || record.AncestorId == request.Id
		})
	}
	if len(revoked) == 0 {
		return nil, 0, apierror.New(apierror.NotFound, "no token has the ID %q", request.Id)
	}
	for _, record := range revoked {
		record.RevocationRevision = cmp.Or(record.RevocationRevision, next.Configuration.Revision+1)
		revision = max(revision, record.RevocationRevision)
	}
	next.Configuration.Revision = max(next.Configuration.Revision, revision)
	if request.IncludesDescendants && response.Record.CreatorId == "" {
		parentID := ""
		if !isFound {
			parentID = findKnownParentID(next.Tokens, revoked[0]) // Pruning passed the token's children to its parent.
		}
		response.PossibleDescendants = findPossibleDescendants(next.Tokens, response.Record.Claims, parentID)
	}
	return response, revision, nil
}

func isKnownToken(records []*pb.TokenRecord, id string) bool {
	_, isFound := access.FindRecord(records, id)
	return isFound || id == access.RootTokenID
}

// findKnownParentID returns "" if no ancestor of record is known, since version 0.1.0 recorded no creators.
func findKnownParentID(records []*pb.TokenRecord, record *pb.TokenRecord) string {
	if id := getParentID(record); isKnownToken(records, id) {
		return id
	}
	return ""
}

// findPossibleDescendants returns the tokens that are not revoked and that may descend from the token with claims and parentID
// through a creator that an earlier version pruned or did not record. Only an admin of all creates tokens, and they do not outlive its expiry.
func findPossibleDescendants(records []*pb.TokenRecord, claims *pb.TokenClaims, parentID string) []*pb.TokenRecord {
	if claims.Role != pb.Role_ROLE_ADMIN || len(claims.Orgs) > 0 {
		return nil
	}
	possible := selectSubtrees(records, func(record *pb.TokenRecord) bool {
		return !isKnownToken(records, record.CreatorId) && findKnownParentID(records, record) == parentID && record.Claims.MapVersion > claims.MapVersion &&
			(claims.ExpiryTime == 0 || access.IsExpired(record.Claims, time.Unix(claims.ExpiryTime, 0)))
	})
	return slices.DeleteFunc(possible, func(record *pb.TokenRecord) bool { return record.RevocationRevision != 0 })
}

// ListTokens returns the registry.
func (s *Service) ListTokens(ctx context.Context, _ *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (*pb.ListTokensResponse, error) {
		current, err := c.readMap(ctx)
		return &pb.ListTokensResponse{Tokens: current.GetTokens()}, err
	})
}

// RevokeToken marks a token and advances the configuration revision. It returns once every partition
// has that revision, after which no router renews its lease with an earlier map.
func (s *Service) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (response *pb.RevokeTokenResponse, err error) {
		var revision uint64
		_, err = c.updateMap(ctx, func(next *pb.ClusterMap) (err error) {
			response, revision, err = markRevoked(next, request)
			return err
		})
		if err != nil {
			return nil, err
		}
		_, err = c.waitForDelivery(ctx, revision, revocationDeliveryTimeout)
		return response, err
	})
}
