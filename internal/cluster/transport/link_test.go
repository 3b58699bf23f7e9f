package transport

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/pb"
)

const testProtocol = "test/1"

// dialTestLink connects to a server that passes frames to handle.
func dialTestLink(t *testing.T, keepaliveTimeout time.Duration, handle func(*Link, [][]byte) error) *Link {
	credentials := createTestCredentials(t)
	listener, err := Listen(":0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(credentials)
	server.RegisterLinkService(testProtocol, func(link *Link) {
		link.ReceiveFrames(func(messages [][]byte) error { return handle(link, messages) })
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	pool := NewPool(credentials)
	pool.keepaliveTimeout = keepaliveTimeout
	return pool.DialLink(t.Context(), listener.Addr().String(), testProtocol, nil)
}

func blockUntilLinkEnds(link *Link, _ [][]byte) error {
	<-link.GetContext().Done()
	return nil
}

func TestLinkKeepsTheOrderOfEachSenderWhileTheReceiverIsBlocked(t *testing.T) {
	const senderCount, messageCount = 4, 400
	buildMessage := func(sender, index int) *pb.RaftEntry {
		size := index * 101
		if index%100 == 99 {
			size = 2 * targetFrameBytes
		}
		return &pb.RaftEntry{Term: uint64(sender), Index: uint64(index), Data: bytes.Repeat([]byte{byte(index)}, size)}
	}
	allSent, received := make(chan struct{}), make(chan *pb.RaftEntry, senderCount*messageCount)
	link := dialTestLink(t, time.Hour, func(_ *Link, messages [][]byte) (err error) {
		for _, encoded := range messages {
			entry := &pb.RaftEntry{}
			err = errors.Join(err, entry.UnmarshalVT(encoded))
			received <- entry
		}
		<-allSent
		return err
	})
	link.QueueMessage(&pb.RaftEntry{})
	link.Flush()
	<-received
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for index := range messageCount {
				link.QueueMessage(buildMessage(sender, index))
				link.Flush()
			}
		})
	}
	senders.Wait()
	close(allSent)
	var nextIndexes [senderCount]int
	for range senderCount * messageCount {
		entry := <-received
		if !entry.EqualVT(buildMessage(int(entry.Term), nextIndexes[entry.Term])) {
			t.Fatalf("received message %d of sender %d, expected an intact message %d", entry.Index, entry.Term, nextIndexes[entry.Term])
		}
		nextIndexes[entry.Term]++
	}
}

func TestLinkRefusesMessagesBeyondItsQueue(t *testing.T) {
	link := dialTestLink(t, time.Hour, blockUntilLinkEnds)
	large := &pb.RaftEntry{Data: make([]byte, maxQueuedBytes/16)}
	for count := 0; link.QueueMessage(large); count++ {
		if link.Flush(); count > 32 {
			t.Fatalf("the link accepted %d messages of %d bytes, maxQueuedBytes=%d", count, len(large.Data), maxQueuedBytes)
		}
	}
}

func TestLinkEndsWhenKeepalivesAreNotAnswered(t *testing.T) {
	link := dialTestLink(t, time.Millisecond, blockUntilLinkEnds)
	link.QueueMessage(&pb.RaftEntry{})
	link.Flush()
	<-link.GetContext().Done()
	if cause := context.Cause(link.GetContext()); !strings.Contains(cause.Error(), "keepalive") {
		t.Fatalf("the link ended with %v, expected a keepalive timeout", cause)
	}
}

func TestAcceptedLinkAnswersKeepalives(t *testing.T) {
	link := dialTestLink(t, time.Hour, blockUntilLinkEnds)
	link.sendKeepalive()
	for link.readCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if err := context.Cause(link.GetContext()); err != nil {
		t.Fatal(err)
	}
}

func TestLinkRefusesAnotherClusterAndAnUnknownProtocol(t *testing.T) {
	ours, theirs := createTestCredentials(t), createTestCredentials(t)
	address := startEchoServer(t, ours)
	for _, credentials := range []*Credentials{
		mixCredentials(ours, theirs),
		mixCredentials(theirs, ours),
	} {
		if _, err := dialMultiplexed(t, credentials, address).Search(t.Context(), &pb.SearchRequest{Query: "x"}); err == nil {
			t.Error("a call with foreign credentials succeeded")
		}
	}
	<-NewPool(ours).DialLink(t.Context(), address, testProtocol, nil).GetContext().Done()
}
