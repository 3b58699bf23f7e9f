package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	largestOrgIndex history.OrgIndex = 0
	unsplitOrg      history.OrgIndex = 1
)

// defectScript is a run without traffic. bugs is empty in the control run.
type defectScript struct {
	*injection
	bugs     []fault.Bug
	document workload.ScriptedDocument
}

// injectBugs also disables the routers' own check of their writes, in the control run too. It would take the place of the safeguard under test.
func (s *defectScript) injectBugs() error {
	return s.injectOnly(append(slices.Clip(s.bugs), fault.IgnoreAcknowledged))
}

func (s *defectScript) injectOnly(bugs []fault.Bug) error {
	_, err := s.overlays.addOverlay(editPlans(s.cluster.GetProcesses(), func(plan *fault.Plan) { plan.Bugs = slices.Concat(plan.Bugs, bugs) }))
	return err
}

func (s *defectScript) newWriteStep(write workload.ScriptedWrite) func() error {
	return func() error { return write.SendUntilAcknowledged(s.ctx) }
}

// newSearchStep returns a step that searches for the document until an answer is fresh.
func (s *defectScript) newSearchStep(adjust func(*history.Search)) func() error {
	return func() error {
		for {
			if search, err := s.document.SearchUntilAnswered(s.ctx, adjust); err != nil || !search.Stale {
				return err
			}
		}
	}
}

// attemptUnsafeRequest runs a request that only the defect lets succeed. The control run abandons it.
func (s *defectScript) attemptUnsafeRequest(request func(context.Context) error) error {
	if len(s.bugs) > 0 {
		return request(s.ctx)
	}
	ctx, cancel := context.WithTimeout(s.ctx, electionDuration)
	defer cancel()
	if request(ctx) == nil {
		return errors.New("the unsafe request succeeded without the defect")
	}
	return nil
}

func (s *defectScript) auditState() error { return s.workload.Audit(s.ctx) }

func (s *defectScript) buildGeneration() error {
	if err := s.workload.CreateGeneration(s.ctx, newGeneration, analysis.BenchmarkSchemeJSON, false); err != nil {
		return err
	}
	_, err := s.workload.WaitUntilReady(s.ctx, newGeneration, nil)
	return err
}

func runMainJob(s *defectScript) error {
	return runInOrder(s.injectBugs, func() error {
		// The checker must find a bypassed gate in the history by itself.
		if _, err := s.workload.RunMainJob(s.ctx, workload.Job{ProbeGate: true}); !errors.Is(err, workload.ErrGateBypassed) {
			return err
		}
		return nil
	})
}

func cutPowerAfterWrite(s *defectScript) error {
	listLogFiles := func() []string {
		paths, _ := filepath.Glob(filepath.Join(s.cluster.Directory, "*", "state", "log", "*.wal")) // The pattern is valid.
		return paths
	}
	before := listLogFiles()
	checkLogFiles := func() error {
		if after := listLogFiles(); len(after) == 0 || !slices.Equal(after, before) {
			return fmt.Errorf("the log files are %v, expected %v and at least one", after, before)
		}
		return nil
	}
	return runInOrder(s.injectBugs, s.newWriteStep(s.document.NewPut()),
		func() error { return s.runWhileKilled(checkLogFiles, s.cluster.Nodes...) }, s.auditState)
}

// commitWithCopy has two nodes acknowledge a put. One dies, and an older copy of the other commits
// with the third node in the same partition.
func (s *defectScript) commitWithCopy(copyDisk diskCopier) error {
	dead, restored, isolated := s.cluster.Nodes[0], s.cluster.Nodes[1], s.cluster.Nodes[2]
	var restore func() error
	return runInOrder(
		func() (err error) { restore, err = copyDisk(restored); return err },
		func() error { return s.waitUntilHealthy(s.ctx) },
		s.injectBugs,
		func() error {
			return s.runWhileKilled(func() error {
				return runInOrder(s.newWriteStep(s.document.NewPut()), dead.Kill, func() error { return s.runWhileKilled(restore, restored) })
			}, isolated)
		},
		func() error {
			return s.attemptUnsafeRequest(s.workload.SelectDocument(unsplitOrg, 1).NewPut().SendUntilAcknowledged)
		},
		func() error {
			// With the defect, the dead node's committed entries contradict those of the others.
			if len(s.bugs) > 0 {
				return nil
			}
			return dead.Restart()
		},
		s.auditState)
}

