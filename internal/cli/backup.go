package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/repository"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

const (
	keepUsage       = "keep the backups up to this age, such as 168h, and the latest"
	backupRootUsage = "comma-separated `URLs`, file:///DIRECTORY or s3://BUCKET/PREFIX, under which admin tokens may read and write backups"
)

// exitCodeByTaskFailure omits the codes that exit with exitFailure.
var exitCodeByTaskFailure = map[string]int{
	client.CodeInvalidRequest: exitRefused, client.CodeForbidden: exitRefused, client.CodeNotFound: exitRefused, client.CodeRestoring: exitRefused,
	client.CodeEpochConflict: exitRefused,
	client.CodeUnavailable:   exitIncomplete, client.CodeOverloaded: exitIncomplete, client.CodeStorageFailed: exitIncomplete,
}

// parseRepositoryURLs returns a usage error that starts with name.
func parseRepositoryURLs(name string, urls ...string) (locations []repository.Location, _ error) {
	for _, url := range urls {
		location, err := repository.ParseLocation(url)
		if err != nil {
			return nil, newUsageError("%s: %s", name, apierror.Convert(err).Detail)
		}
		locations = append(locations, location)
	}
	return locations, nil
}

func convertToSeconds(flag string, duration, minDuration time.Duration) (int64, error) {
	if duration < minDuration || duration%time.Second != 0 {
		return 0, newUsageError("%s is %s, expected whole seconds and at least %s", flag, duration, minDuration)
	}
	return int64(duration / time.Second), nil
}

func newBackupCommand() *cobra.Command {
	command := newParentCommand("backup", "Back up the cluster to a directory or an S3 bucket",
		newBackupCreateCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupPruneCommand(), newBackupEraseCommand(), newBackupScheduleCommand())
	command.Long = `The nodes write a repository of backups at a URL: file:///DIRECTORY, which all of them have mounted, or s3://BUCKET/PREFIX.
It must be under a --backup-root of each node. "genswitch restore URL" reads it.`
	return command
}

// configureBackupCommand is configureClientCommand for a command whose arguments are URLs of repositories.
func configureBackupCommand(command *cobra.Command, run func(context.Context, clientCall) error) *cobra.Command {
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if _, err := parseRepositoryURLs("backup", call.arguments...); err != nil {
			return err
		}
		return run(ctx, call)
	})
}

// runBackupTask shows the progress of request, and prints the rows of formatResult unless the task has failed without a result.
func runBackupTask(ctx context.Context, call clientCall, request client.BackupTaskRequest, formatResult func(*client.BackupTask) table) error {
	display := newTransferDisplay(call.command.ErrOrStderr())
	request.URL = call.arguments[0]
	task, err := transfer.RunBackupTask(ctx, call.client, request, func(task *client.BackupTask) {
		display.showProgress(fmt.Sprintf("%s: %d lines, %.1f MB", task.Step, task.LineCount, float64(task.ByteCount)/1e6), task.ByteCount, 0)
	})
	if display.endLine(); err != nil {
		if ctx.Err() != nil {
			err = fmt.Errorf("%w\nThe cluster continues the task while its controller runs. A repeated command waits for it, or resumes it", ctx.Err())
		}
		return err
	}
	var rows table
	if task.Failure == "" || task.Backup != nil || len(task.Problems) > 0 {
		rows = formatResult(task)
	}
	if err := call.printResult(task, rows); err != nil || task.Failure == "" {
		return err
	}
	return &exitError{cmp.Or(exitCodeByTaskFailure[task.FailureCode], exitFailure), errors.New(task.Failure)}
}

func formatBackups(backups ...client.Backup) table {
	rows := table{{"BACKUP", "KIND", "STARTED", "LINES", "BYTES", "GENERATION"}}
	for _, backup := range backups {
		row := []string{
			strconv.FormatInt(backup.Number, 10), "increment", backup.StartedAt.Format(time.RFC3339),
			strconv.FormatInt(backup.LineCount, 10), strconv.FormatInt(backup.ByteCount, 10), formatCell(backup.Generation),
		}
		if backup.Problem != "" {
			row = []string{row[0], "damaged", "-", "-", "-", "-"}
		} else if backup.Full {
			row[1] = "full"
		}
		rows = append(rows, row)
	}
	return rows
}

func newBackupCreateCommand() *cobra.Command {
	request := client.BackupTaskRequest{Action: api.BackupCreate}
	command := &cobra.Command{
		Use: "create URL", Short: "Take a backup: the first is full, and later ones have the changes", Args: cobra.ExactArgs(1),
		Example: "  genswitch backup create s3://backups/search",
	}
	command.Flags().BoolVar(&request.Full, "full", false, "copy all data, so that the earlier backups can be pruned (default when the increments outweigh the last full backup)")
	return configureBackupCommand(command, func(ctx context.Context, call clientCall) error {
		return runBackupTask(ctx, call, request, func(task *client.BackupTask) table { return formatBackups(*task.Backup) })
	})
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list URL", Short: "List the backups, newest first", Args: cobra.ExactArgs(1)}
	limit := command.Flags().Int("limit", 50, "number of backups, at most 1000")
	before := command.Flags().Int64("before", 0, "list only the backups below this `NUMBER`")
	return configureBackupCommand(command, func(ctx context.Context, call clientCall) error {
		list, err := call.client.ListBackups(ctx, call.arguments[0], *before, *limit)
		if err != nil {
			return err
		}
		if list.HasMore {
			defer command.PrintErrf("Older backups follow: add --before %d.\n", list.Backups[len(list.Backups)-1].Number)
		}
		if list.PendingErasureCount > 0 {
			defer command.PrintErrf("Warning: erased organizations whose lines are still stored: %d.\n", list.PendingErasureCount)
		}
		return call.printResult(list, formatBackups(list.Backups...))
	})
}

