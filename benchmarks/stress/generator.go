package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const (
	orgCount, documentsPerOrg, wordsPerDocument = 10, 2000, 200
	editsPerSecond, revocationsPerSecond        = 40, 10
	// peakShare is the usual load, as a share of the capacity.
	peakShare          = 0.4
	maxConnectionCount = 8000
	requestTimeout     = 5 * time.Second
	// In a slow second, over 1% of the requests fail or exceed slowLatency.
	slowLatency = 150 * time.Millisecond
)

// generator sends the traffic of a scenario.
type generator struct {
	*localcluster.Cluster
	ctx                                      context.Context
	searchClient, writeClient, defaultClient *client.Client
	lastVersion                              atomic.Int64
	// capacity is the closed-loop rate of searches without writes.
	capacity float64
}

func newGenerator(ctx context.Context, cluster *localcluster.Cluster, sharesConnections bool) *generator {
	g := &generator{Cluster: cluster, ctx: ctx, defaultClient: client.New(cluster.GetRouterURLs(), cluster.Token)}
	if g.searchClient, g.writeClient = g.newClient(), g.newClient(); sharesConnections {
		g.writeClient = g.searchClient
	}
	g.lastVersion.Store(1)
	return g
}

func (g *generator) newClient() *client.Client {
	transport := &http.Transport{MaxIdleConnsPerHost: maxConnectionCount, MaxConnsPerHost: maxConnectionCount}
	return client.New(g.GetRouterURLs(), g.Token, client.WithoutRetries(), client.WithAttemptTimeout(requestTimeout), client.WithHTTPClient(&http.Client{Transport: transport}))
}

func generateText(wordCount int) string {
	var text strings.Builder
	for range wordCount {
		fmt.Fprintf(&text, "w%d ", rand.IntN(1+rand.IntN(300)))
	}
	return text.String()
}

func drawOrg() string        { return fmt.Sprint("o", rand.IntN(orgCount)) }
func drawDocumentID() string { return fmt.Sprint("d", rand.IntN(documentsPerOrg)) }

func (g *generator) sendSearch(sender *client.Client, org string) error {
	_, err := sender.Search(g.ctx, org, client.SearchRequest{Query: generateText(5), Operator: client.OperatorOr, User: "u"})
	return err
}

func (g *generator) sendEdit() error {
	_, err := g.writeClient.PutDocument(g.ctx, drawOrg(), drawDocumentID(), client.Document{Version: g.lastVersion.Add(1), Body: generateText(wordsPerDocument)})
	return err
}

func (g *generator) sendRevocation() error {
	version := g.lastVersion.Add(1)
	_, err := g.writeClient.SetACL(g.ctx, drawOrg(), drawDocumentID(), client.ACL{Version: version, Allow: []string{"everyone"}, Deny: []string{fmt.Sprint("user:x", version)}})
	return err
}

// sendLines writes lineCount operations, in one bulk request of 1,000 at a time.
func (g *generator) sendLines(ctx context.Context, lineCount int, buildLine func(index int) client.Operation) error {
	start, lines, sentCount := time.Now(), make([]client.Operation, 1000), 0
	for ; sentCount < lineCount && ctx.Err() == nil; sentCount += len(lines) {
		for i := range lines {
			lines[i] = buildLine(sentCount + i)
		}
		response, err := g.defaultClient.WriteBulk(g.ctx, lines)
		if err != nil {
			return err
		} else if response.Errors {
			return fmt.Errorf("the bulk request at line %d has failed lines", sentCount)
		}
	}
	fmt.Printf("%d bulk lines in %.1f s\n", sentCount, time.Since(start).Seconds())
	return nil
}

func buildPut(org, id, body string) client.Operation {
	return client.Operation{Op: client.OpPut, Org: org, ID: id, Version: 1, Body: body, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}}
}

func (g *generator) loadCorpus() error {
	defer time.Sleep(time.Second) // Merges follow the load.
	return g.sendLines(g.ctx, orgCount*documentsPerOrg, func(index int) client.Operation {
		return buildPut(fmt.Sprint("o", index/documentsPerOrg), fmt.Sprint("d", index%documentsPerOrg), generateText(wordsPerDocument))
	})
}

func (g *generator) measureCapacity() {
	const clientCount, duration = 16, 3 * time.Second
	var answerCount atomic.Int64
	var clients sync.WaitGroup
	start := time.Now()
	for range clientCount {
		clients.Go(func() {
			for time.Since(start) < duration {
				if g.sendSearch(g.searchClient, drawOrg()) == nil {
					answerCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	g.capacity = float64(answerCount.Load()) / duration.Seconds()
	fmt.Printf("capacity: %.0f searches/s\n", g.capacity)
}

// stream is one kind of request at a constant rate.
type stream struct {
	name      string
	perSecond float64
	send      func() error
}

func (g *generator) measurePeak(phase string, secondCount int) {
	g.measurePhase(phase, secondCount, stream{"searches", peakShare * g.capacity, func() error { return g.sendSearch(g.searchClient, drawOrg()) }})
}

// measurePhase runs streams beside the edits and revocations, and prints a line for each.
func (g *generator) measurePhase(phase string, secondCount int, streams ...stream) {
	streams = append(streams, stream{"edits", editsPerSecond, g.sendEdit}, stream{"revocations", revocationsPerSecond, g.sendRevocation})
	summaries := make([]string, len(streams))
	var running sync.WaitGroup
	for i, s := range streams {
		running.Go(func() { summaries[i] = s.measureRequests(secondCount) })
	}
	running.Wait()
	fmt.Printf("%s\n%s", phase, strings.Join(summaries, ""))
}

// measureRequests sends in an open loop. Latency counts from the scheduled time, and goodput only the successes within secondCount.
func (s stream) measureRequests(secondCount int) (summary string) {
	perSecond := max(1, int(s.perSecond))
	latencies, slowCounts := make([]time.Duration, perSecond*secondCount), make([]atomic.Int64, secondCount)
	var timelyCount, failureCount atomic.Int64
	var requests sync.WaitGroup
	start := time.Now()
	for i := range latencies {
		scheduled := start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(scheduled))
		requests.Go(func() {
			err := s.send()
			if latencies[i] = time.Since(scheduled); err != nil || latencies[i] > slowLatency {
				slowCounts[i/perSecond].Add(1)
			}
			if err != nil {
				failureCount.Add(1)
			} else if time.Since(start).Seconds() < float64(secondCount) {
				timelyCount.Add(1)
			}
		})
	}
	requests.Wait()
	var maxMillisecondsBySecond []int64
	for second := range slices.Chunk(latencies, perSecond) {
		maxMillisecondsBySecond = append(maxMillisecondsBySecond, slices.Max(second).Milliseconds())
	}
	slices.Sort(latencies)
	slowSecondCount := 0
	for i := range slowCounts {
		if 100*slowCounts[i].Load() > int64(perSecond) {
			slowSecondCount++
		}
	}
	return fmt.Sprintf("  %-12s offered %5d/s, goodput %4d/s, p50 %4d ms, p99 %4d ms, %5d failed, %d of %d seconds slow; maximum ms by second %v\n",
		s.name, perSecond, int(timelyCount.Load())/secondCount,
		latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(), failureCount.Load(), slowSecondCount, secondCount, maxMillisecondsBySecond)
}
