package router

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// startStalledRequest returns once the router has admitted the request. It sends body, declares contentLength, and
// reads only the first line of the response.
func (f *fixture) startStalledRequest(target, body string, contentLength int) *bufio.Reader {
	f.t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n%s",
		target, f.token, contentLength, body)
	require.NoError(f.t, err)
	reader := bufio.NewReader(connection)
	if line, err := reader.ReadString('\n'); !strings.Contains(line, "00 ") {
		f.t.Fatalf("%s: response %q with error %v, expected 100 or 200", target, line, err)
	}
	return reader
}

func TestStalledTransfersLockNobodyOut(t *testing.T) {
	const line = `{"op":"put","org":"ORG","id":"d","version":1}` + "\n"
	large := &pb.Operation{Version: 1, Content: document.EncodeContent(nil, bytes.Repeat([]byte{'\n'}, 8<<20), nil)}
	for name, test := range map[string]struct {
		target, body         string
		count, contentLength int
	}{
		"puts":       {"PUT /v1/orgs/ORG/documents/d", "{", 12, 8 << 20},
		"large ACLs": {"PUT /v1/orgs/ORG/documents/d/acl", "{", 12, 16 << 20},
		"searches":   {"POST /v1/orgs/ORG/search", "{", 256, 1 << 20},
		"bulk":       {"POST /v1/bulk", strings.Repeat(line, 100), 2, 48 << 20},
		"downloads":  {"GET /v1/orgs/ORG/documents/d", "", 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, &fakeNode{
				onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil },
				onGetDocument: func(*pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
					return &pb.GetDocumentResponse{Document: large}, nil
				},
			})
			for i := range test.count {
				replacer := strings.NewReplacer("ORG", fmt.Sprint("slow", i%2))
				f.startStalledRequest(replacer.Replace(test.target), replacer.Replace(test.body), test.contentLength)
			}
			// A response cannot wait for bytes, so the transfers must be older than half of a query's longest wait.
			time.Sleep(100 * time.Millisecond)
			for target, body := range map[string]string{
				"PUT /v1/orgs/other/documents/d":     `{"version":1}`,
				"PUT /v1/orgs/other/documents/d/acl": `{"version":1}`,
				"PUT /v1/orgs/slow0/documents/d/acl": `{"version":1}`,
				"POST /v1/bulk":                      line,
				"GET /v1/orgs/other/documents/d":     "",
			} {
				if reply, text := f.sendRequest(target, strings.NewReader(body)); reply.StatusCode != 200 {
					t.Errorf("%s: %s", target, text)
				}
			}
		})
	}
}

func TestEvictedUploadGetsARefusal(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.server.limiters[classEdit].SetByteCapacity(1000)
	reader := f.startStalledRequest("PUT /v1/orgs/slow/documents/d", "{", 700)
	f.expectProblem("PUT /v1/orgs/other/documents/d", strings.NewReader(strings.Repeat(" ", 500)), 400, "invalid JSON")
	if text, _ := io.ReadAll(reader); !bytes.Contains(text, []byte("HTTP/1.1 429")) || !bytes.Contains(text, []byte("too slowly")) {
		t.Errorf("the evicted request got %q, expected 429", text)
	}
}

func TestCompareStopsDecodingAtItsLimit(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	f.expectProblem("POST /v1/compare", strings.NewReader(`{"queries":[`+strings.Repeat("{},", api.MaxComparedQueries+1)+"invalid"), 400, "limit of 10000")
	f.expectProblem("POST /v1/compare", strings.NewReader(`{"queries":[{"orgs":1}]}`), 400, `unknown field "queries.0.orgs"`)
}