func newBackupVerifyCommand() *cobra.Command {
	request := client.BackupTaskRequest{Action: api.BackupVerify}
	command := &cobra.Command{Use: "verify URL", Short: "Read every object, and name those that are missing or damaged", Args: cobra.ExactArgs(1)}
	command.Flags().Int64Var(&request.Backup, "backup", 0, "verify only what a restore of this `NUMBER` reads")
	return configureBackupCommand(command, func(ctx context.Context, call clientCall) error {
		return runBackupTask(ctx, call, request, func(task *client.BackupTask) (rows table) {
			for _, problem := range task.Problems {
				rows = append(rows, []string{problem})
			}
			rows = append(rows, []string{"Bytes", strconv.FormatInt(task.ByteCount, 10)}, []string{"Intact backups", strconv.FormatInt(task.BackupCount, 10)})
			if task.Backup != nil {
				rows = append(rows, []string{"Latest intact backup", fmt.Sprintf("%d, started %s", task.Backup.Number, task.Backup.StartedAt.Format(time.RFC3339))})
			}
			return rows
		})
	})
}

func newBackupPruneCommand() *cobra.Command {
	command := &cobra.Command{Use: "prune URL --keep DURATION", Short: "Delete the old backups that no kept one needs", Args: cobra.ExactArgs(1)}
	keep := command.Flags().Duration("keep", 0, keepUsage)
	markFlagsRequired(command, "keep")
	return configureBackupCommand(command, func(ctx context.Context, call clientCall) error {
		keepSeconds, err := convertToSeconds("--keep", *keep, 0)
		if err != nil {
			return err
		}
		return runBackupTask(ctx, call, client.BackupTaskRequest{Action: api.BackupPrune, KeepSeconds: &keepSeconds}, func(task *client.BackupTask) table {
			return table{{"Pruned backups", strconv.FormatInt(task.BackupCount, 10)}}
		})
	})
}

func newBackupEraseCommand() *cobra.Command {
	request := client.BackupTaskRequest{Action: api.BackupErase}
	command := &cobra.Command{
		Use: "erase URL --org ORG", Short: "Remove an organization that this cluster has erased from a repository that gets no further backup", Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&request.Org, "org", "", "the erased `ORG`")
	markFlagsRequired(command, "org")
	return configureBackupCommand(command, func(ctx context.Context, call clientCall) error {
		return runBackupTask(ctx, call, request, func(*client.BackupTask) table {
			return table{{fmt.Sprintf("No backup in %s has lines of %q.", call.arguments[0], request.Org)}}
		})
	})
}

func newBackupScheduleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "schedule [URL]", Short: "Make the cluster take and prune backups by itself; without URL, list the schedules", Args: cobra.MaximumNArgs(1),
		Example: "  genswitch backup schedule s3://backups/search --every 2s --keep 168h",
	}
	every := command.Flags().Duration("every", 0, "interval between backups: 2s for a standby, or for example 1h")
	keep := command.Flags().Duration("keep", 0, keepUsage+" (default all)")
	stops := command.Flags().Bool("stop", false, "remove the schedule, and keep its backups")
	command.MarkFlagsMutuallyExclusive("stop", "every")
	command.MarkFlagsMutuallyExclusive("stop", "keep")
	return configureBackupCommand(command, func(ctx context.Context, call clientCall) (err error) {
		var list *client.BackupScheduleList
		intervalSeconds, intervalErr := convertToSeconds("--every", *every, time.Second)
		keepSeconds, keepErr := convertToSeconds("--keep", *keep, 0)
		switch {
		case len(call.arguments) == 0 && (*stops || *every != 0 || *keep != 0):
			return newUsageError("URL is required with --every, --keep and --stop")
		case len(call.arguments) == 0:
			list, err = call.client.ListBackupSchedules(ctx)
		case *stops:
			list, err = call.client.DeleteBackupSchedule(ctx, call.arguments[0])
		case intervalErr != nil || keepErr != nil:
			return cmp.Or(intervalErr, keepErr)
		default:
			list, err = call.client.SetBackupSchedule(ctx, client.BackupSchedule{URL: call.arguments[0], IntervalSeconds: intervalSeconds, KeepSeconds: keepSeconds})
		}
		if err != nil {
			return err
		}
		return call.printResult(list, formatSchedules(list))
	})
}

func formatSchedules(list *client.BackupScheduleList) table {
	rows := table{{"URL", "EVERY", "KEEP", "LAST BACKUP", "FAILURE"}}
	for _, schedule := range list.Schedules {
		keep, last := "all", "-"
		if schedule.KeepSeconds > 0 {
			keep = (time.Duration(schedule.KeepSeconds) * time.Second).String()
		}
		if backup := schedule.LastBackup; backup != nil {
			last = fmt.Sprintf("%d at %s", backup.Number, backup.StartedAt.Format(time.RFC3339))
		}
		rows = append(rows, []string{schedule.URL, (time.Duration(schedule.IntervalSeconds) * time.Second).String(), keep, last, cmp.Or(schedule.Failure, "-")})
	}
	return rows
}
