package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

const restoreProgressInterval = 200 * time.Millisecond

func newRestoreCommand() *cobra.Command {
	var options transfer.RestoreOptions
	var compression string
	var source client.RestoreSource
	var newName string
	command := &cobra.Command{
		Use:   "restore {URL | FULL [INCREMENT...]}",
		Short: "Restore backups into an empty cluster or an absent organization, or keep a standby current",
		Long: `Install the backups of a repository (file:///DIRECTORY or s3://BUCKET/PREFIX), or export files. The file - is standard input.
The target serves no reads and takes no writes until the restore is activated. Until then it is a standby, which takes later backups.
After an interruption, the same command continues where the last one stopped.`,
		Example: "  genswitch restore s3://backups/search --activate\n" +
			"  genswitch restore s3://backups/search --org shop --as shop-copy --activate\n" +
			"  genswitch restore s3://backups/search --follow\n" +
			"  genswitch restore full.ndjson.zst monday.ndjson.zst --activate",
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().BoolVar(&options.Activates, "activate", false, "open the target after the last backup, instead of leaving a standby")
	command.Flags().StringVar(&compression, "compression", "", compressionUsage)
	command.Flags().IntVar(&options.Concurrency, "concurrency", 8, "requests in flight")
	command.Flags().StringVar(&newName, "as", "", "with URL and --org: restore the organization under this `NAME`")
	command.Flags().Int64Var(&source.Backup, "backup", 0, "with URL: the `NUMBER` of the backup (default the latest)")
	command.Flags().BoolVar(&source.Follow, "follow", false, "with URL: keep loading new backups, until \"genswitch restore activate\"")
	command.MarkFlagsMutuallyExclusive("follow", "activate")
	command.MarkFlagsMutuallyExclusive("follow", "backup")
	command.AddCommand(newRestoreStatusCommand(), newRestoreActivateCommand(), newRestoreCancelCommand())
	return configureRestoreCommand(command, func(ctx context.Context, call clientCall, org string) (err error) {
		isRepository, err := checkRestoreArguments(command, call.arguments)
		switch {
		case err != nil:
			return err
		case command.Flags().Changed("as") && (newName == "" || org == ""):
			return newUsageError("--as requires a name and --org")
		case isRepository:
			source.URL, source.Org, source.Activate = call.arguments[0], org, options.Activates
			return runRepositoryRestore(ctx, call, cmp.Or(newName, org), source)
		}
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

// checkRestoreArguments refuses the flags that belong to the other kind of backups.
func checkRestoreArguments(command *cobra.Command, arguments []string) (isRepository bool, err error) {
	otherFlags, otherKind := []string{"as", "backup", "follow"}, "a URL"
	if isRepository = slices.ContainsFunc(arguments, repository.IsURL); isRepository {
		otherFlags, otherKind = []string{"compression", "concurrency"}, "export files"
		if _, err = parseRepositoryURLs("restore", arguments[0]); len(arguments) > 1 {
			err = newUsageError("a URL must be the only argument")
		}
	}
	if index := slices.IndexFunc(otherFlags, command.Flags().Changed); index >= 0 {
		return false, newUsageError("--%s applies only to %s", otherFlags[index], otherKind)
	}
	return isRepository, err
}

func runRepositoryRestore(ctx context.Context, call clientCall, org string, source client.RestoreSource) error {
	display := newTransferDisplay(call.command.ErrOrStderr())
	restore, err := transfer.RestoreRepository(ctx, call.client, org, source, func(restore *client.Restore) {
		line := restore.State
		if progress := restore.UploadProgress; progress != nil && progress.TotalLineCount > 0 {
			share := min(float64(progress.LineCount)/float64(progress.TotalLineCount), 1)
			line = fmt.Sprintf("%s %3d%%  %d of %d lines", formatBar(share), int(100*share), progress.LineCount, progress.TotalLineCount)
		} else if progress != nil {
			line = fmt.Sprintf("%d lines", progress.LineCount)
		}
		display.showLine(line, "", time.Now())
	})
	if display.endLine(); restore == nil {
		return err
	}
	return reportRestore(call, *restore, restore, err)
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
	return reportRestore(call, summary.Restore, summary, err)
}

// reportRestore prints result, or explains the state in which err has left the target.
func reportRestore(call clientCall, restore client.Restore, result any, err error) error {
	var orgFlag string
	if restore.Org != "" {
		orgFlag = " --org " + strconv.Quote(restore.Org)
	}
	if err != nil && restore.ID != "" && !restore.HasEnded() {
		return fmt.Errorf("%w\nThe target stays closed, and its last complete backup is: %s. A repeated command resumes; `genswitch restore cancel%s` empties the target",
			err, cmp.Or(formatPosition(restore), "none"), orgFlag)
	} else if err != nil {
		return err
	}
	printRestoreWarning(call, restore.Warning)
	if restore.LineCount == 0 {
		call.command.PrintErrln("Warning: the backups have nothing for this target. Organization names are case-sensitive.")
	}
	if restore.ErasedOrgCount > 0 {
		call.command.PrintErrf("Warning: this cluster had erased %d organizations before. They stay erased, whatever the backups have.\n", restore.ErasedOrgCount)
	}
	if !restore.HasEnded() {
		call.command.PrintErrf("The target is a standby. It serves nothing until `genswitch restore activate%s`.\n", orgFlag)
	}
	return call.printResult(result, formatRestores(restore))
}

func printRestoreWarning(call clientCall, warning string) {
	if warning != "" {
		call.command.PrintErrf("Warning: %s.\n", warning)
	}
}

// formatPosition names the last complete backup, or returns "".
func formatPosition(restore client.Restore) string {
	if restore.Backup == 0 {
		return restore.Position
	}
	return fmt.Sprintf("backup %d of %s", restore.Backup, restore.BackupStartedAt.Format(time.RFC3339))
}

func formatRestores(restores ...client.Restore) table {
	rows := table{{"ID", "TARGET", "STATE", "BACKUPS", "LINES", "POSITION", "RECEIVED", "DETAIL"}}
	for _, restore := range restores {
		received, detail := "-", "-"
		if !restore.CommittedAt.IsZero() {
			received = restore.CommittedAt.Format(time.RFC3339)
		}
		if restore.Backup > 0 && restore.Source.Follow && !restore.HasEnded() {
			detail = fmt.Sprintf("%.1f s behind", time.Since(restore.BackupStartedAt).Seconds())
		} else if progress := restore.UploadProgress; progress != nil {
			detail = fmt.Sprintf("%d lines of an unfinished upload", progress.LineCount)
		}
		rows = append(rows, []string{
			restore.ID, cmp.Or(restore.Org, "(cluster)"), restore.State, strconv.FormatInt(restore.BackupCount, 10), strconv.FormatInt(restore.LineCount, 10),
			cmp.Or(formatPosition(restore), "-"), received, cmp.Or(restore.Failure, detail),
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
		Long: "Discard an unfinished upload, check that every partition has its lines, and open the target. It takes no further increment afterwards.\n" +
			"A standby first loads the latest backup. If that fails, it stays closed, unless no node could read the repository from the start.",
	}, transfer.ActivateRestore, transfer.ActivateRestoreWithDataLoss)
}

func newRestoreCancelCommand() *cobra.Command {
	return configureRestoreEnd(&cobra.Command{
		Use: "cancel", Short: "Delete what a restore that is not active has installed, and open the empty target",
	}, transfer.CancelRestore, transfer.CancelRestoreWithDataLoss)
}

func configureRestoreEnd(command *cobra.Command, endRestore, endWithDataLoss func(context.Context, *client.Client, string) (*client.Restore, error)) *cobra.Command {
	command.Args = cobra.NoArgs
	acceptsDataLoss := command.Flags().Bool(confirmationFlag, false, "after \"genswitch recover\": open a split organization although some of its memberships are lost")
	return configureRestoreCommand(command, func(ctx context.Context, call clientCall, org string) error {
		if *acceptsDataLoss {
			endRestore = endWithDataLoss
		}
		found, err := transfer.FindRestore(ctx, call.client, org)
		if err != nil {
			return err
		}
		restore, err := endRestore(ctx, call.client, found.ID)
		if latest := cmp.Or(restore, found); client.HasCode(err, client.CodeRestoreConflict) && latest.Backup > 0 && latest.Source.Follow && !latest.HasEnded() {
			return fmt.Errorf("%w\nThe standby stays closed. Repair the cause and repeat the command, or accept the loss of later backups with `%s`", err, formatForcedActivation(*latest))
		} else if err != nil {
			return err
		}
		if restore.State == api.RestoreActive {
			printRestoreWarning(call, cmp.Or(restore.Warning, restore.Failure))
		}
		return call.printResult(restore, formatRestores(*restore))
	})
}

// formatForcedActivation returns the command that opens standby with its last complete backup.
func formatForcedActivation(standby client.Restore) string {
	command := fmt.Sprintf("genswitch restore %s --backup %d --activate", standby.Source.URL, standby.Backup)
	if standby.Org != "" {
		command += fmt.Sprintf(" --org %q --as %q", standby.Source.Org, standby.Org)
	}
	return command
}
