package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestRepairCommandLeavesNoNamedMistake(t *testing.T) {
	const minVersion, earlierVersion, laterVersion = 1000, 2000, 3000
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org := f.newOrganization("acme")
	runRepair := func(exitCode int, id, line string, flags ...string) string {
		return f.runClientCommand(exitCode, "", append(append([]string{"repair", org.name, "--document", id}, flags...), "--", "echo", line)...)
	}
	formatRange := func(minVersion, version int) []string {
		return []string{"--min-stuck-version", fmt.Sprint(minVersion), "--stuck-version", fmt.Sprint(version)}
	}
	newPut := func(id string, version, aclVersion int64) client.Operation {
		put := setVersion(org.newEdit(id), version)
		put.ACL = &client.ACL{Version: aclVersion, Allow: []string{"user:eve"}}
		return put
	}
	const put, putWithACL = `{"op": "put", "version": 9}`, `{"op": "put", "version": 9, "acl": {"version": 4, "allow": ["user:ann"]}}`

	// A fence can be added to a register that is not stuck, unless its version is in the range.
	org.writeOperations(newPut("unfenced", 9, 1))
	runRepair(3, "unfenced", put, formatRange(minVersion, laterVersion)...)
	require.Contains(t, runRepair(3, "unfenced", put, append(formatRange(5, laterVersion), "--add-fence", "content")...), "version_conflict")
	org.writeOperations(setVersion(org.newDelete("unfenced"), 10))
	for range 2 {
		runRepair(0, "unfenced", `{"op": "delete", "version": 10}`, append(formatRange(minVersion, laterVersion), "--add-fence", "content")...)
	}
	requireCode(t, org.sendOperations(newPut("unfenced", earlierVersion, 1)), client.CodeVersionFenced)
	org.requireReaders("unfenced")

	// The first begin discards both the stored and the awaited mistake.
	org.writeOperations(newPut("awaiting", earlierVersion, 1))
	require.NoError(t, org.sendOperations(client.Operation{Op: client.OpAwaitText, Org: org.name, ID: "awaiting", Version: laterVersion}))
	runRepair(0, "awaiting", put, append(formatRange(earlierVersion, earlierVersion), formatRange(laterVersion, laterVersion)...)...)
	for _, version := range []int64{earlierVersion, laterVersion} {
		requireCode(t, org.sendOperations(newPut("awaiting", version, 1)), client.CodeVersionFenced)
	}
	org.requireReaders("awaiting", "eve")

	// The ACL is stuck at another version than the content.
	org.writeOperations(newPut("both", laterVersion, earlierVersion))
	for _, line := range []string{put, putWithACL} {
		require.Contains(t, runRepair(4, "both", line, formatRange(minVersion, laterVersion)...), fmt.Sprint("--stuck-version ", earlierVersion))
		org.requireReaders("both")
	}
	runRepair(0, "both", putWithACL, append(formatRange(minVersion, laterVersion), formatRange(minVersion, earlierVersion)...)...)
	org.requireReaders("both", "ann")

	// The content's mistake is above the range that names the ACL's.
	org.writeOperations(newPut("later", laterVersion, earlierVersion))
	require.Contains(t, runRepair(4, "later", `{"op": "set_acl", "version": 4, "allow": ["user:ann"]}`, formatRange(minVersion, earlierVersion)...), fmt.Sprint(laterVersion))
	org.requireReaders("later")
}

func TestErasedMembershipHasNoRegister(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1})
	org := f.newOrganization("acme")
	membership := org.newMembership(client.OpAddMember, "staff", "user:eve")
	org.writeOperations(membership)
	require.NoError(t, discardResult(callUntilAnswered(f.ctx, func() (any, error) { return f.api.EraseOrg(f.ctx, org.name) })))
	state, err := callUntilAnswered(f.ctx, func() (*client.RegisterState, error) {
		return f.api.GetRegister(f.ctx, org.name, getRegister(membership))
	})
	require.NoError(t, err)
	require.Zero(t, state.Version)
}
