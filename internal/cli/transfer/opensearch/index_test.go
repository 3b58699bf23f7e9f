package opensearch

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// scriptedIndex has one shard. It answers its searches with pages in turn, and then with empty ones.
type scriptedIndex struct {
	refreshInterval string
	refreshStatus   int
	pages           []string
	// events has each refresh and wait, and the preference of each search.
	events []string
}

const missingCopyPage = "no data nodes with criteria"

func formatPage(nodeID string, sequenceNumber int) string {
	return fmt.Sprintf(`{"hits": {"hits": [{"_index": "tickets", "_id": "%d", "_node": %q, "sort": [%[1]d]}]}}`, sequenceNumber, nodeID)
}

func (s *scriptedIndex) readHits(t *testing.T) error {
	index := newMockIndex(t, func(request *http.Request) (int, io.Reader) {
		switch path.Base(request.URL.Path) {
		case "_settings":
			return http.StatusOK, strings.NewReader(fmt.Sprintf(
				`{"tickets": {"settings": {"index.uuid": "u", "index.number_of_shards": "1", "index.refresh_interval": %q}}}`, s.refreshInterval))
		case "_refresh":
			s.events = append(s.events, "refresh")
			return cmp.Or(s.refreshStatus, http.StatusOK), strings.NewReader("{}")
		}
		s.events = append(s.events, request.URL.Query().Get("preference"))
		page := "{}"
		if len(s.pages) > 0 {
			page, s.pages = s.pages[0], s.pages[1:]
		}
		if page == missingCopyPage {
			return http.StatusBadRequest, strings.NewReader(page)
		}
		return http.StatusOK, strings.NewReader(page)
	})
	index.ReportWait = func(time.Duration) { s.events = append(s.events, "wait") }
	return index.ReadHits(t.Context(), Mapping{}, Cursor{}, func(Mapping, []byte, Cursor) error { return nil })
}

func TestShardIsReadFromOneCopyBetweenRefreshes(t *testing.T) {
	index := scriptedIndex{pages: []string{formatPage("a", 1), formatPage("", 2), missingCopyPage, formatPage("b", 3)}}
	require.NoError(t, index.readHits(t))
	require.Equal(t, []string{"refresh", "_shards:0", "_shards:0|_only_nodes:a", "_shards:0|_only_nodes:a", "refresh", "_shards:0", "_shards:0|_only_nodes:b"}, index.events)
}

func TestUserWithoutPermissionWaitsForRefresh(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		for interval, expectedWait := range map[string]time.Duration{"30s": 35 * time.Second, "1m": 65 * time.Second} {
			index, startTime := scriptedIndex{refreshInterval: interval, refreshStatus: http.StatusForbidden}, time.Now()
			require.NoError(t, index.readHits(t))
			require.Equal(t, []string{"refresh", "wait", "_shards:0"}, index.events)
			require.Equal(t, expectedWait, time.Since(startTime))
		}
		for _, interval := range []string{"", "-1", "2m", "1d"} {
			index := scriptedIndex{refreshInterval: interval, refreshStatus: http.StatusForbidden}
			require.ErrorContains(t, index.readHits(t), "needs the permission indices:admin/refresh*")
		}
	})
}

func TestIndexWithADefaultSearchPipelineIsRefused(t *testing.T) {
	for pipeline, isRefused := range map[string]bool{"collapse": true, "_none": false} {
		index := newMockIndex(t, func(*http.Request) (int, io.Reader) {
			return http.StatusOK, strings.NewReader(`{"tickets": {"settings": {"index.number_of_shards": "1", "index.search.default_pipeline": "` + pipeline + `"}}}`)
		})
		_, err := index.readSettings(t.Context())
		require.Equal(t, isRefused, err != nil, "%s: %v", pipeline, err)
	}
}

func TestDenyFieldNeedsExactDocValues(t *testing.T) {
	for definition, expected := range map[string]string{
		`"type": "keyword"`: "", `"type": "long", "null_value": 0`: "", `"type": "keyword", "index": false, "doc_values": true`: "",
		`"type": "text"`: "type text", `"type": "wildcard"`: "type wildcard", `"type": "float"`: "type float", `"type": "constant_keyword"`: "type constant_keyword",
		`"type": "keyword", "doc_values": false`: "no doc values", `"type": "keyword", "normalizer": "lowercase"`: "normalizer",
		`"type": "keyword", "script": {}`: "is derived", `"type": "integer"`: "is nested", `"type": "alias", "path": "absent"`: "no field",
	} {
		index := newMockIndex(t, func(request *http.Request) (int, io.Reader) {
			return http.StatusOK, strings.NewReader(map[string]string{
				"*":           `{"tickets": {"mappings": {"acl.denied": {"mapping": {"denied": {` + definition + `}}}}}}`,
				"_field_caps": `{"fields": {"acl": {"` + map[bool]string{true: "nested", false: "object"}[expected == "is nested"] + `": {}}}}`,
			}[path.Base(request.URL.Path)])
		})
		_, err := index.resolveDenyPaths(t.Context(), Mapping{rules: []rule{newRule("acl.denied", fieldDeny)}})
		if expected == "" {
			require.NoError(t, err, definition)
		} else {
			require.ErrorContains(t, err, expected, definition)
		}
	}
}
