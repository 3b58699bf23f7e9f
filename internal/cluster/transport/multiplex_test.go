package transport

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// blockingServer also has a method that reports its start and then the end of its context.
type blockingServer struct {
	echoServer
	events chan error
}

func (s blockingServer) Score(ctx context.Context, _ *pb.ScoreRequest) (*pb.ScoreResponse, error) {
	s.events <- nil
	<-ctx.Done()
	s.events <- ctx.Err()
	return nil, ctx.Err()
}

// startBlockingServer refuses the query "refuse" in an interceptor.
func startBlockingServer(t testing.TB, credentials *Credentials, address string) (*Server, string, chan error) {
	listener, err := Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(credentials, func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if search, _ := request.(*pb.SearchRequest); search.GetQuery() == "refuse" {
			return nil, &apierror.Error{Code: apierror.NotLeader, Detail: "refused", LeaderNodeID: 7}
		}
		return handler(ctx, request)
	})
	events := make(chan error, 2)
	pb.RegisterQueryServer(server, blockingServer{events: events})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server, listener.Addr().String(), events
}

func dialMultiplexed(t testing.TB, credentials *Credentials, address string) pb.QueryClient {
	pool := NewPool(credentials)
	t.Cleanup(pool.Close)
	connection, err := pool.DialMultiplexed(Target{Address: address}, InteractiveTraffic)
	if err != nil {
		t.Fatal(err)
	}
	return pb.NewQueryClient(connection)
}

func TestMultiplexedCallsGetTheirOwnReplies(t *testing.T) {
	credentials := createTestCredentials(t)
	_, address, _ := startBlockingServer(t, credentials, ":0")
	client := dialMultiplexed(t, credentials, address)
	var callers sync.WaitGroup
	for caller := range 40 {
		callers.Go(func() {
			for i := range 20 {
				query := fmt.Sprint(caller, " ", i, strings.Repeat("x", i%3*i*maxMultiplexedRequestBytes/30))
				if reply, err := client.Search(t.Context(), &pb.SearchRequest{Query: query}); err != nil || reply.GenerationName != query {
					t.Errorf("reply is %.20q (error %v), expected %.20q", reply.GetGenerationName(), err, query)
				}
			}
		})
	}
	_, err := client.Search(t.Context(), &pb.SearchRequest{Query: "refuse"})
	if expected := (apierror.Error{Code: apierror.NotLeader, Detail: "refused", LeaderNodeID: 7}); err == nil || !reflect.DeepEqual(*apierror.Convert(err), expected) {
		t.Errorf("error is %v, expected %v", err, expected)
	}
	if _, err := client.Search(t.Context(), &pb.SearchRequest{}); !apierror.HasCode(err, apierror.Unavailable) {
		t.Errorf("error after a panic is %v, expected unavailable", err)
	}
	callers.Wait()
}

func TestMultiplexedCallEndsWithItsContextOrItsServer(t *testing.T) {
	credentials := createTestCredentials(t)
	server, address, events := startBlockingServer(t, credentials, ":0")
	client := dialMultiplexed(t, credentials, address)
	ctx, cancel := context.WithCancel(t.Context())
	for _, interrupt := range []func(){cancel, server.Stop} {
		results := make(chan error)
		go func() {
			_, err := client.Score(ctx, &pb.ScoreRequest{})
			results <- err
		}()
		if err := <-events; err != nil {
			t.Fatal(err)
		}
		interrupt()
		if err, handlerErr := <-results, <-events; !apierror.HasCode(err, apierror.Unavailable) || !errors.Is(handlerErr, context.Canceled) {
			t.Fatalf("the call ended with %v and its handler with %v", err, handlerErr)
		}
		ctx = t.Context()
	}
	startBlockingServer(t, credentials, address)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := client.Search(ctx, &pb.SearchRequest{Query: "x"}); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("no call succeeded after a restart: %v", err)
		}
	}
}
