package cli

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func importIndex(t *testing.T, sourceURL, flags string, expectedCode int) (errorOutput string) {
	code, _, errorOutput := runArguments(t, "import --org acme --allow everyone --from-opensearch "+sourceURL+" --index "+flags, "")
	require.Equal(t, expectedCode, code, "%s: %s", flags, errorOutput)
	return errorOutput
}

// startSearchProxy calls beforeSearch with the number of each search, from 1, and answers 403 if that returns false.
func startSearchProxy(t *testing.T, source *url.URL, beforeSearch func(number int64) (isAllowed bool)) string {
	var searchCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/_search") && !beforeSearch(searchCount.Add(1)) {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		httputil.NewSingleHostReverseProxy(source).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func putEmptyDocuments(t *testing.T, indexURL string, documentCount int) {
	var lines strings.Builder
	for id := range documentCount {
		fmt.Fprintf(&lines, `{"index": {"_id": "%d"}}`+"\n{}\n", id)
	}
	putJSON(t, indexURL+"/_bulk?refresh=true", lines.String())
}

func testIndexedDenials(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/_cluster/settings", `{"transient": {"search.allow_expensive_queries": false}}`)
	defer putJSON(t, source.String()+"/_cluster/settings", `{"transient": {"search.allow_expensive_queries": null}}`)
	putJSON(t, source.String()+"/denials", `{"mappings": {"_source": {"excludes": ["excluded"]},
		"derived": {"derived": {"type": "keyword", "script": {"source": "emit(doc['name'].value)"}}}, "properties": {
		"name": {"type": "keyword", "copy_to": ["all", "unstored", "text"]}, "all": {"type": "keyword"}, "alias": {"type": "alias", "path": "name"},
		"number": {"type": "long"}, "guest": {"type": "keyword", "null_value": "guest"}, "unused": {"type": "keyword"}, "late": {"type": "text"},
		"unstored": {"type": "keyword", "doc_values": false}, "text": {"type": "text"}, "lowercase": {"type": "keyword", "normalizer": "lowercase"},
		"float": {"type": "float"}, "constant": {"type": "constant_keyword", "value": "bo"}, "rules": {"type": "nested"}, "flat": {"type": "flat_object"}}}}`)
	putJSON(t, source.String()+"/denials/_doc/1", `{"name": "Ann", "all": "bo", "number": ["17.0", 18.0, 12345678901234567], "guest": null, "late": "cy",
		"unstored": "bo", "text": "bo", "dynamic": "di", "excluded": "ed", "rules": [{"user": "fay"}], "flat": {"user": "hal"}, "acl": [{"denied": "ida"}, {"denied": "jo"}]}`)
	// The document keeps the values of the removed copy_to, and gets none for the added multi-field.
	putJSON(t, source.String()+"/denials/_mapping", `{"properties": {"name": {"type": "keyword"}, "late": {"type": "text", "fields": {"keyword": {"type": "keyword"}}}}}`)
	for path, expected := range map[string]string{
		"name": "Ann", "all": "bo Ann", "alias": "Ann", "number": "17.0 18 12345678901234567 17", "guest": "guest", "late.keyword": "cy",
		"dynamic.keyword": "di", "excluded.keyword": "ed", "acl.denied.keyword": "ida jo",
	} {
		getCountByLine := startBulkRecorder(t)
		require.NotContains(t, importIndex(t, source.String(), "denials --field "+path+"=deny:user", exitSuccess), "no imported hit")
		require.Contains(t, strings.Join(slices.Collect(maps.Keys(getCountByLine())), "\n"), `"deny":["user:`+strings.ReplaceAll(expected, " ", `","user:`)+`"]`)
	}
	importIndex(t, source.String(), "denials --field unused=deny:user", exitSuccess)
	getCountByLine := startBulkRecorder(t)
	for _, path := range []string{"unstored", "text", "dynamic", "lowercase", "float", "constant", "derived", "rules.user.keyword", "flat", "flat.user", "acl"} {
		require.Contains(t, importIndex(t, source.String(), "denials --field "+path+"=deny:user", exitFailure), "deny list", path)
	}
	for line := range getCountByLine() {
		require.NotContains(t, line, "everyone")
	}
}

