package transfer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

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

func TestOnlyEmptyIncrementsMakeALaterBackupEqual(t *testing.T) {
	startTime := time.Unix(100, 0)
	for name, change := range map[string]func([]client.Backup){
		"equal":              func([]client.Backup) {},
		"later line":         func(backups []client.Backup) { backups[1].LineCount = 1 },
		"full backup":        func(backups []client.Backup) { backups[1].Full = true },
		"cutover":            func(backups []client.Backup) { backups[0].Generation = "g2" },
		"damaged manifest":   func(backups []client.Backup) { backups[2].Problem = "it is missing" },
		"pruned backup":      func(backups []client.Backup) { backups[2].Number = 7 },
		"another repository": func(backups []client.Backup) { backups[0].StartedAt = time.Unix(101, 0) },
	} {
		backups := []client.Backup{{Number: 10, StartedAt: startTime}, {Number: 9}, {Number: 8, LineCount: 5}}
		change(backups)
		require.Equal(t, name == "equal", hasOnlyEmptyIncrements(backups, 8, startTime), name)
	}
}
