package access

import (
	"slices"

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

// IsRecentlyRevoked reports whether the last SetRecentRevocations listed the token. The caller must read the registry afterward.
func (l *Lease) IsRecentlyRevoked(claims *pb.TokenClaims) bool {
	return slices.ContainsFunc(l.recentRevocations.Load().GetRevocations(), func(revocation *pb.Revocation) bool { return revocation.TokenId == claims.Id })
}
