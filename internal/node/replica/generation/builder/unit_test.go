package builder

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestUnitWithAMillionDistinctTermsBecomesSeveralSegments(t *testing.T) {
	const documentCount, termsPerDocument = 12, 100_000
	writer := storetest.OpenWriterOnDisk(t, 4<<20)
	var keys []store.HintedText
	for i := range int64(documentCount) {
		var body []byte
		for term := range int64(termsPerDocument) {
			body = strconv.AppendInt(append(body, ' '), i*termsPerDocument+term, 10)
		}
		_, updates := writer.ApplyOperation(storetest.NewPut("org", fmt.Sprint(i), 1, string(body), nil))
		keys = append(keys, store.HintedText{Key: updates[0].Document.GetTextKey()})
	}
	texts, err := writer.ListTexts(keys)
	require.NoError(t, err)
	path, orgs := filepath.Join(t.TempDir(), "unit"), []*pb.OrgTexts{{Org: "empty"}, {Org: "org", EndIndex: documentCount}}
	require.NoError(t, startTestWorker(t).BuildFile(t.Context(), []byte(analysis.InitialSchemeJSON), path, texts, orgs))
	_, entries, err := segment.OpenFile(blockcache.New(), path)
	require.NoError(t, err)
	documentCounts := map[string]int{}
	for _, entry := range entries {
		documentCounts[entry.Org] += entry.Segment.GetDocumentCount()
	}
	if len(entries) < 2 || documentCounts["org"] != documentCount {
		t.Errorf("%d segments with documents %v, expected several with %d of org", len(entries), documentCounts, documentCount)
	}
}
