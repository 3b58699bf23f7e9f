package router

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/router/auth"
)

// The callers of TestEveryEndpointDeclaresAccess. Its requests name the organization "org".
var claimsByCaller = map[string]*pb.TokenClaims{
	"user":         {Role: pb.Role_ROLE_SEARCH, Orgs: []string{"org"}, User: "u1"},
	"search":       {Role: pb.Role_ROLE_SEARCH},
	"write":        {Role: pb.Role_ROLE_WRITE},
	"admin":        {Role: pb.Role_ROLE_ADMIN},
	"org_search":   {Role: pb.Role_ROLE_SEARCH, Orgs: []string{"a", "org"}},
	"org_write":    {Role: pb.Role_ROLE_WRITE, Orgs: []string{"org"}},
	"org_admin":    {Role: pb.Role_ROLE_ADMIN, Orgs: []string{"org"}},
	"other_search": {Role: pb.Role_ROLE_SEARCH, Orgs: []string{"Org"}},
	"other_write":  {Role: pb.Role_ROLE_WRITE, Orgs: []string{"or"}},
	"other_admin":  {Role: pb.Role_ROLE_ADMIN, Orgs: []string{"org2"}},
}

// getExpectedCallers restates the policy apart from the endpoint table. A new endpoint is expected
// to be for admins, so opening it to another role has to be stated twice.
func getExpectedCallers(method, pattern string) string {
	switch method + " " + pattern {
	case "GET /healthz", "GET /readyz", "GET /v1/openapi.json":
		return "user search write admin org_search org_write org_admin other_search other_write other_admin"
	case "POST /v1/orgs/{org}/search", "GET " + documentPattern, "POST " + documentPattern + "/similar":
		return "user search org_search admin org_admin"
	case "POST /v1/orgs/{org}/user-tokens":
		return "search org_search"
	case "PUT " + documentPattern, "DELETE " + documentPattern, "PUT " + documentPattern + "/acl", "PUT " + memberPattern, "DELETE " + memberPattern:
		return "write org_write admin org_admin"
	case "PUT " + documentPattern + "/attributes", "GET " + documentPattern + "/acl", "PUT " + synonymsPattern, "GET " + synonymsPattern,
		"GET /v1/orgs/{org}/users/{id}/groups", "GET /v1/orgs/{org}/groups/{group}/members":
		return "write org_write admin org_admin"
	case "POST /v1/bulk":
		return "write org_write other_write admin org_admin other_admin"
	}
	if strings.HasPrefix(pattern, "/v1/orgs/{org}") {
		return "admin org_admin"
	}
	return "admin"
}

// useClaims makes the fixture send a token, which it registers in version 2 of its map.
func (f *fixture) useClaims(claims *pb.TokenClaims) {
	claims = claims.CloneVT()
	claims.Id, claims.MapVersion = "t1", 2
	next := f.server.watcher.GetMap().Encoded.CloneVT()
	if claims.ClusterId == next.ClusterId {
		next.Version, next.Tokens = claims.MapVersion, []*pb.TokenRecord{{Claims: claims}}
		require.NoError(f.t, f.server.watcher.OfferMap(next))
	}
	var err error
	f.token, err = f.server.authorizer.Signer.SignClaims(claims)
	require.NoError(f.t, err)
}

func startAccessFixture(t *testing.T) *fixture {
	return startFixture(t, &fakeNode{onGetRevision: func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) { return &pb.GetRevisionResponse{}, nil }})
}

func TestEveryEndpointDeclaresAccess(t *testing.T) {
	f := startAccessFixture(t)
	identifiers := strings.NewReplacer("{principal}", "everyone", "{", "", "}", "")
	for _, e := range endpoints {
		for caller, claims := range claimsByCaller {
			f.useClaims(claims)
			// The body is malformed, so an authorized request ends before it reaches a node.
			reply, text := f.sendRequest(e.method+" "+identifiers.Replace(e.pattern), strings.NewReader("?"))
			isExpected := slices.Contains(strings.Fields(getExpectedCallers(e.method, e.pattern)), caller)
			isAuthorized := reply.StatusCode == http.StatusOK || reply.StatusCode == http.StatusBadRequest
			if isAuthorized != isExpected || !isAuthorized && reply.StatusCode != http.StatusForbidden {
				t.Errorf("%s %s as %s: %d %.200s, expected authorization to be %v", e.method, e.pattern, caller, reply.StatusCode, text, isExpected)
			}
		}
	}
	if err := authorizeRequest(&exchange{claims: claimsByCaller["admin"]}, endpoint{}.access); !apierror.HasCode(err, apierror.Forbidden) {
		t.Errorf("error without a rule is %v, expected forbidden", err)
	}
}

