package router

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	clusterversion "github.com/genswitch/genswitch/internal/cluster/version"
)

func TestUpgradeEndpoints(t *testing.T) {
	config, supported := startRealNode(t), clusterversion.Current.GetRange().Encode()
	f := startRouter(t, config)
	admin := client.New([]string{f.url}, f.token)
	defer admin.Close()
	expected := &client.UpgradeStatus{
		Version: supported.Max, LatestVersion: supported.Max, Blockers: []string{}, PendingPartitions: []uint32{},
		Nodes:   []api.NodeVersions{{Address: config.Join[0], MinVersion: supported.Min, MaxVersion: supported.Max}},
		Routers: []api.RouterVersion{{Host: "127.0.0.1", MaxVersion: supported.Max}},
	}
	// A loaded node can miss a survey.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, statusErr := admin.GetUpgradeStatus(t.Context())
		repeated, repeatedErr := admin.FinalizeUpgrade(t.Context(), supported.Max)
		require.NoError(c, errors.Join(statusErr, repeatedErr))
		require.Equal(c, []any{expected, expected}, []any{status, repeated})
	}, time.Minute, 10*time.Millisecond)
	_, err := admin.FinalizeUpgrade(t.Context(), supported.Max+1)
	require.True(t, client.HasCode(err, client.CodeUpgradeBlocked), err)
	f.expectProblem("POST /v1/upgrade/finalize", nil, http.StatusBadRequest, "version is required")
}