func testPrivateComments(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/commented/_doc/1", `{"comments": [{"text": "hello", "public": true}, {"text": "fraud", "public": false}]}`)
	getCountByLine := startBulkRecorder(t)
	require.Contains(t, importIndex(t, source.String(), "commented --field comments.text=body", exitFailure), "comments[MEMBER=VALUE].text")
	require.NotContains(t, importIndex(t, source.String(), "commented --field comments[public=true].text=body", exitSuccess), "Warning")
	require.Equal(t, map[string]int{`{"op":"put","org":"acme","id":"1","version":1,"acl":{"version":1,"allow":["everyone"]},"title":"","body":"hello"}`: 1}, getCountByLine())
}

func testRawSources(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/raw", `{"mappings": {"properties": {"denied": {"type": "text", "fields": {"keyword": {"type": "keyword"}}}}}}`)
	formats := []string{"%s // migrated", "%s\n", "\ufeff%s", "%s /* migrated */", "%s"}
	for id, format := range formats {
		putJSON(t, fmt.Sprint(source, "/raw/_doc/", id), fmt.Sprintf(format, fmt.Sprintf(`{"body": "http://a 😀", "denied": ["u%d", 12345678901234567891]}`, id)))
	}
	getCountByLine := startBulkRecorder(t)
	importIndex(t, source.String(), "raw --field denied.keyword=deny:user", exitSuccess)
	for id := range formats {
		require.Contains(t, getCountByLine(), fmt.Sprintf(`{"op":"put","org":"acme","id":"%d","version":1,`+
			`"acl":{"version":1,"allow":["everyone"],"deny":["user:u%[1]d","user:12345678901234567891"]},"title":"","body":"http://a 😀"}`, id))
	}
}

func testShrunkIndex(t *testing.T, source *url.URL) {
	const documentCount = 40
	putJSON(t, source.String()+"/wide", `{"settings": {"number_of_shards": 4, "number_of_replicas": 0}}`)
	putEmptyDocuments(t, source.String()+"/wide", documentCount)
	putJSON(t, source.String()+"/wide/_block/write", "")
	// A page is smaller than the four hits of one sequence number.
	putJSON(t, source.String()+"/wide/_shrink/shrunk", `{"settings": {"number_of_shards": 1, "max_result_window": 3}}`)
	sendJSON(t, http.MethodGet, source.String()+"/_cluster/health/shrunk?wait_for_active_shards=1", "")
	getCountByLine, proxyURL := startBulkRecorder(t), startSearchProxy(t, source, func(number int64) bool { return number != 3 })
	importIndex(t, proxyURL, "shrunk", exitFailure)
	importIndex(t, proxyURL, "shrunk --resume", exitSuccess)
	require.Equal(t, slices.Repeat([]int{1}, documentCount), slices.Collect(maps.Values(getCountByLine())))
}

func testUnrefreshedIndex(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/unrefreshed", `{"settings": {"refresh_interval": -1}}`)
	putJSON(t, source.String()+"/unrefreshed/_doc/1", `{/* A template's comment */ "body": "text"}`)
	getCountByLine := startBulkRecorder(t)
	importIndex(t, source.String(), "unrefreshed", exitSuccess)
	require.Len(t, getCountByLine(), 1)
}

func testMovedAlias(t *testing.T, source *url.URL) {
	// The second page is empty after a move to the smaller index, and not after one to the larger.
	for _, documentCount := range []int{1, 4, 9} {
		putEmptyDocuments(t, fmt.Sprint(source, "/size-", documentCount), documentCount)
	}
	for _, target := range []string{"size-1", "size-9"} {
		putJSON(t, source.String()+"/size-4/_alias/to-"+target, "")
		getCountByLine := startBulkRecorder(t)
		proxyURL := startSearchProxy(t, source, func(number int64) bool {
			if number == 2 {
				sendJSON(t, http.MethodPost, source.String()+"/_aliases",
					fmt.Sprintf(`{"actions": [{"remove": {"index": "size-4", "alias": "to-%s"}}, {"add": {"index": "%[1]s", "alias": "to-%[1]s"}}]}`, target))
			}
			return true
		})
		require.Contains(t, importIndex(t, proxyURL, "to-"+target, exitFailure), `was replaced by the index "`+target)
		require.Len(t, getCountByLine(), 4)
	}
}
