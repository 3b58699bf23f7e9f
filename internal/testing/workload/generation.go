package workload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/history"
)

const pollInterval = 100 * time.Millisecond

var errSwitchPending = errors.New("some partitions have not committed the route")

// generationSet tracks which generations are known to answer queries.
type generationSet struct {
	mutex  sync.Mutex
	active string
	live   []string
}

func (s *generationSet) setActive(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.active = name
}

func (s *generationSet) setLive(name string, isLive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.live = slices.DeleteFunc(s.live, func(other string) bool { return other == name })
	if isLive {
		s.live = append(s.live, name)
	}
}

// setLive includes a generation in the traffic of all generators, or excludes it.
func (w *Workload) setLive(name string, isLive bool) {
	w.generations.setLive(name, isLive)
	notifyFollowers[Empty](&w.followers, "SetLive", Liveness{name, isLive})
}

// listTargets returns a value of the request field "generation" for each live generation: first
// "" for the active one, then the names of the others.
func (s *generationSet) listTargets() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	targets := []string{""}
	for _, name := range s.live {
		if name != s.active {
			targets = append(targets, name)
		}
	}
	return targets
}

func isLive(generation *client.Generation) bool {
	return generation.State == client.StateReady || generation.State == client.StateActive
}

func convertRoute(route *client.Route) *history.Route {
	if route == nil {
		return nil
	}
	converted := &history.Route{Active: route.Active, Epoch: route.Epoch, Pending: len(route.PendingPartitions) > 0}
	if rollout := route.Rollout; rollout != nil {
		converted.Rollout = &history.Rollout{Generation: rollout.Generation, Stage: history.Stage{Percent: rollout.Percent, Orgs: rollout.Orgs}}
	}
	for _, pin := range route.Pins {
		for _, org := range pin.Orgs {
			if converted.Pins == nil {
				converted.Pins = map[string]string{}
			}
			converted.Pins[org] = pin.Generation
		}
	}
	return converted
}

func buildCutoverRequest(call *history.Admin) client.CutoverRequest {
	request := client.CutoverRequest{IfEpoch: call.IfEpoch}
	if stage := call.Stage; stage != nil {
		request.Orgs = stage.Orgs
		if stage.Percent > 0 {
			request.Percent = &stage.Percent
		}
	}
	return request
}

// sendAdmin makes one attempt through the next router and records it. attempt may add to *call.
func (w *Workload) sendAdmin(ctx context.Context, call *history.Admin, attempt attemptFunc) error {
	timeout := attemptTimeout
	if call.Op == history.AdminCutover || call.Op == history.AdminRollback {
		timeout = longAttemptTimeout
	}
	call.Router = anyRouter
	if call.Op != history.AdminGetRoute {
		defer w.followers.endInterval(w.followers.beginInterval(), history.Record{Admin: call})
	}
	err := w.runAttempt(ctx, &call.Call, timeout, attempt)
	w.recorder.AddRecord(history.Record{Admin: call})
	return err
}

func (w *Workload) retryAdmin(ctx context.Context, call history.Admin, attempt attemptFunc) error {
	isRetryable := func(err error) bool {
		return client.IsTransient(err) || w.waitsForDiskSpace && client.HasCode(err, client.CodeInsufficientDisk)
	}
	return w.retryUntilDone(ctx, string(call.Op)+" "+call.Generation, isRetryable,
		func() error { return w.sendAdmin(ctx, &call, attempt) })
}

// CreateGeneration starts a build that shares no index. Like the other administrative methods, it records each attempt
// and retries transient failures until ctx ends.
func (w *Workload) CreateGeneration(ctx context.Context, name, schemeJSON string, paused bool) error {
	return w.SendCreateRequest(ctx, client.CreateGenerationRequest{Name: name, Scheme: json.RawMessage(schemeJSON), Paused: paused, Full: true})
}

// SendCreateRequest omits request.Full where it changes nothing, since the earlier releases that benchmarks compare refuse it.
func (w *Workload) SendCreateRequest(ctx context.Context, request client.CreateGenerationRequest) error {
	hasKnownAnalysis, err := w.recordAnalyses(request.Scheme)
	if err != nil {
		return err
	}
	request.Full = request.Full && hasKnownAnalysis
	return w.retryAdmin(ctx, history.Admin{Op: history.AdminCreate, Generation: request.Name, Scheme: request.Scheme, Paused: request.Paused},
		func(ctx context.Context, router *client.Client) error {
			_, err := router.CreateGeneration(ctx, request)
			return err
		})
}

// recordAnalyses reports whether an earlier scheme had one of the analyses of schemeJSON.
func (w *Workload) recordAnalyses(schemeJSON []byte) (hasKnownAnalysis bool, _ error) {
	scheme, err := analysis.ParseScheme(schemeJSON)
	if err != nil {
		return false, err
	}
	for _, override := range append(scheme.Overrides, analysis.Override{Scheme: scheme}) {
		_, isKnown := w.analyses.LoadOrStore(string(override.Scheme.EncodeAnalysis()), nil)
		hasKnownAnalysis = hasKnownAnalysis || isKnown
	}
	return hasKnownAnalysis, nil
}

// PauseGeneration stops the indexing of a generation, and the queries that name it.
func (w *Workload) PauseGeneration(ctx context.Context, name string) error {
	w.setLive(name, false)
	return w.retryAdmin(ctx, history.Admin{Op: history.AdminPause, Generation: name},
		func(ctx context.Context, router *client.Client) error {
			_, err := router.PauseGeneration(ctx, name)
			return err
		})
}

