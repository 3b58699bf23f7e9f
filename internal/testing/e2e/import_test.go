package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// importFile writes content to path and imports it into the organization acme. The summary is zero if none is printed.
func (f *fixture) importFile(path, content string, expectedExitCode int, flags ...string) (summary transfer.ImportSummary) {
	f.t.Helper()
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	output := runCommand(f.t, expectedExitCode, append([]string{
		"import", path, "--org", "acme", "--json", "--url", f.GetRouterURLs()[0], "--token", f.Token,
		"--checkpoint", path + ".checkpoint", "--refused", path + ".refused",
	}, flags...)...)
	_ = json.Unmarshal([]byte(output), &summary)
	return summary
}

func TestImportCommand(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	for _, check := range []func(*fixture, string){checkImportedDialects, checkImportedACLs, checkCheckpointBelongsToOneCluster} {
		check(f, filepath.Join(t.TempDir(), "input"))
	}
}

func checkImportedDialects(f *fixture, path string) {
	for id, input := range []struct{ extension, content, expected string }{
		{".csv", "id,title,attributes.tags:list\n0,a,\"{vpn,urgent}\"\n", "a map[tags:[vpn urgent]]"},
		{".csv", "\ufeffsep=;\nid;title\n1;a\n;\n", "a map[]"},
		{".csv", "id,title,Labels,Labels\n2,a,vpn,urgent\n", "a map[labels:[vpn urgent]]"},
		{".tsv", "id\ttitle\n3\t27\" monitor\n", `27" monitor map[]`},
		{".ndjson", `{"id":4,"title":"\ud83d\ude00 \\ud83d \ud83d","body":"\ude00","attributes":{"a":"\ud83d"}}`, "😀 \\ud83d \ufffd map[a:\ufffd]"},
	} {
		summary := f.importFile(path+input.extension, input.content, 0, "--column", "Labels=attributes.labels:list")
		document, err := f.api.GetDocument(f.ctx, "acme", fmt.Sprint(id))
		require.NoError(f.t, err)
		if actual := fmt.Sprint(document.Title, " ", document.Attributes); actual != input.expected || summary.RecordCount != 1 {
			f.t.Errorf("%q gives %q in %d records, expected %q in 1", input.content, actual, summary.RecordCount, input.expected)
		}
	}
	f.importFile(path, `{"id":"\ud83d","title":"\ud83d"}`+"\n"+`{"id":"a","deny":["user:\ud83d"]}`, 3)
	response, err := f.api.WriteBulkLines(f.ctx, []byte(`{"op":"put","org":"acme","id":"a","version":1,"title":"caf`+"\xe9\"}"))
	if err != nil || !response.Errors {
		f.t.Errorf("invalid UTF-8 gives %+v and error %v, expected a refused line", response, err)
	}
}

func checkImportedACLs(f *fixture, path string) {
	for _, step := range []struct {
		fields, allowFlag string
		isReadable        bool
		// expectedCounts are those of records without an ACL, without readers, and with a superseded ACL.
		expectedCounts [3]int64
	}{
		{`"version":1,"allow":["everyone"]`, "", true, [3]int64{}},
		{`"version":2`, "", true, [3]int64{1, 0, 0}},
		{`"version":3,"allow":null`, "", false, [3]int64{0, 1, 0}},
		{`"version":4,"allow":null`, "everyone", false, [3]int64{0, 1, 0}},
		{`"version":5,"acl":null`, "everyone", false, [3]int64{0, 1, 0}},
		{`"version":6,"acl":{"version":100,"allow":["everyone"]}`, "", true, [3]int64{}},
		{`"version":7,"allow":[]`, "", true, [3]int64{0, 0, 1}},
	} {
		summary := f.importFile(path, `{"id":"n",`+step.fields+"}", 0, "--allow="+step.allowFlag)
		_, err := f.api.GetDocumentAsUser(f.ctx, "acme", "n", "ann")
		counts := [3]int64{summary.NoACLCount, summary.NoReadersCount, summary.SupersededACLCount}
		if client.HasCode(err, client.CodeNotFound) == step.isReadable || counts != step.expectedCounts {
			f.t.Errorf("after %+v, a read gives error %v and the counts are %v", step, err, counts)
		}
	}
}

func checkCheckpointBelongsToOneCluster(f *fixture, path string) {
	const first = `{"id":"first"}` + "\n"
	const complete = first + `{"id":"second"}`
	// Only a pipe is written up to the line that ends its import.
	require.Equal(f.t, 1, cli.Run(f.ctx, []string{
		"import", "-", "--org", "acme", "--url", f.GetRouterURLs()[0], "--token", f.Token, "--checkpoint", path + ".checkpoint", "--refused", path + ".refused",
	}, io.MultiReader(strings.NewReader(first+`{"op":"reset_acl"}`)), io.Discard, io.Discard))
	other := startFixture(f.t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	other.importFile(path, complete, 1, "--resume")
	if summary := f.importFile(path, complete, 0, "--resume"); summary.ResumedCount != 1 || summary.AppliedCount != 2 {
		f.t.Errorf("summary is %+v, expected 1 resumed and 2 applied records", summary)
	}
}
