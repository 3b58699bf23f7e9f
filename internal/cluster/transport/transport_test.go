package transport

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// echoServer returns the query as a generation name, refuses an invalid one, and panics on an empty one.
type echoServer struct{ pb.UnimplementedQueryServer }

func (echoServer) Search(_ context.Context, request *pb.SearchRequest) (*pb.SearchResponse, error) {
	if request.Query == "" {
		panic("empty query")
	}
	if !utf8.ValidString(request.Query) {
		return nil, apierror.New(apierror.InvalidRequest, "%s is not UTF-8", request.Query)
	}
	return &pb.SearchResponse{GenerationName: request.Query}, nil
}

func createTestCredentials(t testing.TB) *Credentials {
	directory := t.TempDir()
	if err := CreateCredentials(directory); err != nil {
		t.Fatal(err)
	}
	credentials, err := LoadCredentials(directory)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

func startEchoServer(t *testing.T, credentials *Credentials) string {
	listener, err := Listen(":0")
	if err != nil {
		t.Fatal(err)
	}
	if address := listener.Addr().(*net.TCPAddr); !address.IP.IsLoopback() {
		t.Fatalf("listening on %s, expected loopback", address)
	}
	server := NewServer(credentials)
	pb.RegisterQueryServer(server, echoServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func callEcho(t *testing.T, credentials *Credentials, address, query string) (string, error) {
	pool := NewPool(credentials)
	defer pool.Close()
	response, err := Call(t.Context(), pool, Target{Address: address}, time.Minute, pb.NewQueryClient,
		func(ctx context.Context, client pb.QueryClient) (*pb.SearchResponse, error) {
			return client.Search(ctx, &pb.SearchRequest{Query: query})
		})
	return response.GetGenerationName(), err
}

func TestCredentialsArePrivateAndNeverOverwritten(t *testing.T) {
	directory := t.TempDir()
	if err := CreateCredentials(directory); err != nil {
		t.Fatal(err)
	}
	if err := CreateCredentials(directory); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("error is %v, expected fs.ErrExist", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) != 4 {
		t.Fatalf("found %d files (error %v), expected 4", len(entries), err)
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is %v (error %v), expected mode 0600", entry.Name(), info, err)
		}
	}
}

func TestDerivedSecretDependsOnClusterAndPurpose(t *testing.T) {
	first, second := createTestCredentials(t), createTestCredentials(t)
	if secret := first.DeriveSecret("a"); bytes.Equal(secret, first.DeriveSecret("b")) || bytes.Equal(secret, second.DeriveSecret("a")) {
		t.Fatal("two secrets are equal")
	}
}

func TestLargeMessageByHostName(t *testing.T) {
	credentials := createTestCredentials(t)
	address := strings.Replace(startEchoServer(t, credentials), "127.0.0.1", "localhost", 1)
	query := strings.Repeat("x", 32<<20)
	if reply, err := callEcho(t, credentials, address, query); err != nil || reply != query {
		t.Fatalf("reply has %d bytes (error %v), expected %d", len(reply), err, len(query))
	}
}

func TestBothSidesRefuseAnotherCluster(t *testing.T) {
	ours, theirs := createTestCredentials(t), createTestCredentials(t)
	address := startEchoServer(t, ours)
	for name, credentials := range map[string]*Credentials{
		"foreign client certificate": mixCredentials(ours, theirs),
		"foreign server certificate": mixCredentials(theirs, ours),
	} {
		if _, err := callEcho(t, credentials, address, "x"); err == nil {
			t.Errorf("%s: the call succeeded", name)
		}
	}
}

func TestHandlerPanicFailsOnlyItsRequest(t *testing.T) {
	credentials := createTestCredentials(t)
	address := startEchoServer(t, credentials)
	if _, err := callEcho(t, credentials, address, ""); !apierror.HasCode(err, apierror.Unavailable) {
		t.Fatalf("error is %v, expected unavailable", err)
	}
	if _, err := callEcho(t, credentials, address, "x"); err != nil {
		t.Fatal(err)
	}
}

// gRPC drops the details of a status whose message is not UTF-8.
func TestErrorKeepsItsCodeWithAnyDetail(t *testing.T) {
	credentials := createTestCredentials(t)
	if _, err := callEcho(t, credentials, startEchoServer(t, credentials), "\xff"); !apierror.HasCode(err, apierror.InvalidRequest) {
		t.Fatalf("error is %v, expected invalid_request", err)
	}
}

// mixCredentials trusts the authorities of trusting, and presents the certificate of presenting.
func mixCredentials(trusting, presenting *Credentials) *Credentials {
	mixed := &Credentials{}
	mixed.certificates.Store(&certificateSet{authorities: trusting.certificates.Load().authorities, certificate: presenting.certificates.Load().certificate})
	return mixed
}
