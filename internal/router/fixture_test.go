package router

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const (
	// splitOrg spans all partitions of a fixture. Any other organization is in one.
	splitOrg       = "split"
	partitionCount = 3
)

// fakeNode is a data node whose replies a test scripts. It runs one call at a time.
type fakeNode struct {
	pb.UnimplementedDataServer
	pb.UnimplementedQueryServer
	pb.UnimplementedControlServer

	// partitionCount, if not 0, replaces the constant.
	partitionCount uint32

	mutex             sync.Mutex
	fetchedCount      int
	onWrite           func(*pb.WriteRequest) (*pb.WriteResponse, error)
	onAppend          func(*pb.AppendRequest) (*pb.AppendResponse, error)
	onGetDocument     func(*pb.GetDocumentRequest) (*pb.GetDocumentResponse, error)
	onGetACL          func(*pb.GetACLRequest) (*pb.GetACLResponse, error)
	onSearch          func(*fakeSearch) (*pb.SearchResponse, error)
	onStatistics      func(*fakeSearch) (*pb.PartitionStatistics, error)
	onRead            func(*pb.PartitionRead) (timestamp uint64)
	onResolveUser     func(*pb.ResolveUserRequest) (*pb.ResolveUserResponse, error)
	onReadChanges     func(*pb.ReadChangesRequest) (*pb.ReadChangesResponse, error)
	onReadRevocations func(*pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error)
	onGetRevision     func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error)
	onCutover         func(*pb.CutoverRequest) (*pb.CutoverResponse, error)
}

func runScript[Request, Reply any](n *fakeNode, script *func(Request) (Reply, error), request Request) (Reply, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return (*script)(request)
}

func (n *fakeNode) Write(_ context.Context, r *pb.WriteRequest) (*pb.WriteResponse, error) {
	return runScript(n, &n.onWrite, r)
}

func (n *fakeNode) Append(_ context.Context, r *pb.AppendRequest) (*pb.AppendResponse, error) {
	if n.onAppend == nil {
		return &pb.AppendResponse{}, nil
	}
	return runScript(n, &n.onAppend, r)
}

func (n *fakeNode) GetDocument(_ context.Context, r *pb.GetDocumentRequest) (*pb.GetDocumentResponse, error) {
	return runScript(n, &n.onGetDocument, r)
}

func (*fakeNode) GetRegister(context.Context, *pb.GetRegisterRequest) (*pb.RegisterStatus, error) {
	return &pb.RegisterStatus{}, nil
}

func (n *fakeNode) GetACL(_ context.Context, r *pb.GetACLRequest) (*pb.GetACLResponse, error) {
	if n.onGetACL == nil {
		return &pb.GetACLResponse{Acl: &pb.ACL{Version: 1, Allow: []string{"user:stored"}}}, nil
	}
	return runScript(n, &n.onGetACL, r)
}

func (n *fakeNode) ResolveUser(_ context.Context, r *pb.ResolveUserRequest) (*pb.ResolveUserResponse, error) {
	return runScript(n, &n.onResolveUser, r)
}

func (n *fakeNode) ReadChanges(_ context.Context, r *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	return runScript(n, &n.onReadChanges, r)
}

func (n *fakeNode) ReadRevocations(_ context.Context, r *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
	return runScript(n, &n.onReadRevocations, r)
}

func (n *fakeNode) Cutover(_ context.Context, r *pb.CutoverRequest) (*pb.CutoverResponse, error) {
	return runScript(n, &n.onCutover, r)
}

func (n *fakeNode) GetRevision(_ context.Context, r *pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
	if n.onGetRevision == nil {
		return &pb.GetRevisionResponse{}, nil
	}
	return runScript(n, &n.onGetRevision, r)
}

// runLocked orders a test's access to the state of its scripts with the calls of the node.
func (n *fakeNode) runLocked(access func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	access()
}

func getPartitionRange(id uint32) *pb.KeyRange { return getRangeAmong(id, partitionCount) }

