package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// MaxDraftAge is the age of a section's end above which it catches up without a snapshot first, so that nodes pin none for long.
	MaxDraftAge = 10 * time.Second
	// DefaultCatchUpTimeout is the usual CutCopier.CatchUpTimeout.
	DefaultCatchUpTimeout = time.Minute
	// catchUpFactor times the duration of the first pass lets a section catch up with writes at up to 80% of its read rate.
	catchUpFactor = 4
	// maxExpiryCount is how often a section may lose its snapshots before the catch-up timeout applies.
	maxExpiryCount = 10
)

// ErrCatchUpTimeout means that the cursors of a section kept expiring.
var ErrCatchUpTimeout = errors.New("the backup did not catch up with new writes")

// CutSource is the calls with which a CutCopier reads a cut. A section is the cursors of its parts.
type CutSource[Cursor any] interface {
	// AdvanceSection returns cursors that continue those of section to the present.
	AdvanceSection(ctx context.Context, section []Cursor, isFinal bool) ([]Cursor, error)
	// CopyPage stores the next lines of cursor.
	CopyPage(ctx context.Context, cursor Cursor) (next Cursor, isDone, isExpired bool, err error)
	// SealSection follows the last page of a final advance.
	SealSection(ctx context.Context, section []Cursor) error
}

// CutCopier orders the calls that copy one cut.
type CutCopier[Cursor any] struct {
	Source CutSource[Cursor]
	// Concurrency limits the sections that are copied at once, and the cursors of each.
	Concurrency int
	// CatchUpTimeout is the least time that a section gets for the writes that arrive during the copy, if its cursors expire.
	CatchUpTimeout time.Duration
	// Sections were marked at MarkTime. The methods advance them.
	Sections [][]Cursor
	MarkTime time.Time
}

// CopyDrafts copies what existed at MarkTime, and has not changed since.
func (c *CutCopier[Cursor]) CopyDrafts(ctx context.Context) error {
	return c.runConcurrently(ctx, len(c.Sections), func(ctx context.Context, index int) error {
		hasExpired, err := c.copySection(ctx, c.Sections[index])
		if err != nil || !hasExpired {
			return err
		}
		return c.catchUp(ctx, index, false, c.getTimeout())
	})
}

// FinishSections copies the remainder of each section, and seals it. If it follows CopyDrafts, no section is left as it was hours earlier.
func (c *CutCopier[Cursor]) FinishSections(ctx context.Context) error {
	timeout := c.getTimeout()
	return c.runConcurrently(ctx, len(c.Sections), func(ctx context.Context, index int) error {
		if err := c.catchUp(ctx, index, true, timeout); err != nil {
			return err
		}
		return c.Source.SealSection(ctx, c.Sections[index])
	})
}

func (c *CutCopier[Cursor]) getTimeout() time.Duration {
	return max(catchUpFactor*time.Since(c.MarkTime), c.CatchUpTimeout)
}

func (c *CutCopier[Cursor]) runConcurrently(ctx context.Context, taskCount int, runTask func(ctx context.Context, index int) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(c.Concurrency)
	for index := range taskCount {
		tasks.Go(func() error { return runTask(ctx, index) })
	}
	return tasks.Wait()
}

// catchUp copies a section to the end of an advance, which is a final one if needsFinal is set. It ends however fast the writes
// are: a draft is repeated only while that halves the remainder, and a final advance fixes the end.
func (c *CutCopier[Cursor]) catchUp(ctx context.Context, index int, needsFinal bool, timeout time.Duration) error {
	deadline, markTime, previousAge := time.Now().Add(timeout), c.MarkTime, time.Duration(math.MaxInt64)
	for expiryCount := 0; expiryCount <= maxExpiryCount || time.Now().Before(deadline); {
		age := time.Since(markTime)
		isFinal := needsFinal && (age < MaxDraftAge || age > previousAge/2)
		advanced, err := c.Source.AdvanceSection(ctx, c.Sections[index], isFinal)
		if err != nil {
			return err
		}
		c.Sections[index], markTime, previousAge = advanced, time.Now(), age
		switch hasExpired, err := c.copySection(ctx, advanced); {
		case err != nil:
			return err
		case hasExpired:
			expiryCount++
		case isFinal == needsFinal:
			return nil
		}
	}
	return fmt.Errorf("%w within %s, because the nodes kept losing its snapshots: check their health and free disk space", ErrCatchUpTimeout, timeout.Round(time.Second))
}

// copySection moves each cursor to its end, or to where it expires.
func (c *CutCopier[Cursor]) copySection(ctx context.Context, section []Cursor) (bool, error) {
	var hasExpired atomic.Bool
	err := c.runConcurrently(ctx, len(section), func(ctx context.Context, index int) error {
		for {
			next, isDone, isExpired, err := c.Source.CopyPage(ctx, section[index])
			if err != nil {
				return err
			}
			hasExpired.CompareAndSwap(false, isExpired)
			if section[index] = next; isDone || isExpired {
				return nil
			}
		}
	})
	return hasExpired.Load(), err
}
