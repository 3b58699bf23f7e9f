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
--add-fence does that for a register that is no longer stuck, such as one that a release before 0.2.0 has repaired.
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
	fencedKinds := command.Flags().StringSlice("add-fence", nil, "fence the versions although this `REGISTER` lacks them: content, acl, membership or synonyms")
	isListing := command.Flags().Bool("list", false, "only list the unfinished repairs")
	command.MarkFlagsOneRequired("document", "group", "synonyms", "list")
	command.MarkFlagsMutuallyExclusive("document", "group", "synonyms", "list")
	command.MarkFlagsMutuallyExclusive("stuck-version", "list")
	command.MarkFlagsMutuallyExclusive("add-fence", "list")
	command.MarkFlagsRequiredTogether("group", "principal")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if *isSynonyms {
			target.Kind = client.RegisterSynonyms
		}
		r := &repair{
			api: call.client, org: call.arguments[0], target: target, stuckVersions: *stuckVersions, minVersions: *minVersions, fencedKinds: *fencedKinds,
			tokens: map[string]string{}, seenFences: map[fenceID]bool{},
		}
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
		for _, kind := range r.fencedKinds {
			if !slices.Contains(r.listKinds(), kind) || len(r.stuckVersions) == 0 {
				return newUsageError("--add-fence is %q, expected one of %q, with --stuck-version", kind, r.listKinds())
			}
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
			state.Kind, escapeText(cmp.Or(state.ID, state.Group)), escapeText(state.Principal), strconv.FormatInt(state.Version, 10), strconv.FormatInt(state.Epoch, 10), description,
		})
	}
	return rows
}
