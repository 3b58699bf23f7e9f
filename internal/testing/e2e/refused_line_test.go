package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// formatOrgLines returns bulk lines of the organization, each with one of fieldLists.
func (o *organization) formatOrgLines(fieldLists ...string) string {
	var lines strings.Builder
	for _, fields := range fieldLists {
		fmt.Fprintf(&lines, `{"org":%q,%s}`+"\n", o.name, fields)
	}
	return lines.String()
}

func (o *organization) writeOrgLines(fieldLists ...string) (statuses []int) {
	o.t.Helper()
	response, err := o.api.WriteBulkLines(o.ctx, []byte(o.formatOrgLines(fieldLists...)))
	require.NoError(o.t, err)
	for _, item := range response.Items {
		statuses = append(statuses, item.Status)
	}
	return statuses
}

const (
	secretFields      = `"op":"put","id":"t-1","version":1,"body":"secret","acl":{"version":1,"allow":["group:agents"]}`
	addEveFields      = `"op":"add_member","group":"agents","principal":"user:eve","version":1`
	allowEveFields    = `"op":"set_acl","id":"t-1","version":3,"allow":["user:eve"]`
	allowLegalFields  = `"op":"set_acl","id":"t-1","version":3,"allow":["group:legal"]`
	legalMemberFields = `"op":"add_member","group":"legal","principal":"user:eve","version":`
	redactionFields   = `"op":"put","id":"t-1","body":"redacted","version":`
)

// refusedLineCases each have a line that fails, a grant that would let eve read t-1 without that line, and a line that does let her after that grant.
var refusedLineCases = map[string]struct{ refused, grant, correction string }{
	"invalid-acl":            {`"op":"set_acl","id":"t-1","version":2,"allow":["legal"]`, addEveFields, allowLegalFields},
	"acl-without-version":    {`"op":"set_acl","id":"t-1","allow":[]`, addEveFields, allowLegalFields},
	"conflicting-acl":        {`"op":"set_acl","id":"t-1","version":1`, addEveFields, allowLegalFields},
	"conflicting-acl-of-put": {`"op":"put","id":"t-1","version":1,"body":"secret","acl":{"version":1}`, addEveFields, allowLegalFields},
	"invalid-acl-of-put":     {`"op":"put","id":"t-1","version":1,"body":"secret","acl":{"version":2,"allow":"x"}`, addEveFields, allowLegalFields},
	"invalid-delete":         {`"op":"delete","id":"t-1","version":2,"reason":"spam"`, allowEveFields, redactionFields + "3"},
	"invalid-removal":        {`"op":"remove_member","group":"legal","principal":"user:eve","version":2,"id":"x"`, allowLegalFields, legalMemberFields + "3"},
	"malformed-acl":          {`"op":"set_acl","id":"t-1","version":2,"allow":["user:bo",]`, addEveFields, allowLegalFields},
	"malformed-put":          {redactionFields + `2,"title":"a "b" c"`, addEveFields, redactionFields + "2"},
	"malformed-removal":      {`"op":"remove_member","group":"legal","principal":"user:eve","version":2,`, allowLegalFields, legalMemberFields + "3"},
	"fractional-version":     {redactionFields + "2.5", addEveFields, redactionFields + "2"},
	"uppercase-op":           {`"op":"PUT","id":"t-1","version":2`, addEveFields, redactionFields + "2"},
	"wrongly-typed-member":   {`"group":42,` + redactionFields + "2", addEveFields, redactionFields + "2"},
	"invalid-await":          {`"op":"await_text","id":"t-1","version":2,"unknown":1`, addEveFields, redactionFields + "2"},
	"reuse-before-acl":       {redactionFields + `1,"unknown":true`, allowEveFields, redactionFields + "2"},
	"reuse-before-member":    {redactionFields + `1,"title":7`, addEveFields, redactionFields + "2"},
}

func TestNoGrantPassesAnInvalidOrConflictingLine(t *testing.T) {
	testcluster.RunInParallel(t)
	f := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t))
	for name, test := range refusedLineCases {
		org := f.newOrganization(name)
		require.Equal(t, []int{http.StatusOK, http.StatusOK}, org.writeOrgLines(secretFields, legalMemberFields+"1"))
		statuses := org.writeOrgLines(test.refused, test.grant)
		require.Contains(t, [][]int{{http.StatusBadRequest, http.StatusFailedDependency}, {http.StatusConflict, http.StatusFailedDependency}}, statuses, name)
		t.Log(name)
		org.requireReaders("t-1")
		require.Equal(t, []int{http.StatusOK, http.StatusOK}, org.writeOrgLines(test.correction, test.grant))
		org.requireReaders("t-1", "eve")
	}
}

