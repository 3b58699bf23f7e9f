package e2e

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// rawCommand is a control request that bypasses the Go client. Empty fields are not sent.
type rawCommand struct{ method, url, body, sequence, requestID string }

// queueRequest writes a request to the socket of a router. The result waits for its status and its headers.
func (f *fixture) queueRequest(command rawCommand) (readResponse func() (status int, header http.Header)) {
	request, err := http.NewRequestWithContext(f.t.Context(), command.method, command.url, strings.NewReader(command.body))
	require.NoError(f.t, err)
	for name, value := range map[string]string{"Authorization": "Bearer " + f.Token, api.RequestIDHeader: command.requestID, api.SequenceHeader: command.sequence} {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, request.Write(connection))
	return func() (int, http.Header) {
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(f.t, err)
		require.NoError(f.t, response.Body.Close())
		return response.StatusCode, response.Header
	}
}

func (f *fixture) requireStatus(expected int, command rawCommand) (sequence string) {
	f.t.Helper()
	status, header := f.queueRequest(command)()
	require.Equal(f.t, expected, status, "%+v", command)
	return header.Get(api.SequenceHeader)
}

func TestLateCommandsUndoNothing(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 1})
	f.api = f.routerClients[0]
	f.buildNewGeneration()
	urls, path := f.GetRouterURLs(), "/v1/generations/"+newGeneration
	readSequence := func() string {
		return f.requireStatus(http.StatusOK, rawCommand{method: http.MethodGet, url: urls[0] + "/v1/route"})
	}
	newCutover := func(body, sequence string) rawCommand {
		return rawCommand{method: http.MethodPost, url: urls[1] + path + "/cutover", body: body, sequence: sequence}
	}
	statusByCutover := map[rawCommand]int{
		newCutover("", ""): http.StatusPreconditionRequired, newCutover(`{"if_epoch": 1}`, ""): http.StatusConflict, newCutover("", readSequence()): http.StatusConflict,
	}

	require.NoError(t, f.Routers[1].Pause())
	// The signal is asynchronous.
	for probe := client.New(urls[1:], "", client.WithoutRetries(), client.WithAttemptTimeout(time.Second)); probe.CheckReady(t.Context()) == nil; {
	}
	queued := map[rawCommand]func() (int, http.Header){}
	for cutover := range statusByCutover {
		queued[cutover] = f.queueRequest(cutover)
	}
	f.cutOver()
	f.rollBack()
	require.NoError(t, f.Routers[1].Resume())
	for cutover, expected := range statusByCutover {
		status, _ := queued[cutover]()
		require.Equal(t, expected, status, "%+v", cutover)
		// This attempt has waited in a proxy, and not in the router's socket.
		f.requireStatus(expected, cutover)
	}
	// A further rollback succeeds without a new epoch.
	f.rollBack()
	f.requireStatus(http.StatusPreconditionRequired, newCutover(`{"if_epoch": 3}`, ""))
	route, err := f.api.GetRoute(f.ctx)
	require.NoError(t, errors.Join(err, checkRoute(route, oldGeneration)))

	ids := []uint64{f.getNewGeneration().ID}
	drop := rawCommand{method: http.MethodDelete, url: urls[0] + path + "?force=true", requestID: "drop"}
	drop.sequence = f.requireStatus(http.StatusPreconditionRequired, drop)
	for range 2 {
		f.requireStatus(http.StatusNoContent, drop)
		f.createNewGeneration(true)
		ids = append(ids, f.getNewGeneration().ID)
	}
	require.Greater(t, ids[1], ids[0])
	require.Equal(t, ids[1], ids[2])
}

// A tracing system can give all requests of one job the same ID.
func TestReusedRequestIDSuppressesNoCommand(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	f.buildNewGeneration()
	url, path := f.GetRouterURLs()[0], "/v1/generations/"+newGeneration
	sendCommand := func(expectedStatus int, path, body string) rawCommand {
		sequence := f.requireStatus(http.StatusOK, rawCommand{method: http.MethodGet, url: url + "/v1/route"})
		command := rawCommand{method: http.MethodPost, url: url + path, body: body, sequence: sequence, requestID: "deploy-17"}
		f.requireStatus(expectedStatus, command)
		return command
	}
	requireActive := func(expected string) {
		t.Helper()
		route, err := f.api.GetRoute(f.ctx)
		require.NoError(t, errors.Join(err, checkRoute(route, expected)))
	}
	rollbackBody := `{"from": "` + newGeneration + `"}`
	refused := sendCommand(http.StatusConflict, "/v1/rollback", rollbackBody)
	for range 2 {
		sendCommand(http.StatusOK, path+"/pause", "")
		require.True(t, f.getNewGeneration().Paused)
		sendCommand(http.StatusOK, path+"/resume", "")
		require.False(t, f.getNewGeneration().Paused)
	}
	f.waitUntilNewGenerationIsReady()
	for range 2 {
		cutover := sendCommand(http.StatusOK, path+"/cutover", "")
		f.requireStatus(http.StatusConflict, refused)
		requireActive(newGeneration)
		sendCommand(http.StatusOK, "/v1/rollback", rollbackBody)
		// An attempt with the same ID and the same sequence still takes effect only once.
		f.requireStatus(http.StatusOK, cutover)
		requireActive(oldGeneration)
	}
}
