package node

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport/transporttest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

type answeringNode struct{ pb.UnimplementedNodeServer }

func (answeringNode) DescribeNode(context.Context, *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	return &pb.DescribeNodeResponse{}, nil
}

func TestJoinNameStandsForItsAnsweringAddresses(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		register := func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, answeringNode{}) }
		first, second := network.StartServer(register), network.StartServer(register)
		lookupHost := func(_ context.Context, host string) ([]string, error) {
			return map[string][]string{
				"nodes":  {strings.TrimSuffix(first, ":1"), "unused", strings.TrimSuffix(second, ":1")},
				"single": {strings.TrimSuffix(first, ":1")}, "silent": {"unused", "stopped"},
			}[host], nil
		}
		actual := expandJoinList(t.Context(), network.NewPool(), lookupHost, []string{"nodes:1", "single:1", "silent:1"})
		require.Equal(t, []string{first, second, "single:1", "silent:1"}, actual)
	})
}
