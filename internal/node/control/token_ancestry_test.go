package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/access"
)

// testRegistry delivers each revocation at once.
type testRegistry struct {
	*pb.ClusterMap
	t *testing.T
	// The clocks, in seconds since the Unix epoch.
	routerTime, controllerTime int64
}

func newTestRegistry(t *testing.T) *testRegistry {
	configuration := &pb.Configuration{}
	return &testRegistry{ClusterMap: &pb.ClusterMap{ClusterId: 7, Configuration: configuration, DeliveredConfiguration: configuration}, t: t}
}

func (r *testRegistry) createAdmin(id, creatorID string, expiryTime int64) error {
	next := r.CloneVT()
	next.Version++
	record := &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id, Role: pb.Role_ROLE_ADMIN, ExpiryTime: expiryTime}, CreatorId: creatorID, CreationTime: r.routerTime}
	if _, err := registerToken(next, record, time.Unix(r.controllerTime, 0)); err != nil {
		return err
	}
	require.False(r.t, access.IsRevoked(record.Claims, r.ClusterMap), "a router with the previous map refuses the token")
	r.Version, r.Tokens = next.Version, next.Tokens
	return nil
}

func (r *testRegistry) revokeToken(id string, includesDescendants bool) (possibleDescendantIDs []string) {
	response, _, err := markRevoked(r.ClusterMap, &pb.RevokeTokenRequest{Id: id, IncludesDescendants: includesDescendants})
	require.NoError(r.t, err)
	for _, record := range response.PossibleDescendants {
		possibleDescendantIDs = append(possibleDescendantIDs, record.Claims.Id)
	}
	return possibleDescendantIDs
}

func (r *testRegistry) isRevoked(id string) bool {
	return access.IsRevoked(&pb.TokenClaims{Id: id}, r.ClusterMap)
}

func TestFullRegistryKeepsRevokedAncestorsOfValidTokens(t *testing.T) {
	r := newTestRegistry(t)
	require.NoError(t, r.createAdmin("0", access.RootTokenID, 0))
	const rotationCount = maxTokenCount + 5
	for i := range rotationCount {
		require.NoError(t, r.createAdmin(fmt.Sprint(i+1), fmt.Sprint(i), 0))
		r.revokeToken(fmt.Sprint(i), false)
	}
	require.False(t, r.isRevoked(fmt.Sprint(rotationCount)))
	r.revokeToken("0", true)
	require.True(t, r.isRevoked(fmt.Sprint(rotationCount)))
	require.NoError(t, r.createAdmin("last", access.RootTokenID, 0))
	require.Len(t, r.Tokens, 1)
}

func TestRevocationStartsAtCreatorThatAnEarlierVersionPruned(t *testing.T) {
	r := newTestRegistry(t)
	r.Tokens = []*pb.TokenRecord{{Claims: &pb.TokenClaims{Id: "child"}, CreatorId: "pruned", AncestorId: access.RootTokenID}}
	require.NoError(t, r.createAdmin("grandchild", "child", 0))
	r.revokeToken("pruned", true)
	require.True(t, r.isRevoked("child") && r.isRevoked("grandchild"))
}

func TestRevocationListsTokensThatMayDescendWithoutACreator(t *testing.T) {
	r := newTestRegistry(t)
	for _, pair := range [][2]string{{"earlier", ""}, {"leaked", ""}, {"later", ""}, {"grandchild", "later"}, {"child", "leaked"}, {"other", "root"}} {
		require.NoError(t, r.createAdmin(pair[0], pair[1], 100))
	}
	require.NoError(t, r.createAdmin("permanent", "", 0))
	require.Empty(t, r.revokeToken("other", true))
	require.Empty(t, r.revokeToken("leaked", false))
	require.Equal(t, []string{"later", "grandchild"}, r.revokeToken("leaked", true))
	require.True(t, r.isRevoked("child"))
	r.revokeToken("later", false)
	require.Equal(t, []string{"grandchild"}, r.revokeToken("leaked", true))
	r.revokeToken("later", true)
	require.Empty(t, r.revokeToken("leaked", true))
	require.False(t, r.isRevoked("earlier") || r.isRevoked("permanent"))
}

func TestRevocationListsTokensThatMayDescendThroughAPrunedCreator(t *testing.T) {
	for revokedID, expected := range map[string][]string{
		"pruned child of root":  {"b", "c"},
		"pruned child of d":     nil,
		"pruned token of 0.1.0": {"f", "h"},
		"f":                     {"g", "h"},
		"d":                     nil,
	} {
		r := newTestRegistry(t)
		for i, row := range []struct{ id, creatorID, ancestorID string }{
			{"a", "pruned child of root", "root"}, {"b", "pruned 1", "root"}, {"c", "b", ""}, {"d", "root", ""},
			{"e", "pruned child of d", "d"}, {"f", "", ""}, {"g", "pruned 2", "pruned token of 0.1.0"}, {"h", "pruned 3", ""},
		} {
			claims := &pb.TokenClaims{Id: row.id, Role: pb.Role_ROLE_ADMIN, MapVersion: uint64(i + 1)}
			r.Tokens = append(r.Tokens, &pb.TokenRecord{Claims: claims, CreatorId: row.creatorID, AncestorId: row.ancestorID})
		}
		require.Equal(t, expected, r.revokeToken(revokedID, true), "revocation of %q", revokedID)
	}
}

func TestOneClockThatIsAheadPrunesNoToken(t *testing.T) {
	r := newTestRegistry(t)
	for i := range int64(maxTokenCount) {
		require.NoError(t, r.createAdmin(fmt.Sprint(i), access.RootTokenID, 100+i))
	}
	for _, times := range [][2]int64{{1, 5000}, {5000, 1}} {
		r.routerTime, r.controllerTime = times[0], times[1]
		require.ErrorContains(t, r.createAdmin("new", access.RootTokenID, 0), "the limit is")
	}
	r.routerTime, r.controllerTime = 5000, 5000
	require.NoError(t, r.createAdmin("new", access.RootTokenID, 0))
	require.Len(t, r.Tokens, maxTokenCount)
	require.True(t, r.isRevoked("0"))
}
