package control

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestTargetOfMoveMustHaveEveryGenerationThatAnswers(t *testing.T) {
	built := &pb.GenerationStatus{Built: true, BytesDone: 100, BytesTotal: 100}
	buildStatus := func(doneBytes uint64) *pb.GenerationStatus {
		return &pb.GenerationStatus{BytesDone: doneBytes, BytesTotal: 100}
	}
	for name, test := range map[string]struct {
		generation    *pb.Generation
		voter, target *pb.GenerationStatus
		canAnswer     bool
	}{
		"built":                      {&pb.Generation{Ready: true}, built, built, true},
		"lagging":                    {&pb.Generation{Ready: true}, built, &pb.GenerationStatus{Built: true, LagSeconds: 3}, false},
		"copying a ready generation": {&pb.Generation{Ready: true}, buildStatus(99), buildStatus(99), false},
		"unknown generation":         {&pb.Generation{}, buildStatus(0), nil, false},
		"near a running build":       {&pb.Generation{}, buildStatus(50), buildStatus(40), true},
		"behind a running build":     {&pb.Generation{}, buildStatus(50), buildStatus(39), false},
		"behind a finished build":    {&pb.Generation{}, built, buildStatus(95), false},
		"paused":                     {&pb.Generation{Paused: true}, built, buildStatus(0), true},
	} {
		partition := &clustermap.Partition{ID: 1, Replicas: []clustermap.Node{{ID: 1}}, MoveTargets: []clustermap.Node{{ID: 2}}}
		nodes := map[clustermap.NodeID]*pb.GetStatusResponse{}
		for nodeID, status := range map[clustermap.NodeID]*pb.GenerationStatus{1: test.voter, 2: test.target} {
			replica := &pb.ReplicaStatus{PartitionId: 1, Range: partition.Range.Encode()}
			nodes[nodeID] = &pb.GetStatusResponse{Replicas: []*pb.ReplicaStatus{replica}}
			if status != nil {
				replica.Generations = []*pb.GenerationStatus{status}
			}
		}
		s := &survey{Survey: clustermap.NewSurvey(nodes)}
		if actual := s.canTargetAnswer(partition, partition.MoveTargets[0], &pb.Configuration{Generations: []*pb.Generation{test.generation}}); actual != test.canAnswer {
			t.Errorf("%s: canTargetAnswer is %t, expected %t", name, actual, test.canAnswer)
		}
	}
}
