package chaos

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/simulator"
)

const (
	copyDocumentCount = 24
	// erasedFillerOrg has texts that do not compress, and so can be found in files.
	erasedFillerOrg = "chaos-erased"
)

// copyScript makes the last node receive snapshots, and disturbs it meanwhile.
type copyScript struct {
	*defectScript
	recipient process
	// secret occurs only in the texts of erasedFillerOrg.
	secret   string
	isErased bool
}

// copyFaults start once the recipient has staged its first file.
var copyFaults = map[string]func(*copyScript) error{
	"power-loss": func(s *copyScript) error { return s.applyToAll("killing and starting", process.Restart, s.recipient) },
	"power-loss-of-all": func(s *copyScript) error {
		return s.applyToAll("killing and starting", process.Restart, s.cluster.Nodes...)
	},
	"source-loss": func(s *copyScript) error {
		return s.disableNodes(func() error { time.Sleep(electionDuration); return nil }, s.cluster.Nodes[s.random.IntN(2)])
	},
	"split":   func(s *copyScript) error { return s.splitOrg(unsplitOrg) },
	"erasure": func(s *copyScript) error { return errors.Join(s.eraseSecret(), s.workload.EraseOrg(s.ctx, 2)) },
}

func (s *copyScript) splitOrg(org history.OrgIndex) error {
	return waitUntil(s.ctx, "the organization is split", func(ctx context.Context) error {
		_, err := s.api.SplitOrg(ctx, s.workload.GetSource().GetOrgs()[org].Name, 3)
		return err
	})
}

func (s *copyScript) eraseSecret() error {
	s.isErased = true
	return waitUntil(s.ctx, "the organization is erased", func(ctx context.Context) error {
		_, err := s.api.EraseOrg(ctx, erasedFillerOrg)
		return err
	})
}

// writeMissedChanges makes every kind of change, and then so many that no log reaches back to them.
func (s *copyScript) writeMissedChanges() (err error) {
	time.Sleep(12 * time.Second) // A leader retains its log for a follower that has been silent for less.
	err = s.workload.SelectDocument(largestOrgIndex, 0).NewReaderRemoval().SendUntilAcknowledged(s.ctx)
	for offset := 0; offset < copyDocumentCount && err == nil; offset++ {
		document := s.workload.SelectDocument(unsplitOrg, offset)
		switch offset % 3 {
		case 0:
			err = document.NewPut().SendUntilAcknowledged(s.ctx)
		case 1:
			err = document.NewDelete().SendUntilAcknowledged(s.ctx)
		default:
			err = document.NewACL().SendUntilAcknowledged(s.ctx)
		}
	}
	data := make([]byte, fillerBytes)
	for count := 0; count < fillerWriteCount/4 && err == nil; count++ {
		for offset := 0; offset < len(data); offset += 8 {
			binary.LittleEndian.PutUint64(data[offset:], s.random.Uint64())
		}
		_, err = s.api.PutDocument(s.ctx, fillerOrg, fmt.Sprint(count), client.Document{Version: 1, Body: s.schedule.encodeFiller(data)})
		if err == nil {
			_, err = s.api.PutDocument(s.ctx, erasedFillerOrg, fmt.Sprint(count), client.Document{Version: 1, Title: s.secret})
		}
	}
	time.Sleep(electionDuration) // The leaders truncate their logs.
	return err
}

func (s *copyScript) listStagedFiles() (paths []string) {
	for _, pattern := range []string{"store/texts/*.staged", "segments/staged/*"} {
		matches, _ := filepath.Glob(filepath.Join(s.recipient.DataDirectory, "state/replicas", pattern)) // The pattern is valid.
		paths = append(paths, matches...)
	}
	return paths
}

func (s *copyScript) waitUntilStaging() error {
	for start := time.Now(); len(s.listStagedFiles()) == 0; time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > recoveryTimeout {
			return errors.New("the recipient has staged no file")
		}
	}
	return nil
}

// checkFiles requires that nothing staged or erased stays on the recipient's disk.
func (s *copyScript) checkFiles() error {
	return waitUntil(s.ctx, "the recipient has no staged or erased data", func(context.Context) error {
		if staged := s.listStagedFiles(); len(staged) > 0 {
			return fmt.Errorf("the staged files are %v", staged)
		}
		return s.checkErasedText(s.recipient)
	})
}

// findSecret returns the path of a file below directory that has the secret, or "".
func (s *copyScript) findSecret(directory string) string {
	for _, file := range listFiles(directory, "") {
		if content, _ := os.ReadFile(file.path); bytes.Contains(content, []byte(s.secret)) {
			return file.path
		}
	}
	return ""
}

