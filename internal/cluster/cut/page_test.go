package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestIncompleteErasureIsExportedOnlyByTheCursorOfItsOrg(t *testing.T) {
	for org, expectedCount := range map[string]int{"erased": 1, "other": 0} {
		cursor := &pb.CutCursor{Range: keyspace.GetOrgRange(org).Encode()}
		lines, _, err := formatLines(cursor, &pb.ReadChangesResponse{ErasedOrg: "erased"}, api.MaxCutPageBytes, func(int64) error { return nil })
		require.NoError(t, err)
		require.Len(t, lines, expectedCount)
	}
}

func TestPageOfExpandingTextsEndsDirectlyBeforeTheFirstOmittedOne(t *testing.T) {
	content := &pb.ContentState{Version: 1, Content: document.EncodeContent(nil, make([]byte, api.MaxCutPageBytes/4), nil)}
	operation := &pb.Operation{Id: "ticket", State: &pb.RegisterState{Content: content}}
	reply := &pb.ReadChangesResponse{ScannedTimestamp: 30, Changes: []*pb.Change{{Timestamp: 10, Operation: operation}, {Timestamp: 20, Operation: operation}}}
	lines, readTimestamp, err := formatLines(&pb.CutCursor{}, reply, api.MaxCutPageBytes, func(int64) error { return nil })
	require.NoError(t, err)
	require.Len(t, lines, 1)
	require.EqualValues(t, 19, readTimestamp)
}
