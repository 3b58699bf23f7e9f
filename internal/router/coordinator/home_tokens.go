package coordinator

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// HomeTokens holds the last read token from each recent history of a home partition, newest first. The zero value is empty.
type HomeTokens [3]homeToken

// homeToken is valid only for answers with the same historyID, because a forced recovery can reuse positions.
type homeToken struct{ historyID, timestamp uint64 }

// coverPrincipals reports whether the principals of home were committed before t was received.
func (t *HomeTokens) coverPrincipals(home *pb.PartitionStatistics) bool {
	written := home.Principals.MembershipTimestamp
	return written == 0 || slices.ContainsFunc(t[:], func(token homeToken) bool {
		return token.historyID == home.HistoryId && written <= token.timestamp && token.timestamp <= home.Timestamp
	})
}

// AddToken replaces the token of the same history, or else the oldest.
func (t *HomeTokens) AddToken(home *pb.PartitionStatistics) {
	carried := homeToken{home.HistoryId, home.Timestamp}
	for i := range t {
		if t[i], carried = carried, t[i]; carried.historyID == home.HistoryId {
			return
		}
	}
}
