package builder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// Long IDs make the segment large without the cost of analyzing text.
func TestWorkerReturnsSegmentAboveTheDefaultFrameLimit(t *testing.T) {
	const idBytes, frameLimitBytes = 512, 64 << 20
	encoded := document.EncodeContent(nil, []byte("text"), nil).Text
	entries, err := startTestWorker(t).BuildSegments(t.Context(), []byte(analysis.InitialSchemeJSON), func(addText func(string, Text) error) (err error) {
		for index := uint64(0); index <= frameLimitBytes/idBytes && err == nil; index++ {
			err = addText("acme", Text{ID: fmt.Sprintf("%-*d", idBytes, index), KeyHash: index, Timestamp: 1, Encoded: encoded})
		}
		return err
	})
	require.NoError(t, err)
	require.Greater(t, entries[0].Segment.GetSize(), frameLimitBytes)
}
