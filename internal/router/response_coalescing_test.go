package router

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestResponseAboveTheServersBufferLeavesInOnePacket(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	text, sockets := strings.Repeat("x", 10_000), make(chan *clientSocket, 1)
	server := &http.Server{ConnContext: attachSocket, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.NoError(t, newExchange(writer, request).writeResponse(response{body: text}))
		sockets <- request.Context().Value(socketKey{}).(*clientSocket)
	})}
	go func() { _ = server.Serve(clientListener{listener, plainFirstByte}) }()
	defer func() { require.NoError(t, server.Close()) }()
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	defer client.CloseIdleConnections()
	for responseCount := 1; responseCount <= 2; responseCount++ {
		reply, err := client.Get("http://" + listener.Addr().String())
		require.NoError(t, err)
		body, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, `"`+text+"\"\n", string(body))
		require.EqualValues(t, responseCount, (<-sockets).readTCPInfo().Data_segs_out)
	}
}
