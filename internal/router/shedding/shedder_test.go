package shedding

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// countingStream reports its writes.
type countingStream struct {
	*Socket
	onWrite func()
}

func (s countingStream) Write(data []byte) (int, error) {
	s.onWrite()
	return s.Socket.Write(data)
}

func TestRevocationOvertakesTheRefusalsOfEarlierRequests(t *testing.T) {
	const searchCount = 3 * eventsPerPoll / 2
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	var clients []net.Conn
	var parked []*parkedConnection
	refusalCount, earlierRefusalCounts := 0, make(chan int, 1)
	for range searchCount + 2 {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer func() { _ = client.Close() }()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		socket := &Socket{TCPConnection: accepted.(TCPConnection)}
		require.NoError(t, socket.detachDescriptor())
		clients, parked = append(clients, client), append(parked, &parkedConnection{stream: countingStream{socket, func() { refusalCount++ }}, socket: socket})
	}
	// The first request blocks the poll until all others have arrived.
	isBlocked, hasArrived := make(chan struct{}), make(chan struct{})
	waitForRequests := sync.OnceFunc(func() {
		close(isBlocked)
		<-hasArrived
	})
	idle, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s, err := Start(idle, func(request *http.Request, _ *PendingCounts) []byte {
		if waitForRequests(); request.Method == http.MethodDelete {
			earlierRefusalCounts <- refusalCount
			return nil
		}
		return []byte("HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n")
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	sendRequest := func(index int, method string) {
		_, err := io.WriteString(clients[index], method+" / HTTP/1.1\r\nHost: router\r\n\r\n")
		require.NoError(t, err)
		s.parked <- parked[index]
	}
	sendRequest(0, http.MethodGet)
	<-isBlocked
	for index := range searchCount {
		sendRequest(index+1, http.MethodGet)
	}
	sendRequest(searchCount+1, http.MethodDelete)
	close(hasArrived)

	require.LessOrEqual(t, <-earlierRefusalCounts, 1+refusalsPerPoll)
	resumed, err := s.Accept()
	require.NoError(t, err)
	defer func() { _ = resumed.Close() }()
	request, err := http.ReadRequest(bufio.NewReader(resumed))
	require.NoError(t, err)
	require.Equal(t, http.MethodDelete, request.Method)
	for _, client := range clients[:searchCount+1] {
		response, err := http.ReadResponse(bufio.NewReader(client), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	}
}
