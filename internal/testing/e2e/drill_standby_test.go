package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// waitUntilCurrent waits until the standby has a backup that starts after this call.
func waitUntilCurrent(standby *fixture) {
	standby.t.Helper()
	startTime := time.Now()
	waitUntil(standby.t, "the standby is current", func() error {
		restore, err := transfer.FindRestore(standby.ctx, standby.api, "")
		if err == nil && restore.BackupStartedAt.Before(startTime) {
			return fmt.Errorf("the restore is %+v", restore)
		}
		return err
	})
}

func (f *fixture) scrapeMetrics() string {
	var urls []string
	for _, process := range f.GetProcesses() {
		urls = append(urls, "http://"+process.MetricsAddress+"/metrics")
	}
	return scrapeMetrics(f.t, urls)
}

// One client writes a split organization until the primary is destroyed. The standby must hold a prefix of those writes.
func TestDrillStandbyTakesOverFromDestroyedPrimary(t *testing.T) {
	skipWithoutDrills(t)
	url := "file://" + t.TempDir()
	primary := startParallelFixture(t, allowBackups(localcluster.Config{RouterCount: 1, PartitionCount: 2, SplitOrgs: map[string]int{"shop": 3}, EnableMetrics: true}, url))
	standby := startFixture(t, allowBackups(localcluster.Config{RouterCount: 1, PartitionCount: 2, EnableMetrics: true}, url))
	primary.runBackupCommand(0, "create", url)
	primary.runClientCommand(0, "", "backup", "schedule", url, "--every", "2s")
	standby.runClientCommand(0, "", "restore", url, "--follow")
	_, searchClient := standby.createToken(client.CreateTokenRequest{Role: client.RoleSearch})

	writer, writes, acknowledgementTimes := connectFixture(t, primary.GetRouterURLs(), primary.Token), []client.Operation{}, []time.Time{}
	var cancelWrite context.CancelFunc
	writer.ctx, cancelWrite = context.WithCancel(writer.ctx)
	defer cancelWrite()
	written := writer.newOrganization("shop")
	stopWriter := primary.runLoops(1, func(_ int, number int64) error {
		if ctxtime.TrySleep(writer.ctx, 5*time.Millisecond) {
			if writes = append(writes, written.newChange(int(number%101))); written.sendOperations(writes[len(writes)-1]) == nil {
				acknowledgementTimes = append(acknowledgementTimes, time.Now())
			}
		}
		return nil
	})
	var maxLag atomic.Int64
	stopSampler := standby.runLoops(1, func(int, int64) error {
		restore, err := transfer.FindRestore(standby.ctx, standby.api, "")
		if err == nil {
			maxLag.Store(max(maxLag.Load(), int64(time.Since(restore.BackupStartedAt))))
		}
		return errors.Join(err, ctxtime.Sleep(standby.ctx, pollInterval))
	})

	primary.buildNewGeneration()
	primary.cutOver()
	primary.runBackupCommand(0, "create", url, "--full")
	for _, f := range []*fixture{primary, standby} {
		f.restartProcesses(orderControlLeaderFirst(f)[0])
		f.newOrganization("shop").splitInto(4)
	}
	waitUntilCurrent(standby)
	primary.waitUntilHealthy()
	paused := orderControlLeaderFirst(primary)[0]
	require.NoError(t, paused.Pause())
	waitUntilCurrent(standby)
	require.NoError(t, paused.Resume())
	waitUntilCurrent(standby)
	waitUntil(t, "the standby has the primary's route", func() error {
		route, err := standby.api.GetRoute(standby.ctx)
		return errors.Join(err, checkRoute(route, newGeneration))
	})
	waitUntil(t, "both controllers report their metrics", func() error {
		metrics := primary.scrapeMetrics() + standby.scrapeMetrics()
		for _, name := range backupMetricNames {
			if !strings.Contains(metrics, "\n"+name+"{") {
				return fmt.Errorf("%s is absent", name)
			}
		}
		return nil
	})
	stopSampler()

	primary.killProcesses(primary.GetProcesses()...)
	failureTime := time.Now()
	cancelWrite()
	stopWriter()
	promoted, err := runJSONCommand[client.Restore](standby, 0, "restore", "activate")
	require.NoError(t, err)
	require.NoError(t, discardResult(callUntilAnswered(standby.ctx, func() (*client.SearchResponse, error) {
		return searchClient.Search(standby.ctx, "shop", client.SearchRequest{Query: commonTerm, User: readerUser})
	})))
	outage := time.Since(failureTime)

	changes, _ := followFeed(standby, "shop", "")
	last := slices.MaxFunc(changes, func(a, b client.Operation) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(b.Op, a.Op))
	})
	restoredCount := 1 + slices.IndexFunc(writes, func(write client.Operation) bool { return write.Version == last.Version && write.Op == last.Op })
	promisedCount, _ := slices.BinarySearchFunc(acknowledgementTimes, promoted.BackupStartedAt, time.Time.Compare)
	require.GreaterOrEqual(t, restoredCount, max(promisedCount, 1))
	list, err := standby.api.ListBackups(standby.ctx, url, 0, 1)
	require.NoError(t, err)
	require.Equal(t, list.Backups[0].Number, promoted.Backup)
	restored := standby.newOrganization("shop")
	restored.recordOperations(writes[:restoredCount]...)
	restored.lastVersion = written.lastVersion + 1
	restored.writeOperations(restored.newPut("after-promotion"))
	restored.requireRestored(standby, "shop", newGeneration)
	standby.runBackupCommand(0, "verify", url)
	t.Logf("lost %.2f s (%d of %d writes); searches worked after %.2f s; the greatest lag under faults was %.2f s", failureTime.Sub(promoted.BackupStartedAt).Seconds(),
		max(len(acknowledgementTimes)-restoredCount, 0), len(acknowledgementTimes), outage.Seconds(), time.Duration(maxLag.Load()).Seconds())
}

