package transfer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
)

func TestFailedPlannedMoveFollowsAgainAtClusterVersion1(t *testing.T) {
	const url = "s3://backups/search"
	var standby atomic.Pointer[api.Restore]
	standby.Store(&api.Restore{ID: "standby", State: api.RestoreStandby, Backup: 1, Source: &api.RestoreSource{URL: url, Follow: true}})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Genswitch-Sequence", "1")
		var reply any = api.RestoreList{Restores: []api.Restore{*standby.Load()}}
		if request.Method == http.MethodPut {
			changed := *standby.Load()
			changed.Source, changed.Failure = nil, ""
			if assert.NoError(t, json.NewDecoder(request.Body).Decode(&changed)); changed.Source.Activate {
				changed.Failure = "a chunk is missing"
			}
			standby.Store(&changed)
			reply = changed
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(reply))
	}))
	defer server.Close()

	_, err := RestoreRepository(t.Context(), client.New([]string{server.URL}, "token"), "", client.RestoreSource{URL: url, Backup: 2, Activate: true}, func(*client.Restore) {})
	require.ErrorContains(t, err, "keeps following: a chunk is missing")
	require.Equal(t, &api.RestoreSource{URL: url, Follow: true}, standby.Load().Source)
}
