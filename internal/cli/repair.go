package cli

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair ORG (--document ID | --group NAME --principal P | --synonyms) --stuck-version N --min-stuck-version M -- COMMAND...",
		Short: "Replace a value that is stuck at a mistaken version",
		Long: `Discard a document's content and ACL, a membership or the synonyms, where they have the stuck version. Then run COMMAND,
which prints the source system's current value as bulk lines, and write that. In between, the register is closed
and gives nobody access.

COMMAND runs only after the repair has begun, because a value that was read earlier could undo a revocation.
For a document it prints a put or a delete, a set_acl, or both. To finish an interrupted repair, run it again.
Afterwards, a write with a version from M to N is refused, so that no repeated mistake wins again.
With --list, show the registers that are closed, and the documents that await a refused edit.`,
		Example: `  genswitch repair acme --document t-17 --stuck-version 1767225600000 --min-stuck-version 1000000000 -- ./print-ticket t-17
  genswitch repair acme --list`,
		Args: cobra.MinimumNArgs(1),
	}
	var target client.Register
	command.Flags().StringVar(&target.ID, "document", "", "the document's `ID`")
	command.Flags().StringVar(&target.Group, "group", "", "the `NAME` of the membership's group, without group:")
	command.Flags().StringVar(&target.Principal, "principal", "", "the `MEMBER`, such as user:ann")
	isSynonyms := command.Flags().Bool("synonyms", false, "repair the organization's synonyms")
	stuckVersions := command.Flags().Int64Slice("stuck-version", nil, "the mistaken `VERSION`; repeat it if content and ACL have different ones")
	minVersions := command.Flags().Int64Slice("min-stuck-version", nil, "the lowest `VERSION` that may be a mistake, once for each --stuck-version")
	isListing := command.Flags().Bool("list", false, "only list the unfinished repairs")
	command.MarkFlagsOneRequired("document", "group", "synonyms", "list")
	command.MarkFlagsMutuallyExclusive("document", "group", "synonyms", "list")
	command.MarkFlagsMutuallyExclusive("stuck-version", "list")
	command.MarkFlagsRequiredTogether("group", "principal")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if *isSynonyms {
			target.Kind = client.RegisterSynonyms
		}
		r := &repair{api: call.client, org: call.arguments[0], target: target, stuckVersions: *stuckVersions, minVersions: *minVersions, tokens: map[string]string{}}
		if *isListing && len(call.arguments) == 1 {
			return r.printList(ctx, call.printer)
		}
		source := call.arguments[1:]
		if *isListing || command.ArgsLenAtDash() != 1 || len(source) == 0 {
			return newUsageError("expected ORG --list, or ORG -- COMMAND, where COMMAND prints the current value: a value on standard input may have been read before the repair began")
		}
		if _, err := exec.LookPath(source[0]); err != nil {
			return newUsageError("COMMAND: %w", err)
		}
		if !slices.EqualFunc(r.minVersions, r.stuckVersions, func(minVersion, stuckVersion int64) bool { return 1 <= minVersion && minVersion <= stuckVersion }) {
			return newUsageError("--min-stuck-version is %v, expected for each --stuck-version %v the lowest positive version that the source "+
				"may have sent by mistake, which is the stuck version if there was only one", r.minVersions, r.stuckVersions)
		}
		states, err := r.runSteps(ctx, func() ([]byte, error) { return readSource(ctx, command, source) })
		if err != nil && len(r.tokens) > 0 {
			return &exitError{exitIncomplete, fmt.Errorf("%w; the repair is unfinished, and gives nobody access until the command is run again", err)}
		} else if err != nil {
			return err
		}
		return call.printResult(client.RepairList{Repairs: states}, formatRegisters(states))
	})
}

func newOrgRepairCommand() *cobra.Command {
	return &cobra.Command{Use: "repair", Hidden: true, DisableFlagParsing: true, RunE: func(*cobra.Command, []string) error {
		return newUsageError("`org repair` could undo a revocation: use `genswitch repair`, which reads the value after the repair has begun")
	}}
}

// repair is the repair of one membership, of the synonyms, or of both registers of one document.
type repair struct {
	api *client.Client
	org string
	// target has a Kind only for the synonyms.
	target client.Register
	// minVersions has the start of the fence for each of stuckVersions.
	stuckVersions, minVersions []int64
	// tokens has the token of each unfinished repair, by the kind of its register.
	tokens map[string]string
}

func (r *repair) getStates(ctx context.Context) (states []client.RegisterState, err error) {
	kinds := []string{client.RegisterContent, client.RegisterACL}
	if r.target.Group != "" {
		kinds = []string{client.RegisterMembership}
	} else if r.target.Kind != "" {
		kinds = []string{r.target.Kind}
	}
	for _, kind := range kinds {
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
		return states, r.checkRepaired(states)
	}
	output, err := readValue()
	if err != nil {
		return nil, err
	}
	lines, err := r.parseSourceLines(output)
	if err != nil {
		return nil, fmt.Errorf("output of COMMAND: %w", err)
	}
	for _, line := range lines {
		if err := r.writeLine(ctx, line); err != nil {
			return nil, err
		}
	}
	return r.getStates(ctx)
}

// beginRepairs returns once no register has a stuck version, and each closed one has a token.
func (r *repair) beginRepairs(ctx context.Context) ([]client.RegisterState, error) {
	for {
		states, err := r.getStates(ctx)
		hasBegun := false
		for _, state := range states {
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
		if !hasBegun {
			return states, err
		}
	}
}

// buildRequest names no version for a register that a refused revocation has closed. Its repair discards nothing.
func (r *repair) buildRequest(state client.RegisterState) (request client.BeginRepairRequest, isNeeded bool) {
	request = client.BeginRepairRequest{Register: state.Register, IfEpoch: state.Epoch}
	versions, minFencedVersions := []int64{state.Version, state.AwaitedVersion, state.AwaitedAttributesVersion}, map[int64]int64{}
	for index, minVersion := range state.MinFencedVersions {
		minFencedVersions[state.FencedVersions[index]] = minVersion
	}
	for _, version := range slices.Concat(versions, state.FencedVersions) {
		if index := slices.Index(r.stuckVersions, version); index >= 0 && (slices.Contains(versions, version) || minFencedVersions[version] != r.minVersions[index]) {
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
		if slices.ContainsFunc(r.stuckVersions, func(version int64) bool { return slices.Contains(state.FencedVersions, version) }) {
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

func (r *repair) printList(ctx context.Context, output *printer) error {
	list, err := r.api.ListRepairs(ctx, r.org)
	if err != nil {
		return err
	}
	if list.Truncated {
		output.command.PrintErrf("Only the first %d registers are listed.\n", len(list.Repairs))
	}
	return output.printResult(list, formatRegisters(list.Repairs))
}

func formatRegisters(states []client.RegisterState) table {
	rows := table{{"REGISTER", "ID", "PRINCIPAL", "VERSION", "EPOCH", "STATE"}}
	for _, state := range states {
		description := "open"
		switch {
		case state.Closed:
			description = "closed"
		case state.Awaiting && state.MaxTextVersion != 0:
			description = fmt.Sprint("awaits exactly version ", state.MaxTextVersion)
		case state.Awaiting:
			description = fmt.Sprint("awaits version ", max(state.AwaitedVersion, state.AwaitedAttributesVersion))
		}
		rows = append(rows, []string{
			state.Kind, cmp.Or(state.ID, state.Group), state.Principal, strconv.FormatInt(state.Version, 10), strconv.FormatInt(state.Epoch, 10), description,
		})
	}
	return rows
}