// backupMetricNames exist only while a cluster has a schedule or a standby's restore.
var backupMetricNames = []string{
	"genswitch_backup_age_seconds", "genswitch_backup_interval_seconds", "genswitch_backup_failed", "genswitch_standby_lag_seconds", "genswitch_restore_failed",
}

// Each round has repairs, and restarts one node of each cluster at a random point of a backup, a base, an erasure or a load.
func TestDrillRepositoryFollowsRandomChangesUnderFaults(t *testing.T) {
	const roundCount = 6
	skipWithoutDrills(t)
	url, random := "file://"+t.TempDir(), rand.New(rand.NewPCG(1, 0))
	config := allowBackups(localcluster.Config{RouterCount: 1, PartitionCount: 2, SplitOrgs: map[string]int{"erased": 4}}, url)
	primary, standby := startParallelFixture(t, config), startFixture(t, config)
	model := &registerModel{fixture: primary, random: random, orgs: []string{"first", "second", "erased"}, writes: map[modelRegister]client.Operation{}}
	primary.runBackupCommand(0, "create", url)
	standby.runClientCommand(0, "", "restore", url, "--follow")
	stopBackups := sync.OnceFunc(primary.runLoops(2, func(index int, _ int64) error {
		return discardResult(runJSONCommand[client.BackupTask](primary, 0, "backup", "create", url, fmt.Sprint("--full=", index == 0)))
	}))
	defer stopBackups()
	for round := range roundCount {
		for range 40 {
			model.writeRandomChange()
		}
		if round == roundCount/2 {
			primary.newOrganization("erased").eraseOrg()
			model.orgs = model.orgs[:2]
		}
		for _, f := range []*fixture{primary, standby} {
			require.NoError(t, discardResult(callUntilAnswered(f.ctx, func() (any, error) { return f.api.SplitOrg(f.ctx, model.orgs[round%2], 2+round/3) })))
			f.restartProcesses(f.Nodes[random.IntN(len(f.Nodes))])
		}
	}
	stopBackups()
	primary.runBackupCommand(0, "create", url)
	require.Zero(t, countStoredLines(t, url)["erased"])
	standby.runClientCommand(0, "", "restore", "activate")
	requireEqualRegisters(primary, standby)
	primary.runBackupCommand(0, "prune", url, "--keep", "0")
	target := startFixture(t, config)
	target.runClientCommand(0, "", "restore", url, "--activate")
	requireEqualRegisters(primary, target)
}
