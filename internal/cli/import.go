package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

type importFlags struct {
	options                                  transfer.ImportOptions
	format, compression, encoding, delimiter string
	columns                                  []string
}

func newImportCommand() *cobra.Command {
	var f importFlags
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Write documents from NDJSON or CSV, or restore a backup; FILE - is standard input",
		Example: "  genswitch import tickets.csv --org acme --allow group:agents\n" +
			"  genswitch import backup.ndjson.zst --resume",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&f.options.Org, "org", "", "`ORG` of the records that name none")
	flags.Int64Var(&f.options.Version, "version", 1, "version of the documents that have none")
	flags.StringSliceVar(&f.options.Allow, "allow", nil, "`PRINCIPALS` that may read documents without an allow list, such as everyone")
	flags.StringVar(&f.format, "format", "", "ndjson or csv (default from the extension, else ndjson)")
	flags.StringVar(&f.compression, "compression", "", compressionUsage)
	flags.StringVar(&f.encoding, "encoding", "utf-8", "encoding of a file without a byte order mark, such as windows-1252")
	flags.StringVar(&f.delimiter, "delimiter", "", "CSV field separator (default: the header's comma, semicolon, tab or bar)")
	flags.BoolVar(&f.options.Unquoted, "unquoted", false, "read quotes in a delimited file as ordinary characters")
	flags.StringArrayVar(&f.columns, "column", nil, "`NAME=FIELD` reads a CSV column as FIELD, and NAME=- ignores it (repeatable)")
	flags.IntVar(&f.options.Concurrency, "concurrency", 8, "bulk requests in flight")
	flags.BoolVar(&f.options.Resume, "resume", false, "continue from the checkpoint of an interrupted import into the same cluster")
	flags.StringVar(&f.options.CheckpointPath, "checkpoint", "", "`PATH` of the checkpoint (default ./FILE.checkpoint)")
	flags.StringVar(&f.options.RefusedPath, "refused", "", "`PATH` of the refused lines (default ./FILE.refused.ndjson)")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if err := f.completeOptions(call.arguments[0]); err != nil {
			return err
		}
		err := runImport(ctx, call, f.options, "")
		if errors.Is(err, transfer.ErrStateInUse) && !f.options.Resume {
			err = runImport(ctx, call, f.options, fmt.Sprint(".", os.Getpid()))
		}
		return err
	})
}

func (f *importFlags) completeOptions(path string) (err error) {
	options := &f.options
	format, _ := transfer.ParseExtensions(path)
	if options.Format = cmp.Or(transfer.Format(f.format), format); options.Format != transfer.FormatNDJSON && options.Format != transfer.FormatCSV {
		return newUsageError("--format is %q, expected ndjson or csv", f.format)
	}
	if options.Compression, err = resolveCompression(f.compression, path); err != nil {
		return err
	}
	if options.Encoding, err = htmlindex.Get(f.encoding); err != nil {
		return newUsageError("--encoding is %q, expected a name such as utf-8, utf-16le, windows-1252 or shift_jis", f.encoding)
	}
	if options.Version < 1 {
		return newUsageError("--version is %d, expected a positive integer", options.Version)
	}
	if err := checkConcurrency(options.Concurrency); err != nil {
		return err
	}
	if delimiter := strings.ReplaceAll(f.delimiter, `\t`, "\t"); utf8.RuneCountInString(delimiter) > 1 {
		return newUsageError(`--delimiter is %q, expected one character or \t`, f.delimiter)
	} else if delimiter != "" {
		options.Delimiter, _ = utf8.DecodeRuneInString(delimiter)
	}
	for index, principal := range options.Allow {
		options.Allow[index] = strings.TrimSpace(principal)
		if err := transfer.CheckPrincipal(options.Allow[index]); err != nil {
			return newUsageError("--allow: %w", err)
		}
	}
	options.Columns = map[string]string{}
	for _, column := range f.columns {
		index := strings.LastIndexByte(column, '=')
		if index < 0 {
			return newUsageError("--column is %q, expected NAME=FIELD", column)
		}
		options.Columns[column[:index]] = strings.TrimSpace(column[index+1:])
	}
	return nil
}

