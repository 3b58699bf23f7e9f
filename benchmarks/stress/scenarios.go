package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

var scenarios = map[string]func(*generator) error{
	"overload": runOverload, "flood": runFlood, "stalls": runStalls, "recovery": runRecovery, "bulk": runBulk,
}

// sendWithRetries repeats a failed search twice, 1 s apart and without a budget.
func (g *generator) sendWithRetries(org string) error {
	start := time.Now()
	err := g.sendSearch(g.searchClient, org)
	for retryCount := 0; err != nil && retryCount < 2 && time.Since(start) < requestTimeout-time.Second; retryCount++ {
		time.Sleep(time.Second)
		err = g.sendSearch(g.searchClient, org)
	}
	return err
}

func runOverload(g *generator) error {
	send := func() error { return g.sendWithRetries(drawOrg()) }
	g.measurePhase("the capacity", 10, stream{"searches", g.capacity, send})
	g.measurePhase("8 times the capacity, from the default Go client", 20, stream{"searches", 8 * g.capacity, func() error { return g.sendSearch(g.defaultClient, drawOrg()) }})
	g.measurePhase("8 times the capacity, with two retries", 20, stream{"searches", 8 * g.capacity, send})
	g.measurePeak("afterwards", 5)
	return nil
}

func runFlood(g *generator) error {
	otherClient := g.newClient()
	g.measurePhase("one organization sends 8 times the capacity", 10,
		stream{"flood", 8 * g.capacity, func() error { return g.sendWithRetries("o0") }},
		stream{"another", g.capacity / orgCount, func() error { return g.sendSearch(otherClient, "o1") }})
	return nil
}

// measurePeakDuring runs task beside measurePeak, and waits for both. The context of task ends with the measurement.
func (g *generator) measurePeakDuring(phase string, secondCount int, task func(context.Context) error) error {
	ctx, cancel := context.WithCancel(g.ctx)
	var tasks errgroup.Group
	tasks.Go(func() error { return task(ctx) })
	g.measurePeak(phase, secondCount)
	cancel()
	return tasks.Wait()
}

// stallNode stops the second node for stallDuration, with 200 ms between the stalls, until ctx ends.
func (g *generator) stallNode(ctx context.Context, stallDuration time.Duration) (err error) {
	for err == nil && ctx.Err() == nil {
		err = g.Nodes[1].Pause()
		ctxtime.TrySleep(ctx, stallDuration)
		err = errors.Join(err, g.Nodes[1].Resume())
		ctxtime.TrySleep(ctx, 200*time.Millisecond)
	}
	return err
}

func runStalls(g *generator) error {
	return errors.Join(
		g.measurePeakDuring("a node stops for 400 of every 600 ms", 12, func(ctx context.Context) error { return g.stallNode(ctx, 400*time.Millisecond) }),
		g.measurePeakDuring("a node is paused", 5, func(ctx context.Context) error { return g.stallNode(ctx, time.Hour) }))
}

func (g *generator) waitUntilHealthy() error {
	for start := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		if _, err := g.RunCommand(g.ctx, "cluster", "--check", "--data-dir", g.Directory); err == nil || time.Since(start) > time.Minute {
			return err
		}
	}
}

func runRecovery(g *generator) error {
	replaced := g.Nodes[2]
	return errors.Join(
		g.measurePeakDuring("a zone is killed", 4, func(context.Context) error { return replaced.Kill() }),
		g.measurePeakDuring("it returns with an empty disk", 8, func(context.Context) error {
			return errors.Join(os.RemoveAll(replaced.DataDirectory), replaced.Restart(), g.waitUntilHealthy())
		}),
		g.measurePeakDuring("rolling restart", 10, func(context.Context) (err error) {
			for _, node := range g.Nodes {
				err = errors.Join(err, node.Terminate(), node.Restart(), g.waitUntilHealthy())
			}
			return err
		}))
}

func runBulk(g *generator) error {
	buildRevocation := func(index int) client.Operation {
		return client.Operation{
			Op: client.OpSetACL, Org: fmt.Sprint("o", index/documentsPerOrg%orgCount), ID: fmt.Sprint("d", index%documentsPerOrg),
			Version: g.lastVersion.Add(1), Allow: []string{"everyone"}, Deny: []string{fmt.Sprint("user:r", index/(orgCount*documentsPerOrg))},
		}
	}
	buildFirstPut := func(index int) client.Operation { return buildPut(fmt.Sprint("n", index), "d", "w1") }
	buildArticle := func(index int) client.Operation {
		return buildPut("imported", fmt.Sprint("d", index), generateText(1500))
	}
	return errors.Join(
		g.measurePeakDuring("up to 20,000 documents of 6 KB", 10, func(ctx context.Context) error { return g.sendLines(ctx, 20_000, buildArticle) }),
		g.measurePeakDuring("up to 100,000 ACL changes", 10, func(ctx context.Context) error { return g.sendLines(ctx, 100_000, buildRevocation) }),
		g.measurePeakDuring("up to 40,000 new organizations", 10, func(ctx context.Context) error { return g.sendLines(ctx, 40_000, buildFirstPut) }))
}