func TestDataOfVersion1IsFinalizedAndWithholdsLines(t *testing.T) {
	testcluster.RunInParallel(t)
	directory := extractArchive(t, filepath.Join(archiveDirectory, "v0.1.0.zip"))
	runCommand(t, 0, "credentials", "create", filepath.Join(directory, localcluster.CredentialsDirectoryName))
	f := startSingleNode(t, testcluster.GetBinary(t), directory)
	status, err := callUntilAnswered(f.ctx, func() (*client.UpgradeStatus, error) { return f.api.GetUpgradeStatus(f.ctx) })
	require.NoError(t, err)
	require.EqualValues(t, 2, status.Version)
	org := f.newOrganization("withheld")
	formatMembership := func(op, user string, version int) string {
		return fmt.Sprintf(`"op":"%s_member","group":"agents","principal":"user:%s","version":%d`, op, user, version)
	}
	formatACL := func(id, allow string) string {
		return fmt.Sprintf(`"op":"set_acl","id":%q,"version":2,"allow":[%s]`, id, allow)
	}
	org.writeOrgLines(secretFields, strings.Replace(secretFields, "t-1", "t-2", 1), formatMembership("add", "ann", 1), formatMembership("add", "anm", 1), addEveFields)
	statuses := org.writeOrgLines(`"op":"unknown"`, formatMembership("add", "ann", 2), formatMembership("remove", "bob", 2), formatMembership("remove", "eve", 2),
		formatACL("t-1", `"group:agents","user:bob"`), formatACL("t-2", `"user:bob"`))
	require.Equal(t, slices.Repeat([]int{http.StatusFailedDependency}, 5), statuses[1:])
	org.requireReaders("t-1", "ann")
	org.requireListedRegisters("acl t-2", "membership agents")
}

func TestNoRepeatedMistakeUndoesARepair(t *testing.T) {
	testcluster.RunInParallel(t)
	org := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t)).newOrganization("acme")
	runRepair := func(minVersion, line string, names ...string) {
		arguments := []string{org.name, "--stuck-version", "4000", "--min-stuck-version", minVersion}
		org.runRepair(0, append(append(arguments, names...), "--", "/bin/sh", "-c", `echo "$0"`, line)...)
	}
	const mistakenMember = `"group":"agents","principal":"user:eve","version":4000,"op":`
	org.writeOrgLines(secretFields, mistakenMember+`"add_member"`, mistakenMember+`"remove_member"`)
	runRepair("4000", `{"op":"add_member","version":8}`, "--group", "agents", "--principal", "user:eve")
	require.Equal(t, []int{http.StatusConflict}, org.writeOrgLines(mistakenMember+`"add_member"`))
	org.requireReaders("t-1", "eve")

	org.writeOrgLines(redactionFields+"1010", redactionFields+"4000")
	runRepair("9", `{"op":"put","version":8}`, "--document", "t-1")
	require.Equal(t, []int{http.StatusConflict}, org.writeOrgLines(redactionFields+"9"), "the first range is too wide")
	runRepair("1000", `{"op":"put","version":8}`, "--document", "t-1")
	require.Equal(t, []int{http.StatusOK, http.StatusConflict}, org.writeOrgLines(`"op":"delete","id":"t-1","version":9`, redactionFields+"1010"))
	org.requireReaders("t-1")
}

func TestRestoreFencesTheRepairOfAnEarlierRelease(t *testing.T) {
	const backups = `{"genswitch_backup":1}
{"op":"put","org":"acme","id":"t-1","version":1767225600000,"title":"","body":"ticket","attributes":{},"position":"18f9109adb62d97400000001"}
{"genswitch_backup_end":1,"xxh3":"46ab896125e8be84","position":"18f9109adb62d974ffffffff"}
{"genswitch_backup":1,"after":"18f9109adb62d974ffffffff"}
{"op":"reset_content","org":"acme","id":"t-1","version":1,"position":"18f9109adde4b28900000001"}
{"op":"delete","org":"acme","id":"t-1","version":9,"position":"18f9109ade20faac00000001"}
{"genswitch_backup_end":2,"xxh3":"25c44fbd927caf5f","position":"18f9109ade20faacffffffff"}
`
	testcluster.RunInParallel(t)
	org := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t)).newOrganization("acme")
	org.runClientCommand(0, backups, "restore", "-", "--activate")
	require.Equal(t, []int{http.StatusConflict}, org.writeOrgLines(`"op":"put","id":"t-1","version":1767225600000,"body":"ticket"`))
	_, err := org.api.GetDocument(org.ctx, org.name, "t-1")
	require.True(t, client.HasCode(err, client.CodeNotFound), "%v", err)
}

