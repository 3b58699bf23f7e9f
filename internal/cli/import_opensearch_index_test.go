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
	putJSON(t, source.String()+"/denials", `{"mappings": {"_source": {"excludes": ["*excluded"]}, "properties": {
		"name": {"type": "keyword", "normalizer": "lowercase", "copy_to": "all"}, "all": {"type": "keyword"}, "alias": {"type": "alias", "path": "name"},
		"number": {"type": "long"}, "float": {"type": "float"}, "guest": {"type": "keyword", "null_value": "guest"}, "unused": {"type": "keyword"},
		"stored": {"type": "keyword", "index": false, "doc_values": false}, "rules": {"type": "nested"}, "flat": {"type": "flat_object"}}}}`)
	putJSON(t, source.String()+"/denials/_doc/1", `{"name": "Ann", "all": "bo", "number": ["17.0", 18.0], "float": 123456789, "guest": null, "stored": "cy",
		"dynamic": "di", "excluded": "ed", "rules": [{"user": "fay", "excluded": "gus"}], "flat": {"user": "hal"}}`)
	for path, expected := range map[string]string{
		"name": "Ann ann", "all": "bo Ann", "alias": "Ann ann", "number": "17.0 18 17", "float": "123456789 123456792", "guest": "guest", "stored": "cy",
		"dynamic.keyword": "di", "excluded.keyword": "ed", "rules.user": "fay", "flat.user": "hal",
	} {
		getCountByLine := startBulkRecorder(t)
		require.NotContains(t, importIndex(t, source.String(), "denials --field "+path+"=deny:user", exitSuccess), "no imported hit")
		require.Contains(t, strings.Join(slices.Collect(maps.Keys(getCountByLine())), "\n"), `"deny":["user:`+strings.ReplaceAll(expected, " ", `","user:`)+`"]`)
	}
	importIndex(t, source.String(), "denials --field unused=deny:user", exitSuccess)
	getCountByLine := startBulkRecorder(t)
	for _, path := range []string{"excluded", "rules.excluded"} {
		require.Contains(t, importIndex(t, source.String(), "denials --field "+path+"=deny:user", exitFailure), "_source omits its values")
	}
	require.Contains(t, importIndex(t, source.String(), "denials --field flat.usr=deny:user", exitFailure), `no field "flat.usr"`)
	for line := range getCountByLine() {
		require.NotContains(t, line, "everyone")
	}
}

func testDenialOrigins(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/_cluster/settings", `{"transient": {"search.allow_expensive_queries": false}}`)
	defer putJSON(t, source.String()+"/_cluster/settings", `{"transient": {"search.allow_expensive_queries": null}}`)
	putJSON(t, source.String()+"/origins", `{"mappings": {"_source": {"excludes": ["excluded"]}, "properties": {
		"first": {"type": "keyword", "copy_to": ["denied", "text", "mixed", "lowercase"]}, "absent": {"type": "keyword", "copy_to": ["denied", "text", "lowercase"]},
		"excluded": {"type": "keyword", "copy_to": "mixed"}, "denied": {"type": "keyword"}, "text": {"type": "text"}, "mixed": {"type": "keyword"},
		"lowercase": {"type": "keyword", "normalizer": "lowercase", "doc_values": false}, "double": {"type": "double"}, "alias": {"type": "alias", "path": "double"},
		"number": {"type": "long", "fields": {"keyword": {"type": "keyword"}}}, "rules": {"type": "nested", "properties": {"id": {"type": "long"}}}}}}`)
	putJSON(t, source.String()+"/origins/_doc/1", `{"first": "ann", "denied": null, "text": "bo", "excluded": "cy", "double": [17, 12345678, 12345678901234567],
		"number": [17.0, 12345678.0], "acl.denied": "di", "acl": {"denied": "ed"}, "rules": [{"user": "fay", "id": 7}, {"user": "gus"}, {"id": 8}]}`)
	for path, expected := range map[string]string{
		"denied": "ann", "text": "bo ann", "mixed": "ann cy", "alias": "17 12345678 12345678901234567", "number.keyword": "17 12345678 12345678.0 17.0",
		"acl.denied.keyword": "di ed", "rules.user.keyword": "fay gus", "rules.id": "7 8",
	} {
		t.Run(path, func(t *testing.T) {
			getCountByLine := startBulkRecorder(t)
			importIndex(t, source.String(), "origins --field first=- --field "+path+"=deny:user", exitSuccess)
			require.Contains(t, strings.Join(slices.Collect(maps.Keys(getCountByLine())), "\n"), `"deny":["user:`+strings.ReplaceAll(expected, " ", `","user:`)+`"]`)
		})
	}
	startBulkRecorder(t)
	require.Contains(t, importIndex(t, source.String(), "origins --field lowercase=deny:user", exitRefused), "0 values at lowercase for the deny list, expected 1")
}

