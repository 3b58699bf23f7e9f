package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// runArguments runs a command line whose arguments are separated by spaces.
func runArguments(t *testing.T, commandLine, input string) (exitCode int, output, errorOutput string) {
	t.Helper()
	var outputBuffer, errorBuffer strings.Builder
	exitCode = Run(t.Context(), strings.Fields(commandLine), strings.NewReader(input), &outputBuffer, &errorBuffer)
	return exitCode, outputBuffer.String(), errorBuffer.String()
}

func clearEnvironment(t *testing.T) {
	for _, name := range []string{urlVariable, tokenVariable, dataDirectoryVariable} {
		t.Setenv(name, "")
	}
}

// startMockRouter serves handler, and makes it the cluster of client commands.
func startMockRouter(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Setenv(urlVariable, server.URL)
	t.Setenv(tokenVariable, "token")
}

// None of these command lines names existing credentials, so none can open a connection.
func TestUsageErrorsChangeNothing(t *testing.T) {
	clearEnvironment(t)
	t.Chdir(t.TempDir())
	const member = " --join :1 --credentials absent"
	for commandLine, expectedMessage := range map[string]string{
		"unknown":                     "unknown command",
		"generation":                  "requires a subcommand",
		"generation unknown":          "unknown command",
		"generation cutover":          "accepts 1 arg",
		"generation status":           "no cluster",
		"rollback":                    `"from" not set`,
		"credentials create":          "accepts 1 arg",
		"up --data-dir d --nodes 0":   "--nodes 0",
		"init --replicas -1" + member: "--replicas -1",
		"init --split-org a" + member: "expected ORG=N",
		"init --join :1" + member:     "listed twice",
		"recover --lost :2" + member:  "--accept-data-loss",

		"cluster --token t --url ftp://localhost":                 "expected http://",
		"node --data-dir d --listen 70000" + member:               "port from 1 to 65535",
		"node --data-dir d --listen 0.0.0.0:1" + member:           "set --advertise",
		"node --data-dir . --listen :1" + member:                  "--credentials absent must be outside",
		"node --data-dir d --mark-dir d/m --listen :1" + member:   "--mark-dir d/m must be outside",
		"router --listen :1 --pprof-listen 0.0.0.0:6060" + member: "expected a loopback",
	} {
		if code, _, errorOutput := runArguments(t, commandLine, ""); code != exitUsage || !strings.Contains(errorOutput, expectedMessage) {
			t.Errorf("%s: exit code %d, expected %d and %q in:\n%s", commandLine, code, exitUsage, expectedMessage, errorOutput)
		}
	}
	if entries, err := os.ReadDir("."); err != nil || len(entries) > 0 {
		t.Errorf("the working directory holds %v (error %v), expected nothing", entries, err)
	}
}

func TestUsageErrorIsJSONOnRequest(t *testing.T) {
	clearEnvironment(t)
	for commandLine, expectsJSON := range map[string]bool{
		"rollback --json": true, "search --json=true": true, "import --version two --json": true,
		"rollback --json=false": false, "import --version two -- --json": false,
	} {
		code, output, _ := runArguments(t, commandLine, "")
		require.Equal(t, exitUsage, code)
		require.Equal(t, expectsJSON, strings.Contains(output, `"exit_code": 2`), "%s: %s", commandLine, output)
	}
}

func TestNormalizeAddressDefaultsToLoopback(t *testing.T) {
	for address, expected := range map[string]string{
		"7700": "127.0.0.1:7700", ":7700": "127.0.0.1:7700", "[::1]:7700": "[::1]:7700", "localhost:07700": "localhost:7700",
		"": "", "localhost": "", ":0": "", "::1": "",
	} {
		if actual, err := normalizeAddress(address); (err != nil) != (expected == "") || actual != expected {
			t.Errorf("normalizeAddress(%q) = %q, %v; expected %q", address, actual, err, expected)
		}
	}
}

func TestSplitOrgAllowsSeparatorsInName(t *testing.T) {
	flag := splitOrgFlag{}
	if err := flag.Set("a=b,c=4"); err != nil || flag["a=b,c"] != 4 {
		t.Fatalf("flag is %v with error %v, expected a=b,c to span 4 partitions", flag, err)
	}
}

