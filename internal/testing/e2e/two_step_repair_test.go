package e2e

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// newEdit returns a put without an ACL.
func (o *organization) newEdit(id string) client.Operation {
	put := o.newPut(id)
	put.ACL = nil
	return put
}

func getRegister(write client.Operation) client.Register {
	register := client.Register{Kind: client.RegisterContent, ID: write.ID, Group: write.Group, Principal: write.Principal}
	if write.Op == client.OpSetACL {
		register.Kind = client.RegisterACL
	} else if write.Group != "" {
		register.Kind = client.RegisterMembership
	}
	return register
}

// beginRepair closes the register of write, and returns the repair token.
func (f *fixture) beginRepair(stuckVersion int64, write client.Operation) string {
	f.t.Helper()
	state, err := callUntilAnswered(f.ctx, func() (*client.RegisterState, error) { return f.api.GetRegister(f.ctx, write.Org, getRegister(write)) })
	require.NoError(f.t, err)
	request := client.BeginRepairRequest{Register: state.Register, StuckVersion: stuckVersion, MinStuckVersion: stuckVersion, IfEpoch: state.Epoch}
	state, err = callUntilAnswered(f.ctx, func() (*client.RegisterState, error) { return f.api.BeginRepair(f.ctx, write.Org, request) })
	require.NoError(f.t, err)
	return state.RepairToken
}

func (f *fixture) completeRepair(token string, write client.Operation) (*client.WriteResult, error) {
	return callUntilAnswered(f.ctx, func() (*client.WriteResult, error) { return f.api.CompleteRepair(f.ctx, token, write) })
}

func (f *fixture) repairRegister(stuckVersion int64, write client.Operation) {
	f.t.Helper()
	_, err := f.completeRepair(f.beginRepair(stuckVersion, write), write)
	require.NoError(f.t, err)
}

// requireReaders checks which of ann and eve can read a document. A search must show it to nobody else.
func (o *organization) requireReaders(id string, expected ...string) {
	o.t.Helper()
	for _, user := range []string{"ann", "eve"} {
		_, err := callUntilAnswered(o.ctx, func() (*client.Document, error) { return o.api.GetDocumentAsUser(o.ctx, o.name, id, user) })
		if slices.Contains(expected, user) {
			require.NoError(o.t, err, "%s reads %s", user, id)
			continue
		}
		requireCode(o.t, err, client.CodeNotFound)
		response, err := callUntilAnswered(o.ctx, func() (*client.SearchResponse, error) {
			return o.api.Search(o.ctx, o.name, client.SearchRequest{Query: commonTerm, User: user, Limit: maxPageSize})
		})
		require.NoError(o.t, err)
		require.False(o.t, slices.ContainsFunc(response.Hits, func(hit client.Hit) bool { return hit.ID == id }), "%s finds %s", user, id)
	}
}

func (o *organization) requireListedRegisters(expected ...string) {
	o.t.Helper()
	list, err := callUntilAnswered(o.ctx, func() (*client.RepairList, error) { return o.api.ListRepairs(o.ctx, o.name) })
	require.NoError(o.t, err)
	var actual []string
	for _, state := range list.Repairs {
		actual = append(actual, state.Kind+" "+cmp.Or(state.ID, state.Group))
	}
	require.ElementsMatch(o.t, expected, actual)
}

func setVersion(write client.Operation, version int64) client.Operation {
	write.Version = version
	return write
}

