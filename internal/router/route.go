package router

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/grpc"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
	clusterversion "github.com/genswitch/genswitch/internal/cluster/version"
)

func formatChecks(gate *pb.GateResult) (checks []api.Check) {
	for _, check := range gate.GetChecks() {
		checks = append(checks, api.Check{
			Name: check.Name, Passed: check.Passed, Detail: check.Detail, Measured: check.Measured, Threshold: check.Threshold, Unit: check.Unit,
		})
	}
	return checks
}

type routeJSON struct {
	api.Route
	Previous *string `json:"previous"`
}

func formatRoute(route *pb.RouteInfo) *routeJSON {
	formatted := &routeJSON{Route: api.Route{Active: route.GetActive(), Epoch: route.GetEpoch(), PendingPartitions: route.GetPendingPartitions()}}
	if route.GetPrevious() != "" {
		formatted.Previous, formatted.RollbackTarget, formatted.RolledBack = &route.Previous, route.RollbackTarget, route.IsRolledBack
		formatted.RollbackTargetRejected = route.IsTargetRejected
	}
	if current := route.GetRollout(); current != nil {
		formatted.Rollout = &api.Rollout{Generation: current.GenerationName, Percent: current.Percent, Orgs: current.Orgs}
	}
	for _, pin := range route.GetPins() {
		formatted.Pins = append(formatted.Pins, api.Pin{Generation: pin.GenerationName, Orgs: pin.Orgs})
	}
	return formatted
}

// confirmSwitch returns 200 only once every partition has committed the route, and this router has it.
func (s *server) confirmSwitch(ctx context.Context, route *pb.RouteInfo) (response, error) {
	if len(route.GetPendingPartitions()) > 0 {
		return response{status: http.StatusAccepted, body: formatRoute(route)}, nil
	}
	hasRoute := func(m *pb.ClusterMap) bool {
		return m.Configuration.GetRoute().GetEpoch() >= route.GetEpoch()
	}
	return response{body: formatRoute(route)}, s.waitForCommittedChange(ctx, hasRoute)
}

func (s *server) handleVerifyGeneration(ctx context.Context, x *exchange) (response, error) {
	gate, err := callControl(ctx, s, pb.ControlClient.VerifyGeneration, &pb.VerifyGenerationRequest{Name: x.name})
	return response{body: &api.Verification{Passed: gate.GetPassed(), Checks: formatChecks(gate)}}, err
}

type cutoverJSON struct {
	api.CutoverRequest
	Percent jsontext.Value `json:"percent"`
	Orgs    jsontext.Value `json:"orgs"`
}

// parseStage returns nil if the cutover moves all organizations. A null or empty field is an error,
// so that a client's unset variable does not move them all.
func parseStage(body cutoverJSON) (*pb.Stage, error) {
	stage := &pb.Stage{}
	if body.Percent != nil && (json.Unmarshal(body.Percent, &stage.Percent) != nil || stage.Percent < rollout.MinPercent || stage.Percent > 100) {
		return nil, newInvalidError("percent is %.40s, expected a number from %v to 100", body.Percent, rollout.MinPercent)
	}
	var err error
	if stage.Orgs, err = parseOrgs(body.Orgs); err != nil {
		return nil, err
	}
	if stage.Percent == 100 || body.Percent == nil && body.Orgs == nil {
		return nil, nil
	}
	return stage, nil
}

// parseOrgs returns nil only for an absent field.
func parseOrgs(value jsontext.Value) (orgs []string, _ error) {
	if value != nil && (json.Unmarshal(value, &orgs) != nil || len(orgs) == 0 || len(orgs) > rollout.MaxOrgCount) {
		return nil, newInvalidError("orgs must be an array of 1 to %d organizations", rollout.MaxOrgCount)
	}
	for i, org := range orgs {
		if err := identifier.Validate(fmt.Sprintf("orgs[%d]", i), org); err != nil {
			return nil, err
		}
	}
	return orgs, nil
}

func (s *server) handleCutover(ctx context.Context, x *exchange) (response, error) {
	var body cutoverJSON
	if err := decodeOptionalJSON(x.body, &body); err != nil {
		return response{}, err
	}
	stage, err := parseStage(body)
	if err != nil {
		return response{}, err
	}
	if stage != nil {
		x.auditFields = []any{"percent", stage.Percent, "org_count", len(stage.Orgs)}
	}
	request := &pb.CutoverRequest{Name: x.name, IfEpoch: body.IfEpoch, IfId: body.IfID, Stage: stage}
	reply, err := callCommand(ctx, s, x, pb.ControlClient.Cutover, request, &request.Identity)
	if err != nil {
		return response{}, err
	} else if reply.FailedGate == nil {
		return s.confirmSwitch(ctx, reply.Route)
	}
	checks := formatChecks(reply.FailedGate)
	var failedNames []string
	for _, check := range checks {
		if !check.Passed {
			failedNames = append(failedNames, check.Name)
		}
	}
	refusal := apierror.New(apierror.GateFailed, "generation %q failed these checks: %s", x.name, strings.Join(failedNames, ", "))
	return buildProblemWithStatus(http.StatusConflict, refusal, checks...), nil
}

func (s *server) handleRollback(ctx context.Context, x *exchange) (response, error) {
	var body struct {
		api.RollbackRequest
		Orgs jsontext.Value `json:"orgs"`
	}
	if err := decodeOptionalJSON(x.body, &body); err != nil {
		return response{}, err
	}
	orgs, err := parseOrgs(body.Orgs)
	if err := cmp.Or(identifier.Validate("from", body.From), err); err != nil {
		return response{}, err
	}
	if x.auditFields = []any{"from", body.From}; orgs != nil {
		x.auditFields = append(x.auditFields, "org_count", len(orgs))
		// A controller of the previous release would roll back every organization.
		if clusterversion.GetVersion(s.routing.GetMap().Configuration) < clusterversion.Version3 {
			return response{}, apierror.New(apierror.UpgradeBlocked, "orgs needs cluster version 3: run genswitch upgrade finalize")
		}
	}
	request := &pb.RollbackRequest{From: body.From, IfEpoch: body.IfEpoch, Orgs: orgs}
	route, err := callCommand(ctx, s, x, sendRollbackAttempt, request, &request.Identity)
	if err != nil {
		return response{}, err
	}
	return s.confirmSwitch(ctx, route)
}

// sendRollbackAttempt gives each attempt the current sequence, so that one which outlives its request cannot undo a later cutover.
func sendRollbackAttempt(client pb.ControlClient, ctx context.Context, request *pb.RollbackRequest, _ ...grpc.CallOption) (*pb.RouteInfo, error) {
	current, err := client.GetSequence(ctx, &pb.GetSequenceRequest{})
	if err != nil {
		return nil, err
	}
	attempt := request.CloneVT()
	attempt.AttemptSequence = &current.Sequence
	return client.Rollback(ctx, attempt)
}

func (s *server) handleGetRoute(ctx context.Context, x *exchange) (response, error) {
	route, err := callControl(ctx, s, pb.ControlClient.GetRoute, &pb.GetRouteRequest{IncludesSequence: true})
	if err == nil {
		x.setSequence(route.Sequence)
	}
	return response{body: formatRoute(route)}, err
}
