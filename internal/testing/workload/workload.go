// Package workload drives a cluster through its HTTP API, as a helpdesk would, and records every
// call in a history. It needs only router URLs and a token, so it can run on any machine.
//
// Load, StartTraffic (with its stop function), Audit and Close must be called one after another.
// All other methods are safe for concurrent use at any time before Close.
package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// maxIdleConnectionCount and the requests in flight stay below a limit of 20,000 open files.
const maxIdleConnectionCount = 3 * defaultMaxInFlight

// Config describes the cluster and the corpus. The cluster must not have had any write to the
// corpus's organizations.
type Config struct {
	RouterURLs []string
	Token      string
	Corpus     history.Corpus
	// Seed determines the permissions and the sequence of events.
	Seed uint64
	// HistoryPath is the file to record to.
	HistoryPath string
	// WaitsForDiskSpace retries the creation of a generation that is refused for a full disk.
	WaitsForDiskSpace bool
	// GeneratorAddresses lists further processes, each in ServeGenerator, that share the organizations
	// with this one. They take part in every method but MeasureTraffic, and CloseAndCheck merges
	// their verdicts and figures.
	GeneratorAddresses []string
	// ProfiledQueryShare of the scheduled queries ask for their profile. NameMachine is the argument of tail.NewCollector.
	ProfiledQueryShare float64
	NameMachine        func(address string) string
	// Logger defaults to one that discards.
	Logger *slog.Logger
}

// Workload is the client side of one run.
type Workload struct {
	logger            *slog.Logger
	source            corpus.Source
	orgs              []corpus.Org
	routers           []*client.Client
	balancedClient    *client.Client // of all routers
	recorder          *history.Recorder
	historyPath       string
	followers         followerSet
	events            *eventSource
	generations       generationSet
	nextRouter        atomic.Uint64
	hitCount          atomic.Int64 // of scheduled queries
	waitsForDiskSpace bool
	tail              *tailRecorder
	plans             planLog
	sharedSearches    searchQueue
	// analyses is the set of recordAnalyses.
	analyses sync.Map

	mutex      sync.Mutex
	counters   Counters
	phaseName  string
	samples    *sampleSet // nil outside MeasureTraffic
	openFaults map[*history.Fault]IntervalID
}

// New opens the corpus, reads the cluster's generations and route, and starts the history.
func New(ctx context.Context, config Config) (*Workload, error) {
	w, err := openShard(ctx, config, Shard{Count: 1 + len(config.GeneratorAddresses)})
	if err != nil {
		return nil, err
	}
	if err := w.connectFollowers(ctx, config); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func openShard(ctx context.Context, config Config, shard Shard) (*Workload, error) {
	if len(config.RouterURLs) == 0 || config.HistoryPath == "" {
		return nil, errors.New("a workload needs RouterURLs and HistoryPath")
	}
	source, err := config.Corpus.Open()
	if err != nil {
		return nil, fmt.Errorf("open corpus: %w", err)
	}
	if source.GetDocumentCount() == 0 {
		return nil, errors.New("the corpus has no document")
	}
	if orgCount := len(source.GetOrgs()); orgCount < shard.Count {
		return nil, fmt.Errorf("the corpus has %d organizations, expected at least one for each of %d generators", orgCount, shard.Count)
	}
	w := &Workload{
		historyPath:       config.HistoryPath,
		logger:            config.Logger,
		source:            source,
		orgs:              source.GetOrgs(),
		events:            newEventSource(config.Seed, source, shard),
		openFaults:        map[*history.Fault]IntervalID{},
		tail:              newTailRecorder(config),
		waitsForDiskSpace: config.WaitsForDiskSpace,
	}
	if w.logger == nil {
		w.logger = slog.New(slog.DiscardHandler)
	}
	// One pool for all routers bounds the open files, which the pool of each router would not.
	connections := client.WithHTTPClient(&http.Client{Transport: &http.Transport{
		MaxIdleConns: maxIdleConnectionCount, MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: time.Minute, DisableCompression: true,
		WriteBufferSize: 16 << 10, // As in the client's default transport.
	}})
	for _, url := range config.RouterURLs {
		// The history must see each attempt, so retries are the workload's.
		w.routers = append(w.routers, client.New([]string{url}, config.Token, connections,
			client.WithoutRetries(), client.WithAttemptTimeout(longAttemptTimeout)))
	}
	w.balancedClient = client.New(config.RouterURLs, config.Token, connections,
		client.WithoutRetries(), client.WithHedging(true), client.WithAttemptTimeout(longAttemptTimeout))
	header, err := w.readHeader(ctx, config)
	if err != nil {
		return nil, err
	}
	header.IsFollower = shard.Index > 0
	if w.recorder, err = history.NewRecorder(config.HistoryPath, header); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Workload) readHeader(ctx context.Context, config Config) (history.Header, error) {
	header := history.Header{Corpus: config.Corpus, Seed: config.Seed, Orgs: w.orgs, Routers: config.RouterURLs, Schemes: map[string]json.RawMessage{}}
	cluster := client.New(config.RouterURLs, config.Token)
	defer cluster.Close()
	route, err := cluster.GetRoute(ctx)
	if err != nil {
		return header, fmt.Errorf("read the route: %w", err)
	}
	if len(route.PendingPartitions) > 0 {
		return header, fmt.Errorf("the switch to %s is pending on partitions %v", route.Active, route.PendingPartitions)
	}
	header.Route = *convertRoute(route)
	w.generations.setActive(route.Active)
	generations, err := cluster.ListGenerations(ctx)
	if err != nil {
		return header, fmt.Errorf("list the generations: %w", err)
	}
	for _, generation := range generations {
		if _, err := w.recordAnalyses(generation.Scheme); err != nil {
			return header, err
		}
		header.Schemes[generation.Name] = generation.Scheme
		w.generations.setLive(generation.Name, isLive(&generation))
	}
	return header, nil
}

func (w *Workload) findDocument(org history.OrgIndex, id string) history.DocumentIndex {
	if index, found := w.source.FindDocument(w.orgs[org], id); found {
		return history.DocumentIndex(index)
	}
	return history.UnknownDocument
}

// GetSource returns the corpus.
func (w *Workload) GetSource() corpus.Source { return w.source }

// GetTime returns the present on the clock of the history.
func (w *Workload) GetTime() history.Time { return w.recorder.GetTime() }

// MarkPhase starts a period for which the checker reports separate figures.
func (w *Workload) MarkPhase(name string) {
	w.recorder.AddRecord(history.Record{Phase: &history.Phase{Start: w.recorder.GetTime(), Name: name}})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.phaseName = name
}

// GetPhaseName returns the argument of the last MarkPhase, or "" before the first.
func (w *Workload) GetPhaseName() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.phaseName
}

