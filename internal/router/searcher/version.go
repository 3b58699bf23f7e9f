package searcher

import (
	"context"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/router/routing"
)

// followMapChanges is routing.FollowSplits, and sets an unset query.QueryVersion. Replicas obey only this field, so they agree while an upgrade is being finalized.
func followMapChanges[Result any](ctx context.Context, s *Searcher, query *pb.SearchRequest, attempt func(*clustermap.Map) (*Result, error)) (*Result, error) {
	return routing.FollowSplits(ctx, s.Routing, keyspace.GetOrgRange(query.Org), func(current *clustermap.Map) (*Result, error) {
		if query.QueryVersion == 0 {
			query.QueryVersion = uint32(version.GetVersion(current.Configuration))
		}
		if version.Version(query.QueryVersion) < version.Version3 && (query.TimeZone != "" || query.Sort.GetThen() != nil) {
			return nil, apierror.New(apierror.UpgradeBlocked, "time_zone and sort.then need cluster version 3: run genswitch upgrade finalize")
		}
		return attempt(current)
	})
}