func TestRepairInTwoSteps(t *testing.T) {
	const stuckVersion = math.MaxInt64
	cluster := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"closed": 2}})
	runInOrg := func(name, org string, run func(*testing.T, *organization)) {
		t.Run(name, func(t *testing.T) {
			run(t, connectFixture(t, cluster.GetRouterURLs(), cluster.Token).newOrganization(org))
		})
	}
	runInOrg("a closed register gives nobody access, and a repeated mistake is refused", "closed", func(t *testing.T, org *organization) {
		writes := []client.Operation{org.newEdit("d"), org.newOperation(client.OpSetACL, "d"), org.newMembership(client.OpAddMember, "staff", "user:ann")}
		writes[1].Allow = []string{"group:staff"}
		org.writeOperations(writes...)
		for index, write := range writes {
			org.writeOperations(setVersion(write, stuckVersion))
			org.requireReaders("d", "ann")
			token := org.beginRepair(stuckVersion, write)
			org.writeOperations(write)
			org.requireReaders("d")
			org.requireListedRegisters([]string{"content d", "acl d", "membership staff"}[index])
			for range 2 {
				result, err := org.completeRepair(token, write)
				require.NoError(t, err)
				require.Equal(t, []any{write.Version, false}, []any{result.Version, result.Closed})
			}
			requireCode(t, org.sendOperations(setVersion(write, stuckVersion)), client.CodeVersionFenced)
			org.requireReaders("d", "ann")
		}
		org.requireListedRegisters()
	})
	runInOrg("a revocation between the steps wins", "revoked", func(t *testing.T, org *organization) {
		put, grant := org.newPut("d"), org.newRevocation("d")
		org.writeOperations(put, setVersion(grant, stuckVersion))
		token := org.beginRepair(stuckVersion, grant)
		org.writeOperations(setVersion(org.newOperation(client.OpSetACL, "d"), grant.Version+1))
		result, err := org.completeRepair(token, grant)
		require.NoError(t, err)
		require.Equal(t, client.ResultSuperseded, result.Result)
		org.requireReaders("d")
	})
	runInOrg("preconditions and tokens are checked", "conflicts", func(t *testing.T, org *organization) {
		put := org.newPut("d")
		org.writeOperations(setVersion(put, 50))
		for expectedCode, request := range map[string]client.BeginRepairRequest{
			client.CodeVersionConflict: {Register: getRegister(put), StuckVersion: 49, MinStuckVersion: 49},
			client.CodeEpochConflict:   {Register: getRegister(put), StuckVersion: 50, MinStuckVersion: 50, IfEpoch: 1},
		} {
			_, err := callUntilAnswered(org.ctx, func() (*client.RegisterState, error) { return org.api.BeginRepair(org.ctx, org.name, request) })
			requireCode(t, err, expectedCode)
		}
		outdatedToken := org.beginRepair(50, put)
		org.writeOperations(setVersion(put, 40))
		org.repairRegister(40, org.newDelete("d"))
		_, err := org.completeRepair(outdatedToken, setVersion(put, 9))
		requireCode(t, err, client.CodeEpochConflict)
		org.requireReaders("d")
		put.Epoch = 2
		org.writeOperations(setVersion(put, 40))
		org.requireReaders("d", "ann", "eve")
	})
	runInOrg("exact_text hides a stuck text from the readers of a later put", "exact", func(_ *testing.T, org *organization) {
		put := org.newPut("d")
		put.ACL.ExactText = true
		org.writeOperations(setVersion(org.newEdit("d"), stuckVersion), put)
		org.requireReaders("d")
		org.requireListedRegisters("content d")
		org.repairRegister(stuckVersion, put)
		org.requireReaders("d", "ann", "eve")
	})
}

func (f *fixture) runRepair(expectedExitCode int, arguments ...string) string {
	f.t.Helper()
	return runCommand(f.t, expectedExitCode, append([]string{"repair", "--url", f.GetRouterURLs()[0], "--token", f.Token}, arguments...)...)
}

func TestRepairCommandClosesBothRegistersBeforeItReadsTheSourceAndCanBeRepeated(t *testing.T) {
	org := startParallelFixture(t, localcluster.Config{PartitionCount: 1}).newOrganization("acme")
	mistake := setVersion(org.newPut("d"), 900)
	mistake.ACL.Version = 800
	org.writeOperations(mistake)
	runRepair := func(expectedExitCode int, stuckVersions, script string) {
		org.runRepair(expectedExitCode, "acme", "--document", "d", "--stuck-version", stuckVersions, "--min-stuck-version", stuckVersions, "--", "/bin/sh", "-c", script)
	}
	runRepair(3, "700", "exit 1")
	org.requireReaders("d", "ann", "eve")
	runRepair(4, "900,800", "exit 1")
	org.requireReaders("d")
	require.Regexp(t, `content +d .*closed\nacl +d .*closed`, org.runRepair(0, "acme", "--list"))
	for range 2 {
		runRepair(0, "900,800", `echo '{"op": "put", "version": 8, "body": "ticket", "acl": {"version": 3, "allow": ["user:ann"]}}'`)
		org.requireReaders("d", "ann")
	}
	requireCode(t, org.sendOperations(mistake), client.CodeVersionFenced)
	org.requireReaders("d", "ann")
	org.requireListedRegisters()
}
