package router

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

type clientConnection interface {
	net.Conn
	CloseWrite() error
}

// runWithEachListener serves handler as Run does, with and without TLS.
func runWithEachListener(t *testing.T, handler http.HandlerFunc, test func(t *testing.T, connect func() clientConnection)) {
	for name, tlsVersion := range map[string]uint16{"plain": 0, "TLS 1.2": tls.VersionTLS12, "TLS 1.3": tls.VersionTLS13} {
		t.Run(name, func(t *testing.T) {
			config, clientConfig := createCertificate(t)
			if clientConfig.MaxVersion = tlsVersion; tlsVersion == 0 {
				config.CertificateFile = ""
			}
			listener, err := openListener(config)
			require.NoError(t, err)
			httpServer := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ConnContext: attachSocket}}
			httpServer.Start()
			defer httpServer.Close()
			test(t, func() clientConnection {
				connection, err := net.Dial("tcp", listener.Addr().String())
				require.NoError(t, err)
				if t.Cleanup(func() { _ = connection.Close() }); tlsVersion != 0 {
					return tls.Client(connection, clientConfig)
				}
				return connection.(clientConnection)
			})
		})
	}
}

func TestHalfClosedClientGetsReadsAndSingleWrites(t *testing.T) {
	f := startFixture(t, &fakeNode{
		onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil },
		onSearch: func(*fakeSearch) (*pb.SearchResponse, error) {
			return &pb.SearchResponse{Range: getPartitionRange(partitionCount)}, nil
		},
	})
	serveAfterFIN := func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		<-request.Context().Done()
		f.server.ServeHTTP(writer, request)
	}
	runWithEachListener(t, serveAfterFIN, func(t *testing.T, connect func() clientConnection) {
		for _, c := range []struct {
			requestLine, body string
			status            int
			expected          string
		}{
			{"PUT /v1/orgs/o/documents/d HTTP/1.0", `{"version":1}`, 200, "applied"},
			{"PUT /v1/orgs/o/documents/d/acl HTTP/1.1", `{"version":1}`, 200, "applied"},
			{"POST /v1/orgs/o/search HTTP/1.0", `{"query":"q","user":"u"}`, 200, "hits"},
			{"GET /v1/cluster HTTP/1.1", "", 200, `"healthy":true`},
			{"POST /v1/generations/g2/cutover HTTP/1.1", "", 503, "closed its side of the connection"},
		} {
			// Only a survey that a loaded machine has made the node miss is repeated.
			var text []byte
			for attempt := 0; attempt == 0 || attempt < 30 && c.expected == `"healthy":true` && !bytes.Contains(text, []byte(c.expected)); attempt++ {
				connection := connect()
				_, err := fmt.Fprintf(connection, "%s\r\nHost: h\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
					c.requestLine, f.token, len(c.body), c.body)
				require.NoError(t, err)
				require.NoError(t, connection.CloseWrite())
				reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
				require.NoError(t, err)
				text, err = io.ReadAll(reply.Body)
				require.NoError(t, err)
				require.NoError(t, reply.Body.Close())
				require.Equal(t, c.status, reply.StatusCode, "%s", text)
			}
			require.Contains(t, string(text), c.expected, c.requestLine)
		}
	})
}

func TestDisconnectCancelsRequest(t *testing.T) {
	isCanceled := make(chan bool, 1)
	waitForCancellation := func(_ http.ResponseWriter, request *http.Request) {
		ctx, cancel := watchForDisconnect(request.Context())
		defer cancel()
		isCanceled <- !ctxtime.TrySleep(ctx, time.Minute)
	}
	runWithEachListener(t, waitForCancellation, func(t *testing.T, connect func() clientConnection) {
		connection := connect()
		_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.True(t, <-isCanceled)
	})
}

// identityServer answers for the node of a fixture.
type identityServer struct{ pb.UnimplementedNodeServer }

func (s identityServer) DescribeNode(ctx context.Context, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	if !request.AllGroups {
		return s.UnimplementedNodeServer.DescribeNode(ctx, request)
	}
	return &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: 1}}, nil
}
