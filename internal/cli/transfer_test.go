package cli

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestImportExitCodes(t *testing.T) {
	t.Chdir(t.TempDir())
	startMockRouter(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, `{"items": [{"line": 1, "status": 200, "result": "applied"}]}`)
	})
	for _, test := range []struct {
		commandLine, input string
		expectedCode       int
		expectedText       string
	}{
		{"import - --org a --json", `{"id": 1}`, exitSuccess, `"applied_count": 1`},
		{"import - --org a --format csv", "id\n1", exitSuccess, "1 documents have no allow list"},
		{"import - --org a --json", "{\"id\": 1}\n{\"id\": 2, \"unknown\": 1}", exitPartial, `"refused_path": "stdin.refused.ndjson"`},
		{"import -", `{"id": 1}`, exitRefused, "line 1: org is missing"},
		{"import -", `{"genswitch_backup":1}`, exitFailure, "genswitch restore"},
		{"import - --org a --format csv --json", "id\n1\n\"", exitFailure, "nothing was imported"},
		{"import - --org a --format csv --json", "id,version\n1,1\n2,x\n3,1", exitRefused, `line 3: version is "x"`},
		{"import - --org a --format csv --skip-lines 1 --skip-footer", "Report\nid,title\n1,a\n(1 row)", exitSuccess, "line 4 is skipped as a title or footer"},
		{"import - -", "", exitUsage, "only once"},
		{"import .", "", exitUsage, "is a directory"},
		{"import - --skip-lines -1", "", exitUsage, "--skip-lines is -1"},
		{"import - --decimal-separator x", "", exitUsage, "--decimal-separator"},
		{"import - --encoding klingon", "", exitUsage, "--encoding"},
		{"import missing.csv", "", exitUsage, "missing.csv"},
		{"export backup.csv", "", exitUsage, "a backup is NDJSON"},
	} {
		code, output, errorOutput := runArguments(t, test.commandLine, test.input)
		if code != test.expectedCode || !strings.Contains(output+errorOutput, test.expectedText) {
			t.Errorf("%s: exit code %d, expected %d and %q in: %s%s", test.commandLine, code, test.expectedCode, test.expectedText, output, errorOutput)
		}
	}
}
