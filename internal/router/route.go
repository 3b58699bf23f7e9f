package router

import (
	"context"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/pb"
)

type checkJSON struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
}

type verificationJSON struct {
	Passed bool        `json:"passed"`
	Checks []checkJSON `json:"checks"`
}

func formatChecks(gate *pb.GateResult) (checks []checkJSON) {
	for _, check := range gate.GetChecks() {
		checks = append(checks, checkJSON{check.Name, check.Passed, check.Detail})
	}
	return checks
}

type routeJSON struct {
	Active            string   `json:"active"`
	Previous          *string  `json:"previous"`
	Epoch             uint64   `json:"epoch"`
	PendingPartitions []uint32 `json:"pending_partitions"`
}

func formatRoute(route *pb.RouteInfo) *routeJSON {
	formatted := &routeJSON{Active: route.GetActive(), Epoch: route.GetEpoch(), PendingPartitions: route.GetPendingPartitions()}
	if route.GetPrevious() != "" {
		formatted.Previous = &route.Previous
	}
	return formatted
}

// formatSwitch returns 200 only once every partition has committed the route.
func formatSwitch(route *pb.RouteInfo) response {
	if len(route.GetPendingPartitions()) > 0 {
		return response{status: http.StatusAccepted, body: formatRoute(route)}
	}
	return response{body: formatRoute(route)}
}

func (s *server) handleVerifyGeneration(ctx context.Context, x *exchange) (response, error) {
	gate, err := callControl(ctx, s, pb.ControlClient.VerifyGeneration, &pb.VerifyGenerationRequest{Name: x.name})
	return response{body: &verificationJSON{gate.GetPassed(), formatChecks(gate)}}, err
}

type cutoverJSON struct {
	IfEpoch *uint64        `json:"if_epoch"`
	Percent jsontext.Value `json:"percent"`
	Orgs    jsontext.Value `json:"orgs"`
}

func (s *server) handleCutover(ctx context.Context, x *exchange) (response, error) {
	var body cutoverJSON
	if err := decodeOptionalJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if body.Percent != nil || body.Orgs != nil {
		return response{}, newInvalidError("percent and orgs are not supported: a cutover moves all organizations")
	}
	reply, err := callControl(ctx, s, pb.ControlClient.Cutover, &pb.CutoverRequest{Name: x.name, IfEpoch: body.IfEpoch})
	if reply.GetFailedGate() == nil {
		return formatSwitch(reply.GetRoute()), err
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

type rollbackJSON struct {
	From    string  `json:"from"`
	IfEpoch *uint64 `json:"if_epoch"`
}

func (s *server) handleRollback(ctx context.Context, x *exchange) (response, error) {
	var body rollbackJSON
	if err := decodeOptionalJSON(x.body, &body); err != nil {
		return response{}, err
	}
	if err := validateIdentifier("from", body.From); err != nil {
		return response{}, err
	}
	route, err := callControl(ctx, s, pb.ControlClient.Rollback, &pb.RollbackRequest{From: body.From, IfEpoch: body.IfEpoch})
	return formatSwitch(route), err
}

func (s *server) handleGetRoute(ctx context.Context, _ *exchange) (response, error) {
	route, err := callControl(ctx, s, pb.ControlClient.GetRoute, &pb.GetRouteRequest{})
	return response{body: formatRoute(route)}, err
}
