package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestFullRegistryForgetsOnlyInvalidTokens(t *testing.T) {
	now, clusterMap := time.Unix(100, 0), &pb.ClusterMap{Version: 2, DeliveredConfiguration: &pb.Configuration{Revision: 5}}
	register := func(id string) error {
		_, err := registerToken(clusterMap, &pb.TokenRecord{Claims: &pb.TokenClaims{Id: id}}, now)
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
