package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestFinishInPlaceWritesTheSameBytes(t *testing.T) {
	scheme, err := analysis.ParseScheme([]byte(analysis.BenchmarkSchemeJSON))
	require.NoError(t, err)
	allocating, inPlace, inPlaceCount := NewBuilder(scheme), NewBuilder(scheme), 0
	for _, documentCount := range []int{1, 300, 2, 0, 500, 40} {
		for i := range documentCount {
			added := Document{ID: fmt.Sprint(i), Title: fmt.Append(nil, "title ", i), Body: []byte(strings.Repeat(fmt.Sprint("word ", i%7, " "), i))}
			allocating.Add(added)
			inPlace.Add(added)
		}
		actual := inPlace.FinishInPlace().data
		require.Equal(t, allocating.Finish().data, actual, "documentCount=%d", documentCount)
		if &actual[0] == &viewBytes(inPlace.inverter.positions)[0] {
			inPlaceCount++
		}
	}
	require.GreaterOrEqual(t, inPlaceCount, 2)
}

func TestPostingsThatOverwritePositionsEqualOthers(t *testing.T) {
	scheme, err := analysis.ParseScheme([]byte(analysis.BenchmarkSchemeJSON))
	require.NoError(t, err)
	random, copying, inPlace := rand.New(rand.NewPCG(5, 5)), NewBuilder(scheme), NewBuilder(scheme)
	// The postings of rare terms outgrow the positions, and the table of short documents outgrows the headroom.
	for _, batch := range []struct{ vocabularySize, documentLength int }{{500, 2000}, {1 << 20, 2000}, {500, 2000}, {500, 20}} {
		for range 2 * minLentPositionCount / batch.documentLength {
			var body []byte
			for range batch.documentLength {
				body = fmt.Appendf(body, "%d ", random.IntN(batch.vocabularySize))
			}
			copying.Add(Document{Body: body})
			inPlace.Add(Document{Body: body})
		}
		require.True(t, bytes.Equal(copying.Finish().data, inPlace.FinishInPlace().data), "%+v", batch)
	}
}
