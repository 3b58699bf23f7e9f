package generation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

func TestSuccessiveQueriesIndexEveryHotDocument(t *testing.T) {
	const documentCount = 10
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	f.replaceTexts(documentCount, 2, "edited")
	o.planRound()
	visible := map[catalog.Ordinal]bool{}
	for version := int64(3); version < 5; version++ {
		f.replaceTexts(documentCount, version, fmt.Sprint(strings.Repeat("comment ", 40_000), version))
		require.NoError(t, o.indexHotDocuments(0))
		for _, ordinal := range o.subscription.ListHotOrdinals(documentCount) {
			if !o.isMissing(ordinal, o.org.GetView().GetDocument(ordinal).Entry) {
				visible[ordinal] = true
			}
		}
	}
	require.Len(t, visible, documentCount)
}

func TestOneQueryIndexesHotDocumentsOfSeveralTasks(t *testing.T) {
	const documentCount = 300
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	f.replaceTexts(documentCount, 2, "edited")
	f.replaceTexts(documentCount, 3, strings.Repeat("comment ", 1000))
	require.NoError(t, o.indexHotDocuments(testTimeout))
	ordinals := o.subscription.ListHotOrdinals(documentCount)
	require.Len(t, ordinals, documentCount)
	for _, ordinal := range ordinals {
		require.False(t, o.isMissing(ordinal, o.org.GetView().GetDocument(ordinal).Entry), "ordinal=%d", ordinal)
	}
}
