package simulation

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	liveOrgCount    = 8
	promotionCount  = 2
	backupsPerChain = 4
	stepsPerRound   = 10
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first history")
	seedCount = flag.Uint64("seed-count", 1, "the number of histories")
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

// simulation is one history. Its organizations run concurrently within a round, and backups are taken between rounds.
type simulation struct {
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	primary *cluster
	orgs    []*organization
}

func (s *simulation) listLiveOrgs() []*organization {
	return slices.DeleteFunc(slices.Clone(s.orgs), func(org *organization) bool { return org.model == nil })
}

// runOnOrgs erases an organization whose state has become ambiguous, so that the verdict does not depend on timing.
func (s *simulation) runOnOrgs(orgs []*organization, run func(*organization, *cluster) error) {
	var group errgroup.Group
	for _, org := range orgs {
		group.Go(func() error {
			err := run(org, s.primary)
			if errors.Is(err, errAmbiguousState) {
				org.recordEvent("ambiguous")
				err = org.eraseOrg(s.primary)
			}
			if err != nil {
				return fmt.Errorf("%s\nmismatch in %s: %w", strings.Join(org.trace, "\n"), org.name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		s.t.Fatal(err)
	}
	s.addMissingOrgs()
}

func (s *simulation) addMissingOrgs() {
	for len(s.listLiveOrgs()) < liveOrgCount {
		s.orgs = append(s.orgs, newOrganization(s.seed, len(s.orgs)))
	}
}

func (s *simulation) startCluster() *cluster {
	splitOrgs := map[string]int{}
	for range 2 {
		splitOrgs[drawElement(s.random, s.orgs...).name] = 2
	}
	return startCluster(s.t, localcluster.Config{PartitionCount: 3 + s.random.IntN(2), SplitOrgs: splitOrgs})
}

// runRoundWithSplit splits an organization of target during a round.
func (s *simulation) runRoundWithSplit(target *cluster) {
	org, partitionCount := drawElement(s.random, s.listLiveOrgs()...), 2+s.random.IntN(2)
	org.recordEvent("split", partitionCount, target == s.primary)
	var split errgroup.Group
	split.Go(func() error { return target.splitOrg(org.name, partitionCount) })
	s.runOnOrgs(s.listLiveOrgs(), (*organization).runRound)
	require.NoError(s.t, split.Wait())
}

func (s *simulation) runRoundWithFullDisks() {
	s.primary.setDisksFull(s.t, true)
	s.runOnOrgs(s.listLiveOrgs(), (*organization).runRound)
	s.primary.setDisksFull(s.t, false)
}

// exportBackup writes a full backup if after is empty.
func (s *simulation) exportBackup(after string) (path, position string) {
	path = filepath.Join(s.t.TempDir(), "backup.ndjson")
	summary, err := transfer.ExportFile(s.t.Context(), s.primary.api, path, transfer.ExportOptions{After: after, Concurrency: 4})
	require.NoError(s.t, err)
	for _, org := range s.orgs {
		org.backupModel = org.model.copyModel()
		org.recordEvent("backup", after)
	}
	return path, summary.Position
}

// maintainStandby restores each backup of a chain during the primary's next round.
func (s *simulation) maintainStandby(standby *cluster) (restoreID string) {
	var path, position string
	for _, roundKind := range s.random.Perm(backupsPerChain) {
		path, position = s.exportBackup(position)
		options := transfer.RestoreOptions{Concurrency: 1 + s.random.IntN(4)}
		var upload errgroup.Group
		upload.Go(func() error {
			summary, err := transfer.Restore(standby.ctx, standby.api, []transfer.RestoreInput{{Path: path}}, options)
			restoreID = summary.ID
			return err
		})
		switch roundKind {
		case 0:
			s.runRoundWithFullDisks()
		case 1:
			s.runRoundWithSplit(standby)
		default:
			s.runRoundWithSplit(s.primary)
			s.runOnOrgs([]*organization{drawElement(s.random, s.listLiveOrgs()...)}, (*organization).eraseOrg)
		}
		require.NoError(s.t, upload.Wait())
	}
	return restoreID
}

// promoteStandby loses the primary's last round, erasures and repairs included.
func (s *simulation) promoteStandby(standby *cluster, restoreID string) {
	for _, process := range s.primary.GetProcesses() {
		require.NoError(s.t, process.Kill())
	}
	s.primary = standby
	require.NoError(s.t, waitUntil(standby.ctx, "the standby is active", func() (bool, error) {
		restore, err := callUntilAnswered(standby.ctx, func() (*client.Restore, error) { return standby.api.ActivateRestore(standby.ctx, restoreID) })
		return err == nil && restore.State == api.RestoreActive, err
	}))
	s.runOnOrgs(s.orgs, func(org *organization, c *cluster) error {
		org.model = org.backupModel.copyModel()
		org.recordEvent("promote")
		return c.compareOrg(org.name, org.model)
	})
}

func TestClustersFollowTheModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			testcluster.RunInParallel(t)
			s := &simulation{t: t, seed: seed, random: rand.New(rand.NewPCG(0, seed))}
			s.addMissingOrgs()
			s.primary = s.startCluster()
			for range promotionCount {
				s.runOnOrgs(s.listLiveOrgs(), (*organization).runRound)
				standby := s.startCluster()
				s.promoteStandby(standby, s.maintainStandby(standby))
			}
			s.runRoundWithSplit(s.primary)
			s.runOnOrgs(s.listLiveOrgs(), (*organization).reconcileWithSource)

			eventCounts := map[string]int{}
			for _, org := range s.orgs {
				for kind, count := range org.eventCounts {
					eventCounts[kind] += count
				}
			}
			t.Log(eventCounts)
			for _, kind := range []string{applied, duplicate, superseded, conflict, fenced, client.CodeOverloaded, "complete"} {
				require.Positive(t, eventCounts[kind], "events of the kind %s", kind)
			}
		})
	}
}
