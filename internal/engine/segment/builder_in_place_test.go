package segment

import (
	"fmt"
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
