package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestOperatorCommands(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 2})
	f.buildNewGeneration()
	connection := []string{"--url", strings.Join(f.GetRouterURLs(), ","), "--token", f.Token}

	t.Run("rollback passes a paused router, which does not repeat it later", func(t *testing.T) {
		f.cutOver()
		for _, router := range f.Routers {
			require.NoError(t, router.Pause())
			runCommand(t, 0, append([]string{"rollback", "--from", newGeneration, "--timeout", "30s"}, connection...)...)
			f.cutOver()
			require.NoError(t, router.Resume())
		}
		// The audit log has each rollback once the router has finished with it.
		waitUntil(t, "the abandoned rollback has failed", func() error {
			logs := f.Routers[0].ReadLogTail(1<<20) + f.Routers[1].ReadLogTail(1<<20)
			if strings.Count(logs, "path=/v1/rollback status=200") != 2 || !strings.Contains(logs, "path=/v1/rollback status=400") {
				return fmt.Errorf("expected two rollbacks with 200 and one without a body:\n%s", logs)
			}
			return nil
		})
	})

	t.Run("revoking descendants", func(t *testing.T) {
		clients, creatorID := []*client.Client{f.api}, "root"
		var ids []string
		for range 3 {
			token, err := clients[len(ids)].CreateToken(f.ctx, client.CreateTokenRequest{Role: client.RoleAdmin})
			if err != nil || token.CreatedBy != creatorID {
				t.Fatalf("token is %+v with error %v, expected one created by %s", token, err, creatorID)
			}
			clients, ids, creatorID = append(clients, client.New(f.GetRouterURLs(), token.Token)), append(ids, token.ID), token.ID
			defer clients[len(ids)].Close()
		}
		runCommand(t, 0, append([]string{"token", "revoke", ids[1]}, connection...)...)
		require.NoError(t, discardResult(clients[3].GetRoute(f.ctx)))
		runCommand(t, 0, append([]string{"token", "revoke", ids[0], "--descendants"}, connection...)...)
		for _, revoked := range clients[1:] {
			requireCode(t, discardResult(revoked.GetRoute(f.ctx)), client.CodeUnauthenticated)
		}
	})

	t.Run("dropping by ID", func(t *testing.T) {
		f.rollBack()
		id := f.getNewGeneration().ID
		require.NoError(t, f.api.DropGenerationIfID(f.ctx, newGeneration, id, true))
		f.createNewGeneration(true)
		requireCode(t, f.api.DropGenerationIfID(f.ctx, newGeneration, id, true), client.CodeGenerationGone)
	})
}
