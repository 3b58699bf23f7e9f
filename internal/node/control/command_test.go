package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const spareAddress = "spare:7710"

// undoneKinds lists, for each kind of command on g2 or the spare node, the kinds that a late attempt would undo.
var undoneKinds = map[string][]string{
	"cutover": {"rollback", "drop"}, "stage": {"rollback", "drop"}, "rollback": {"rollback", "drop"},
	"drop": {"create", "rollback", "cutover", "stage"}, "pause": {"resume", "create"}, "create": {"drop"}, "resume": {"pause"},
	"drain": {"cancel"}, "cancel": {"drain"},
}

func (f *fixture) issueCommand(requestID any) *pb.CommandIdentity {
	response, err := f.GetSequence(f.t.Context(), &pb.GetSequenceRequest{})
	require.NoError(f.t, err)
	return &pb.CommandIdentity{RequestId: fmt.Append(nil, requestID), Sequence: response.Sequence}
}

func (f *fixture) sendAttempt(kind string, identity *pb.CommandIdentity) (err error) {
	switch ctx := f.t.Context(); kind {
	case "create":
		_, err = f.CreateGeneration(ctx, &pb.CreateGenerationRequest{Name: "g2", Scheme: []byte(analysis.BenchmarkSchemeJSON), Identity: identity})
	case "pause", "resume":
		_, err = f.SetGenerationPaused(ctx, &pb.SetGenerationPausedRequest{Name: "g2", Paused: kind == "pause", Identity: identity})
	case "drop":
		_, err = f.DropGeneration(ctx, &pb.DropGenerationRequest{Name: "g2", Force: true, Identity: identity})
	case "rollback":
		_, err = f.Rollback(ctx, &pb.RollbackRequest{From: "g2", Identity: identity})
	case "drain", "cancel":
		_, err = f.DrainNode(ctx, &pb.DrainNodeRequest{Node: spareAddress, Cancel: kind == "cancel", Identity: identity})
	default:
		response, err := f.Cutover(ctx, &pb.CutoverRequest{Name: "g2", Stage: map[string]*pb.Stage{"stage": {Percent: 10}}[kind], Identity: identity})
		if response.GetFailedGate() != nil {
			return apierror.New(apierror.GateFailed, "%v", response.FailedGate)
		}
		return err
	}
	return err
}

// formatCommandedState returns everything that commands change.
func (f *fixture) formatCommandedState() string {
	m := f.log.state.getMap()
	state := fmt.Sprint(m.Configuration.Route.Epoch, slices.ContainsFunc(slices.Concat(m.Nodes, m.ReplacedNodes), (*pb.NodeInfo).GetIsDraining))
	for _, generation := range m.Configuration.Generations {
		state += fmt.Sprint(" ", generation.Id, generation.Paused)
	}
	return state
}

type issuedCommand struct {
	kind     string
	identity *pb.CommandIdentity
	// laterKinds have succeeded since the command was issued.
	laterKinds []string
	hasOutcome bool
	refusal    error
}

func TestRepeatedAndLateCommands(t *testing.T) {
	kinds := []string{"create", "cutover", "stage", "rollback", "drop", "pause", "resume", "drain", "cancel"}
	effectCounts, conflictCounts := map[string]int{}, map[string]int{}
	for seed := range uint64(8) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			_, err := f.current.Load().updateMap(t.Context(), func(next *pb.ClusterMap) error {
				next.ReplacedNodes = []*pb.NodeInfo{{Id: 9, Address: spareAddress}}
				return nil
			})
			require.NoError(t, err)
			random := rand.New(rand.NewPCG(seed, 0))
			// Few kinds conflict often.
			usedKinds := [][]string{kinds, kinds[:5], {"create", "pause", "resume"}, kinds[7:]}[seed%4]
			var issued []*issuedCommand
			for step := range 600 {
				if step == 0 || random.IntN(3) == 0 {
					issued = append(issued, &issuedCommand{kind: usedKinds[random.IntN(len(usedKinds))], identity: f.issueCommand(step)})
				}
				request := issued[len(issued)-1-random.IntN(min(len(issued), 1<<random.IntN(7)))]
				before := f.formatCommandedState()
				err := f.sendAttempt(request.kind, request.identity)
				description := fmt.Sprintf("seed %d, step %d: %s after %v: %v", seed, step, request.kind, request.laterKinds, err)
				if f.formatCommandedState() != before {
					isLate := slices.ContainsFunc(undoneKinds[request.kind], func(kind string) bool { return slices.Contains(request.laterKinds, kind) })
					require.False(t, err != nil || request.hasOutcome || isLate, description)
					if effectCounts[request.kind]++; request.kind == "create" || request.kind == "resume" {
						f.waitForState("g2", stateReady)
					}
				}
				switch {
				case request.hasOutcome:
					require.True(t, (err == nil) == (request.refusal == nil) || apierror.HasCode(err, apierror.CommandExpired), description)
				case err == nil:
					for _, other := range issued {
						other.laterKinds = append(other.laterKinds, request.kind)
					}
				case apierror.HasCode(err, apierror.NoRollbackTarget) && strings.Contains(err.Error(), "neither active"):
					for _, other := range issued {
						if other.kind == "cutover" || other.kind == "stage" {
							other.laterKinds = append(other.laterKinds, request.kind)
						}
					}
				case apierror.HasCode(err, apierror.EpochConflict):
					require.NotEmpty(t, request.laterKinds, description)
					conflictCounts[request.kind]++
				}
				if !request.hasOutcome {
					request.hasOutcome, request.refusal = true, err
				}
			}
		})
	}
	require.Len(t, effectCounts, len(kinds))
	require.Len(t, conflictCounts, len(kinds))
}

