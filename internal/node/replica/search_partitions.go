package replica

import (
	"context"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/growstack"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// loadSampleCount is the number of searches over which a node averages its load.
const loadSampleCount = 32

// searchLoad counts the searches of a node, including those that wait.
type searchLoad struct {
	runningCount atomic.Int64
	// mean holds the bits of a moving average of runningCount at arrivals. Racing updates lose a sample.
	mean atomic.Uint32
}

func (l *searchLoad) getMean() float32 { return math.Float32frombits(l.mean.Load()) }

func (l *searchLoad) startSearch() {
	mean := l.getMean()
	l.mean.Store(math.Float32bits(mean + (float32(l.runningCount.Add(1))-mean)/loadSampleCount))
}

func (l *searchLoad) finishSearch() { l.runningCount.Add(-1) }

// SearchPartitions implements pb.DataServer. The searches run concurrently, so their barriers share messages.
func (s *Service) SearchPartitions(ctx context.Context, request *pb.SearchPartitionsRequest) (*pb.SearchPartitionsResponse, error) {
	if request.Search == nil || len(request.Partitions) == 0 {
		return &pb.SearchPartitionsResponse{}, nil
	}
	answers := make([]*pb.PartitionAnswer, len(request.Partitions))
	searchOne := func(i int) (err error) {
		defer transport.RecoverPanic(pb.Data_SearchPartitions_FullMethodName, &err)
		answers[i], err = s.searchPartition(ctx, request.Partitions[i], request.Search)
		return err
	}
	var searches errgroup.Group
	for i := 1; i < len(answers); i++ {
		searches.Go(func() error {
			growstack.GrowStack()
			return searchOne(i)
		})
	}
	err := searchOne(0)
	if otherErr := searches.Wait(); err == nil {
		err = otherErr
	}
	return &pb.SearchPartitionsResponse{Answers: answers, NodeLoad: s.searchLoad.getMean()}, err
}