// searchTwoOldDisks restores the disks of the two nodes that have acknowledged a revocation, across reboots. Only the router knows of it then.
func searchTwoOldDisks(s *defectScript) error {
	restored, lagging := s.cluster.Nodes[:2], s.cluster.Nodes[2]
	runOnRestored := func(action func(process) error) func() error {
		return func() error {
			return s.runWhileKilled(func() error { return errors.Join(action(restored[0]), action(restored[1])) }, restored...)
		}
	}
	copyDisks := runOnRestored(func(node process) error { return copyDataDirectory(node, node.DataDirectory+copySuffix) })
	restoreDisks := runOnRestored(func(node process) error { return errors.Join(restoreDirectory(node.DataDirectory), removeMark(node)) })
	revoke := s.newWriteStep(s.document.NewACL())
	search := func(ctx context.Context) error {
		_, err := s.document.SearchUntilAnswered(ctx, nil)
		return err
	}
	return runInOrder(func() error { return s.injectOnly(s.bugs) }, copyDisks, func() error { return s.waitUntilHealthy(s.ctx) }, func() error {
		return s.runWithOverlay(blockTraffic(s.cluster.Routers[1:], s.cluster.Nodes), func() error {
			return runInOrder(func() error {
				return s.runWhileKilled(func() error { return runInOrder(revoke, restoreDisks) }, lagging)
			},
				func() error { return s.attemptUnsafeRequest(search) })
		})
	})
}

// revokeBetweenSearches sends all puts first, which makes the grants a part of each replica's last indexing round.
// A replica may run that round just after a revocation and so hide it, but there are more revocations than replicas.
func revokeBetweenSearches(s *defectScript) error {
	const documentCount = 16
	// A user with a membership gets a new read barrier in the scoring round, which bypasses the defect.
	search := s.newSearchStep(func(search *history.Search) { search.User = "visitor" })
	err := s.injectBugs()
	for offset := 0; offset < documentCount && err == nil; offset++ {
		s.document = s.workload.SelectDocument(largestOrgIndex, offset)
		err = runInOrder(s.newWriteStep(s.document.NewACL("everyone")), s.newWriteStep(s.document.NewPut()))
	}
	for offset := 0; offset < documentCount && err == nil; offset++ {
		s.document = s.workload.SelectDocument(largestOrgIndex, offset)
		err = runInOrder(search, s.newWriteStep(s.document.NewACL()), search)
	}
	return err
}

func writeUntilOutcomeIsKnown(s *defectScript) error {
	return runInOrder(s.injectBugs, func() error {
		for s.document.NewPut().SendOnce(s.ctx).Outcome == history.OutcomeUnknown && s.ctx.Err() == nil {
		}
		return s.auditState()
	})
}

func searchIsolatedReplica(s *defectScript) error {
	return s.searchLaggingReplica(blockTraffic(s.cluster.Nodes[:1], s.cluster.Nodes))
}

// searchReplicaWithSlowDisk reaches a replica that gets the replies to its barrier, but has not applied the put.
func searchReplicaWithSlowDisk(s *defectScript) error {
	return s.searchLaggingReplica(editPlans(s.cluster.Nodes[:1], func(plan *fault.Plan) { plan.SyncDelay = 5 * time.Second }))
}

// searchLaggingReplica searches the first node, which impairment delays. Of its two puts, the first moves the leadership away.
func (s *defectScript) searchLaggingReplica(impairment overlay) error {
	reachOnlyLagging := blockTraffic(s.cluster.Routers, s.cluster.Nodes[1:])
	search := func() error {
		return s.attemptUnsafeRequest(func(ctx context.Context) error {
			_, err := s.document.SearchUntilAnswered(ctx, nil)
			return err
		})
	}
	return runInOrder(func() error { return s.runWithOverlay(reachOnlyLagging, s.newSearchStep(nil)) }, s.injectBugs, func() error {
		return s.runWithOverlay(impairment, func() error {
			return runInOrder(s.newWriteStep(s.document.NewPut()), s.newWriteStep(s.document.NewPut()), func() error { return s.runWithOverlay(reachOnlyLagging, search) })
		})
	})
}

func (s *defectScript) sendLatePut(newLaterWrite func() workload.ScriptedWrite) error {
	late := s.document.NewPut()
	return runInOrder(s.injectBugs, s.newWriteStep(newLaterWrite()), s.newWriteStep(late), s.newSearchStep(nil), s.auditState)
}

func sendLatePutAfterPut(s *defectScript) error    { return s.sendLatePut(s.document.NewPut) }
func sendLatePutAfterDelete(s *defectScript) error { return s.sendLatePut(s.document.NewDelete) }

func searchAfterRemoval(s *defectScript) error {
	return runInOrder(s.injectBugs, s.newWriteStep(s.document.NewReaderRemoval()), s.newSearchStep(nil))
}

func searchWithUnsatisfiedFilter(s *defectScript) error {
	return runInOrder(s.injectBugs, s.newSearchStep(func(search *history.Search) { search.Probe, search.Filter.MinUpdated = nil, math.MaxUint32 }))
}

func compareWithReference(s *defectScript) error {
	compare := func(search *history.Search) { search.Compare, search.RequestedGeneration = true, newGeneration }
	return runInOrder(s.buildGeneration, s.injectBugs, s.newSearchStep(compare))
}

