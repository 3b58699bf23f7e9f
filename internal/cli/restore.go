package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

const restoreProgressInterval = 200 * time.Millisecond

func newRestoreCommand() *cobra.Command {
	var options transfer.RestoreOptions
	var compression string
	command := &cobra.Command{
		Use:   "restore FULL [INCREMENT...]",
		Short: "Restore backups into an empty cluster or an absent organization, or keep a standby current",
		Long: `Verify the backups and install them. The target serves no reads and takes no writes until the restore is activated.
Until then it is a standby, which takes the next increment of its chain. The file - is standard input.
After an interruption, the same command continues where the last one stopped.`,
		Example: "  genswitch restore full.ndjson.zst monday.ndjson.zst --activate\n" +
			"  genswitch restore full.ndjson.zst --org acme --activate",
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().BoolVar(&options.Activates, "activate", false, "open the target after the last backup, instead of leaving a standby")
	command.Flags().StringVar(&compression, "compression", "", compressionUsage)
	command.Flags().IntVar(&options.Concurrency, "concurrency", 8, "requests in flight")
	command.AddCommand(newRestoreStatusCommand(), newRestoreActivateCommand(), newRestoreCancelCommand())
	return configureRestoreCommand(command, func(ctx context.Context, call clientCall, org string) (err error) {
		if err := checkConcurrency(options.Concurrency); err != nil {
			return err
		}
		inputs := make([]transfer.RestoreInput, len(call.arguments))
		for i, path := range call.arguments {
			if inputs[i].Path = path; path == standardStreamPath {
				inputs[i].Path, inputs[i].Stream = "standard input", command.InOrStdin()
			}
			if inputs[i].Compression, err = resolveCompression(compression, path); err != nil {
				return err
			}
		}
		options.Org = org
		return runRestore(ctx, call, inputs, options)
	})
}

// configureRestoreCommand is configureClientCommand with the flag --org.
func configureRestoreCommand(command *cobra.Command, run func(ctx context.Context, call clientCall, org string) error) *cobra.Command {
	org := command.Flags().String("org", "", "the restore of only this `ORG`")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if command.Flags().Changed("org") && *org == "" {
			return newUsageError("--org is empty; omit it for the whole cluster")
		}
		return run(ctx, call, *org)
	})
}

func runRestore(ctx context.Context, call clientCall, inputs []transfer.RestoreInput, options transfer.RestoreOptions) error {
	display := newTransferDisplay(call.command.ErrOrStderr())
	var shown transfer.RestoreProgress
	shownTime := time.Now()
	options.OnProgress = func(progress transfer.RestoreProgress) {
		if shown.Step == "verifying" && progress.Step != shown.Step {
			// The upload reads the files again, at another rate.
			display.firstTime = time.Now()
		}
		if progress.Step == "applying" || progress.Step == "activating" {
			// These steps read no file, so they have no rate.
			display.showLine(progress.Step, "", time.Now())
		} else if progress.Step != shown.Step || time.Since(shownTime) > restoreProgressInterval {
			shown, shownTime = progress, time.Now()
			display.showProgress(progress.Step, progress.ReadBytes, progress.TotalBytes)
		}
	}
	summary, err := transfer.Restore(ctx, call.client, inputs, options)
	display.endLine()
	var orgFlag string
	if summary.Org != "" {
		orgFlag = " --org " + strconv.Quote(summary.Org)
	}
	if err != nil && summary.ID != "" && !summary.HasEnded() {
		return fmt.Errorf("%w\nThe target stays closed, and its last complete backup is: %s. A repeated command resumes; `genswitch restore cancel%s` empties the target",
			err, cmp.Or(summary.Position, "none"), orgFlag)
	} else if err != nil {
		return err
	}
	if summary.LineCount == 0 {
		call.command.PrintErrln("Warning: the backups have nothing for this target. Organization names are case-sensitive.")
	}
	if summary.ErasedOrgCount > 0 {
		call.command.PrintErrf("Warning: this cluster had erased %d organizations before. They stay erased, whatever the backups have.\n", summary.ErasedOrgCount)
	}
	if !summary.HasEnded() {
		call.command.PrintErrf("The target is a standby. It serves nothing until `genswitch restore activate%s`.\n", orgFlag)
	}
	return call.printResult(summary, formatRestores(summary.Restore))
}

func formatRestores(restores ...client.Restore) table {
	rows := table{{"ID", "TARGET", "STATE", "BACKUPS", "LINES", "POSITION", "RECEIVED", "DETAIL"}}
	for _, restore := range restores {
		received, detail := "-", cmp.Or(restore.Failure, "-")
		if !restore.CommittedAt.IsZero() {
			received = restore.CommittedAt.Format(time.RFC3339)
		}
		if progress := restore.UploadProgress; progress != nil {
			detail = fmt.Sprintf("%d lines of an unfinished upload", progress.LineCount)
		}
		rows = append(rows, []string{
			restore.ID, cmp.Or(restore.Org, "(cluster)"), restore.State, strconv.FormatInt(restore.BackupCount, 10), strconv.FormatInt(restore.LineCount, 10),
			cmp.Or(restore.Position, "-"), received, detail,
		})
	}
	return rows
}

func newRestoreStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "List the running restores, and the latest that have ended", Args: cobra.NoArgs}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		restores, err := call.client.ListRestores(ctx)
		if err != nil {
			return err
		}
		for i, listed := range restores {
			if listed.Upload == nil {
				continue
			}
			// The progress needs every partition of the target, and the list does not.
			if restore, err := call.client.GetRestore(ctx, listed.ID); err == nil {
				restores[i] = *restore
			} else {
				command.PrintErrf("Warning: the progress of restore %s is unknown: %v\n", listed.ID, err)
			}
		}
		return call.printResult(restores, formatRestores(restores...))
	})
}

func newRestoreActivateCommand() *cobra.Command {
	return configureRestoreEnd(&cobra.Command{
		Use: "activate", Short: "Open the target with its last complete backup; this promotes a standby",
		Long: "Discard an unfinished upload, check that every partition has its lines, and open the target. It takes no further increment afterwards.",
	}, transfer.ActivateRestore)
}

func newRestoreCancelCommand() *cobra.Command {
	return configureRestoreEnd(&cobra.Command{
		Use: "cancel", Short: "Delete what a restore that is not active has installed, and open the empty target",
	}, transfer.CancelRestore)
}

func configureRestoreEnd(command *cobra.Command, endRestore func(context.Context, *client.Client, string) (*client.Restore, error)) *cobra.Command {
	command.Args = cobra.NoArgs
	return configureRestoreCommand(command, func(ctx context.Context, call clientCall, org string) error {
		restore, err := transfer.FindRestore(ctx, call.client, org)
		if err == nil {
			restore, err = endRestore(ctx, call.client, restore.ID)
		}
		if err != nil {
			return err
		}
		return call.printResult(restore, formatRestores(*restore))
	})
}