func testRemovedCopy(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/copied", `{"mappings": {"properties": {"origin": {"type": "keyword", "copy_to": ["keyword", "text", "indexed"]},
		"keyword": {"type": "keyword"}, "text": {"type": "text"}, "indexed": {"type": "keyword", "doc_values": false}, "stored": {"type": "text", "index": false}}}}`)
	putJSON(t, source.String()+"/copied/_doc/1", `{"origin": "ann", "stored": "bo"}`)
	putJSON(t, source.String()+"/copied/_doc/2", `{"text": [], "indexed": null}`)
	putJSON(t, source.String()+"/copied/_mapping", `{"properties": {"origin": {"type": "keyword"}}}`)
	for path, expected := range map[string]string{"keyword": "ann", "stored": "bo"} {
		getCountByLine := startBulkRecorder(t)
		importIndex(t, source.String(), "copied --field "+path+"=deny:user", exitSuccess)
		require.Contains(t, strings.Join(slices.Collect(maps.Keys(getCountByLine())), "\n"), `"deny":["user:`+expected+`"]`)
	}
	for _, path := range []string{"text", "indexed"} {
		getCountByLine := startBulkRecorder(t)
		require.Contains(t, importIndex(t, source.String(), "copied --field "+path+"=deny:user", exitPartial), "restore that copy_to")
		require.Len(t, getCountByLine(), 1)
	}
}

func testComputedDenials(t *testing.T, source *url.URL) {
	putJSON(t, source.String()+"/computed", `{"mappings": {"derived": {"derived": {"type": "keyword", "script": {"source": "emit(doc['name'].value)"}}}, "properties": {
		"name": {"type": "keyword"}, "constant": {"type": "constant_keyword", "value": "bo"}, "stemmed": {"type": "text", "analyzer": "english"}}}}`)
	putJSON(t, source.String()+"/computed/_doc/1", `{"name": "ann", "capitalized": "Cy", "list": "di, ed"}`)
	for path, expected := range map[string]string{"derived": `"user:ann"`, "capitalized": `"user:Cy","user:cy"`, "list.keyword": `"user:di, ed"`} {
		getCountByLine := startBulkRecorder(t)
		importIndex(t, source.String(), "computed --field "+path+"=deny:user", exitSuccess)
		require.Contains(t, strings.Join(slices.Collect(maps.Keys(getCountByLine())), "\n"), `"deny":[`+expected+`]`)
	}
	require.Contains(t, importIndex(t, source.String(), "computed --field list=deny:user", exitRefused), "may deny several principals")
	putJSON(t, source.String()+"/stemmed", `{"settings": {"analysis.analyzer.default.type": "english"}, "mappings": {"properties": {"text": {"type": "text"}}}}`)
	for _, flags := range []string{"computed --field constant", "computed --field stemmed", "stemmed --field text"} {
		require.Contains(t, importIndex(t, source.String(), flags+"=deny:user", exitFailure), "the deny list cannot be read")
	}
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