func searchStandbyAfterPut(s *defectScript) error {
	selectStandby := func(search *history.Search) { search.RequestedGeneration = newGeneration }
	return runInOrder(s.buildGeneration, s.newSearchStep(selectStandby), s.injectBugs, s.newWriteStep(s.document.NewPut()), func() error {
		for deadline := s.workload.GetTime() + history.VisibilityLimit; ; {
			if search, err := s.document.SearchUntilAnswered(s.ctx, selectStandby); err != nil || !search.Stale || search.Start > deadline {
				return err
			}
		}
	})
}

func searchAfterCutover(s *defectScript) error {
	return runInOrder(s.buildGeneration, s.injectBugs, s.cutOver, s.newSearchStep(nil))
}

func searchAfterRevocation(s *defectScript) error {
	search := s.newSearchStep(func(search *history.Search) { search.User = "visitor" })
	return runInOrder(s.newWriteStep(s.document.NewACL("everyone")), search, s.injectBugs, s.newWriteStep(s.document.NewACL()), search)
}

// revokeDuringSplit revokes documents on both sides of a split before the catalog is divided.
func revokeDuringSplit(s *defectScript) error {
	const documentCount = 8
	runOnDocuments := func(newStep func() func() error) func() error {
		return func() (err error) {
			for offset := 0; offset < documentCount && err == nil; offset++ {
				s.document = s.workload.SelectDocument(unsplitOrg, offset)
				err = newStep()()
			}
			return err
		}
	}
	setACLs := func(allow ...string) func() error {
		return runOnDocuments(func() func() error { return s.newWriteStep(s.document.NewACL(allow...)) })
	}
	search := runOnDocuments(func() func() error { return s.newSearchStep(func(search *history.Search) { search.User = "visitor" }) })
	split := func() error {
		_, err := s.api.SplitOrg(s.ctx, s.workload.GetSource().GetOrgs()[unsplitOrg].Name, 2)
		return err
	}
	stall := editPlans(s.cluster.Nodes, func(plan *fault.Plan) { plan.Bugs = append(plan.Bugs, fault.StallDivisions) })
	return runInOrder(setACLs("everyone"), search, s.injectBugs, func() error {
		return s.runWithOverlay(stall, func() error { return runInOrder(split, setACLs()) })
	}, search)
}

// searchSeveralDocuments reaches at least one that fault.OmitDocuments omits.
func (s *defectScript) searchSeveralDocuments() (err error) {
	const documentCount = 32
	for offset := 0; offset < documentCount && err == nil; offset++ {
		_, err = s.workload.SelectDocument(unsplitOrg, offset).SearchUntilAnswered(s.ctx, nil)
	}
	return err
}

func (s *defectScript) cutOver() error { return s.workload.CutOver(s.ctx, newGeneration) }

func searchAllAfterCutover(s *defectScript) error {
	return runInOrder(s.injectBugs, s.buildGeneration, s.cutOver, s.searchSeveralDocuments)
}

// searchReplicaThatMissedTheGate cuts over while the first node has an incomplete index, and takes no part in the gate.
func searchReplicaThatMissedTheGate(s *defectScript) error {
	late := s.cluster.Nodes[:1]
	omitDocuments := editPlans(late, func(plan *fault.Plan) { plan.Bugs = append(plan.Bugs, fault.OmitDocuments, fault.StallVerifications) })
	return runInOrder(s.injectBugs, func() error {
		return s.runWithOverlay(omitDocuments, func() error {
			return runInOrder(s.buildGeneration, s.waitUntilNoReplicaIsLate, s.cutOver, func() error {
				return s.runWithOverlay(blockTraffic(s.cluster.Routers, s.cluster.Nodes[1:]), s.searchSeveralDocuments)
			})
		})
	})
}

func (s *defectScript) waitUntilNoReplicaIsLate() error {
	return waitUntil(s.ctx, "every replica has built the generation", func(ctx context.Context) error {
		generation, err := s.api.GetGeneration(ctx, newGeneration)
		if err == nil && len(generation.LateReplicas) > 0 {
			return fmt.Errorf("late_replicas=%v", generation.LateReplicas)
		}
		return err
	})
}

// cutOverWithoutMajority tries the gate while two of three voters do not answer it.
func cutOverWithoutMajority(s *defectScript) error {
	stall := editPlans(s.cluster.Nodes[1:], func(plan *fault.Plan) { plan.Bugs = append(plan.Bugs, fault.StallVerifications) })
	return runInOrder(s.injectBugs, s.buildGeneration, s.waitUntilNoReplicaIsLate, func() error {
		return s.runWithOverlay(stall, func() error {
			return s.attemptUnsafeRequest(func(ctx context.Context) error { return s.workload.CutOver(ctx, newGeneration) })
		})
	})
}