// checkErasedText sleeps before it fails, since each call reads all files of nodes.
func (s *copyScript) checkErasedText(nodes ...process) error {
	for _, node := range nodes {
		if path := s.findSecret(node.DataDirectory); s.isErased && path != "" {
			time.Sleep(time.Second)
			return fmt.Errorf("%s has an erased text", path)
		}
	}
	return nil
}

// searchRecipient cuts the routers off from the other nodes.
func (s *copyScript) searchRecipient() error {
	return s.runWithOverlay(blockTraffic(s.cluster.Routers, s.cluster.Nodes[:2]), func() error {
		_, err := s.workload.SelectDocument(largestOrgIndex, 0).SearchUntilAnswered(s.ctx, nil)
		return errors.Join(err, s.searchSeveralDocuments())
	})
}

// runCopyScript injects bugs into the recipient only. It ends with a gate, which compares all replicas.
func runCopyScript(t *testing.T, seed uint64, hasEmptyDisk bool, bugs []fault.Bug, inject func(*copyScript) error) *Result {
	config := getSimulatedConfig()
	config.auditInterval = 10_000 * time.Hour
	schedule := Schedule{
		Seed: seed, NodeCount: 3, PartitionCount: 2, LargestOrgPartitionCount: 2, DocumentCount: 600, HasWordlessFiller: true,
		LosesUnsyncedWrites: true, DeadNodeTimeout: time.Hour, HotReadsPerSecond: 1000,
	}
	return runOnNewCluster(t.Context(), config, schedule, func(r *run, ctx context.Context) error {
		j := &injection{run: r, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)), logger: r.logger}
		s := &copyScript{defectScript: &defectScript{injection: j}, recipient: r.cluster.Nodes[2], secret: fmt.Sprint("secret", j.random.Uint64())}
		waitUntilHealthy := func() error { return s.waitUntilHealthy(ctx) }
		if _, err := s.overlays.addOverlay(editPlans([]process{s.recipient}, func(plan *fault.Plan) { plan.Bugs = bugs })); err != nil {
			return err
		}
		leave := []func() error{waitUntilHealthy, s.recipient.Terminate, s.writeMissedChanges}
		if hasEmptyDisk {
			leave = append(leave, func() error { return removeDisk(s.recipient) })
		} else if seed%3 == 0 {
			leave = slices.Insert(leave, 2, func() error { return s.splitOrg(largestOrgIndex) })
		}
		// With these delays, a snapshot takes up to about a second from its first file to the end of its restore.
		slowRecipient := func(plan clusterPlan) {
			plan[s.recipient].SyncDelay = 20 * time.Millisecond
			plan.impairTraffic(s.cluster.Nodes[:2], []process{s.recipient}, fault.Direction{Delay: 20 * time.Millisecond})
		}
		disturbCopy := func() error {
			return s.runWithOverlay(slowRecipient, func() error {
				return runInOrder(s.recipient.Restart, s.waitUntilStaging, func() error {
					time.Sleep(drawLogUniform(j.random, 10*time.Millisecond, time.Second))
					return inject(s)
				})
			})
		}
		return runInOrder(append(leave, disturbCopy, waitUntilHealthy, s.checkFiles, s.searchRecipient, s.buildGeneration, s.cutOver, s.auditState)...)
	})
}

func TestSimulatedCopySurvivesAFault(t *testing.T) {
	names := slices.Sorted(maps.Keys(copyFaults))
	runSeeds(t, func(t *testing.T, seed uint64) {
		name := names[seed%uint64(len(names))]
		simulator.Run(t, seed, func(t *testing.T) {
			// The other two nodes must keep their majority while an empty disk is filled.
			result := runCopyScript(t, seed, seed%2 == 0 && name != "power-loss-of-all", nil, copyFaults[name])
			require.True(t, result.IsPassed(), "%s: %s", name, result.FormatText())
		})
	})
}

func TestSimulatedCopyDetectsInjectedDefect(t *testing.T) {
	for bug, expected := range map[fault.Bug]string{fault.KeepChangedRows: "violations of no_leak", fault.SkipStagedSync: "is corrupt"} {
		t.Run(string(bug), func(t *testing.T) {
			simulator.MarkParallel(t)
			simulator.Run(t, 1, func(t *testing.T) {
				result := runCopyScript(t, 1, false, []fault.Bug{bug}, func(s *copyScript) error {
					if bug == fault.KeepChangedRows {
						return runInOrder(func() error { time.Sleep(electionDuration); return nil }, s.searchRecipient)
					}
					for len(s.listStagedFiles()) > 0 {
						time.Sleep(time.Millisecond)
					}
					defer time.Sleep(30 * time.Second) // The node verifies its texts.
					return copyFaults["power-loss"](s)
				})
				require.Contains(t, result.FormatText(), expected)
			})
		})
	}
}
