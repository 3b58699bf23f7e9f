package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// checkQueryHasValue returns an error unless a series of expression has a number.
func checkQueryHasValue(address, expression string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return err
	}
	var body struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := errors.Join(json.NewDecoder(response.Body).Decode(&body), response.Body.Close()); err != nil {
		return err
	}
	for _, series := range body.Data.Result {
		if series.Value[1] != "NaN" {
			return nil
		}
	}
	return fmt.Errorf("%s has no value: %+v", expression, body)
}

func TestEveryDashboardQueryHasValueInPrometheus(t *testing.T) {
	prometheus := testcluster.FindTool(t, "prometheus")
	testcluster.RunInParallel(t)
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 1, RouterCount: 1, PartitionCount: 1, EnableMetrics: true})
	address := reserveAddress(t)
	startServer(t, prometheus, "--web.listen-address="+address, "--storage.tsdb.path="+t.TempDir(), "--config.file="+writeFile(t, fmt.Sprintf(
		`scrape_configs: [{job_name: genswitch, scrape_interval: 1s, static_configs: [{targets: [%q, %q]}]}]`, cluster.Nodes[0].MetricsAddress, cluster.Routers[0].MetricsAddress)))
	api := client.New(cluster.GetRouterURLs(), cluster.Token)
	defer api.Close()
	sendTraffic := func() error {
		_, writeErr := api.WriteBulkLines(t.Context(), []byte(`{"op": "set_acl", "org": "acme", "id": "1", "version": 1, "allow": []}`))
		_, searchErr := api.Search(t.Context(), "acme", client.SearchRequest{Query: "vpn", User: "ann"})
		_, refusal := api.Search(t.Context(), "acme", client.SearchRequest{Query: "vpn"})
		require.Error(t, refusal)
		return errors.Join(writeErr, searchErr)
	}

	text, err := os.ReadFile("grafana/genswitch.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets)
		for _, target := range panel.Targets {
			expression := strings.NewReplacer("$job", "genswitch", "$__rate_interval", "1m").Replace(target.Expr)
			waitUntilSuccess(t, func() error { return errors.Join(sendTraffic(), checkQueryHasValue(address, expression)) })
		}
	}
}
