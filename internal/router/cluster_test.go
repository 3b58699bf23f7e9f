package router

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.SetMinParallelism(6)
	os.Exit(testcluster.RunTests(m))
}

// Every even version of a document exists only while the user is not a member.
func TestRevokedUserNeverReadsLaterContent(t *testing.T) {
	t.Parallel()
	const documentCount, cycleCount = 8, 60
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, RouterCount: 1, PartitionCount: 4, SplitOrgs: map[string]int{splitOrg: 3}})
	api := client.New(cluster.GetRouterURLs(), cluster.Token)
	defer api.Close()
	putDocuments := func(version int64) {
		var puts []client.Operation
		for i := range documentCount {
			puts = append(puts, client.Operation{Op: client.OpPut, Org: splitOrg, ID: fmt.Sprint(i), Version: version, Body: fmt.Sprint("ticket ", version),
				ACL: &client.ACL{Version: 1, Allow: []string{"group:agents"}}})
		}
		if result, err := api.WriteBulk(t.Context(), puts); err != nil || result.Errors {
			t.Fatalf("bulk = %+v, %v", result, err)
		}
	}

	checkVersion := func(source string, version int64) error {
		if version%2 == 0 {
			return fmt.Errorf("%s returned version %d, which the user could never read", source, version)
		}
		return nil
	}
	readOnce := func(id string) error {
		page, err := api.Search(t.Context(), splitOrg, client.SearchRequest{Query: "ticket", User: "u"})
		if err != nil {
			return err
		}
		for _, hit := range page.Hits {
			if err := checkVersion("search", hit.Version); err != nil {
				return err
			}
		}
		found, err := api.GetDocumentAsUser(t.Context(), splitOrg, id, "u")
		if err == nil {
			return checkVersion("GET", found.Version)
		} else if client.HasCode(err, client.CodeNotFound) {
			return nil
		}
		return err
	}
	ctx, stopReaders := context.WithCancel(t.Context())
	defer stopReaders()
	readers, ctx := errgroup.WithContext(ctx)
	for i := range documentCount {
		readers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = readOnce(fmt.Sprint(i))
			}
			return err
		})
	}
	for cycle := int64(0); cycle < cycleCount && ctx.Err() == nil; cycle++ {
		version := 2*cycle + 1
		putDocuments(version)
		_, err := api.AddMember(t.Context(), splitOrg, "agents", "user:u", version)
		require.NoError(t, err)
		_, err = api.GetDocumentAsUser(t.Context(), splitOrg, "0", "u")
		require.NoError(t, err)
		_, err = api.RemoveMember(t.Context(), splitOrg, "agents", "user:u", version)
		require.NoError(t, err)
		putDocuments(version + 1)
	}
	stopReaders()
	require.NoError(t, readers.Wait())
}
