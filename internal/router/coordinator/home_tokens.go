package coordinator

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// HomeTokens holds the last read token from each recently used replica of a home partition, newest first. The zero value is empty.
type HomeTokens [3]homeToken

// homeToken is valid only for answers with the same catalogID, because a forced recovery can reuse positions.
type homeToken struct{ catalogID, timestamp uint64 }

// coverPrincipals reports whether the principals of home were committed before t was received.
func (t *HomeTokens) coverPrincipals(home *pb.PartitionStatistics) bool {
	written := home.Principals.MembershipTimestamp
	return written == 0 || slices.ContainsFunc(t[:], func(token homeToken) bool {
		return token.catalogID == home.CatalogId && written <= token.timestamp && token.timestamp <= home.Timestamp
	})
}

// AddToken replaces the token of the same catalog, or else the oldest.
func (t *HomeTokens) AddToken(home *pb.PartitionStatistics) {
	carried := homeToken{home.CatalogId, home.Timestamp}
	for i := range t {
		if t[i], carried = carried, t[i]; carried.catalogID == home.CatalogId {
			return
		}
	}
}
