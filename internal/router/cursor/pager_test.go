package cursor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestCursorPastTheLimitOfGroupsIsRefused(t *testing.T) {
	pager := Pager{Codec: NewCodec(make([]byte, 32), make([]byte, 32))}
	query := &pb.SearchRequest{Org: "acme", Query: "vpn", GroupBy: "ticket"}
	text, err := pager.Codec.EncodeCursor(query.Org, formatCursorScope(query), Position{After: &pb.SearchAfter{Groups: make([]uint64, maxPagedGroups)}})
	require.NoError(t, err)
	require.Less(t, len(text), 11*maxPagedGroups)
	_, err = pager.ApplyCursor(t.Context(), query, text)
	require.ErrorContains(t, err, "the first 10000 groups")
}

func TestCursorRemembersDocumentsThatAreGroupsByThemselves(t *testing.T) {
	hits := []*pb.Hit{{Id: "a"}, {Id: "b", Group: 1}}
	require.Equal(t, []uint64{1, attribute.HashSingleGroup([]byte("a"))}, listPagedGroups(&pb.SearchRequest{GroupBy: "ticket", QueryVersion: 2}, hits))
	require.Empty(t, listPagedGroups(&pb.SearchRequest{QueryVersion: 2}, hits[:1]))
}
