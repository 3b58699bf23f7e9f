package e2e

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	releaseDirectory      = "testdata/releases"
	readsFileName         = "reads.json"
	fullBackupName        = "full.ndjson"
	incrementalBackupName = "increment.ndjson"
)

var (
	releaseName   = flag.String("release-name", "", "make TestWriteReleaseArchive write the archive of this name")
	releaseBinary = flag.String("release-binary", "", "the binary whose files TestWriteReleaseArchive archives")
)

// recordedRead is a request and a release's response. An empty Token is the root token.
type recordedRead struct {
	Method, Path, Body, Token string
	Status                    int
	Response                  map[string]any
}

// sendRead returns read with the first response that is not transient or stale.
func (f *fixture) sendRead(read recordedRead) recordedRead {
	f.t.Helper()
	waitUntil(f.t, read.Path+" is answered", func() error {
		request, err := http.NewRequestWithContext(f.ctx, read.Method, f.GetRouterURLs()[0]+read.Path, strings.NewReader(read.Body))
		require.NoError(f.t, err)
		request.Close = true
		request.Header.Set("Authorization", "Bearer "+cmp.Or(read.Token, f.Token))
		response, err := http.DefaultClient.Do(request)
		require.NoError(f.t, err)
		read.Status, read.Response = response.StatusCode, nil
		require.NoError(f.t, errors.Join(json.NewDecoder(response.Body).Decode(&read.Response), response.Body.Close()))
		if read.Status == http.StatusServiceUnavailable || read.Status == http.StatusTooManyRequests || read.Response["stale"] == true {
			return fmt.Errorf("status %d: %v", read.Status, read.Response)
		}
		return nil
	})
	return read
}

// requireRecordedReads allows a response to have more fields than the recorded one, and another error text.
func (f *fixture) requireRecordedReads(reads []recordedRead) {
	f.t.Helper()
	for _, expected := range reads {
		actual := f.sendRead(expected)
		require.Equal(f.t, expected.Status, actual.Status, "%s %s: %v", expected.Path, expected.Body, actual.Response)
		if _, isSearch := expected.Response["hits"]; isSearch {
			require.Equal(f.t, getHitVersions(expected), getHitVersions(actual), "%s %s", expected.Path, expected.Body)
			continue
		}
		for field, value := range expected.Response {
			if field != "detail" {
				require.Equal(f.t, value, actual.Response[field], "field %s of %s", field, expected.Path)
			}
		}
	}
}

func getHitVersions(search recordedRead) map[any]any {
	versions := map[any]any{}
	for _, hit := range search.Response["hits"].([]any) {
		fields := hit.(map[string]any)
		versions[fields["id"]] = fields["version"]
	}
	return versions
}

// The archives share their ports, so they run one after another.
func TestReleasesOpenAndRestore(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	paths, err := filepath.Glob(filepath.Join(releaseDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for index, path := range paths {
		directory := extractArchive(t, path)
		var reads []recordedRead
		encoded, err := os.ReadFile(filepath.Join(directory, readsFileName))
		require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &reads)))
		require.NotEmpty(t, reads)

		t.Run(filepath.Base(path)+"/data directory", func(t *testing.T) {
			f := startSingleNode(t, testcluster.GetBinary(t), directory)
			f.requireRecordedReads(reads)
			// A cluster's own older backup undoes nothing.
			require.Contains(t, f.runClientCommand(3, "", "restore", filepath.Join(directory, fullBackupName)), "the cluster has data")
			f.killProcesses(f.Nodes...)
			f.restartProcesses(f.Nodes...)
			f.requireRecordedReads(reads)
		})
		t.Run(filepath.Base(path)+"/backups", func(t *testing.T) {
			f := startFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{archivedOrg: 3}})
			full, increment := filepath.Join(directory, fullBackupName), filepath.Join(directory, incrementalBackupName)
			require.Contains(t, f.runClientCommand(1, "", "restore", increment, full), "does not continue")
			// Over the archives, each of the two files has each compression.
			extensions := []string{"", ".gz", ".zst"}
			f.runClientCommand(0, "", "restore", compressBackup(t, full, extensions[index%3]), compressBackup(t, increment, extensions[(index+1)%3]), "--activate")
			// A backup has no tokens.
			f.requireRecordedReads(slices.DeleteFunc(reads, func(read recordedRead) bool { return read.Token != "" }))
		})
	}
}

