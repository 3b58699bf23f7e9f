package transfer

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
)

func TestResetOfAMemberSharesItsRequestWithTheNextLine(t *testing.T) {
	lineCounts := make(chan int, 16)
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		lineCount := bytes.Count(body, []byte(opPrefix))
		if lineCount > 0 {
			lineCounts <- lineCount
		}
		_ = json.NewEncoder(writer).Encode(client.BulkResponse{Items: slices.Repeat([]client.BulkItem{{Status: http.StatusOK}}, lineCount)})
	})
	var input strings.Builder
	for _, op := range []string{client.OpAddMember, client.OpResetMember, client.OpAddMember, client.OpAddMember, client.OpResetMember, client.OpEraseOrg} {
		input.WriteString(opPrefix + op + "\"}\n")
	}
	_, err := importReader(t.Context(), api, strings.NewReader(input.String()), newImportOptions(t, FormatNDJSON))
	require.NoError(t, err)
	close(lineCounts)
	var actual []int
	for lineCount := range lineCounts {
		actual = append(actual, lineCount)
	}
	require.Equal(t, []int{1, 2, 1, 1, 1}, actual)
}
