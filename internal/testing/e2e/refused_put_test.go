package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// requireOnlyPutsRefused sends lines until no outcome is unknown. Each ACL and membership change must be durable.
func (p *admissionProbe) requireOnlyPutsRefused(lines ...client.Operation) {
	p.t.Helper()
	var response *client.BulkResponse
	require.NoError(p.t, retryWhile(p.ctx, client.IsOutcomeUnknown, func() (err error) {
		response, err = p.singleAttempt.WriteBulk(p.ctx, lines)
		for index := 0; err == nil && index < len(lines); index++ {
			if item := response.Items[index]; item.Status == http.StatusServiceUnavailable {
				err = item.GetError()
			}
		}
		return err
	}))
	for index, item := range response.Items {
		if lines[index].Op != client.OpPut {
			require.NoError(p.t, item.GetError())
			continue
		}
		requireCode(p.t, item.GetError(), client.CodeOverloaded)
		require.Equal(p.t, lines[index].ACL != nil, item.ACLResult != "", "line %d", item.Line)
	}
}

func TestRefusedPutDelaysNoRevocationAndExposesNoOldText(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	probe := newAdmissionProbe(f.newOrganization("acme"))
	newPut := func(id, allow string) client.Operation {
		put := probe.newPut(id)
		put.ACL = &client.ACL{Version: put.Version, Allow: []string{allow}}
		return put
	}
	for _, id := range []string{"large", "revoked", "moved", "redacted"} {
		probe.writeOperations(newPut(id, "group:agents"))
	}
	probe.writeOperations(probe.newMembership(client.OpAddMember, "agents", "user:ann"))
	limitFreeSpace(f, f.Nodes, freeBytesWithoutEdits)
	probe.waitUntilRefused("a put", probe.sendPut)
	for _, id := range []string{"large", "revoked", "moved", "redacted"} {
		waitUntil(t, "the partition of "+id+" refuses puts", func() error {
			return checkOverloaded(probe.sendBulkPut(probe.documents[id]))
		})
	}

	revocations := []client.Operation{newPut("large", "user:eve"), newPut("revoked", "user:eve")}
	revocations[0].Body = strings.Repeat("ticket ", 200_000)
	probe.requireOnlyPutsRefused(revocations...)
	edit, move := probe.newEdit("moved"), probe.newOperation(client.OpSetACL, "moved")
	move.Allow = []string{"group:legal"}
	grants := []client.Operation{edit, move, probe.newEdit("redacted"), probe.newMembership(client.OpAddMember, "agents", "user:eve")}
	probe.requireOnlyPutsRefused(grants...)
	for _, id := range []string{"large", "revoked", "moved", "redacted"} {
		probe.requireReaders(id)
	}
	probe.requireListedRegisters("content large", "content moved", "content redacted", "content revoked")

	f.setFaults(f.Nodes, fault.Plan{})
	probe.writeOperations(append(revocations, grants...)...)
	probe.requireReaders("revoked", "eve")
	probe.requireReaders("moved")
	probe.requireReaders("redacted", "ann", "eve")
	probe.requireListedRegisters()
}

func TestGrantAfterAConflictingPutExposesNoOldText(t *testing.T) {
	probe := newAdmissionProbe(startParallelFixture(t, localcluster.Config{PartitionCount: 1}).newOrganization("acme"))
	secret := probe.newPut("t-1")
	secret.ACL = &client.ACL{Version: secret.Version, Allow: []string{"group:agents"}}
	probe.writeOperations(secret)

	redaction, grant := probe.newEdit("t-1"), probe.newOperation(client.OpSetACL, "t-1")
	redaction.ACL, grant.Allow = &client.ACL{Version: secret.Version}, []string{"user:eve"}
	response, err := probe.api.WriteBulk(probe.ctx, []client.Operation{redaction, grant})
	require.NoError(t, err)
	require.Error(t, response.Items[0].GetError())
	requireCode(t, response.Items[1].GetError(), client.CodeWithheld)
	probe.requireReaders("t-1")
	probe.requireListedRegisters("acl t-1")

	redaction.ACL = nil
	probe.writeOperations(redaction, grant)
	probe.requireReaders("t-1", "eve")
}