// BeginFault opens a period in which slow and stale answers are excused. Call it before injecting
// a fault or overload, and call end once that is over. Close ends the periods that are still open.
func (w *Workload) BeginFault(description string) (end func()) {
	fault := &history.Fault{Start: w.recorder.GetTime(), Description: description}
	id := w.followers.beginInterval()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.openFaults[fault] = id
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if _, isOpen := w.openFaults[fault]; isOpen {
			w.endFaultLocked(fault)
		}
	}
}

func (w *Workload) endFaultLocked(fault *history.Fault) {
	w.followers.endInterval(w.openFaults[fault], history.Record{Fault: fault})
	delete(w.openFaults, fault)
	fault.End = w.recorder.GetTime()
	w.recorder.AddRecord(history.Record{Fault: fault})
}

// Close completes the history file. Traffic must have been stopped.
func (w *Workload) Close() error {
	return errors.Join(w.closeHistory(), w.followers.disconnect())
}

// CloseAndCheck is Close, followed by a check of each generator's history on its own machine.
func (w *Workload) CloseAndCheck(ctx context.Context) (*history.Report, error) {
	var shares []*history.Share
	err := w.closeHistory()
	if err == nil {
		// CheckShare cannot be cancelled, and an interrupt must not wait for it.
		checked := make(chan error, 1)
		var own *history.Share
		go func() {
			var err error
			own, err = history.CheckShare(w.historyPath)
			checked <- err
		}()
		var others []*history.Share
		others, err = w.followers.checkHistories(ctx)
		select {
		case ownErr := <-checked:
			shares, err = append([]*history.Share{own}, others...), errors.Join(err, ownErr)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err = errors.Join(err, w.followers.disconnect()); err != nil {
		return nil, err
	}
	return history.MergeShares(shares), nil
}

func (w *Workload) closeHistory() error {
	transferErr := w.followers.endTransfers(w)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for fault := range w.openFaults {
		w.endFaultLocked(fault)
	}
	w.balancedClient.Close()
	for _, router := range w.routers {
		router.Close()
	}
	return errors.Join(transferErr, w.recorder.Close())
}

// deriveRandom returns an independent generator for another goroutine.
func deriveRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

// drawChance returns true with the given probability.
func drawChance(random *rand.Rand, probability float64) bool { return random.Float64() < probability }
