package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/client"
)

// repair is the repair of one membership, of the synonyms, or of both registers of one document.
type repair struct {
	api *client.Client
	org string
	// target has a Kind only for the synonyms.
	target client.Register
	// minVersions has the start of the fence for each of stuckVersions.
	stuckVersions, minVersions []int64
	// fencedKinds are the registers that get every fence, whatever their versions.
	fencedKinds []string
	// fenceError is the failure to add a fence. The repair completes without that fence.
	fenceError error
	// tokens has the token of each unfinished repair, by the kind of its register.
	tokens map[string]string
	// seenFences has the fences that have had their requested range. A register with 64 fences joins two at each begin, so a later
	// state can have a wider one instead.
	seenFences map[fenceID]bool
}

type fenceID struct {
	kind    string
	version int64
}

func (r *repair) listKinds() []string {
	if r.target.Group != "" {
		return []string{client.RegisterMembership}
	} else if r.target.Kind != "" {
		return []string{r.target.Kind}
	}
	return []string{client.RegisterContent, client.RegisterACL}
}

func (r *repair) getStates(ctx context.Context) (states []client.RegisterState, err error) {
	for _, kind := range r.listKinds() {
		register := r.target
		register.Kind = kind
		state, err := r.api.GetRegister(ctx, r.org, register)
		if err != nil {
			return nil, err
		}
		states = append(states, *state)
	}
	return states, nil
}

// runSteps begins every repair before it completes one. Otherwise a correct ACL would expose a mistaken text, or the reverse.
func (r *repair) runSteps(ctx context.Context, readValue func() ([]byte, error)) ([]client.RegisterState, error) {
	states, err := r.beginRepairs(ctx)
	if err != nil {
		return nil, err
	}
	if len(r.tokens) == 0 {
		return states, cmp.Or(r.fenceError, r.checkRepaired(states))
	}
	output, err := readValue()
	if err != nil {
		return nil, err
	}
	lines, err := r.parseSourceLines(output, states)
	if err != nil {
		return nil, fmt.Errorf("output of COMMAND: %w", err)
	}
	for _, line := range lines {
		if err := r.writeLine(ctx, line); err != nil {
			return nil, err
		}
	}
	if r.fenceError != nil {
		return nil, &exitError{exitIncomplete, fmt.Errorf("the value is repaired, but run the command again for this failure: %w", r.fenceError)}
	}
	return r.getStates(ctx)
}

// beginRepairs returns once no register has a stuck version, each stuck version has a fence, and each closed register has a token.
func (r *repair) beginRepairs(ctx context.Context) ([]client.RegisterState, error) {
	for {
		states, err := r.getStates(ctx)
		hasBegun := false
		for _, state := range states {
			r.recordFences(state)
			if request, isNeeded := r.buildRequest(state); isNeeded {
				begun, err := r.api.BeginRepair(ctx, r.org, request)
				if err != nil {
					return nil, err
				}
				state, hasBegun = *begun, true
			}
			if state.RepairToken != "" {
				r.tokens[state.Kind] = state.RepairToken
			}
		}
		if hasBegun {
			continue
		}
		request, isNeeded := r.buildFenceRequest(states)
		if !isNeeded || r.fenceError != nil {
			return states, err
		}
		if _, err := r.api.BeginRepair(ctx, r.org, request); err != nil {
			r.fenceError = fmt.Errorf("fence version %d of the %s: %w", request.StuckVersion, request.Kind, err)
		}
	}
}

func (r *repair) recordFences(state client.RegisterState) {
	for position, minVersion := range state.MinFencedVersions {
		version := state.FencedVersions[position]
		if index := slices.Index(r.stuckVersions, version); index >= 0 && minVersion == r.minVersions[index] {
			r.seenFences[fenceID{state.Kind, version}] = true
		}
	}
}

// buildFenceRequest returns a begin for a stuck version that lacks a fence. No register has that version any longer,
// so unless fencedKinds names its register, it belongs to those that have the fence of another stuck version.
func (r *repair) buildFenceRequest(states []client.RegisterState) (request client.BeginRepairRequest, isNeeded bool) {
	for index, version := range r.stuckVersions {
		hasFence := func(state client.RegisterState) bool { return r.seenFences[fenceID{state.Kind, version}] }
		for _, state := range states {
			isTarget := slices.Contains(r.fencedKinds, state.Kind) || r.hasStuckFence(state) && !slices.ContainsFunc(states, hasFence)
			if isTarget && !hasFence(state) {
				return client.BeginRepairRequest{
					Register: state.Register, IfEpoch: state.Epoch, StuckVersion: version, MinStuckVersion: r.minVersions[index], AddFence: true,
				}, true
			}
		}
	}
	return request, false
}

func (r *repair) hasStuckFence(state client.RegisterState) bool {
	return slices.ContainsFunc(r.stuckVersions, func(version int64) bool { return slices.Contains(state.FencedVersions, version) })
}

// checkKeptValue fails if a value that no begin has discarded may be stuck too: the completion would then expose that mistake.
// state precedes the reading of the source, whose sourceVersion is 0 if COMMAND has printed none.
func (r *repair) checkKeptValue(state client.RegisterState, sourceVersion int64) error {
	if len(r.minVersions) > 0 && state.Version >= slices.Min(r.minVersions) && state.Version > sourceVersion {
		return fmt.Errorf("the %s has version %d, which may be a mistake too, and no line has that version or a later one: "+
			"print the %[1]s, or add --stuck-version %[2]d with its --min-stuck-version", state.Kind, state.Version)
	}
	return nil
}

// buildRequest names no version for a register that a refused revocation has closed. Its repair discards nothing.
func (r *repair) buildRequest(state client.RegisterState) (request client.BeginRepairRequest, isNeeded bool) {
	request = client.BeginRepairRequest{Register: state.Register, IfEpoch: state.Epoch}
	versions := []int64{state.Version, state.AwaitedVersion, state.AwaitedAttributesVersion}
	for _, version := range slices.Concat(versions, state.FencedVersions) {
		if index := slices.Index(r.stuckVersions, version); index >= 0 && (slices.Contains(versions, version) || !r.seenFences[fenceID{state.Kind, version}]) {
			request.StuckVersion, request.MinStuckVersion = version, r.minVersions[index]
			return request, true
		}
	}
	return request, state.Closed && state.RepairToken == ""
}

// checkRepaired lets a second run succeed.
func (r *repair) checkRepaired(states []client.RegisterState) error {
	var found []string
	for _, state := range states {
		if r.hasStuckFence(state) {
			return nil
		}
		found = append(found, fmt.Sprintf("%s version %d", state.Kind, state.Version))
	}
	return &exitError{exitRefused, fmt.Errorf("nothing has --stuck-version %v, and no repair is unfinished: found %q", r.stuckVersions, found)}
}

func (r *repair) writeLine(ctx context.Context, line sourceLine) error {
	if token, found := r.tokens[line.kind]; found {
		_, err := r.api.CompleteRepairWithLine(ctx, r.org, token, line.text)
		if err == nil {
			delete(r.tokens, line.kind)
		}
		return err
	}
	response, err := r.api.WriteBulkLines(ctx, line.text)
	if err != nil || !response.Errors {
		return err
	}
	return response.Items[0].GetError()
}
