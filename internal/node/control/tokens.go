package control

import (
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
	record.Claims.MapVersion = next.Version
	next.Tokens = slices.Insert(next.Tokens, index, record)
	if isRegistryOverfull(next.Tokens) {
		next.Tokens = slices.DeleteFunc(next.Tokens, func(other *pb.TokenRecord) bool {
			isRevokedEverywhere := other.RevocationRevision != 0 && other.RevocationRevision <= next.DeliveredConfiguration.GetRevision()
			return isRevokedEverywhere || access.IsExpired(other.Claims, now)
		})
	}
	if isRegistryOverfull(next.Tokens) {
		return nil, apierror.New(apierror.InvalidRequest, "the limit is %d valid tokens with %d bytes in all: revoke some, or issue user tokens, which are not stored",
			maxTokenCount, maxTokenRegistryBytes)
	}
	return record, nil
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
		_, err = c.updateMap(ctx, func(next *pb.ClusterMap) error {
			index, isFound := access.FindRecord(next.Tokens, request.Id)
			if !isFound {
				return apierror.New(apierror.NotFound, "no token has the ID %q", request.Id)
			}
			if record = next.Tokens[index]; record.RevocationRevision == 0 {
				next.Configuration.Revision++
				record.RevocationRevision = next.Configuration.Revision
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		_, err = c.waitForDelivery(ctx, record.RevocationRevision, revocationDeliveryTimeout)
		return record, err
	})
}
