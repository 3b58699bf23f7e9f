package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestACLThatLostToALaterRecordIsNotReported(t *testing.T) {
	var total ImportSummary
	for _, step := range []struct {
		op, id, result string
		expectedCount  int64
	}{
		{client.OpPut, "a", client.ResultSuperseded, 1},
		{client.OpSetACL, "a", client.ResultSuperseded, 2},
		{client.OpPut, "b", client.ResultDuplicate, 2},
		{client.OpPut, "b", client.ResultSuperseded, 3},
		{client.OpDelete, "a", client.ResultApplied, 3},
		{client.OpPut, "a", client.ResultDuplicate, 1},
		{client.OpSetACL, "b", client.ResultApplied, 0},
	} {
		written := record{recordKey: newRecordKey(step.op, "acme", step.id, 1, true)}
		if written.outcome.Result = step.result; written.hasACL {
			written.outcome.ACLResult = step.result
		}
		var batchSummary ImportSummary
		batchSummary.countWrittenRecord(&written)
		total.addWrittenCounts(batchSummary)
		require.Equal(t, step.expectedCount, total.SupersededACLCount, "after %v", step)
	}
}