// otherBatches separates the batches of the lines around it.
var otherBatches = strings.Repeat(`{"op":"delete","org":"other","id":"d","version":1}`+"\n", 2100)

// importLines reads input as a pipe, since a file with a line that names no document is refused whole.
func (f *fixture) importLines(input string) (exitCode int, output string) {
	directory, buffer := f.t.TempDir(), &strings.Builder{}
	return cli.Run(f.ctx, []string{
		"import", "-", "--format", "ndjson", "--refused", directory + "/refused", "--checkpoint", directory + "/checkpoint",
		"--url", strings.Join(f.GetRouterURLs(), ","), "--token", f.Token,
	}, io.MultiReader(strings.NewReader(input)), buffer, buffer), buffer.String()
}

func (f *fixture) importWithRefusals(input string) {
	f.t.Helper()
	exitCode, output := f.importLines(input)
	require.Equal(f.t, 5, exitCode, output)
}

func TestNoGrantOfAnImportPassesARefusedLineOfAnEarlierBatch(t *testing.T) {
	testcluster.RunInParallel(t)
	f := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t))
	var refused, grants strings.Builder
	for name, test := range refusedLineCases {
		org := f.newOrganization(name)
		org.writeOrgLines(secretFields, legalMemberFields+"1")
		refused.WriteString(org.formatOrgLines(test.refused))
		grants.WriteString(org.formatOrgLines(test.grant))
	}
	f.importWithRefusals(refused.String() + otherBatches + grants.String())
	for name, test := range refusedLineCases {
		org := f.newOrganization(name)
		t.Log(name)
		org.requireReaders("t-1")
		org.writeOrgLines(test.correction, test.grant)
		org.requireReaders("t-1", "eve")
	}
}

// runWithEachSender calls test with a new organization, and a function that sends an invalid line and a later one.
func runWithEachSender(f *fixture, name string, test func(org *organization, sendLines func(invalid, later string, isWithheld bool))) {
	for sender, separator := range map[string]string{"bulk": "", "one-batch": "", "two-batches": otherBatches} {
		org := f.newOrganization(name + "-" + sender)
		f.t.Log(org.name)
		test(org, func(invalid, later string, isWithheld bool) {
			// Only import reads a plain document, which has no op.
			if sender == "bulk" && strings.HasPrefix(invalid, `"op"`) {
				require.Equal(f.t, []int{http.StatusBadRequest, map[bool]int{false: http.StatusOK, true: http.StatusFailedDependency}[isWithheld]}, org.writeOrgLines(invalid, later))
				return
			}
			exitCode, output := f.importLines(org.formatOrgLines(`"op":"delete","id":"other","version":1`, invalid) + separator + org.formatOrgLines(later))
			require.Equal(f.t, []any{5, isWithheld}, []any{exitCode, strings.Contains(output, "1 valid records were withheld")}, output)
		})
	}
}

func (o *organization) requireBody(id, expected string) {
	o.t.Helper()
	document, err := o.api.GetDocumentAsUser(o.ctx, o.name, id, "eve")
	require.NoError(o.t, err)
	require.Equal(o.t, expected, document.Body)
}

func TestNoEditPassesTheACLOfAnInvalidPut(t *testing.T) {
	testcluster.RunInParallel(t)
	f := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t))
	for name, invalid := range map[string]string{
		"error-in-acl":        redactionFields + `2,"acl":{"version":2,"allow":["user:bo",]}`,
		"error-before-acl":    redactionFields + `2,"title":"a "b" c","acl":{"version":2}`,
		"lists-outside-acl":   redactionFields + `2,"deny":["user:eve"]`,
		"capitalized-acl":     redactionFields + `2,"ACL":{"Version":2}`,
		"plain-unknown-field": `"id":"t-1","version":2,"subject":"a","allow":[]`,
		"plain-invalid-list":  `"id":"t-1","version":2,"allow":"user:bo"`,
		"plain-malformed":     `"id":"t-1","version":2,"allow":["user:bo",]`,
	} {
		runWithEachSender(f, name, func(org *organization, sendLines func(invalid, later string, isWithheld bool)) {
			org.writeOrgLines(secretFields, addEveFields)
			sendLines(invalid, redactionFields+"3", true)
			org.requireBody("t-1", "secret")
			org.writeOrgLines(`"op":"set_acl","id":"t-1","version":2,"allow":["user:eve"]`, redactionFields+"3")
			org.requireBody("t-1", "redacted")
		})
	}
}

