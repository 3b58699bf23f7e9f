package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

const (
	compressionUsage       = "none, gzip or zstd (default from the extension, .gz or .zst)"
	standardStreamPath     = "-"
	maxTransferConcurrency = 256
)

func checkConcurrency(concurrency int) error {
	if concurrency < 1 || concurrency > maxTransferConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", concurrency, maxTransferConcurrency)
	}
	return nil
}

func resolveCompression(flag, path string) (transfer.Compression, error) {
	_, compression := transfer.ParseExtensions(path)
	compression = cmp.Or(transfer.Compression(flag), compression)
	if !slices.Contains([]transfer.Compression{transfer.CompressionNone, transfer.CompressionGzip, transfer.CompressionZstd}, compression) {
		return "", newUsageError("--compression is %q, expected none, gzip or zstd", flag)
	}
	return compression, nil
}

func newExportCommand() *cobra.Command {
	var options transfer.ExportOptions
	var compression string
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write a backup of documents, permissions and tombstones; FILE - is standard output",
		Example: "  genswitch export backup.ndjson.zst\n" +
			"  genswitch export acme.ndjson --org acme",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&options.Org, "org", "", "export only this `ORG`")
	command.Flags().StringVar(&options.After, "after", "", "write an increment: the changes since the export that printed `POSITION`")
	command.Flags().StringVar(&compression, "compression", "", compressionUsage)
	command.Flags().IntVar(&options.Concurrency, "concurrency", 16, "partitions that are read at once")
	command.Flags().DurationVar(&options.CatchUpTimeout, "catch-up-timeout", backup.DefaultCatchUpTimeout,
		"time to catch up with new writes if the nodes keep losing their snapshots; at least 4 times the time to read the earlier ones")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) (err error) {
		path := call.arguments[0]
		if format, _ := transfer.ParseExtensions(path); format != transfer.FormatNDJSON {
			return newUsageError("FILE is %q, but a backup is NDJSON: use a name such as backup.ndjson.zst", path)
		}
		if command.Flags().Changed("org") && options.Org == "" {
			return newUsageError("--org is empty; omit it to export every organization")
		}
		if options.CatchUpTimeout <= 0 {
			return newUsageError("--catch-up-timeout is %s, expected a positive duration", options.CatchUpTimeout)
		}
		if err := checkConcurrency(options.Concurrency); err != nil {
			return err
		}
		if options.Compression, err = resolveCompression(compression, path); err != nil {
			return err
		}
		display := newTransferDisplay(command.ErrOrStderr())
		options.OnProgress = func(summary transfer.ExportSummary) {
			display.showProgress(fmt.Sprintf("%d changes", summary.ChangeCount), summary.ByteCount, 0)
		}
		var summary transfer.ExportSummary
		if path == standardStreamPath {
			// The backup takes standard output, so the summary or the error goes to standard error.
			output := command.OutOrStdout()
			command.SetOut(command.ErrOrStderr())
			summary, err = transfer.Export(ctx, call.client, output, options)
		} else {
			summary, err = transfer.ExportFile(ctx, call.client, path, options)
		}
		if display.endLine(); err != nil {
			return err
		}
		if summary.ChangeCount == 0 && options.After == "" {
			command.PrintErrln("Warning: the backup is empty. Organization names are case-sensitive.")
		}
		return call.printResult(summary, table{
			{"Changes", strconv.FormatInt(summary.ChangeCount, 10)},
			{"Bytes", strconv.FormatInt(summary.ByteCount, 10)},
			{"Position", summary.Position},
		})
	})
}
