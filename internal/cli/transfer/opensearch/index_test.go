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

func TestDenyFieldAnalyzerIsResolvedByItsDefinition(t *testing.T) {
	for _, test := range []struct {
		analyzer, setting     string
		isRefused, isAnalyzed bool
	}{
		{analyzer: "standard", setting: `standard.tokenizer": "standard"`, isRefused: true},
		{analyzer: "standard", setting: `standard.type": "english"`, isRefused: true},
		{analyzer: "keyword", setting: `keyword.filter": ["lowercase"]`, isRefused: true},
		{analyzer: "keyword", setting: `keyword.type": "standard"`, isAnalyzed: true},
		{analyzer: "standard", setting: `standard_folding.type": "english"`, isAnalyzed: true},
		{setting: `default.type": "standard", "index.analysis.analyzer.default.max_token_length": "3"`, isRefused: true},
		{setting: `default.type": "standard", "index.analysis.analyzer.default.stopwords": "_english_"`, isAnalyzed: true},
		{setting: `default.type": "keyword"`},
	} {
		index := newMockIndex(t, func(request *http.Request) (int, io.Reader) {
			return http.StatusOK, strings.NewReader(map[string]string{
				"_settings":   `{"tickets": {"settings": {"index.number_of_shards": "1", "index.analysis.analyzer.` + test.setting + `}}}`,
				"*":           fmt.Sprintf(`{"tickets": {"mappings": {"blocked": {"mapping": {"blocked": {"type": "text", "analyzer": %q}}}}}}`, test.analyzer),
				"_field_caps": `{"fields": {"blocked": {"text": {}}}}`,
			}[path.Base(request.URL.Path)])
		})
		settings, err := index.readSettings(t.Context())
		require.NoError(t, err)
		mapping, err := index.resolveDenyPaths(t.Context(), Mapping{rules: []rule{{path: "blocked", field: fieldDeny}}}, settings)
		if test.isRefused {
			require.ErrorContains(t, err, "whose analyzer may derive other terms", test.setting)
		} else {
			require.NoError(t, err, test.setting)
			require.Equal(t, test.isAnalyzed, mapping.denyFields["blocked"].isAnalyzed, test.setting)
		}
	}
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

func TestDenyFieldWithDerivedValuesNeedsEachOfThem(t *testing.T) {
	resolveField := func(mappedPath, fieldType, parameter string) (denyField, error) {
		index := newMockIndex(t, func(request *http.Request) (int, io.Reader) {
			return http.StatusOK, strings.NewReader(map[string]string{
				"*":           fmt.Sprintf(`{"tickets": {"mappings": {%q: {"mapping": {"leaf": {"type": %q, %s}}}}}}`, mappedPath, fieldType, parameter),
				"_field_caps": fmt.Sprintf(`{"fields": {"denied.user": {%q: {}}}}`, fieldType),
				"_search":     formatPage("a", 1),
			}[path.Base(request.URL.Path)])
		})
		mapping, err := index.resolveDenyPaths(t.Context(), Mapping{rules: []rule{{path: "denied.user", field: fieldDeny}}}, indexSettings{})
		return mapping.denyFields["denied.user"], err
	}
	for parameter, derivesValues := range map[string]bool{`"normalizer": "lowercase"`: true, `"null_value": "ann"`: true, `"doc_values": false`: false} {
		field, err := resolveField("denied.user", "wildcard", parameter)
		require.NoError(t, err)
		require.Equal(t, derivesValues, field.needsEachValue, parameter)
		_, err = resolveField("denied", "flattened", parameter)
		require.Equal(t, derivesValues, err != nil, "%s: %v", parameter, err)
	}
}