// completeStatePaths derives the default paths from the input's path and suffix.
func completeStatePaths(options *transfer.ImportOptions, path, suffix string) error {
	name := filepath.Base(path) + suffix
	if path == standardStreamPath {
		name = "stdin" + suffix
	}
	options.CheckpointPath, options.RefusedPath = cmp.Or(options.CheckpointPath, name+".checkpoint"), cmp.Or(options.RefusedPath, name+".refused.ndjson")
	if isSameFile(path, options.CheckpointPath) || isSameFile(path, options.RefusedPath) || options.CheckpointPath == options.RefusedPath {
		return newUsageError("FILE, --checkpoint and --refused must be different files")
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func runImport(ctx context.Context, call clientCall, options transfer.ImportOptions, stateSuffix string) error {
	if err := completeStatePaths(&options, call.arguments[0], stateSuffix); err != nil {
		return err
	}
	input, inputSize := call.command.InOrStdin(), int64(0)
	if path := call.arguments[0]; path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return newUsageError("%w", err)
		}
		defer func() { _ = file.Close() }()
		if info, err := file.Stat(); err == nil {
			inputSize = info.Size()
		}
		input = file
	}
	display := newTransferDisplay(call.command.ErrOrStderr())
	options.OnProgress = func(summary transfer.ImportSummary, inputBytes int64) {
		display.showProgress(fmt.Sprintf("%d records, %d refused", summary.RecordCount, summary.RefusedCount), inputBytes, inputSize)
	}
	options.OnTitle = func(lineNumber int64, text string) {
		call.command.PrintErrf("Warning: line %d is above the header, and is skipped as a title: %.80q\n", lineNumber, text)
	}
	summary, err := transfer.Import(ctx, call.client, input, options)
	display.endLine()
	if err != nil && summary.RecordCount > 0 && !errors.Is(err, transfer.ErrClusterRecovered) {
		resumeFlags := "--resume"
		if stateSuffix != "" {
			resumeFlags += fmt.Sprintf(" --checkpoint %q --refused %q", options.CheckpointPath, options.RefusedPath)
		}
		err = fmt.Errorf("%w\n%d records are done, %d of them refused; the same command with %s continues after them", err, summary.RecordCount, summary.RefusedCount, resumeFlags)
	}
	printImportWarnings(call, summary)
	if err != nil {
		return classifyImportError(err, summary)
	}
	if summary.RecordCount == 0 {
		call.command.PrintErrln("Warning: the input has no records.")
	}
	return printImportSummary(call, summary, options.RefusedPath)
}

// classifyImportError keeps exitRefused for a permanent refusal of an import that has changed nothing.
func classifyImportError(err error, summary transfer.ImportSummary) error {
	if _, isResponse := errors.AsType[*client.Error](err); isResponse && client.IsTransient(err) {
		return &exitError{exitIncomplete, err}
	} else if isResponse && summary.MayHaveWritten {
		return &exitError{exitFailure, err}
	}
	return err
}

func printImportWarnings(call clientCall, summary transfer.ImportSummary) {
	if summary.NoReadersCount > 0 {
		call.command.PrintErrf("Warning: %d documents have an empty allow list, so nobody finds them.\n", summary.NoReadersCount)
	}
	if summary.NoACLCount > 0 {
		call.command.PrintErrf("Warning: %d documents have no allow list. Those that had an ACL keep it, and nobody finds the others. "+
			"Add one, or pass --allow.\n", summary.NoACLCount)
	}
	if summary.SupersededACLCount > 0 {
		call.command.PrintErrf("Warning: %d ACLs were not applied, because the cluster has a higher version. "+
			"Those documents keep their readers.\n", summary.SupersededACLCount)
	}
}

func printImportSummary(call clientCall, summary transfer.ImportSummary, refusedPath string) error {
	result := struct {
		transfer.ImportSummary
		RefusedPath string `json:"refused_path,omitempty"`
	}{ImportSummary: summary}
	var refusal error
	if summary.RefusedCount > 0 {
		result.RefusedPath = refusedPath
		first := summary.FirstRefusals[0]
		refusal = &exitError{exitPartial, fmt.Errorf("line %d: %s (%d of %d records were refused; %s has each with its reason)",
			first.Line, escapeText(first.Detail), summary.RefusedCount, summary.RecordCount, refusedPath)}
		if !summary.MayHaveWritten {
			refusal = &exitError{exitRefused, refusal}
		}
	}
	return errors.Join(refusal, call.printResult(result, table{
		{"Records", strconv.FormatInt(summary.RecordCount, 10)},
		{"Applied", strconv.FormatInt(summary.AppliedCount, 10)},
		{"Duplicate", strconv.FormatInt(summary.DuplicateCount, 10)},
		{"Superseded", strconv.FormatInt(summary.SupersededCount, 10)},
		{"Superseded ACLs", strconv.FormatInt(summary.SupersededACLCount, 10)},
		{"Refused", strconv.FormatInt(summary.RefusedCount, 10)},
	}))
}
