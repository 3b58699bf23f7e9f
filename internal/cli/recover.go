package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/node"
)

const (
	defaultRecoverTimeout = 2 * time.Minute
	confirmationFlag      = "accept-data-loss"
)

const recoveryWarning = `Where the lost nodes were a majority of a group, or where a survivor returned with an old disk, the
survivors' logs become the truth. Every acknowledged change that only the lost nodes hold is then gone:
  - edits revert to older versions, and deleted documents reappear;
  - revoked users can read documents again, and revoked tokens work again;
  - erased organizations return with their text, and repairs are undone;
  - cutovers, rollbacks and new generations can be undone.
Afterwards, replay recent changes from the source system, permissions first. A lost node may return
only with an empty data directory. If any of them can still be restarted, do that instead.`

func newRecoverCommand() *cobra.Command {
	var flags memberFlags
	var lost addressListFlag
	var preferredAddress string
	var confirmed bool
	var timeout time.Duration
	var output *printer
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue without nodes that are permanently lost; may lose acknowledged writes",
		Long:  "Continue without nodes that are permanently lost, with a majority of old disks, or with one of two histories.\n\n" + recoveryWarning,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			command.PrintErrf("Nodes to treat as lost: %s\n%s\n\n", cmp.Or(lost.String(), "none"), recoveryWarning)
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			runRecovery := node.PreviewRecovery
			if confirmed {
				runRecovery = node.RecoverCluster
			}
			var report *node.RecoveryReport
			reporter := &recoveryReporter{printer: output, isApplied: confirmed}
			credentials, err := flags.loadCredentials()
			if err == nil {
				report, err = runRecovery(ctx, node.RecoverConfig{
					Join: flags.join, LostAddresses: lost, PreferredAddress: preferredAddress, Credentials: credentials, OnPlanned: reporter.printText,
				})
			}
			if report != nil {
				err = errors.Join(err, reporter.printReport(report, err == nil))
				if report.Warning != "" {
					command.PrintErrln("Warning:", report.Warning)
				}
			}
			if confirmed {
				return classifyMemberError(err)
			}
			if err != nil {
				command.PrintErrf("Cannot list what is at risk: %v\n", err)
			}
			return newUsageError("nothing was changed: add --%s to proceed", confirmationFlag)
		},
	}
	flags.registerFlags(command)
	command.Flags().Var(&lost, "lost", "addresses of the nodes whose disks will never return")
	command.Flags().StringVar(&preferredAddress, "keep-history", "", "address of the node whose history continues where restored disks have started a second one")
	command.Flags().BoolVar(&confirmed, confirmationFlag, false, "confirm that acknowledged writes may be lost")
	command.Flags().DurationVar(&timeout, "timeout", defaultRecoverTimeout, "how long to wait for the surviving nodes")
	output = registerJSONFlag(command)
	return command
}

// recoveryReporter prints the report before the recovery acts, since the command may not reach its end.
type recoveryReporter struct {
	*printer
	isApplied   bool
	printedText string
}

// printText prints report unless it has done so already.
func (r *recoveryReporter) printText(report *node.RecoveryReport) error {
	if report.String() == r.printedText {
		return nil
	}
	if r.printedText = report.String(); r.usesJSON {
		r.command.PrintErrln(r.printedText)
		return nil
	}
	return r.printResult(nil, table{{r.printedText}})
}

func (r *recoveryReporter) printReport(report *node.RecoveryReport, isSuccessful bool) error {
	if !r.usesJSON {
		return r.printText(report)
	}
	atRisk := []map[string]any{}
	for _, group := range report.AtRisk {
		atRisk = append(atRisk, map[string]any{"id": group.ID, "commit_index": group.CommitIndex, "orgs": append([]string{}, group.Orgs...)})
	}
	discarded := []map[string]any{}
	for _, history := range report.Discarded {
		discarded = append(discarded, map[string]any{
			"id": history.GroupID, "nodes": history.Addresses, "commit_index": history.CommitIndex,
			"kept_nodes": append([]string{}, history.KeptAddresses...), "kept_commit_index": history.KeptCommitIndex,
		})
	}
	return r.printResult(map[string]any{
		"applied": r.isApplied, "finished": r.isApplied && isSuccessful, "removed": report.RemovedAddresses, "at_risk": atRisk, "discarded_histories": discarded,
		"replaced": append([]string{}, report.ReplacedAddresses...),
	}, nil)
}
