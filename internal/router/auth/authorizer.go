// Package auth decides whether a router accepts a bearer token, and what the token may do.
package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/dispatch"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// minRegistryTimeout bounds a wait for the token registry while round trips are short. With the router's waits for admission and
// for the request, it stays under 10 s.
const minRegistryTimeout = 1400 * time.Millisecond

// getRegistryTimeout adds the two round trips of a read and its barrier, which take longer than minRegistryTimeout on a slow network.
func (a *Authorizer) getRegistryTimeout() time.Duration {
	return min(minRegistryTimeout+2*a.dispatcher.GetMedianRoundTrip(), access.LeaseDuration)
}

// GetExcessWait returns the time that a request must deduct from its timeout after a token check of checkDuration.
func GetExcessWait(checkDuration time.Duration) time.Duration {
	return max(min(checkDuration, access.LeaseDuration)-minRegistryTimeout, 0)
}

// rootClaims are those of the token in the credentials directory, which is not in the registry.
var rootClaims = &pb.TokenClaims{Id: access.RootTokenID, Role: pb.Role_ROLE_ADMIN}

var (
	errUnconfirmedRegistry = apierror.New(apierror.Unavailable, "the router reaches no partition that has a majority, so it cannot confirm that the token is not revoked; only the root token can read the cluster status")
	errNoPartition         = apierror.New(apierror.Unavailable, "the router reaches no partition that has a majority")
)

// Authorizer holds a router's view of the token registry. It is safe for concurrent use.
type Authorizer struct {
	Signer *access.Signer
	// Lease is renewed while its Run does.
	Lease *access.Lease

	rootDigest [sha256.Size]byte
	pool       *transport.Pool
	watcher    *clustermap.Watcher
	dispatcher *dispatch.Dispatcher
	// answeringPartitionID last confirmed the registry, and is asked first.
	answeringPartitionID atomic.Uint32
	barrierReads         sharedReads
	mapWaits             singleflight.Group
}

// NewAuthorizer returns an Authorizer for the registry in the maps of watcher.
func NewAuthorizer(credentials *transport.Credentials, pool *transport.Pool, watcher *clustermap.Watcher, dispatcher *dispatch.Dispatcher) *Authorizer {
	a := &Authorizer{
		Signer: access.NewSigner(credentials.DeriveSecret("token signature")), rootDigest: sha256.Sum256([]byte(credentials.AdminToken)),
		pool: pool, watcher: watcher, dispatcher: dispatcher,
	}
	a.Lease = access.NewLease(func(ctx context.Context) error {
		recent, err := a.confirmRegistry(ctx)
		if err == nil {
			a.Lease.SetRecentRevocations(recent)
		}
		return err
	})
	return a
}

// IsRoot reports whether claims are those of the root token, which cannot be revoked.
func IsRoot(claims *pb.TokenClaims) bool { return claims == rootClaims }

// VerifyHeader checks the signature and the expiry of the token in an Authorization header. It also returns the claims of an expired token.
func (a *Authorizer) VerifyHeader(header string, now time.Time) (claims *pb.TokenClaims, _ error) {
	scheme, token, _ := strings.Cut(header, " ")
	if token = strings.TrimLeft(token, " "); strings.EqualFold(scheme, "Bearer") {
		if claims = a.Signer.VerifyToken(token); claims == nil && a.isRootToken(token) {
			claims = rootClaims
		}
	}
	if claims == nil {
		return nil, apierror.New(apierror.Unauthenticated, "the header Authorization must be \"Bearer\" and a valid token")
	} else if access.IsExpired(claims, now) {
		return claims, apierror.New(apierror.Unauthenticated, "token %s expired at %s", claims.Id, time.Unix(claims.ExpiryTime, 0).UTC().Format(time.RFC3339))
	}
	return claims, nil
}

// IsToken reports whether text is the root token or has the cluster's signature, even if it is expired or revoked.
func (a *Authorizer) IsToken(text string) bool {
	return a.Signer.VerifyToken(text) != nil || a.isRootToken(text)
}

// isRootToken compares digests, so that its duration reveals neither the token nor its length.
func (a *Authorizer) isRootToken(token string) bool {
	digest := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(digest[:], a.rootDigest[:]) == 1
}

// CheckUnderLease refuses a token that the leased registry has as revoked. A lease outlasts a pause of all clocks, so the
// request's calls to partitions must carry the result, through transport.WithTokenCheck.
func (a *Authorizer) CheckUnderLease(ctx context.Context, claims *pb.TokenClaims) (*pb.TokenCheck, error) {
	if !a.Lease.WaitUntilValid(ctx, a.getRegistryTimeout()) {
		return nil, a.AddRefusalCause(errUnconfirmedRegistry)
	}
	return a.checkRegistry(ctx, claims, a.Lease.GetRecentRevocations())
}