func TestEndpointPrecedence(t *testing.T) {
	directory := t.TempDir()
	manifest := `{"token": "stored", "routers": [{"url": "http://127.0.0.1:1"}, {"url": "http://127.0.0.1:2"}]}`
	if err := os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(manifest), 0o600); err != nil {
		t.Fatal(err)
	}
	storedURLs, otherURLs := []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, []string{"http://127.0.0.1:3"}
	variables := map[string]string{urlVariable: ":3", tokenVariable: "variable", dataDirectoryVariable: directory}
	tests := []struct {
		name          string
		flags         connectionFlags
		variables     map[string]string
		expectedURLs  []string
		expectedToken string
	}{
		{"directory flag over variables", connectionFlags{dataDirectory: directory}, variables, storedURLs, "stored"},
		{"URL flag over directory flag", connectionFlags{urls: "3", dataDirectory: directory}, nil, otherURLs, "stored"},
		{"URL variable over directory variable", connectionFlags{}, variables, otherURLs, "variable"},
		{"directory variable", connectionFlags{}, map[string]string{dataDirectoryVariable: directory}, storedURLs, "stored"},
		{"no implicit token for another URL", connectionFlags{urls: "3"}, map[string]string{dataDirectoryVariable: directory}, nil, ""},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			clearEnvironment(t)
			for name, value := range test.variables {
				t.Setenv(name, value)
			}
			if urls, token, err := test.flags.resolveEndpoint(); !slices.Equal(urls, test.expectedURLs) || token != test.expectedToken {
				t.Fatalf("endpoint is %v, %q (error %v), expected %v, %q", urls, token, err, test.expectedURLs, test.expectedToken)
			}
		})
	}
}

func TestExitCodeAndOutputFollowResponse(t *testing.T) {
	const failedChecks = `"checks": [{"name": "lag", "passed": false, "detail": "9 s behind"}]`
	tests := []struct {
		commandLine    string
		status         int
		body           string
		expectedCode   int
		expectedOutput string
	}{
		{"generation cutover g2", 200, `{"active": "g2"}`, exitSuccess, "g2"},
		{"generation cutover g2", 409, `{"status": 409, "code": "gate_failed", ` + failedChecks + `}`, exitRefused, "9 s behind"},
		{"generation verify g2", 200, `{"passed": false, ` + failedChecks + `}`, exitRefused, "9 s behind"},
		{"generation status g2 --wait", 200, `{"name": "g2", "state": "building", "paused": true}`, exitRefused, ""},
		{"rollback --from g2", 202, `{"active": "g1", "pending_partitions": [3]}`, exitIncomplete, "g1"},
		{"rollback --from g2 --timeout 50ms", 503, `{"status": 503, "code": "unavailable"}`, exitIncomplete, ""},
		{"cluster status", 200, `{"nodes": [{"address": "n1"}]}`, exitSuccess, "n1"},
		{"cluster --check", 200, `{"nodes": [{"address": "n1"}]}`, exitFailure, "n1"},
	}
	for _, test := range tests {
		t.Run(test.commandLine, func(t *testing.T) {
			startMockRouter(t, func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(test.status)
				_, _ = io.WriteString(writer, test.body)
			})
			for _, format := range []string{"", " --json"} {
				code, output, errorOutput := runArguments(t, test.commandLine+format, "")
				if code != test.expectedCode || !strings.Contains(output, test.expectedOutput) {
					t.Errorf("exit code %d, expected %d and %q in:\n%s%s", code, test.expectedCode, test.expectedOutput, output, errorOutput)
				}
				if format != "" && output != "" && !json.Valid([]byte(output)) {
					t.Errorf("the output is not one JSON value:\n%s", output)
				}
			}
		})
	}
}

func TestCreateSendsSchemeAndWaitsUntilReady(t *testing.T) {
	const scheme = `{"chunker":{"type":"paragraph"}}`
	states := []string{"building", "catching_up", "ready"}
	var requestCount atomic.Int32
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); request.Method == http.MethodPost && !strings.Contains(string(body), scheme) {
			t.Errorf("request body is %s, expected it to hold %s", body, scheme)
		}
		_, _ = fmt.Fprintf(writer, `{"name": "g2", "state": %q}`, states[requestCount.Add(1)-1])
	})
	if code, output, errorOutput := runArguments(t, "generation create g2 --scheme - --wait", scheme); code != exitSuccess || !strings.Contains(output, "ready") {
		t.Fatalf("exit code %d, expected success and the state ready in:\n%s%s", code, output, errorOutput)
	}
}
