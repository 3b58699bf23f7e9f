package transfer

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenPipeAfterAFileHoldsNoRecord(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pipe, writer := io.Pipe()
	defer func() { require.NoError(t, writer.Close()) }()
	mock := startMockBulk(t)
	mock.getStatus = func(string) int {
		_ = writer.Close() // It never fails.
		return 200
	}
	inputs := []Input{{Name: "file", Reader: strings.NewReader(`{"id": 1}`)}, {Name: "-", Reader: io.MultiReader(strings.NewReader(strings.Repeat(`{"id": 2}`+"\n", 2)), pipe)}}
	summary, err := Import(ctx, mock.api, inputs, newImportOptions(t, FormatNDJSON))
	require.NoError(t, err, "the pipe ends only once a line has been sent")
	require.EqualValues(t, 3, summary.RecordCount)
}
