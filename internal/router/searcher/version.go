package searcher

import (
	"cmp"
	"context"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// finalizedMapTimeout bounds waitForFinalization, which needs one round trip to any member of the control group.
const finalizedMapTimeout = 2 * time.Second

// followMapChanges is routing.FollowSplits, and sets an unset query.QueryVersion. Replicas obey only this field, so they agree while an upgrade is being finalized.
// If a finalized partition refuses version 1, it repeats attempt at the new version, unless query has the version of a cursor.
func followMapChanges[Result any](ctx context.Context, s *Searcher, query *pb.SearchRequest, attempt func(*clustermap.Map, *pb.SearchRequest) (*Result, error),
) (*Result, error) {
	runQuery := func(query *pb.SearchRequest) (*Result, error) {
		return routing.FollowSplits(ctx, s.Routing, keyspace.GetOrgRange(query.Org), func(current *clustermap.Map) (*Result, error) {
			query.QueryVersion = cmp.Or(query.QueryVersion, uint32(version.GetVersion(current.Configuration)))
			return attempt(current, query)
		})
	}
	if query.QueryVersion == 0 && !isFinalized(s.Watcher.GetMap()) {
		// Canceled calls of a refused attempt may still read their request, so its version must not change.
		copied := query.CloneVT()
		if result, err := runQuery(copied); !apierror.HasCode(err, apierror.UpgradeBlocked) || s.waitForFinalization(ctx) != nil {
			query.QueryVersion = copied.QueryVersion
			return result, convertVersionRefusal(err)
		}
	}
	result, err := runQuery(query)
	return result, convertVersionRefusal(err)
}

// isFinalized is false for nil.
func isFinalized(current *clustermap.Map) bool {
	return current != nil && version.GetVersion(current.Configuration) >= version.Version2
}

// waitForFinalization returns nil once the watcher's map has cluster version 2. It requires that the watcher has a map.
func (s *Searcher) waitForFinalization(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, finalizedMapTimeout)
	defer cancel()
	for current := s.Watcher.GetMap(); err == nil && !isFinalized(current); {
		current, err = s.Watcher.FetchNewerMap(ctx, current)
	}
	return err
}

// convertVersionRefusal lets the client repeat a request whose query version a partition has refused.
func convertVersionRefusal(err error) error {
	if apierror.HasCode(err, apierror.UpgradeBlocked) {
		return apierror.New(apierror.Unavailable, "%s", apierror.Convert(err).Detail)
	}
	return err
}
