package e2e

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cli"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// runRestore is transfer.Restore for files.
func (f *fixture) runRestore(api *client.Client, options transfer.RestoreOptions, paths ...string) (transfer.RestoreSummary, error) {
	inputs := make([]transfer.RestoreInput, len(paths))
	for i, path := range paths {
		inputs[i].Path = path
		_, inputs[i].Compression = transfer.ParseExtensions(path)
	}
	if options.Concurrency == 0 {
		options.Concurrency = 4
	}
	return transfer.Restore(f.ctx, api, inputs, options)
}

// uploadBackups leaves the target a standby.
func uploadBackups(f *fixture, paths ...string) transfer.RestoreSummary {
	f.t.Helper()
	summary, err := f.runRestore(f.api, transfer.RestoreOptions{}, paths...)
	require.NoError(f.t, err)
	return summary
}

// restoreBackups also activates the target.
func restoreBackups(f *fixture, paths ...string) {
	f.t.Helper()
	require.NoError(f.t, discardResult(f.runRestore(f.api, transfer.RestoreOptions{Activates: true}, paths...)))
}

// runClientCommand returns the standard output and error of a command against the cluster.
func (f *fixture) runClientCommand(expectedExitCode int, input string, arguments ...string) string {
	f.t.Helper()
	var output bytes.Buffer
	flagsEnd := slices.Index(append(slices.Clip(arguments), "--"), "--")
	arguments = slices.Insert(slices.Clone(arguments), flagsEnd, "--url", strings.Join(f.GetRouterURLs(), ","), "--token", f.Token)
	exitCode := cli.Run(f.ctx, arguments, strings.NewReader(input), &output, &output)
	require.Equal(f.t, expectedExitCode, exitCode, "genswitch %v: %s", arguments, &output)
	return output.String()
}

// exportBackup writes the increment after the backup at parentPath, or a full backup if that is empty.
func (f *fixture) exportBackup(parentPath string) (path string) {
	f.t.Helper()
	options := transfer.ExportOptions{Concurrency: 4}
	if parentPath != "" {
		manifests, err := backup.ReadManifests(strings.NewReader(readBackupFile(f.t, parentPath)))
		require.NoError(f.t, err)
		options.After = manifests[0].Position
	}
	path = filepath.Join(f.t.TempDir(), "backup.ndjson")
	require.NoError(f.t, discardResult(transfer.ExportFile(f.ctx, f.api, path, options)))
	return path
}

func readBackupFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func writeBackupFile(t *testing.T, name, content string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// readBackupStates returns one line with the whole state of each document, membership and erasure in a full backup of an idle cluster.
func readBackupStates(t *testing.T, path string) map[[3]string]string {
	reader, operations := backup.NewReader(strings.NewReader(readBackupFile(t, path))), map[[3]string]*pb.Operation{}
	require.NoError(t, discardResult(reader.ReadHeader()))
	for line, err := reader.ReadLine(); !errors.Is(err, io.EOF); line, err = reader.ReadLine() {
		require.NoError(t, err)
		operation, err := backup.ParseLine(line)
		require.NoError(t, err)
		name := [3]string{operation.Org, operation.Id, operation.Principal}
		if earlier := operations[name]; earlier.GetState() != nil {
			state, other := operation.State, earlier.State
			state.Content, state.Attributes = cmp.Or(state.Content, other.Content), cmp.Or(state.Attributes, other.Attributes)
			state.Acl, state.Bounds = cmp.Or(state.Acl, other.Acl), cmp.Or(state.Bounds, other.Bounds)
		}
		operations[name] = operation
	}
	states := map[[3]string]string{}
	for name, operation := range operations {
		line, err := backup.FormatLine(operation)
		require.NoError(t, err)
		states[name] = string(line)
	}
	return states
}

// uploadInterceptor handles the requests with lines of a backup. send forwards one, and can be called repeatedly and later.
type uploadInterceptor func(send func() (*http.Response, error)) (*http.Response, error)

func (intercept uploadInterceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/lines") {
		return http.DefaultTransport.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	return intercept(func() (*http.Response, error) {
		repeated := request.Clone(context.WithoutCancel(request.Context()))
		repeated.Body = io.NopCloser(bytes.NewReader(body))
		return http.DefaultTransport.RoundTrip(repeated)
	})
}

func (f *fixture) newInterceptedClient(intercept uploadInterceptor) *client.Client {
	return client.New(f.GetRouterURLs(), f.Token, client.WithHTTPClient(&http.Client{Transport: intercept}))
}

// newProxyResponse is the answer of a proxy that has not forwarded a request, or has lost its response.
func newProxyResponse(status int) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: http.NoBody}
}