func TestRefusedDropCannotRemoveTheRollbackTarget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		refused := &pb.DropGenerationRequest{Name: "g1", Force: true, Identity: f.issueCommand("refused")}
		delayed := &pb.DropGenerationRequest{Name: "g1", Force: true, Identity: f.issueCommand("delayed")}
		f.expectCode(apierror.GenerationInUse)(f.DropGeneration(t.Context(), refused))
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		f.expectCode(apierror.GenerationInUse)(f.DropGeneration(t.Context(), refused))
		f.expectCode(apierror.EpochConflict)(f.DropGeneration(t.Context(), delayed))
	})
}

func (f *fixture) overflowHistory() {
	for range maxCommandCount + 1 {
		f.expectCode(apierror.NotFound)(f.dropGeneration("absent", false))
		synctest.Wait()
	}
}

func TestCommandOutsideTheHistoryIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		create := f.issueCommand("create")
		require.NoError(t, f.sendAttempt("create", create))
		require.NoError(t, f.sendAttempt("drop", nil))
		f.overflowHistory()
		f.expectCode(apierror.CommandExpired)(nil, f.sendAttempt("create", create))
		create.Sequence = 1 << 40
		f.expectCode(apierror.CommandExpired)(nil, f.sendAttempt("create", create))
		require.Len(t, f.log.state.getMap().Commands.Records, maxCommandCount)
	})
}

// blockGates makes every audit wait until the result is closed.
func (f *fixture) blockGates() chan<- struct{} {
	release := make(chan struct{})
	f.changeWorld(func(world *fakeWorld) {
		world.onVerify = func(ctx context.Context, _ uint64, _ *pb.VerifyRequest, _ *pb.VerifyResponse) {
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
	})
	return release
}

func (f *fixture) startAttempt(kind string) <-chan error {
	done := make(chan error, 1)
	go func() { done <- f.sendAttempt(kind, nil) }()
	synctest.Wait()
	return done
}

func TestRollbackCancelsRunningAndQueuedCutovers(t *testing.T) {
	for _, earlierKinds := range [][]string{nil, {"stage"}, {"cutover", "rollback"}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			for _, kind := range earlierKinds {
				require.NoError(t, f.sendAttempt(kind, nil))
			}
			release := f.blockGates()
			running, queued := f.startAttempt("cutover"), f.startAttempt("cutover")
			require.NoError(t, f.sendAttempt("rollback", nil))
			close(release)
			f.expectCode(apierror.EpochConflict)(nil, <-running)
			f.expectCode(apierror.EpochConflict)(nil, <-queued)
		})
	}
}

func TestGateOutlastsCommandsThatDoNotConflict(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		release := f.blockGates()
		running, queued := f.startAttempt("stage"), f.startAttempt("cutover")
		require.NoError(t, f.sendAttempt("create", nil))
		f.overflowHistory()
		close(release)
		require.NoError(t, <-running)
		require.NoError(t, <-queued)
	})
}

func TestCutoverPreconditions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectCode(apierror.GenerationGone)(f.Cutover(t.Context(), &pb.CutoverRequest{Name: "g2", IfId: 7}))
		f.expectRollout("g1", "g2", 2, 0, "acme")(f.addStage("g2", new(uint64(1)), 0, "acme"))
		for _, org := range []string{"acme", "other"} {
			f.expectCode(apierror.EpochConflict)(f.addStage("g1", new(uint64(1)), 0, org))
		}
		f.expectCode(apierror.GenerationInUse)(f.addStage("g1", nil, 0, "acme"))
		f.expectRollout("g1", "g2", 2, 0, "acme")(f.addStage("g1", nil, 0, "other"))
	})
}

func TestDropConflictsOnlyWithSwitchesOfItsGeneration(t *testing.T) {
	before := &pb.ClusterMap{Configuration: &pb.Configuration{Route: &pb.Route{ActiveGenerationId: 2, PreviousGenerationId: 1}}}
	cutover := command{apply: func(next *pb.ClusterMap, record *pb.CommandRecord) error {
		next.Configuration.Route, record.GenerationName = &pb.Route{Epoch: 1, ActiveGenerationId: 3, PreviousGenerationId: 2}, "g3"
		return nil
	}}
	later, err := cutover.applyIfCurrent(before, before.CloneVT())
	require.NoError(t, err)
	for id := uint64(1); id <= 4; id++ {
		drop := &pb.CommandRecord{GenerationId: id, GenerationName: fmt.Sprint("g", id)}
		require.Equal(t, id != 4, conflictsWithRemoval(drop, later), drop.GenerationName)
	}
}

func TestDrainPollAfterKnownCancellationIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.current.Load().updateMap(t.Context(), func(next *pb.ClusterMap) error {
			next.ReplacedNodes = []*pb.NodeInfo{{Id: 9, Address: spareAddress}}
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, f.sendAttempt("drain", f.issueCommand("drain")))
		poll := f.issueCommand("drain")
		require.NoError(t, f.sendAttempt("drain", poll))
		require.NoError(t, f.sendAttempt("cancel", f.issueCommand("cancel")))
		canceledState := f.formatCommandedState()
		require.NoError(t, f.sendAttempt("drain", poll))
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("drain", f.issueCommand("drain")))
		require.Equal(t, canceledState, f.formatCommandedState())
	})
}