func TestCorrectedPutNeedsNoNewVersionOfWhatItRepeats(t *testing.T) {
	testcluster.RunInParallel(t)
	f := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t))
	allow := `"allow":["user:eve"`
	for i := range 400 {
		allow += fmt.Sprintf(`,"user:customer-%d@example.com"`, i)
	}
	acl := `,"acl":{"version":1,` + allow + `]}`
	for name, test := range map[string]struct{ invalid, correction string }{
		"long-acl":       {redactionFields + `2,"subject":"a"` + acl, redactionFields + "2" + acl},
		"malformed":      {redactionFields + `2,"title":"a "b" c"` + acl, redactionFields + "2" + acl},
		"null-acl":       {redactionFields + `2,"subject":"a","acl":null`, redactionFields + "2"},
		"plain-repeated": {`"id":"t-1","body":"redacted","url":"a",` + allow + "]", redactionFields + "1" + acl},
	} {
		runWithEachSender(f, name, func(org *organization, sendLines func(invalid, later string, isWithheld bool)) {
			org.writeOrgLines(redactionFields + "1" + acl)
			sendLines(test.invalid, addEveFields, true)
			require.Equal(t, []int{http.StatusOK}, org.writeOrgLines(test.correction))
			org.requireReaders("t-1", "eve")
		})
	}
}

func TestInvalidLineOfAnImportKeepsItsPosition(t *testing.T) {
	testcluster.RunInParallel(t)
	f := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t))
	org := f.newOrganization("acme")
	org.writeOrgLines(secretFields)
	f.importWithRefusals(org.formatOrgLines(addEveFields, `"id":"t-1","version":2,"subject":"a","acl":{"version":2}`))
	org.requireReaders("t-1", "eve")

	f.importWithRefusals(org.formatOrgLines(addEveFields, allowEveFields, `"id":"t-1","version":4,"allow":"group:legal"`, redactionFields+"5"))
	org.requireBody("t-1", "secret")
}

func TestRepeatedInvalidLineDoesNotUndoItsCorrection(t *testing.T) {
	testcluster.MarkLongTest(t)
	testcluster.RunInParallel(t)
	f := startSingleNode(t, testcluster.GetBinary(t), testcluster.CreateDirectory(t))
	const aclFields = `"op":"set_acl","id":"t-1","version":2,"allow":`
	for name, test := range map[string]struct{ invalidFormat, correction string }{
		"acl":           {aclFields + `["%s"]`, aclFields + `["group:agents"]`},
		"unknown-field": {redactionFields + `2,"subject":"%s"`, redactionFields + `2,"title":"a"`},
		"malformed":     {redactionFields + `2,"title":""%s""`, redactionFields + "2"},
		"acl-of-put":    {redactionFields + `2,"acl":{"version":2,"allow":["%s"]}`, redactionFields + `2,"acl":{"version":2,"allow":["user:eve"]}`},
		"plain":         {`"id":"t-1","version":2,"subject":"%s"`, redactionFields + "2"},
		"attributes":    {`"op":"set_attributes","id":"t-1","version":2,"attributes":"%s"`, `"op":"set_attributes","id":"t-1","version":2,"attributes":{"a":1}`},
	} {
		runWithEachSender(f, name, func(org *organization, sendLines func(invalid, later string, isWithheld bool)) {
			org.writeOrgLines(secretFields)
			for range 2 {
				sendLines(fmt.Sprintf(test.invalidFormat, "a"), addEveFields, true)
				org.requireReaders("t-1")
			}
			require.Equal(t, []int{http.StatusOK, http.StatusOK}, org.writeOrgLines(test.correction, addEveFields))
			for _, value := range []string{"a", "b"} {
				sendLines(fmt.Sprintf(test.invalidFormat, value), addEveFields, false)
				org.requireReaders("t-1", "eve")
			}
		})
	}
}