// discardResponse sends a request whose outcome nobody learns.
func discardResponse(send func() (*http.Response, error)) {
	if response, err := send(); err == nil {
		_ = response.Body.Close()
	}
}

// newFailingClient forwards requestCount requests with lines, and then fails the restore.
func (f *fixture) newFailingClient(requestCount int64) *client.Client {
	var sentCount atomic.Int64
	return f.newInterceptedClient(func(send func() (*http.Response, error)) (*http.Response, error) {
		if sentCount.Load() >= requestCount {
			return newProxyResponse(http.StatusForbidden), nil
		}
		response, err := send()
		if err == nil && response.StatusCode == http.StatusNoContent {
			sentCount.Add(1)
		}
		return response, err
	})
}

// requireClosed requires that every kind of read and write of org is refused.
func (f *fixture) requireClosed(org string) {
	f.t.Helper()
	orgPath := "/v1/orgs/" + org
	for _, call := range [][3]string{
		{http.MethodPost, orgPath + "/search", `{"query": "ticket", "user": "reader"}`},
		{http.MethodGet, orgPath + "/documents/t-00000"},
		{http.MethodGet, orgPath + "/documents/t-00001?user=reader"},
		{http.MethodGet, orgPath + "/documents/t-00002/acl"},
		{http.MethodPost, orgPath + "/documents/t-00000/explain", `{"query": "ticket", "user": "reader"}`},
		{http.MethodGet, orgPath + "/groups/staff/members"},
		{http.MethodGet, orgPath + "/users/reader/groups"},
		{http.MethodGet, "/v1/changes?org=" + org},
		{http.MethodPut, orgPath + "/documents/t-00000", `{"version": 9999}`},
		{http.MethodPut, orgPath + "/documents/t-00000", `{"version": 9999, "acl": {"version": 9999}}`},
		{http.MethodPut, orgPath + "/documents/t-00000/acl", `{"version": 9999}`},
		{http.MethodDelete, orgPath + "/documents/t-00000?version=9999"},
		{http.MethodPut, orgPath + "/groups/staff/members/user:reader?version=9999"},
		{http.MethodPost, "/v1/bulk", `{"op": "delete", "org": "` + org + `", "id": "t-00002", "version": 9999}`},
		{http.MethodGet, orgPath + "/register?register=acl&id=t-00000"},
		{http.MethodGet, orgPath + "/repairs"},
		{http.MethodPost, orgPath + "/repairs", `{"register": "acl", "id": "t-00000", "stuck_version": 1, "min_stuck_version": 1, "if_epoch": 0}`},
		{http.MethodDelete, orgPath},
	} {
		var body string
		require.NoError(f.t, retryWhile(f.ctx, func(error) bool {
			return strings.Contains(body, `"unavailable"`) || strings.Contains(body, `"overloaded"`)
		}, func() error {
			request, err := http.NewRequestWithContext(f.ctx, call[0], f.GetRouterURLs()[0]+call[1], strings.NewReader(call[2]))
			require.NoError(f.t, err)
			request.Header.Set("Authorization", "Bearer "+f.Token)
			response, err := http.DefaultClient.Do(request)
			require.NoError(f.t, err)
			content, err := io.ReadAll(response.Body)
			require.NoError(f.t, errors.Join(err, response.Body.Close()))
			if body = string(content); !strings.Contains(body, `"code":"restoring"`) || !strings.Contains(body, `"status":503`) {
				return fmt.Errorf("%s %s: the response is %s, expected the code restoring", call[0], call[1], body)
			}
			return nil
		}))
	}
}
