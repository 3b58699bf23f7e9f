package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestFullRegistryForgetsOnlyInvalidTokens(t *testing.T) {
	now, clusterMap := time.Unix(100, 0), &pb.ClusterMap{Version: 2, DeliveredConfiguration: &pb.Configuration{Revision: 5}}
	register := func(id string) error {
		_, err := registerToken(clusterMap, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id}, CreationTime: now.Unix()}, now)
		return err
	}
	for i := range maxTokenCount + 1 {
		if err := register(fmt.Sprintf("%04d", i%maxTokenCount)); err != nil {
			t.Fatal(err)
		}
	}
	clusterMap.Tokens[0].RevocationRevision, clusterMap.Tokens[1].Claims.ExpiryTime = 5, now.Unix()
	// A retry of this revocation still has to wait for its delivery.
	clusterMap.Tokens[2].RevocationRevision = 6
	for _, id := range []string{"a", "b"} {
		if err := register(id); err != nil {
			t.Fatal(err)
		}
	}
	if err := register("c"); !apierror.HasCode(err, apierror.InvalidRequest) || clusterMap.Tokens[0].Claims.Id != "0002" {
		t.Errorf("error is %v and the first token %v, expected invalid_request and 0002", err, clusterMap.Tokens[0])
	}
}

func TestRevocationReachesDescendantsOfPrunedTokens(t *testing.T) {
	configuration := &pb.Configuration{}
	clusterMap := &pb.ClusterMap{Version: 2, Configuration: configuration, DeliveredConfiguration: configuration}
	createToken := func(id, creatorID string) error {
		_, err := registerToken(clusterMap, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id}, CreatorId: creatorID}, time.Now())
		return err
	}
	for _, pair := range [][2]string{{"c", "root"}, {"e", "c"}, {"a", "e"}, {"d", "a"}, {"b", "d"}, {"other", "root"}} {
		if err := createToken(pair[0], pair[1]); err != nil {
			t.Fatal(err)
		}
	}
	requireValidAfter := func(request *pb.RevokeTokenRequest, expected ...string) {
		t.Helper()
		_, revision, err := markRevoked(clusterMap, request)
		var validIDs []string
		for _, record := range clusterMap.Tokens {
			if record.RevocationRevision == 0 {
				validIDs = append(validIDs, record.Claims.Id)
			}
		}
		if err != nil || revision != configuration.Revision || !slices.Equal(validIDs, expected) {
			t.Fatalf("after %v: %v are valid, expected %v; revision %d of %d, error %v", request, validIDs, expected, revision, configuration.Revision, err)
		}
	}
	requireValidAfter(&pb.RevokeTokenRequest{Id: "e"}, "a", "b", "c", "d", "other")
	requireValidAfter(&pb.RevokeTokenRequest{Id: "a"}, "b", "c", "d", "other")
	deleteInvalidTokens(clusterMap, time.Now())
	requireValidAfter(&pb.RevokeTokenRequest{Id: "c"}, "b", "d", "other")
	requireValidAfter(&pb.RevokeTokenRequest{Id: "c", IncludesDescendants: true}, "other")
	for _, creatorID := range []string{"b", "a"} {
		if err := createToken("late", creatorID); !apierror.HasCode(err, apierror.Unauthenticated) {
			t.Errorf("creation by the revoked token %s: error %v, expected unauthenticated", creatorID, err)
		}
	}
}
