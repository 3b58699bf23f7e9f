package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
)

const (
	// The registry is part of the cluster map, and each change sends all of it to every process.
	maxTokenCount         = 1000
	maxTokenRegistryBytes = 1 << 20

	revocationDeliveryTimeout = 5 * time.Second
)

// CreateToken registers a token, and returns its record with the map version in its claims.
func (s *Service) CreateToken(ctx context.Context, record *pb.TokenRecord) (*pb.TokenRecord, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (registered *pb.TokenRecord, err error) {
		_, err = c.updateMap(ctx, func(next *pb.ClusterMap) (err error) {
			registered, err = registerToken(next, record.CloneVT(), time.Now())
			return err
		})
		return registered, err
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
	record.Claims.MapVersion = next.Version
	next.Tokens = slices.Insert(next.Tokens, index, record)
	if isRegistryOverfull(next.Tokens) {
		pruneTokens(next, now)
	}
	if isRegistryOverfull(next.Tokens) {
		return nil, apierror.New(apierror.InvalidRequest, "the limit is %d valid tokens with %d bytes in all: revoke some, or issue user tokens, which are not stored",
			maxTokenCount, maxTokenRegistryBytes)
	}
	return record, nil
}

func getParentID(record *pb.TokenRecord) string { return cmp.Or(record.AncestorId, record.CreatorId) }

// pruneTokens passes the children of each record that it deletes to that record's parent.
func pruneTokens(next *pb.ClusterMap, now time.Time) {
	isInvalid := func(record *pb.TokenRecord) bool {
		isRevokedEverywhere := record.RevocationRevision != 0 && record.RevocationRevision <= next.DeliveredConfiguration.GetRevision()
		return isRevokedEverywhere || access.IsExpired(record.Claims, now)
	}
	for _, record := range next.Tokens {
		if isInvalid(record) {
			for _, child := range appendChildren(nil, next.Tokens, record) {
				child.AncestorId = getParentID(record)
			}
		}
	}
	next.Tokens = slices.DeleteFunc(next.Tokens, isInvalid)
}

func appendChildren(children, records []*pb.TokenRecord, parent *pb.TokenRecord) []*pb.TokenRecord {
	for _, record := range records {
		if getParentID(record) == parent.Claims.Id {
			children = append(children, record)
		}
	}
	return children
}

// markRevoked returns the token's record, and the configuration revision that holds all revocations of request.
func markRevoked(next *pb.ClusterMap, request *pb.RevokeTokenRequest) (_ *pb.TokenRecord, revision uint64, _ error) {
	index, isFound := access.FindRecord(next.Tokens, request.Id)
	if !isFound {
		return nil, 0, apierror.New(apierror.NotFound, "no token has the ID %q", request.Id)
	}
	for queue := []*pb.TokenRecord{next.Tokens[index]}; len(queue) > 0; queue = queue[1:] {
		record := queue[0]
		record.RevocationRevision = cmp.Or(record.RevocationRevision, next.Configuration.Revision+1)
		revision = max(revision, record.RevocationRevision)
		if request.IncludesDescendants {
			queue = appendChildren(queue, next.Tokens, record)
		}
	}
	next.Configuration.Revision = max(next.Configuration.Revision, revision)
	return next.Tokens[index], revision, nil
}

func isRegistryOverfull(records []*pb.TokenRecord) bool {
	return len(records) > maxTokenCount || (&pb.ClusterMap{Tokens: records}).SizeVT() > maxTokenRegistryBytes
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
func (s *Service) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.TokenRecord, error) {
	return runOnLeader(ctx, s, func(ctx context.Context, c *controller) (record *pb.TokenRecord, err error) {
		var revision uint64
		_, err = c.updateMap(ctx, func(next *pb.ClusterMap) (err error) {
			record, revision, err = markRevoked(next, request)
			return err
		})
		if err != nil {
			return nil, err
		}
		_, err = c.waitForDelivery(ctx, revision, revocationDeliveryTimeout)
		return record, err
	})
}
