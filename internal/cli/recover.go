package cli

import (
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
  - revoked users can read documents again;
  - cutovers, rollbacks and new generations can be undone.
Afterwards, replay recent changes from the source system, permissions first. A lost node may return
only with an empty data directory. If any of them can still be restarted, do that instead.`

func newRecoverCommand() *cobra.Command {
	var flags memberFlags
	var lost addressListFlag
	var confirmed bool
	var timeout time.Duration
	var output *printer
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue without nodes that are permanently lost; may lose acknowledged writes",
		Long:  "Continue without nodes that are permanently lost.\n\n" + recoveryWarning,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			command.PrintErrf("Nodes to treat as lost: %s\n%s\n\n", lost.String(), recoveryWarning)
			if !confirmed {
				return newUsageError("nothing was changed: add --%s to proceed", confirmationFlag)
			}
			credentials, err := flags.loadCredentials()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			report, err := node.RecoverCluster(ctx, node.RecoverConfig{Join: flags.join, LostAddresses: lost, Credentials: credentials})
			if report != nil {
				atRisk := []map[string]any{}
				for _, group := range report.AtRisk {
					atRisk = append(atRisk, map[string]any{"id": group.ID, "commit_index": group.CommitIndex})
				}
				err = errors.Join(err, output.printResult(map[string]any{"removed": report.RemovedAddresses, "at_risk": atRisk}, table{{report.String()}}))
			}
			return err
		},
	}
	flags.registerFlags(command)
	command.Flags().Var(&lost, "lost", "addresses of the nodes whose disks will never return")
	command.Flags().BoolVar(&confirmed, confirmationFlag, false, "confirm that acknowledged writes may be lost")
	command.Flags().DurationVar(&timeout, "timeout", defaultRecoverTimeout, "how long to wait for the surviving nodes")
	markFlagsRequired(command, "lost")
	output = registerJSONFlag(command)
	return command
}
