package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestEmptyHomePartitionOfOpenDocumentsStaysClosed(t *testing.T) {
	type scope = pb.InspectRestoreResponse
	const opens, needsFlag, needsCancellation = "opens", "needs the flag", "needs a cancellation"
	documents, progress := &scope{HasRegisters: true}, &pb.RestoreProgress{}
	for name, test := range map[string]struct {
		home, other *scope
		end         *pb.RestoreEnd
		expected    string
	}{
		"empty home":              {other: documents, expected: needsFlag},
		"no documents":            {other: &scope{}, expected: opens},
		"home with registers":     {home: documents, other: documents, expected: opens},
		"erased home":             {home: &scope{ErasedOrgs: []string{"acme"}}, other: documents, expected: opens},
		"closed home":             {home: &scope{ClosingRestoreId: "active"}, other: documents, expected: opens},
		"missed end":              {other: documents, end: &pb.RestoreEnd{IsActivated: true, WorkRevision: 1, Org: "acme"}, expected: opens},
		"seen end":                {other: documents, end: &pb.RestoreEnd{IsActivated: true, Org: "acme"}, expected: needsFlag},
		"end of occupied cluster": {other: documents, end: &pb.RestoreEnd{IsActivated: true, WorkRevision: 1}, expected: needsFlag},
		"canceled documents":      {other: &scope{ClosingRestoreId: "canceled", Progress: progress}, expected: opens},
		"closed cluster":          {other: &scope{ClosingRestoreId: "active", HasRegisters: true}, expected: needsFlag},
		"closed documents":        {other: &scope{ClosingRestoreId: "active", Progress: progress}, expected: needsCancellation},
	} {
		m := &pb.ClusterMap{Configuration: &pb.Configuration{}, EndedRestores: []*pb.Restore{{Id: "canceled", Phase: phaseCanceled}, {Id: "active", Phase: phaseActive}}}
		if test.end != nil {
			m.Configuration.RestoreEnds = []*pb.RestoreEnd{test.end}
		}
		if test.home == nil {
			test.home = &scope{}
		}
		closing := PlanClosingRestore(m, "acme", test.home, false, []*scope{test.other})
		require.Equal(t, test.expected == opens, closing == nil, name)
		if closing != nil {
			AddClosingRestores(m, []*pb.Restore{closing, closing})
			require.Len(t, m.Configuration.Restores, 1, name)
			require.Error(t, RequestActivation(m.Configuration.Restores[0]), name)
			require.Equal(t, test.expected == needsFlag, requestActivationWithDataLoss(m.Configuration.Restores[0]) == nil, name)
		}
	}
}
