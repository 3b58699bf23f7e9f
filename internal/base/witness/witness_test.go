package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestReadIsValidOnlyWithTheBoundsOfAQuorum(t *testing.T) {
	const learner, laterCopy = 3, 1 << 32
	newReport := func(ownIndex uint32, changes ...func(*pb.ReplicaReport)) *pb.ReplicaReport {
		report := &pb.ReplicaReport{VoterCount: 3, OwnIndex: ownIndex, Incarnations: make([]uint64, 4), ComparedIndex: 7, Bounds: []uint64{7, 9, 9, 7}}
		for _, change := range changes {
			change(report)
		}
		return report
	}
	type reports = []*pb.ReplicaReport
	for name, test := range map[string]struct {
		reports  reports
		expected Verdict
	}{
		"no witness":             {reports{newReport(0)}, Undecided},
		"one witness":            {reports{newReport(0), newReport(1)}, Valid},
		"an empty report":        {reports{newReport(0), {}}, Undecided},
		"the reader itself":      {reports{newReport(0), newReport(0)}, Undecided},
		"a learner as a witness": {reports{newReport(0), newReport(learner)}, Undecided},
		"a learner and a voter":  {reports{newReport(learner), newReport(1), newReport(1)}, Undecided},
		"a learner and two":      {reports{newReport(learner), newReport(1), newReport(2)}, Valid},
		"a later bound":          {reports{newReport(1), newReport(0)}, Refused},
		"another epoch":          {reports{newReport(0), newReport(1, func(r *pb.ReplicaReport) { r.Epoch++ })}, Refused},
		"a fenced reader":        {reports{newReport(0), newReport(1, func(r *pb.ReplicaReport) { r.Incarnations[0] = laterCopy })}, Refused},
		"a fenced witness":       {reports{newReport(0, func(r *pb.ReplicaReport) { r.Incarnations[1] = laterCopy }), newReport(1)}, Refused},
		"a new copy":             {reports{newReport(0, func(r *pb.ReplicaReport) { r.Incarnations[0] = laterCopy }), newReport(1)}, Valid},
	} {
		require.Equal(t, test.expected, ValidateRead(test.reports[0], test.reports[1:]), name)
	}
}
