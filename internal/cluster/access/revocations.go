package access

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxRecentRevocationCount bounds what the list adds to a configuration record, which every partition stores.
const maxRecentRevocationCount = 128

// RecordRevocations adds to the configuration of next the revocations since previous, whose revision is lower.
func RecordRevocations(next *pb.ClusterMap, previous *pb.Configuration) {
	if next.Configuration.RecoveryNumber != previous.RecoveryNumber {
		next.Configuration.RecentRevocations = &pb.RecentRevocations{BaseRevision: next.Configuration.Revision}
	} else if next.Configuration.RecentRevocations == nil {
		next.Configuration.RecentRevocations = &pb.RecentRevocations{BaseRevision: previous.Revision}
	}
	recent := next.Configuration.RecentRevocations
	for _, record := range next.Tokens {
		if record.RevocationRevision > max(previous.Revision, recent.BaseRevision) {
			recent.Revocations = append(recent.Revocations, &pb.Revocation{TokenId: record.Claims.Id, Revision: next.Configuration.Revision})
		}
	}
	if excessCount := len(recent.Revocations) - maxRecentRevocationCount; excessCount > 0 {
		recent.BaseRevision, recent.Revocations = recent.Revocations[excessCount-1].Revision, recent.Revocations[excessCount:]
	}
}

// SetRecentRevocations lets a confirmation add the revocations that the registry lacks. recent may be nil.
func (l *Lease) SetRecentRevocations(recent *pb.RecentRevocations) { l.recentRevocations.Store(recent) }

// GetRecentRevocations returns the argument of the last SetRecentRevocations. The caller must read the registry afterward.
func (l *Lease) GetRecentRevocations() *pb.RecentRevocations { return l.recentRevocations.Load() }

// IsRevokedAfter reports whether recent lists the token above revision.
func IsRevokedAfter(tokenID string, revision uint64, recent *pb.RecentRevocations) bool {
	for _, revocation := range slices.Backward(recent.GetRevocations()) {
		if revocation.Revision <= revision {
			break
		} else if revocation.TokenId == tokenID {
			return true
		}
	}
	return false
}

// NewRevokedError returns the refusal of a token that the registry does not have as valid.
func NewRevokedError(tokenID string) error {
	return apierror.New(apierror.Unauthenticated, "token %s is revoked, or belongs to another cluster", tokenID)
}

// CompleteTokenCheck extends a router's check to the revocations in a partition's configuration.
func CompleteTokenCheck(check *pb.TokenCheck, configuration *pb.Configuration) error {
	recent := configuration.GetRecentRevocations()
	if IsRevokedAfter(check.TokenId, check.Revision, recent) {
		return NewRevokedError(check.TokenId)
	} else if check.Revision < recent.GetBaseRevision() {
		return apierror.New(apierror.RegistryOutdated, "the router checked token %s at revision %d, expected at least %d", check.TokenId, check.Revision, recent.BaseRevision)
	}
	return nil
}
