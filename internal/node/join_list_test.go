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

type answeringNode struct {
	pb.UnimplementedNodeServer
	id uint64
}

func (n answeringNode) DescribeNode(context.Context, *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	return &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: n.id}}, nil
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
		actual := expandJoinList(t.Context(), network.NewPool(), lookupHost, []string{"nodes:1", "single:1", "silent:1"}, 1)
		require.Equal(t, []string{first, second, "single:1", "unused:1", "stopped:1"}, actual)
	})
}

func TestJoinNameOfSeveralNodesKeepsItsSilentAddresses(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		startHost := func(id uint64) string {
			return strings.TrimSuffix(network.StartServer(func(server grpc.ServiceRegistrar) { pb.RegisterNodeServer(server, answeringNode{id: id}) }), ":1")
		}
		names := strings.NewReplacer("first", startHost(1), "second", startHost(2))
		for _, c := range []struct {
			hosts        string
			minNodeCount int
			expected     string
		}{
			{"first second stopped ::1", 1, "first:1 second:1 stopped:1"},
			{"first stopped", 3, "first:1 stopped:1"},
			{"first unused", 1, "first:1"},
			{"first second ::1 ::2", 3, "first:1 second:1"},
		} {
			lookupHost := func(context.Context, string) ([]string, error) { return strings.Fields(names.Replace(c.hosts)), nil }
			actual := expandJoinList(t.Context(), network.NewPool(), lookupHost, []string{"nodes:1"}, c.minNodeCount)
			require.Equal(t, strings.Fields(names.Replace(c.expected)), actual, c)
		}
	})
}
