package router

import (
	"context"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func (n *fakeNode) RevokeToken(_ context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	return &pb.RevokeTokenResponse{
		Record:              &pb.TokenRecord{Claims: &pb.TokenClaims{Id: request.Id}},
		PossibleDescendants: []*pb.TokenRecord{{Claims: &pb.TokenClaims{Id: "expired", ExpiryTime: 1}}, {Claims: &pb.TokenClaims{Id: "t2"}}},
	}, nil
}

func TestRevocationFailsWhileAPossibleDescendantIsValid(t *testing.T) {
	t.Parallel()
	startAccessFixture(t).expectProblem("DELETE /v1/tokens/t1?descendants=true", nil, 409, "descend from it: t2;")
}
