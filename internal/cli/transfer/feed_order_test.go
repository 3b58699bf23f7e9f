package transfer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupHasEachPositionOnceInOrder(t *testing.T) {
	// @N is position N, and @M@N its provisional form after M.
	padding := strings.Repeat("0", 23)
	pages := map[string]string{
		"":     `{"changes":[{"position":"@1"},{"position":"@1@3"},{"position":"@1@6"}],"next":"@1@6","snapshot":"lost"}`,
		"@1@6": `{"changes":[{"position":"@2"},{"position":"@3","acl":{}}],"next":"@3"}`,
		"@3":   `{"changes":[{"position":"@4"},{"position":"@4@5"},{"position":"@4@7"}],"next":"@4@7","caught_up":true,"history_id":"h"}`,
	}
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, strings.ReplaceAll(pages[strings.ReplaceAll(request.URL.Query().Get("after"), padding, "@")], "@", padding))
	})
	var backup strings.Builder
	summary, err := Export(t.Context(), api, &backup, ExportOptions{})
	require.NoError(t, err)
	require.Equal(t, padding+"4.h", summary.Position)
	lines := strings.Fields(strings.ReplaceAll(backup.String(), padding, ""))
	require.Equal(t, []string{`{"position":"1"}`, `{"position":"2"}`, `{"position":"3","acl":{}}`, `{"position":"4"}`,
		`{"position":"5"}`, `{"position":"6"}`, `{"position":"7"}`}, lines[1:len(lines)-1])
}
