package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/benchmarks/peers/opensearch"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/bench"
)

// startOpenSearch returns the URL of a new cluster, from the installation of .ci/install_tools.
func startOpenSearch(t *testing.T) *url.URL {
	prefix := os.Getenv("GENSWITCH_TEST_TOOLS")
	if prefix == "" {
		t.Skip("GENSWITCH_TEST_TOOLS names no installation")
	}
	ports, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Release()) })
	cpus, otherCPUs, err := bench.ReserveCores(1)
	require.NoError(t, err)
	cluster, err := opensearch.StartCluster(t.Context(), opensearch.ClusterConfig{
		Installation: opensearch.Installation(prefix), NodeCount: 1, CPUs: append(cpus, otherCPUs...), ProcessorCount: 2, HeapGiB: 1, BasePort: ports.BasePort,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	return &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", ports.BasePort)}
}

func putJSON(t *testing.T, target, body string) { sendJSON(t, http.MethodPut, target, body) }

func sendJSON(t *testing.T, method, target, body string) {
	request, err := http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	text, _ := io.ReadAll(response.Body)
	require.NoError(t, response.Body.Close())
	require.NotContains(t, string(text), `"error"`)
}

// startBulkRecorder accepts every line. The result returns how often each has arrived.
func startBulkRecorder(t *testing.T) func() map[string]int {
	var mutex sync.Mutex
	countByLine := map[string]int{}
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		var items []string
		for line := range strings.Lines(string(body)) {
			countByLine[strings.TrimSpace(line)]++
			items = append(items, `{"status": 200, "result": "applied"}`)
		}
		_, _ = fmt.Fprintf(writer, `{"cluster_id": "1", "history_id": "1", "items": [%s]}`, strings.Join(items, ","))
	})
	t.Chdir(t.TempDir())
	return func() map[string]int {
		mutex.Lock()
		defer mutex.Unlock()
		return countByLine
	}
}

func TestFileOfHitsIsMappedAndNeverPublicByDefault(t *testing.T) {
	getCountByLine := startBulkRecorder(t)
	code, _, errorOutput := runArguments(t, "import - --org acme --field subject=title --field misspelled=body",
		`{"_id": "17", "_source": {"subject": "VPN", "allow": ["everyone"]}}`)
	require.Equal(t, exitSuccess, code, errorOutput)
	require.Equal(t, map[string]int{`{"op":"put","org":"acme","id":"17","version":1,"title":"VPN","body":""}`: 1}, getCountByLine())
	for _, expected := range []string{`"allow" of 1 hits was not imported`, `a value at "misspelled"`, "1 documents have no allow list"} {
		require.Contains(t, errorOutput, expected)
	}
	code, _, errorOutput = runArguments(t, "import - --org acme", `{"took": 1, "hits": {}}`)
	require.Equal(t, exitRefused, code, errorOutput)
	require.Contains(t, errorOutput, ".hits.hits[]")
}

func TestMisspelledDenyPathRefusesFileOfHits(t *testing.T) {
	getCountByLine := startBulkRecorder(t)
	const hits = `{"_id": "1", "_source": {}}` + "\n" + `{"_id": "2", "_source": {"blocked": "bo"}}`
	require.NoError(t, os.WriteFile("hits.ndjson", []byte(hits), 0o600))
	pipe, writer, err := os.Pipe()
	require.NoError(t, errors.Join(err, writer.Close()))
	defer func() { require.NoError(t, pipe.Close()) }()
	for path, expected := range map[string]string{"hits.ndjson": `no hit has a value at "bloked"`, fmt.Sprint("/dev/fd/", pipe.Fd()): "save the hits to a file"} {
		_, _, errorOutput := runArguments(t, "import --org acme --allow everyone --field bloked=deny:user "+path, "")
		require.Contains(t, errorOutput, expected)
		require.Empty(t, getCountByLine())
	}
	code, _, errorOutput := runArguments(t, "import --org acme --allow everyone hits.ndjson --field blocked=deny:user", "")
	require.Equal(t, exitSuccess, code, errorOutput)
	require.Len(t, getCountByLine(), 2)
}