func TestTokenRequestsAreValidated(t *testing.T) {
	f := startAccessFixture(t)
	for body, detailPart := range map[string]string{
		`{}`: "role", `{"role":"root"}`: "role", `{"role":"write","orgs":[]}`: "orgs has 0", `{"role":"write","orgs":null}`: "orgs is null",
		`{"role":"write","orgs":[""]}`: "orgs[0]", `{"role":"write","orgs":["a"],"user":"u1"}`: "user requires", `{"role":"search","user":"u1"}`: "user requires",
		`{"role":"search","orgs":["a"],"user":""}`: "user", `{"role":"search","orgs":["a"],"user":null}`: "user is null",
		`{"role":"search","ttl_seconds":0}`: "ttl_seconds", `{"role":"search","ttl_seconds":9223372036854775807}`: "ttl_seconds",
	} {
		f.expectProblem("POST /v1/tokens", strings.NewReader(body), 400, detailPart)
	}
	f.expectProblem("DELETE /v1/tokens/root", nil, 400, "admin-token")
}

func TestExpiryIsEnforcedAndInherited(t *testing.T) {
	f := startAccessFixture(t)
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_ADMIN, ExpiryTime: time.Now().Unix()})
	if reply := f.expectProblem("GET /v1/openapi.json", nil, 401, "expired"); reply.Header.Get("WWW-Authenticate") != "Bearer" {
		t.Errorf("WWW-Authenticate is %q", reply.Header.Get("WWW-Authenticate"))
	}
	expiryTime := time.Now().Unix() + 600
	f.useClaims(&pb.TokenClaims{Role: pb.Role_ROLE_SEARCH, ExpiryTime: expiryTime})
	if _, text := f.sendRequest("POST /v1/orgs/a/user-tokens", strings.NewReader(`{"user":"u1"}`)); !strings.Contains(text, `"expires_at":"`+convertUnixTime(expiryTime).Format(time.RFC3339)) {
		t.Errorf("the user token is %s, expected the expiry of its issuer", text)
	}
}

// A router that reaches a partition, but no node with the newest map, must not rely on its own.
func TestMapBehindAPartitionConfirmsNothing(t *testing.T) {
	f := startFixture(t, &fakeNode{onGetRevision: func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
		return &pb.GetRevisionResponse{ConfigurationRevision: 1}, nil
	}})
	f.useClaims(claimsByCaller["search"])
	f.expectProblem("GET /v1/openapi.json", nil, 503, "cannot confirm")
	next := f.server.watcher.GetMap().Encoded.CloneVT()
	next.Version, next.Configuration.Revision = 3, 1
	next.Tokens = []*pb.TokenRecord{{Claims: &pb.TokenClaims{Id: "t1"}, RevocationRevision: 1}}
	require.NoError(t, f.server.watcher.OfferMap(next))
	f.server.authorizer.Lease.WaitUntilValid(t.Context(), time.Minute)
	f.expectProblem("GET /v1/openapi.json", nil, 401, "revoked")
}

// BenchmarkAuthorization measures what a search pays for its token, with a full registry, and for metrics.
func BenchmarkAuthorization(b *testing.B) {
	network := transporttest.NewNetwork(b)
	s := &server{metrics: newRouterMetrics(nil), watcher: clustermap.NewWatcher(network.NewPool(), nil, nil)}
	s.authorizer = auth.NewAuthorizer(network.GetCredentials(), nil, s.watcher, nil)
	s.authorizer.Lease = access.NewLease(func(context.Context) error { return nil })
	go s.authorizer.Lease.Run(b.Context())
	placement := &pb.Placement{NodeIds: []uint64{1}}
	encoded := &pb.ClusterMap{Version: 1, Nodes: []*pb.NodeInfo{{Id: 1}}, Control: placement}
	for id := uint32(1); id <= partitionCount; id++ {
		encoded.Partitions = append(encoded.Partitions, &pb.PartitionInfo{Id: id, Range: getPartitionRange(id), Placement: placement})
	}
	for range 1000 {
		id := access.GenerateTokenID()
		index, _ := access.FindRecord(encoded.Tokens, id)
		encoded.Tokens = slices.Insert(encoded.Tokens, index, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id, Role: pb.Role_ROLE_SEARCH, Orgs: []string{"acme"}, User: "u1"}})
	}
	require.NoError(b, s.watcher.OfferMap(encoded))
	userToken, err := s.authorizer.Signer.SignClaims(encoded.Tokens[0].Claims)
	require.NoError(b, err)
	x := &exchange{request: httptest.NewRequest("POST", "/", nil), org: "acme", endpoint: endpoints[0], startTime: time.Now()}
	for name, token := range map[string]string{"root": network.GetCredentials().AdminToken, "user": userToken} {
		b.Run(name, func(b *testing.B) {
			x.request.Header.Set("Authorization", "Bearer "+token)
			for b.Loop() {
				if authenticateRequest(s.authorizer, x) != nil || authorizeRequest(x, accessOrgSearch) != nil {
					b.Fatal("the request was refused")
				}
			}
		})
	}
	b.Run("metrics", func(b *testing.B) {
		for b.Loop() {
			s.metrics.recordSearch(false)
			s.metrics.recordRequest(x, http.StatusOK)
		}
	})
}
