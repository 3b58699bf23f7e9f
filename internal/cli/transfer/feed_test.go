package transfer

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExportRereadsShardsThatCaughtUpEarly(t *testing.T) {
	const largeShardPageCount = 5
	var largeShardPosition atomic.Int64
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		after, _ := strconv.Atoi(request.URL.Query().Get("after"))
		switch shard := request.URL.Query().Get("shard"); {
		case request.URL.Path == "/v1/cluster":
			_, _ = fmt.Fprint(writer, `{"partitions":[{},{}]}`)
		case shard == "":
			_, _ = fmt.Fprint(writer, `{}`)
		case shard == "0/2":
			largeShardPosition.Add(1)
			_, _ = fmt.Fprintf(writer, `{"changes":[{"large":%d}],"next":"%[1]d","caught_up":%t}`, after+1, after+1 >= largeShardPageCount)
		case shard == "1/2":
			_, _ = fmt.Fprintf(writer, `{"changes":[{"small_is_late":%t}],"next":"%d","caught_up":true}`, largeShardPosition.Load() >= largeShardPageCount, after+1)
		default:
			t.Errorf("shard is %q, expected one for each partition", shard)
			writer.WriteHeader(http.StatusBadRequest)
		}
	})
	var backup strings.Builder
	summary, err := Export(t.Context(), api, &backup, ExportOptions{Concurrency: 8})
	require.NoError(t, err)
	if summary.Position != "2" || summary.ChangeCount != largeShardPageCount+3 || !strings.Contains(backup.String(), `{"small_is_late":true}`) {
		t.Errorf("summary is %+v for the backup:\n%s", summary, &backup)
	}
}

func TestCatchUpTimeoutAppliesOnlyToNewWrites(t *testing.T) {
	const firstPassPageCount = 50
	export := func(isWritten bool) (string, error) {
		api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			after, _ := strconv.Atoi(request.URL.Query().Get("after"))
			latest := firstPassPageCount
			if isWritten {
				latest += 2 * after
			}
			_, _ = fmt.Fprintf(writer, `{"changes":[{"org":"idle"},{"org":"loaded","body":"text"}],"next":"%09d","latest":"%09d","caught_up":%t}`, after+1, latest, after+1 >= latest)
		})
		var backup strings.Builder
		_, err := Export(t.Context(), api, &backup, ExportOptions{CatchUpTimeout: time.Nanosecond})
		return backup.String(), err
	}
	_, err := export(false)
	require.NoError(t, err)
	backup, err := export(true)
	requireErrorText(t, err, `did not catch up with new writes, mostly to organization "loaded"`)
	if strings.Contains(backup, trailerPrefix) {
		t.Error("the incomplete backup has a trailer")
	}
}

func TestExportRetriesItsFirstRequest(t *testing.T) {
	var requestCount atomic.Int64
	api := startMockRouter(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 2 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = fmt.Fprint(writer, `{"changes":[{}],"next":"1","caught_up":true}`)
	})
	summary, err := Export(t.Context(), api, new(strings.Builder), ExportOptions{Concurrency: 8})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.ChangeCount)
}
