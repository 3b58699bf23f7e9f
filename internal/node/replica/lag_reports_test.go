package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

func TestOnlyCurrentReportsOfAMajorityOfVotersCountAsLag(t *testing.T) {
	var lags lagReports
	start, voters := time.Now(), []changelog.NodeID{1, 2, 3}
	lags.refreshReports(voters, start)
	lags.addReport(&pb.IndexingLagReport{NodeId: 2, QueueNanoseconds: 9}, start)
	lags.addReport(&pb.IndexingLagReport{NodeId: 4, QueueNanoseconds: 9}, start)
	require.Zero(t, lags.getMajorityLag("acme"))
	lags.addReport(&pb.IndexingLagReport{NodeId: 3, OrgNanoseconds: map[string]int64{"acme": 5}}, start)
	require.EqualValues(t, 5, lags.getMajorityLag("acme"))
	require.Zero(t, lags.getMajorityLag("other"))
	require.Empty(t, lags.refreshReports(voters, start.Add(2*lagReportLifetime)))
	require.Zero(t, lags.getMajorityLag("acme"))
}