func getRangeAmong(id, partitionCount uint32) *pb.KeyRange {
	keys, orgHash := keyspace.FullRange, keyspace.HashName(splitOrg)
	width := math.MaxUint64 / uint64(partitionCount)
	if id > 1 {
		keys.First = keyspace.Key{OrgHash: orgHash, DocumentHash: uint64(id-1) * width}
	}
	if id < partitionCount {
		keys.Last = keyspace.Key{OrgHash: orgHash, DocumentHash: uint64(id)*width - 1}
	}
	return keys.Encode()
}

// fixture is a router in front of one fakeNode, whose map names generation 1 as active.
type fixture struct {
	t      *testing.T
	server *server
	url    string
	token  string
	client *client.Client
}

func startFixture(t *testing.T, node *fakeNode, generations ...*pb.Generation) *fixture {
	directory := t.TempDir()
	require.NoError(t, transport.CreateCredentials(directory))
	credentials, err := transport.LoadCredentials(directory)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	nodeServer := transport.NewServer(credentials)
	pb.RegisterDataServer(nodeServer, node)
	pb.RegisterQueryServer(nodeServer, node)
	pb.RegisterControlServer(nodeServer, node)
	pb.RegisterNodeServer(nodeServer, identityServer{})
	go func() { _ = nodeServer.Serve(listener) }()
	t.Cleanup(nodeServer.Stop)

	placement := &pb.Placement{NodeIds: []uint64{1}}
	configuration := &pb.Configuration{Route: &pb.Route{ActiveGenerationId: 1}, Generations: generations}
	encoded := &pb.ClusterMap{Version: 1, Nodes: []*pb.NodeInfo{{Id: 1, Address: listener.Addr().String()}},
		Control: placement, Configuration: configuration, DeliveredConfiguration: configuration}
	for id, count := uint32(1), cmp.Or(node.partitionCount, partitionCount); id <= count; id++ {
		encoded.Partitions = append(encoded.Partitions, &pb.PartitionInfo{Id: id, Range: getRangeAmong(id, count), Placement: placement})
	}
	f := startRouter(t, Config{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, f.server.watcher.OfferMap(encoded))
	return f
}

func startRouter(t *testing.T, config Config) *fixture {
	f := &fixture{t: t, token: config.Credentials.AdminToken, server: newServer(config)}
	t.Cleanup(f.server.close)
	httpServer := httptest.NewServer(f.server)
	t.Cleanup(httpServer.Close)
	f.url = httpServer.URL
	f.client = client.New([]string{f.url}, f.token, client.WithoutRetries())
	t.Cleanup(f.client.Close)
	return f
}

// sendRequest sends "METHOD /path" and returns the response with its body.
func (f *fixture) sendRequest(target string, body io.Reader) (*http.Response, string) {
	f.t.Helper()
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, body)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.token)
	reply, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer func() { _ = reply.Body.Close() }()
	text, err := io.ReadAll(reply.Body)
	require.NoError(f.t, err)
	if reply.Header.Get("Cache-Control") != "no-store" {
		f.t.Errorf("%.80s: Cache-Control is %q", target, reply.Header.Get("Cache-Control"))
	}
	return reply, strings.TrimSpace(string(text))
}

// expectProblem checks that the response is a problem with status, whose detail contains detailPart.
func (f *fixture) expectProblem(target string, body io.Reader, status int, detailPart string) *http.Response {
	f.t.Helper()
	reply, text := f.sendRequest(target, body)
	var decoded problem
	err := json.Unmarshal([]byte(text), &decoded)
	if err != nil || reply.StatusCode != status || decoded.Status != status || decoded.Code == "" ||
		reply.Header.Get("Content-Type") != "application/problem+json" || !strings.Contains(decoded.Detail, detailPart) {
		f.t.Errorf("%.80s: %d %.300s, expected a problem with status %d about %q", target, reply.StatusCode, text, status, detailPart)
	}
	return reply
}

func acknowledgeWrite(request *pb.WriteRequest) *pb.WriteResponse {
	reply := &pb.WriteResponse{}
	for _, operation := range request.Operations {
		reply.Results = append(reply.Results, &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: max(operation.Version, operation.Acl.GetVersion()), Timestamp: 1})
	}
	return reply
}

func (*fakeNode) GetSequence(context.Context, *pb.GetSequenceRequest) (*pb.GetSequenceResponse, error) {
	return &pb.GetSequenceResponse{}, nil
}