// compressBackup returns the path of a copy with the compression that extension names.
func compressBackup(t *testing.T, path, extension string) string {
	content := []byte(readBackupFile(t, path))
	switch extension {
	case ".gz":
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		require.NoError(t, errors.Join(discardResult(writer.Write(content)), writer.Close()))
		content = compressed.Bytes()
	case ".zst":
		encoder, err := zstd.NewWriter(nil)
		require.NoError(t, err)
		content = encoder.EncodeAll(content, nil)
	}
	return writeBackupFile(t, filepath.Base(path)+extension, string(content))
}

// writeEveryRegisterKind writes registers whose IDs start with prefix, and returns the reads that show them.
// It calls beforeRepairs while the registers that it repairs are stuck.
func writeEveryRegisterKind(org *organization, prefix string, beforeRepairs func()) (reads []recordedRead) {
	const stuckVersion = 1767225600000
	t, orgPath, group := org.t, "/v1/orgs/"+org.name, prefix+"-contractors"
	newStuck := func(operation client.Operation) client.Operation {
		operation.Version = stuckVersion
		return operation
	}
	newEdit := func(id string) client.Operation {
		put := org.newPut(id)
		put.ACL = nil
		return put
	}
	for _, name := range []string{"plain", "deleted", "revoked", "denied", "tagged", "stuck", "repaired-put", "repaired-delete", "repaired-acl", "deleted-after-repair"} {
		put := org.newPut(prefix + "-" + name)
		put.Attributes = map[string]any{"status": "open"}
		org.writeOperations(put)
		for _, query := range []string{"", "?user=" + readerUser, "?user=member", "?user=former"} {
			reads = append(reads, recordedRead{Method: http.MethodGet, Path: orgPath + "/documents/" + put.ID + query})
		}
	}
	denial := org.newRevocation(prefix + "-denied")
	denial.Deny = []string{"group:" + group}
	org.writeOperations(denial, org.newDelete(prefix+"-deleted"), org.newRevocation(prefix+"-revoked"), newStuck(newEdit(prefix+"-stuck")))
	repairs := [][2]client.Operation{
		{newEdit(prefix + "-repaired-put"), newEdit(prefix + "-repaired-put")},
		{newEdit(prefix + "-repaired-delete"), org.newDelete(prefix + "-repaired-delete")},
		{newEdit(prefix + "-deleted-after-repair"), newEdit(prefix + "-deleted-after-repair")},
		{org.newOperation(client.OpSetACL, prefix+"-repaired-acl"), org.newRevocation(prefix + "-repaired-acl")},
		{org.newMembership(client.OpRemoveMember, group, "user:member"), org.newMembership(client.OpAddMember, group, "user:member")},
		{org.newMembership(client.OpAddMember, group, "user:former"), org.newMembership(client.OpRemoveMember, group, "user:former")},
	}
	for _, writes := range repairs {
		org.writeOperations(newStuck(writes[0]))
	}
	beforeRepairs()
	for _, writes := range repairs {
		org.repairRegister(stuckVersion, writes[1])
	}
	org.writeOperations(org.newDelete(prefix + "-deleted-after-repair"))
	update := org.newOperation(client.OpSetAttributes, prefix+"-tagged")
	update.Attributes = map[string]any{"status": "closed"}
	if err := org.sendOperations(update); err != nil {
		t.Logf("the release has no attribute updates: %v", err)
	}

	for _, isRevoked := range []bool{false, true} {
		token, err := org.api.CreateToken(org.ctx, client.CreateTokenRequest{Role: client.RoleSearch, Orgs: []string{org.name}})
		require.NoError(t, err)
		if isRevoked {
			require.NoError(t, discardResult(org.api.RevokeToken(org.ctx, token.ID)))
		}
		reads = append(reads, recordedRead{Method: http.MethodPost, Path: orgPath + "/search", Body: `{"query": "ticket", "user": "former"}`, Token: token.Token})
	}
	return reads
}

