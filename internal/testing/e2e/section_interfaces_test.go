package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const sectionedDocumentCount = 8

// requireReadableSections reads every document of acme with each kind of token. A section's text is its name.
func (f *fixture) requireReadableSections(namesByUser map[string]string) {
	f.t.Helper()
	_, searchClient := f.createToken(client.CreateTokenRequest{Role: client.RoleSearch, Orgs: []string{"acme"}})
	for user, names := range namesByUser {
		token, err := callUntilAnswered(f.ctx, func() (*client.AccessToken, error) {
			return searchClient.CreateUserToken(f.ctx, "acme", client.CreateUserTokenRequest{User: user})
		})
		require.NoError(f.t, err)
		userClient := f.connectWithToken(token, f.GetRouterURLs()...)
		for index := range sectionedDocumentCount {
			id := fmt.Sprint(index)
			for _, read := range []func() (*client.Document, error){
				func() (*client.Document, error) { return f.api.GetDocumentAsUser(f.ctx, "acme", id, user) },
				func() (*client.Document, error) { return searchClient.GetDocumentAsUser(f.ctx, "acme", id, user) },
				func() (*client.Document, error) { return userClient.GetDocument(f.ctx, "acme", id) },
			} {
				document, err := callUntilAnswered(f.ctx, read)
				require.NoError(f.t, err)
				require.Equal(f.t, "printer", document.Body)
				require.Equal(f.t, names, strings.Join(slices.Sorted(maps.Keys(document.Sections)), " "), "document %s for %s", id, user)
				require.Equal(f.t, names, strings.Join(slices.Sorted(maps.Values(document.Sections)), " "))
			}
		}
	}
}

func TestEveryInterfaceCarriesSections(t *testing.T) {
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	input := "id,body,sections.audit,sections.notes,sections.notes.deny,sections.unlisted\n"
	for index := range sectionedDocumentCount {
		input += fmt.Sprint(index, ",printer,audit,notes,user:eve,unlisted\n")
	}
	summary := source.importFile(filepath.Join(t.TempDir(), "tickets.csv"), input, 0,
		"--allow", "everyone", "--section-allow", "notes=group:agents", "--section-allow", "audit=user:eve,user:bob")
	require.EqualValues(t, sectionedDocumentCount, summary.UnreadableSectionCount)
	org := source.newOrganization("acme")
	org.writeOperations(org.newMembership(client.OpAddMember, "agents", "user:bob"), org.newMembership(client.OpAddMember, "agents", "user:eve"))
	source.requireReadableSections(map[string]string{"ann": "", "bob": "audit notes", "eve": "audit"})
	fullPath := source.exportBackup("")

	// Half of these lists are large enough for a row of their own.
	for index := range sectionedDocumentCount {
		notes := client.SectionACL{Allow: []string{"everyone"}, Deny: []string{"group:agents"}}
		for len(notes.Deny) < index%2*1000 {
			notes.Deny = append(notes.Deny, fmt.Sprint("user:u", 1000+len(notes.Deny)))
		}
		acl := client.ACL{Version: 2, Allow: []string{"everyone"}, Sections: map[string]client.SectionACL{"notes": notes, "unlisted": {Allow: []string{"user:eve"}}}}
		require.NoError(t, discardResult(source.api.SetACL(source.ctx, "acme", fmt.Sprint(index), acl)))
		stored, err := source.api.GetACL(source.ctx, "acme", fmt.Sprint(index))
		require.NoError(t, err)
		require.Equal(t, notes, stored.Sections["notes"])
	}
	expected := map[string]string{"ann": "notes", "bob": "", "eve": "unlisted"}
	source.requireReadableSections(expected)
	source.killProcesses(source.Nodes...)
	source.restartProcesses(source.Nodes...)
	source.waitUntilHealthy()
	source.requireReadableSections(expected)
	source.buildNewGeneration()
	source.cutOver()

	restored := startFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	restoreBackups(restored, fullPath, source.exportBackup(fullPath))
	restored.requireReadableSections(expected)

	changes, _ := followFeed(source, "acme", "")
	for index := range changes {
		changes[index].Position, changes[index].Org = "", "copy"
	}
	restored.newOrganization("copy").writeOperations(changes...)
	for index := range sectionedDocumentCount {
		original, err := source.api.GetDocument(source.ctx, "acme", fmt.Sprint(index))
		require.NoError(t, err)
		require.Len(t, original.Sections, 3)
		copied, err := restored.api.GetDocument(restored.ctx, "copy", fmt.Sprint(index))
		require.NoError(t, err)
		require.Equal(t, original, copied)
	}
}
