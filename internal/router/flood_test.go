package router

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
	"github.com/genswitch/genswitch/internal/router/shedding"
)

// floodFixture is a router on which the organization "flood" is backlogged, and every refusal counts as a flood.
type floodFixture struct {
	*fixture
	address      string
	clientConfig *tls.Config
	handledCount atomic.Int64
	hijacked     chan struct{}
}

func startFloodFixture(t *testing.T, usesTLS bool) *floodFixture {
	f := &floodFixture{hijacked: make(chan struct{}, 100), fixture: startFixture(t, &fakeNode{
		partitionCount: 1,
		onWrite:        func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil },
		onSearch: func(*fakeSearch) (*pb.SearchResponse, error) {
			return &pb.SearchResponse{Range: getRangeAmong(1, 1)}, nil
		},
	})}
	limiter := admission.NewLimiter(admission.Config{Refusal: "full", Capacity: admission.Usage{RequestCount: 100, ByteCount: 1 << 20}, OrgRequestCount: 2})
	for range 2 {
		_, err := limiter.Acquire(t.Context(), "flood", 0)
		require.NoError(t, err)
	}
	limiter.SetOrgRequestCount(1)
	policy := newFloodPolicy(limiter, f.server.authorizer, f.server.metrics)
	f.server.limiters[classQuery], f.server.flood, policy.ordinaryRefusals = limiter, policy, rate.NewLimiter(0, 0)

	config, clientConfig := createCertificate(t)
	if usesTLS {
		f.clientConfig = clientConfig
	} else {
		config.CertificateFile = ""
	}
	listener, err := openListener(config)
	require.NoError(t, err)
	policy.shedder, err = shedding.Start(listener, policy.refuseRequest)
	require.NoError(t, err)
	httpServer := &httptest.Server{Listener: policy.shedder, Config: &http.Server{
		ConnContext: attachSocket,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			f.handledCount.Add(1)
			f.server.ServeHTTP(writer, request)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateHijacked {
				f.hijacked <- struct{}{}
			}
		},
	}}
	httpServer.Start()
	t.Cleanup(httpServer.Close)
	f.address = listener.Addr().String()
	return f
}

type floodConnection struct {
	clientConnection
	t         *testing.T
	responses *bufio.Reader
}

func (f *floodFixture) openConnection() floodConnection {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	if f.clientConfig != nil {
		connection = tls.Client(connection, f.clientConfig)
	}
	f.t.Cleanup(func() { _ = connection.Close() })
	return floodConnection{connection.(clientConnection), f.t, bufio.NewReader(connection)}
}

func formatRawRequest(target, token, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\n%s: id-1\r\nContent-Length: %d\r\n\r\n%s", target, token, api.RequestIDHeader, len(body), body)
}

// expectResponses writes text, and returns the last response without its date.
func (c floodConnection) expectResponses(text string, statuses ...int) (lastResponse string) {
	c.t.Helper()
	if text != "" {
		_, err := io.WriteString(c, text)
		require.NoError(c.t, err)
	}
	for _, status := range statuses {
		response, err := http.ReadResponse(c.responses, nil)
		require.NoError(c.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		require.Equal(c.t, status, response.StatusCode, "%s", body)
		response.Header.Del("Date")
		lastResponse = fmt.Sprint(response.Header, string(body))
	}
	return lastResponse
}

func TestParkedConnectionRefusesOnlyTheFlood(t *testing.T) {
	const query = `{"query":"q","user":"u"}`
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("usesTLS=", usesTLS), func(t *testing.T) {
			f := startFloodFixture(t, usesTLS)
			flood := formatRawRequest("POST /v1/orgs/flood/search", f.token, query)
			revocation := formatRawRequest("PUT /v1/orgs/flood/documents/d/acl", f.token, `{"version":1}`)
			c := f.openConnection()
			ordinaryRefusal := c.expectResponses(flood, 429)
			<-f.hijacked
			for range 5 {
				require.Equal(t, ordinaryRefusal, c.expectResponses(flood, 429))
			}
			require.EqualValues(t, 1, f.handledCount.Load())

			parkConnection := func() {
				for previousCount := int64(0); previousCount != f.handledCount.Load(); c.expectResponses(flood, 429) {
					previousCount = f.handledCount.Load()
				}
			}
			for text, statuses := range map[string][]int{
				revocation:                 {200},
				flood + revocation + flood: {429, 200, 429},
				formatRawRequest("POST /v1/orgs/other/search", f.token, query):                             {200},
				formatRawRequest("POST /v1/orgs/flood/search", "invalid", query):                           {401},
				formatRawRequest("POST /v1/orgs/flood/search", f.token, revocation):                        {429},
				formatRawRequest("POST /v1/orgs/other/search", f.token, query+strings.Repeat(" ", 40_000)): {200},
			} {
				c.expectResponses(text, statuses...)
				parkConnection()
			}
			c.expectResponses(flood+revocation[:50], 429)
			c.expectResponses(revocation[50:], 200)

			for text, status := range map[string]int{flood: 429, revocation: 200} {
				for range 3 {
					parkConnection()
					c.expectResponses(text)
					require.NoError(t, c.CloseWrite())
					c.expectResponses("", status)
					_, err := c.responses.ReadByte()
					require.ErrorIs(t, err, io.EOF)
					c = f.openConnection()
					c.expectResponses(revocation, 200)
				}
			}
		})
	}
}

func TestHalfClosedSearchIsRefusedOnlyAfterABacklog(t *testing.T) {
	f := startFloodFixture(t, false)
	isRefused := func(org string, hasClosed bool) bool {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orgs/"+org+"/search", nil)
		request.Header.Set("Authorization", "Bearer "+f.token)
		request.Close = hasClosed
		return f.server.flood.refuseRequest(request, &shedding.PendingCounts{ByOrg: map[string]int64{}}) != nil
	}
	require.False(t, isRefused("other", true))
	require.True(t, isRefused("flood", false))
	require.True(t, isRefused("other", true))
	require.False(t, isRefused("other", false))
}

func TestUnauthenticatedSearchesCauseNoBacklog(t *testing.T) {
	f, pending := startFloodFixture(t, false), &shedding.PendingCounts{ByOrg: map[string]int64{}}
	for _, token := range []string{"invalid", "invalid", "invalid", f.token} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orgs/other/search", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		require.Nil(t, f.server.flood.refuseRequest(request, pending))
	}
}
