package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestRevokingPutsLeaveAQuarterOfTheReserve(t *testing.T) {
	const freeBytes = 48 << 20
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	probe := newAdmissionProbe(f.newOrganization("acme"))
	probe.loadDocuments(20)
	other := newAdmissionProbe(f.newOrganization("other"))
	other.loadDocuments(1)
	newRevokingPut := func() client.Operation {
		put := other.newPut(formatID(0))
		put.ACL = &client.ACL{Version: put.Version + 1, Allow: []string{fmt.Sprint("user:", put.Version)}}
		return put
	}

	limitFreeSpace(f, f.Nodes[:1], freeBytes)
	limitFreeSpace(f, f.Nodes[1:], freeBytesWithoutEdits)
	probe.waitUntilRefused("a put", probe.sendPut)
	waitUntil(t, "a revoking put is accepted", func() error { return other.sendPut(newRevokingPut()) })

	limitFreeSpace(f, f.Nodes[1:2], freeBytes)
	for _, send := range []func(client.Operation) error{other.sendPut, other.sendBulkPut} {
		waitUntil(t, "a revoking put is refused", func() error {
			if err := send(newRevokingPut()); !client.HasCode(err, client.CodeOverloaded) {
				return fmt.Errorf("error is %v", err)
			}
			return nil
		})
	}
	require.NoError(t, probe.sendOperations(probe.newRevocation(formatID(1)), probe.newDelete(formatID(2))))
	probe.requireActiveAnswers(oldGeneration)
}