func TestArrayWithoutSelectorRefusesFileOfHits(t *testing.T) {
	getCountByLine := startBulkRecorder(t)
	const hits = `{"_id": "1", "_source": {"notes": {"text": "fraud", "internal": true}}}` + "\n" + `{"_id": "2", "_source": {"notes": [{"text": "hello"}]}}`
	require.NoError(t, os.WriteFile("hits.ndjson", []byte(hits), 0o600))
	code, _, errorOutput := runArguments(t, "import --org acme hits.ndjson --field notes.text=body", "")
	require.Equal(t, exitFailure, code, errorOutput)
	require.Contains(t, errorOutput, "line 2: notes is an array of objects")
	require.Empty(t, getCountByLine())
	code, _, errorOutput = runArguments(t, "import --org acme hits.ndjson --field notes[internal=false|null].text=body", "")
	require.Equal(t, exitSuccess, code, errorOutput)
	require.Equal(t, map[string]int{
		`{"op":"put","org":"acme","id":"1","version":1,"title":"","body":""}`: 1, `{"op":"put","org":"acme","id":"2","version":1,"title":"","body":"hello"}`: 1,
	}, getCountByLine())
}

func TestImportFromOpenSearch(t *testing.T) {
	source := startOpenSearch(t)
	for name, runTest := range map[string]func(*testing.T, *url.URL){
		"ResumesWhileTheIndexChanges": testResumeWhileIndexChanges, "KeepsIndexedDenials": testIndexedDenials,
		"ReadsShrunkIndex": testShrunkIndex, "RefreshesFirst": testUnrefreshedIndex, "FailsIfAliasMoves": testMovedAlias,
		"ReadsRawSources": testRawSources, "SelectsComments": testPrivateComments,
	} {
		t.Run(name, func(t *testing.T) { runTest(t, source) })
	}
}

func testResumeWhileIndexChanges(t *testing.T, source *url.URL) {
	const documentCount = 5000
	putJSON(t, source.String()+"/tickets-1", `{"settings": {"number_of_shards": 3, "number_of_replicas": 0}, "aliases": {"tickets": {}}}`)
	writeDocuments := func(step int) {
		var lines strings.Builder
		for id := 0; id < documentCount; id += step {
			fmt.Fprintf(&lines, `{"index": {"_id": "%d"}}`+"\n"+`{"body": "text %[1]d", "teams": [7], "blocked": "bo", "status": "open"}`+"\n", id)
		}
		putJSON(t, source.String()+"/tickets/_bulk?refresh=true", lines.String())
	}
	writeDocuments(1)

	var searchCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := 0
		if _, password, _ := request.BasicAuth(); password != "p@ss" {
			status = http.StatusUnauthorized
		} else if strings.HasSuffix(request.URL.Path, "/_search") {
			// The first shard takes three pages and the retry, so the import fails within the second.
			status = map[int64]int{2: http.StatusTooManyRequests, 6: http.StatusForbidden}[searchCount.Add(1)]
		}
		if status != 0 {
			writer.WriteHeader(status)
			return
		}
		httputil.NewSingleHostReverseProxy(source).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	getCountByLine := startBulkRecorder(t)
	t.Setenv(openSearchPasswordVariable, "p@ss")
	runImport := func(flags string, expectedCode int, expectedText string) {
		code, output, errorOutput := runArguments(t, "import --org acme --field teams=allow:group --from-opensearch http://reader@"+proxy.Listener.Addr().String()+flags, "")
		require.Equal(t, expectedCode, code, errorOutput)
		require.Contains(t, output+errorOutput, expectedText)
		require.NotContains(t, errorOutput, "p%40ss")
	}
	runImport(" --index absent", exitFailure, "index_not_found_exception")
	runImport(" --index tickets --field bloked=deny:user", exitFailure, `no field "bloked"`)
	require.Empty(t, getCountByLine())

	runImport(" --index tickets --field blocked.keyword=deny:user", exitFailure, "--resume")
	require.Less(t, len(getCountByLine()), documentCount)
	writeDocuments(100)
	runImport(" --index tickets --field blocked.keyword=deny:user --resume", exitSuccess, `"status" of 50`)
	lineCount := 0
	for id := range documentCount {
		count := getCountByLine()[fmt.Sprintf(`{"op":"put","org":"acme","id":"%d","version":1,"acl":{"version":1,"allow":["group:7"],"deny":["user:bo"]},"title":"","body":"text %[1]d"}`, id)]
		require.Positive(t, count, "document %d", id)
		lineCount += count
	}
	require.LessOrEqual(t, lineCount, documentCount+documentCount/100)
}
