package cli

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

const repairCommandLine = "repair acme --document d --stuck-version 99 --min-stuck-version 90 -- cat"

// startClosedDocument serves a document whose registers of closedKinds have an unfinished repair. It returns the writes that it receives.
func startClosedDocument(t *testing.T, closedKinds ...string) chan string {
	writes := make(chan string, 16)
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		state := client.RegisterState{Register: client.Register{Kind: request.URL.Query().Get("register")}}
		for _, kind := range closedKinds {
			if kind == state.Kind {
				state.Closed, state.RepairToken = true, kind
			}
		}
		if body, _ := io.ReadAll(request.Body); request.Method == http.MethodPost {
			writes <- fmt.Sprintf("%s %s", path.Base(request.URL.Path), body)
		}
		assert.NoError(t, json.MarshalWrite(writer, state))
	})
	return writes
}

func TestRepairCommandSendsValuesVerbatim(t *testing.T) {
	const line = `{"acl":null,"allow":[],"deny":["user:\ud800"],"id":"d","op":"put","org":"acme","version":"8"}`
	writes := startClosedDocument(t, client.RegisterContent)
	for _, input := range []string{line, "\uFEFF" + line + "\r\n\r\n"} {
		exitCode, _, errorOutput := runArguments(t, repairCommandLine, input)
		require.Equal(t, exitSuccess, exitCode, errorOutput)
		require.Equal(t, `complete {"repair_token":"content","write":`+line+"}\n", <-writes)
	}
	for input, cause := range map[string]string{
		"": "no line", line + "\n" + line: "two lines", line + `,"stuck_version":5`: "expected bulk lines", "[" + line + "]": "expected bulk lines", "null": "op is",
		`{"op":"put","org":"other"}`: "org is", `{"op":"put","id":"other"}`: "id is", `{"op":"set_acl","deny":["user:u"],"deny":[]}`: "duplicate",
	} {
		exitCode, _, errorOutput := runArguments(t, repairCommandLine, input)
		require.Equal(t, exitIncomplete, exitCode, errorOutput)
		require.Contains(t, errorOutput, cause)
	}
	require.Empty(t, writes)
}

func TestRepairCommandOpensARegisterOnlyAfterItHasWrittenTheOther(t *testing.T) {
	const put, acl = `{"id":"d","op":"put","org":"acme","version":8}`, `{"id":"d","op":"set_acl","org":"acme","version":3}`
	for closedKind, expected := range map[string][2]string{client.RegisterContent: {acl, put}, client.RegisterACL: {put, acl}} {
		writes := startClosedDocument(t, closedKind)
		exitCode, _, errorOutput := runArguments(t, repairCommandLine, expected[1]+expected[0])
		require.Equal(t, exitSuccess, exitCode, errorOutput)
		require.Equal(t, "bulk "+expected[0], <-writes)
		require.Contains(t, <-writes, `"write":`+expected[1])
	}
}

func TestRepairWithAValueFromBeforeItsBeginningIsRefused(t *testing.T) {
	writes := startClosedDocument(t)
	for commandLine, advice := range map[string]string{
		"org repair acme --stuck-version 99 --min-stuck-version 90":     "use `genswitch repair`",
		"repair acme --document d --stuck-version 99":                   "-- COMMAND",
		"repair acme --document d --stuck-version 99 -- absent-program": "absent-program",
	} {
		exitCode, _, errorOutput := runArguments(t, commandLine, `{"op":"delete","version":8}`)
		require.Equal(t, exitUsage, exitCode, errorOutput)
		require.Contains(t, errorOutput, advice)
	}
	require.Empty(t, writes)
}

// The register has room for one more fence, and each begin joins the previous one into its successor.
func TestRepairCommandBeginsOnceForEachFenceThatIsJoinedLater(t *testing.T) {
	state := client.RegisterState{Register: client.Register{Kind: client.RegisterMembership}, Version: 1}
	var begunVersions []int64
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		var begin client.BeginRepairRequest
		if request.Method == http.MethodPost && assert.NoError(t, json.UnmarshalRead(request.Body, &begin)) && begin.StuckVersion != 0 {
			if begunVersions = append(begunVersions, begin.StuckVersion); len(begunVersions) > 10 {
				writer.WriteHeader(http.StatusBadRequest)
			}
			state.Closed, state.RepairToken = true, "token"
			state.FencedVersions, state.MinFencedVersions = []int64{begin.StuckVersion}, []int64{begin.MinStuckVersion}
		}
		assert.NoError(t, json.MarshalWrite(writer, state))
	})
	exitCode, _, errorOutput := runArguments(t, "repair acme --group g --principal user:u --add-fence membership "+
		"--stuck-version 98 --min-stuck-version 98 --stuck-version 99 --min-stuck-version 99 -- cat", `{"op":"add_member","version":2}`)
	require.Equal(t, []int64{98, 99}, begunVersions)
	require.Equal(t, exitSuccess, exitCode, errorOutput)
}