// CheckBehindBarrier refuses a token whose revocation completed before the call. Concurrent calls share a read of one partition. It depends on no clock.
func (a *Authorizer) CheckBehindBarrier(ctx context.Context, claims *pb.TokenClaims) error {
	readContext, cancel := context.WithTimeout(ctx, a.getRegistryTimeout())
	defer cancel()
	var recent *pb.RecentRevocations
	err := ctxtime.RetryUntilSuccess(readContext, revisionHedgeDelay, func() (err error) {
		recent, err = a.barrierReads.joinNextRead(readContext, a.confirmRegistryInTime)
		return err
	})
	if err != nil {
		return a.describeFailure(errUnconfirmedRegistry, err)
	}
	_, err = a.checkRegistry(ctx, claims, recent)
	return err
}

func (a *Authorizer) confirmRegistryInTime(ctx context.Context) (*pb.RecentRevocations, error) {
	ctx, cancel := context.WithTimeout(ctx, a.getRegistryTimeout())
	defer cancel()
	return a.confirmRegistry(ctx)
}

// checkRegistry judges claims by recent and by the map, which it reads later.
func (a *Authorizer) checkRegistry(ctx context.Context, claims *pb.TokenClaims, recent *pb.RecentRevocations) (*pb.TokenCheck, error) {
	for {
		current := a.watcher.GetMap().Encoded
		if access.IsRevokedAfter(claims.Id, 0, recent) || access.IsRevoked(claims, current) {
			return nil, access.NewRevokedError(claims.Id)
		}
		if !access.IsNewerThanMap(claims, current) {
			return &pb.TokenCheck{TokenId: claims.Id, Revision: current.Configuration.GetRevision()}, nil
		}
		// This precedes admission, so concurrent requests share its calls.
		if _, err, _ := a.mapWaits.Do(fmt.Sprint(claims.MapVersion, " ", claims.Id), func() (any, error) { return nil, a.waitForMapOfToken(ctx, claims) }); err != nil {
			return nil, err
		}
	}
}

// waitForMapOfToken fails at once if the control group lacks that map too, as after a restore of its disks.
func (a *Authorizer) waitForMapOfToken(ctx context.Context, claims *pb.TokenClaims) error {
	ctx, cancel := context.WithTimeout(ctx, a.getRegistryTimeout())
	defer cancel()
	var isLost atomic.Bool
	var call sync.WaitGroup
	call.Go(func() {
		reply, err := dispatch.CallControl(ctx, a.dispatcher, func(ctx context.Context, client pb.ControlClient) (*pb.GetSequenceResponse, error) {
			return client.GetSequence(ctx, &pb.GetSequenceRequest{})
		})
		if err == nil && reply.MapVersion < claims.MapVersion {
			isLost.Store(true)
			cancel()
		}
	})
	var err error
	for current := a.watcher.GetMap(); err == nil && current.Version < claims.MapVersion; {
		current, err = a.watcher.FetchNewerMap(ctx, current)
	}
	cancel()
	if call.Wait(); isLost.Load() {
		return apierror.New(apierror.Unauthenticated, "token %s was created after the copy from which the cluster's disks were restored", claims.Id)
	} else if err != nil {
		return apierror.New(apierror.Unavailable, "the router has not received the cluster map with token %s yet", claims.Id)
	}
	return nil
}

// WaitForPartition returns nil if the router has lately reached a partition, or does so within a moment.
func (a *Authorizer) WaitForPartition(ctx context.Context) error {
	return a.waitForLease(ctx, a.getRegistryTimeout())
}

// CheckReadiness is WaitForPartition without the time for slow round trips. It fails within 5 s of the last contact with a partition.
func (a *Authorizer) CheckReadiness(ctx context.Context) error {
	return a.waitForLease(ctx, minRegistryTimeout)
}

func (a *Authorizer) waitForLease(ctx context.Context, timeout time.Duration) error {
	if !a.Lease.WaitUntilValid(ctx, timeout) {
		return a.AddRefusalCause(errNoPartition)
	}
	return nil
}

// AddRefusalCause extends an error of a router that reaches no node, if the router has no cluster ID, or if the nodes
// have another version, cluster or history.
func (a *Authorizer) AddRefusalCause(err error) error {
	return a.describeFailure(err, a.Lease.GetRenewalError())
}

func (a *Authorizer) describeFailure(err, confirmationErr error) error {
	if errors.Is(confirmationErr, errLostMap) {
		return apierror.New(apierror.Unavailable, "the router cannot confirm that tokens are not revoked: %v", errLostMap)
	}
	if refusal := cmp.Or(a.pool.BindFromCredentials(), a.pool.GetRecentRefusal()); refusal != nil {
		return apierror.New(apierror.Unavailable, "%s: %v", apierror.Convert(err).Detail, refusal)
	}
	return err
}