// ResumeGeneration restarts the indexing of a generation. Queries name it after WaitUntilReady.
func (w *Workload) ResumeGeneration(ctx context.Context, name string) error {
	return w.retryAdmin(ctx, history.Admin{Op: history.AdminResume, Generation: name},
		func(ctx context.Context, router *client.Client) error {
			_, err := router.ResumeGeneration(ctx, name)
			return err
		})
}

// DropGeneration drops a generation, even the rollback target. It succeeds if there is none.
func (w *Workload) DropGeneration(ctx context.Context, name string) error {
	w.setLive(name, false)
	err := w.retryAdmin(ctx, history.Admin{Op: history.AdminDrop, Generation: name},
		func(ctx context.Context, router *client.Client) error { return router.DropGeneration(ctx, name, true) })
	if client.HasCode(err, client.CodeNotFound) {
		return nil
	}
	return err
}

// getGeneration records the answer unless its state is knownState, which keeps polls out of the history.
func (w *Workload) getGeneration(ctx context.Context, name, knownState string) (generation *client.Generation, err error) {
	call := history.Admin{Op: history.AdminGetState, Generation: name}
	err = w.retryUntilDone(ctx, "get generation "+name, client.IsTransient, func() error {
		call.Router = anyRouter
		return w.runAttempt(ctx, &call.Call, attemptTimeout, func(ctx context.Context, router *client.Client) (err error) {
			generation, err = router.GetGeneration(ctx, name)
			return err
		})
	})
	if err == nil && generation.State != knownState {
		call.State = generation.State
		w.recorder.AddRecord(history.Record{Admin: &call})
	}
	return generation, err
}

// WaitUntilReady polls a generation until it is ready or active, and then includes it in the
// traffic. onProgress, if not nil, gets each answer.
func (w *Workload) WaitUntilReady(ctx context.Context, name string, onProgress func(client.Generation)) (client.Generation, error) {
	for state := ""; ; {
		generation, err := w.getGeneration(ctx, name, state)
		if err != nil {
			return client.Generation{}, err
		}
		state = generation.State
		if onProgress != nil {
			onProgress(*generation)
		}
		if isLive(generation) {
			w.setLive(name, true)
			return *generation, nil
		}
		if err := ctxtime.Sleep(ctx, client.GetPollInterval(generation, pollInterval)); err != nil {
			return *generation, errors.Join(errors.New("generation "+name+" is still "+state), err)
		}
	}
}

// attemptSwitch makes one attempt of a cutover or a rollback. It passes the current epoch as
// if_epoch, so that an attempt with an unknown outcome cannot take effect after a later switch.
func (w *Workload) attemptSwitch(ctx context.Context, call history.Admin) error {
	lookup := history.Admin{Op: history.AdminGetRoute, FirstStart: call.FirstStart}
	err := w.sendAdmin(ctx, &lookup, func(ctx context.Context, router *client.Client) error {
		route, err := router.GetRoute(ctx)
		lookup.Route = convertRoute(route)
		return err
	})
	if err != nil {
		return err
	}
	call.IfEpoch = &lookup.Route.Epoch
	err = w.sendAdmin(ctx, &call, func(ctx context.Context, router *client.Client) (err error) {
		var route *client.Route
		if call.Op == history.AdminCutover {
			route, err = router.CutOver(ctx, call.Generation, buildCutoverRequest(&call))
		} else {
			route, err = router.RollBack(ctx, client.RollbackRequest{From: call.Generation, IfEpoch: call.IfEpoch, Orgs: cmp.Or(call.Stage, &history.Stage{}).Orgs})
		}
		call.Route = convertRoute(route)
		return err
	})
	if err != nil {
		return err
	}
	if call.Route.Pending {
		return errSwitchPending
	}
	w.generations.setActive(call.Route.Active)
	notifyFollowers[Empty](&w.followers, "SetActive", call.Route.Active)
	return nil
}

func isGateRefusal(err error) bool {
	return client.HasCode(err, client.CodeGateFailed) || client.HasCode(err, client.CodeGenerationNotReady)
}

func isSwitchIncomplete(err error) bool {
	return errors.Is(err, errSwitchPending) || client.IsTransient(err) || client.HasCode(err, client.CodeEpochConflict)
}

// CutOver retries a cutover, also after a failed gate, until every partition has committed it.
func (w *Workload) CutOver(ctx context.Context, name string) error {
	return w.cutOverStage(ctx, name, nil)
}

// cutOverStage is CutOver for the organizations of stage, or for all if it is nil.
func (w *Workload) cutOverStage(ctx context.Context, name string, stage *history.Stage) error {
	return w.retryUntilDone(ctx, "cut over to "+name,
		func(err error) bool { return isSwitchIncomplete(err) || isGateRefusal(err) },
		func() error {
			return w.attemptSwitch(ctx, history.Admin{Op: history.AdminCutover, Generation: name, Stage: stage})
		})
}

// RollBack retries a rollback of orgs, or of all organizations if there is none, until every partition has committed it.
func (w *Workload) RollBack(ctx context.Context, from string, orgs ...string) error {
	call := history.Admin{Op: history.AdminRollback, Generation: from, FirstStart: w.recorder.GetTime()}
	if len(orgs) > 0 {
		call.Stage = &history.Stage{Orgs: orgs}
	}
	return w.retryUntilDone(ctx, "roll back from "+from, isSwitchIncomplete, func() error { return w.attemptSwitch(ctx, call) })
}