// writeErasure writes and erases an organization, and returns the reads that show that.
func (f *fixture) writeErasure(name string) []recordedRead {
	erased, path := f.newOrganization(name), "/v1/orgs/"+name+"/documents/plain"
	erased.writeOperations(erased.newPut("plain"))
	require.NoError(f.t, discardResult(f.api.EraseOrg(f.ctx, name)))
	return []recordedRead{{Method: http.MethodGet, Path: path}, {Method: http.MethodPut, Path: path, Body: `{"version": 9}`}}
}

// runReleaseCommand runs the release's binary against f, and returns its standard output.
func (f *fixture) runReleaseCommand(arguments ...string) []byte {
	command := exec.Command(*releaseBinary, arguments...)
	command.Dir, command.Env = f.t.TempDir(), []string{"GENSWITCH_URL=" + f.GetRouterURLs()[0], "GENSWITCH_TOKEN=" + f.Token}
	output, err := command.Output()
	require.NoError(f.t, err, "%v: %s", arguments, output)
	return output
}

func (f *fixture) exportReleaseBackup(path, after string) (position string) {
	var summary struct{ Position string }
	require.NoError(f.t, json.Unmarshal(f.runReleaseCommand("export", path, "--json", "--after", after), &summary))
	return summary.Position
}

func TestWriteReleaseArchive(t *testing.T) {
	if *releaseName == "" {
		t.Skip("needs the flags -release-name and -release-binary")
	}
	directory, staging := testcluster.CreateDirectory(t), t.TempDir()
	f := startSingleNode(t, *releaseBinary, directory)
	org := f.newOrganization(archivedOrg)
	reads := writeEveryRegisterKind(org, "stored", func() {})
	reads = append(reads, f.writeErasure("stored-erased")...)
	waitUntil(t, "the erasure's scrub has truncated the log", func() error {
		if output, err := os.ReadFile(f.Nodes[0].LogPath); !strings.Contains(string(output), "removed deleted data") {
			return cmp.Or(err, errors.New("the node has logged no scrub"))
		}
		return nil
	})
	// The full backup has these mistakes, and the increment their repairs.
	var position string
	reads = append(reads, writeEveryRegisterKind(org, "spanning", func() { position = f.exportReleaseBackup(filepath.Join(staging, fullBackupName), "") })...)
	// A split flushes the store. SIGKILL then leaves changes that only the log holds.
	_, err := callUntilAnswered(f.ctx, func() (any, error) { return f.api.SplitOrg(f.ctx, archivedOrg, 4) })
	require.NoError(t, err)
	reads = append(reads, writeEveryRegisterKind(org, "logged", func() {})...)
	org.writeOperations(org.newDelete("stored-repaired-put"), org.newRevocation("stored-plain"))
	for _, fields := range []string{`"user": "reader"`, `"user": "member"`, `"user": "former", "filter": {"status": "open"}`} {
		reads = append(reads, recordedRead{Method: http.MethodPost, Path: "/v1/orgs/" + archivedOrg + "/search", Body: `{"query": "ticket", "limit": 100, ` + fields + `}`})
	}
	for i := range reads {
		reads[i] = f.sendRead(reads[i])
	}
	// This erasure is last, because its scrub truncates the log about a second later.
	for _, read := range f.writeErasure("logged-erased") {
		reads = append(reads, f.sendRead(read))
	}
	f.exportReleaseBackup(filepath.Join(staging, incrementalBackupName), position)
	require.NoError(t, os.CopyFS(filepath.Join(staging, localcluster.CredentialsDirectoryName), os.DirFS(filepath.Join(directory, localcluster.CredentialsDirectoryName))))
	f.writeArchive(filepath.Join(releaseDirectory, *releaseName+".zip"), staging, readsFileName, reads)
}

