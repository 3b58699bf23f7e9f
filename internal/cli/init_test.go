package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/node"
)

func TestMemberCommandsReportUnknownOutcomeAsJSON(t *testing.T) {
	t.Chdir(t.TempDir())
	code, _, _ := runArguments(t, "credentials create credentials", "")
	require.NoError(t, os.WriteFile("credentials/cluster-id", []byte("0000000000000001"), 0o600))
	require.Equal(t, exitSuccess, code)
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer func() { require.NoError(t, ports.Release()) }()
	for _, command := range []string{"init", "recover --accept-data-loss"} {
		code, output, errorOutput := runArguments(t, fmt.Sprintf("%s --join :%d --credentials credentials --timeout 200ms --json", command, ports.BasePort), "")
		require.Equal(t, exitIncomplete, code, errorOutput)
		var printed map[string]any
		require.NoError(t, json.Unmarshal([]byte(output), &printed))
		require.EqualValues(t, exitIncomplete, printed["exit_code"])
		require.Contains(t, printed["detail"], fmt.Sprint(ports.BasePort))
	}
}

func TestRefusalByNodesExitsAsRefused(t *testing.T) {
	require.Equal(t, exitRefused, getExitCode(classifyMemberError(&node.RefusalError{})))
}
