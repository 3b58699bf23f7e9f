package chaos

import (
	"errors"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	maxOrgPartitionCount = 5
	// maxSplitCrashDelay spans the steps of a split of a few hundred documents.
	maxSplitCrashDelay = 40 * time.Millisecond
)

// getSplitDocumentCount makes a third of the runs split by size, during the load. 0 stands for the default.
func (s Schedule) getSplitDocumentCount() int {
	if s.Seed%3 != 0 {
		return 0
	}
	return s.DocumentCount / 5
}

// drawSplit returns a call that splits an organization. Another step may make it unavailable.
func (j *injection) drawSplit() func() error {
	org, partitionCount := drawElement(j.random, j.workload.GetSource().GetOrgs()).Name, 2+j.random.IntN(maxOrgPartitionCount-1)
	return func() error {
		_, err := j.api.SplitOrg(j.ctx, org, partitionCount)
		j.logger.Info("split ended", "org", org, "partition_count", partitionCount, "error", err)
		if client.IsTransient(err) {
			return nil
		}
		return err
	}
}

func splitOrg(j *injection) error { return j.drawSplit()() }

// killNodesDuringSplit kills any of the nodes between two steps of a split.
func killNodesDuringSplit(j *injection) error {
	split, ended := j.drawSplit(), make(chan error, 1)
	targets := j.drawNodes()
	unlock := j.lockProcesses(targets...)
	go func() { ended <- split() }()
	ctxtime.TrySleep(j.ctx, time.Duration(j.random.Int64N(int64(maxSplitCrashDelay))))
	err := j.runWhileKilled(j.holdFault, targets...)
	unlock()
	return errors.Join(err, <-ended)
}