// buildFeedBackup returns a file of format version 1 with lines of the organization acme.
func buildFeedBackup(after, position string, lines ...string) string {
	var body string
	for _, line := range lines {
		body += `{"org":"acme",` + line + `,"position":"` + position + "\"}\n"
	}
	return fmt.Sprintf("{\"genswitch_backup\":1,\"after\":%q}\n%s{\"genswitch_backup_end\":%d,\"xxh3\":\"%016x\",\"position\":%q}\n", after, body, len(lines), xxh3.HashString(body), position)
}

func TestLastLineOfEarlierExportFilesWins(t *testing.T) {
	const public, reset = `,"body":"ticket","acl":{"version":1,"allow":["everyone"],"deny":[]}`, `,"version":1,"repair":{"count":1,"max_version":10}`
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	full := buildFeedBackup("", "10",
		`"op":"delete","id":"reused-version","version":8`,
		`"op":"set_attributes","id":"update-before-put","version":9,"attributes":{"status":"closed"}`, `"op":"put","id":"update-before-put","version":2`+public,
		`"op":"put","id":"stuck-update","version":2`+public, `"op":"set_attributes","id":"stuck-update","version":5000,"attributes":{}`,
		`"op":"put","id":"stuck-acl","version":1,"body":"ticket","acl":{"version":5000,"allow":["everyone"],"deny":[]},"acl_past_writes":[{"version":1}]`,
		`"op":"put","id":"reset-content","version":5000,"deleted_version":3`+public, `"op":"put","id":"reset-acl","version":1`+public,
		`"op":"put","id":"reset-member","version":1,"body":"ticket","acl":{"version":1,"allow":["everyone"],"deny":["group:g"]}`,
		`"op":"put","id":"prefixed-group","version":1,"body":"ticket","acl":{"version":1,"allow":["group:group:fin"],"deny":[]}`,
		`"op":"add_member","group":"group:fin","principal":"user:reader","version":1`)
	increment := buildFeedBackup("10", "20",
		`"op":"reset_content","id":"reused-version"`+reset, `"op":"put","id":"reused-version","version":8`+public,
		`"op":"reset_content","id":"stuck-update"`+reset, `"op":"put","id":"stuck-update","version":3`+public,
		`"op":"reset_acl","id":"stuck-acl"`+reset, `"op":"put","id":"stuck-acl","version":2,"body":"ticket","acl":{"version":2,"allow":["user:other"],"deny":[]}`,
		`"op":"reset_content","id":"reset-content"`+reset, `"op":"reset_acl","id":"reset-acl"`+reset, `"op":"reset_member","group":"g","principal":"user:reader"`+reset)
	f.runClientCommand(0, full+increment, "restore", "-")
	older := buildFeedBackup("10", "15", `"op":"delete","id":"reused-version","version":9`)
	require.Contains(t, f.runClientCommand(3, older, "restore", "-"), "it is older")
	f.runClientCommand(0, "", "restore", "activate")
	search := recordedRead{Method: http.MethodPost, Path: "/v1/orgs/acme/search", Body: `{"query": "ticket", "user": "reader"}`}
	expected := map[any]any{"reused-version": 8.0, "update-before-put": 9.0, "stuck-update": 3.0, "prefixed-group": 1.0}
	require.Equal(t, expected, getHitVersions(f.sendRead(search)))

	// An ordinary write gives each register without a value its next one.
	f.newOrganization("acme").writeOperations(
		client.Operation{Op: client.OpPut, Org: "acme", ID: "reset-content", Version: 1, Body: commonTerm},
		client.Operation{Op: client.OpSetACL, Org: "acme", ID: "reset-acl", Version: 1, Allow: []string{"everyone"}},
		client.Operation{Op: client.OpRemoveMember, Org: "acme", Group: "g", Principal: "user:reader", Version: 1})
	expected["reset-content"], expected["reset-acl"], expected["reset-member"] = 1.0, 1.0, 1.0
	require.Equal(t, expected, getHitVersions(f.sendRead(search)))
}
