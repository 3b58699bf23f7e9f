package transfer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupHasEachPositionOnceInOrder(t *testing.T) {
	pages := map[string]string{
		"":  `{"changes":[{"position":"1"},{"position":"3"},{"position":"6"}],"next":"1","snapshot":"lost"}`,
		"1": `{"changes":[{"position":"2"},{"position":"3","acl":{}}],"next":"3"}`,
		"3": `{"changes":[{"position":"4"},{"position":"5"},{"position":"7"}],"next":"4","caught_up":true}`,
	}
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, pages[request.URL.Query().Get("after")])
	})
	var backup strings.Builder
	_, err := Export(t.Context(), api, &backup, ExportOptions{})
	require.NoError(t, err)
	lines := strings.Fields(backup.String())
	require.Equal(t, []string{`{"position":"1"}`, `{"position":"2"}`, `{"position":"3","acl":{}}`, `{"position":"4"}`,
		`{"position":"5"}`, `{"position":"6"}`, `{"position":"7"}`}, lines[1:len(lines)-1])
}
