package generation

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestSmallerTextOrDeleteCancelsTheTaskOfALargeDocument(t *testing.T) {
	for _, change := range []*pb.Operation{storetest.NewPut(org, "0", 3, "small", nil), storetest.NewDelete(org, "0", 3)} {
		f, o := newBuiltFixture(t)
		holdRound(o)
		f.replaceTexts(1, 2, strings.Repeat(" ", maxInlineRoundBytes))
		r, tasks := o.planRound()
		ctx, cancel := context.WithCancel(t.Context())
		o.watchLargeDocuments(ctx, cancel, tasks[0], r.view)
		cancelsIndexing := func(id string, textBytes uint32) bool {
			return f.index.CancelsIndexing(o.org, keyspace.GetDocumentKey(org, id).DocumentHash, textBytes)
		}
		require.True(t, cancelsIndexing("0", 5))
		require.False(t, cancelsIndexing("0", maxInlineRoundBytes))
		require.False(t, cancelsIndexing("1", 5))
		f.applyOperation(change)
		f.waitUntil("the task is canceled", func() bool { return ctx.Err() != nil && !cancelsIndexing("0", 5) })
	}
}
