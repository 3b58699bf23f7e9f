package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

type importFlags struct {
	options                                                    transfer.ImportOptions
	format, compression, encoding, delimiter, decimalSeparator string
	columns, sectionAllows                                     []string
}

func newImportCommand() *cobra.Command {
	var f importFlags
	var openSearch openSearchFlags
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Write documents from NDJSON or CSV files, or from OpenSearch; FILE - is standard input",
		Example: "  genswitch import tickets.csv --org acme --allow group:agents\n" +
			"  genswitch import may.csv june.csv.gz members.ndjson --org acme --resume\n" +
			"  genswitch import --from-opensearch http://localhost:9200 --index tickets --org acme --field teams=allow:group",
		Args: cobra.ArbitraryArgs,
	}
	openSearch.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.options.Org, "org", "", "`ORG` of the records that name none")
	flags.Int64Var(&f.options.Version, "version", 1, "version of the documents that have none")
	flags.StringSliceVar(&f.options.Allow, "allow", nil, "`PRINCIPALS` that may read documents without an allow list, such as everyone")
	flags.StringArrayVar(&f.sectionAllows, "section-allow", nil, "`NAME=PRINCIPALS` may read the section NAME of documents without an allow list for it (repeatable)")
	flags.StringVar(&f.format, "format", "", "ndjson or csv (default from the extension, else ndjson)")
	flags.StringVar(&f.compression, "compression", "", compressionUsage)
	flags.StringVar(&f.encoding, "encoding", "utf-8", "encoding of a file without a byte order mark, such as windows-1252")
	flags.StringVar(&f.delimiter, "delimiter", "", "CSV field separator (default: the header's comma, semicolon, tab or bar)")
	flags.BoolVar(&f.options.Unquoted, "unquoted", false, "read quotes in a delimited file as ordinary characters")
	flags.Int64Var(&f.options.SkipLineCount, "skip-lines", 0, "ignore the first `N` lines of each CSV file, such as a title above the header")
	flags.BoolVar(&f.options.SkipFooter, "skip-footer", false, "ignore up to 10 invalid rows at the end of each CSV file, such as a row of sums")
	flags.StringVar(&f.decimalSeparator, "decimal-separator", "", ". or , in CSV numbers (default: the one that the file's numbers show)")
	flags.BoolVar(&f.options.HasSingleHeader, "single-header", false, "accept a CSV row that could be the header of a concatenated file")
	flags.BoolVar(&f.options.PrincipalsAsText, "principals-as-text", false, "with --allow, accept CSV cells such as user:ann as text")
	flags.StringArrayVar(&f.columns, "column", nil, "`NAME=FIELD` reads a CSV column as FIELD, and NAME=- ignores it (repeatable)")
	flags.IntVar(&f.options.Concurrency, "concurrency", 8, "bulk requests in flight")
	flags.BoolVar(&f.options.Resume, "resume", false, "continue from the checkpoint of an interrupted import into the same cluster")
	flags.StringVar(&f.options.CheckpointPath, "checkpoint", "", "`PATH` of the checkpoint (default ./FILE.checkpoint)")
	flags.StringVar(&f.options.RefusedPath, "refused", "", "`PATH` of the refused lines (default ./FILE.refused.ndjson)")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if err := cmp.Or(openSearch.completeOptions(&f.options, len(call.arguments)), f.completeOptions()); err != nil {
			return err
		}
		var files importFiles
		defer files.closeFiles()
		if err := files.openFiles(call); err != nil {
			return err
		}
		err := runImport(ctx, call, files, f.options, "")
		if errors.Is(err, transfer.ErrStateInUse) && !f.options.Resume {
			err = runImport(ctx, call, files, f.options, fmt.Sprint(".", os.Getpid()))
		}
		return err
	})
}

func (f *importFlags) completeOptions() (err error) {
	options := &f.options
	if options.Format = transfer.Format(f.format); f.format != "" && options.Format != transfer.FormatNDJSON && options.Format != transfer.FormatCSV {
		return newUsageError("--format is %q, expected ndjson or csv", f.format)
	}
	if f.compression != "" {
		if options.Compression, err = resolveCompression(f.compression, ""); err != nil {
			return err
		}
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
	for index, principal := range options.Allow {
		options.Allow[index] = strings.TrimSpace(principal)
		if err := transfer.CheckPrincipal(options.Allow[index]); err != nil {
			return newUsageError("--allow: %w", err)
		}
	}
	return cmp.Or(f.completeSectionOptions(), f.completeCSVOptions())
}

func (f *importFlags) completeSectionOptions() error {
	f.options.SectionAllow = map[string][]string{}
	for _, value := range f.sectionAllows {
		name, principals, hasPrincipals := strings.Cut(value, "=")
		if name = strings.TrimSpace(name); !hasPrincipals || document.ValidateSectionName(name) != nil {
			return newUsageError("--section-allow is %q, expected NAME=PRINCIPALS, such as notes=group:agents,user:ann, with ASCII letters, digits, _ and - in NAME", value)
		}
		for principal := range strings.SplitSeq(principals, ",") {
			principal = strings.TrimSpace(principal)
			if err := transfer.CheckPrincipal(principal); err != nil {
				return newUsageError("--section-allow: %w", err)
			}
			f.options.SectionAllow[name] = append(f.options.SectionAllow[name], principal)
		}
	}
	if len(f.options.SectionAllow) > document.MaxSectionCount {
		return newUsageError("--section-allow names %d sections, the limit is %d", len(f.options.SectionAllow), document.MaxSectionCount)
	}
	return nil
}

func (f *importFlags) completeCSVOptions() error {
	options := &f.options
	if delimiter := strings.ReplaceAll(f.delimiter, `\t`, "\t"); utf8.RuneCountInString(delimiter) > 1 {
		return newUsageError(`--delimiter is %q, expected one character or \t`, f.delimiter)
	} else if delimiter != "" {
		options.Delimiter, _ = utf8.DecodeRuneInString(delimiter)
	}
	if options.SkipLineCount < 0 {
		return newUsageError("--skip-lines is %d, expected 0 or more", options.SkipLineCount)
	}
	if f.decimalSeparator == "." || f.decimalSeparator == "," {
		options.DecimalSeparator = f.decimalSeparator[0]
	} else if f.decimalSeparator != "" {
		return newUsageError("--decimal-separator is %q, expected . or ,", f.decimalSeparator)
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

// importFiles is the open inputs of an import.
type importFiles struct {
	inputs []transfer.Input
	opened []*os.File
	// totalBytes is 0 if an input has no size.
	totalBytes int64
}

func (f *importFiles) openFiles(call clientCall) error {
	hasPipe := false
	for index, path := range call.arguments {
		if path == standardStreamPath {
			if slices.Index(call.arguments, path) != index {
				return newUsageError("FILE - is given twice, but standard input can be read only once")
			}
			f.inputs, hasPipe = append(f.inputs, transfer.Input{Name: "stdin", Reader: call.command.InOrStdin()}), true
			continue
		}
		file, err := os.Open(path)
		if err != nil {
			return newUsageError("%w", err)
		}
		f.inputs, f.opened = append(f.inputs, transfer.Input{Name: path, Reader: file}), append(f.opened, file)
		info, err := file.Stat()
		if err != nil {
			return err
		} else if info.IsDir() {
			return newUsageError("%s is a directory; pass its files, such as %s", path, filepath.Join(path, "*.csv"))
		}
		f.totalBytes, hasPipe = f.totalBytes+info.Size(), hasPipe || !info.Mode().IsRegular()
	}
	if hasPipe {
		f.totalBytes = 0
	}
	return nil
}

func (f *importFiles) closeFiles() {
	for _, file := range f.opened {
		_ = file.Close()
	}
}

// completeStatePaths derives the default paths from the first input's path and suffix.
func completeStatePaths(options *transfer.ImportOptions, paths []string, suffix string) error {
	name := "stdin" + suffix
	if options.Index != nil {
		name = filepath.Base(options.Index.Name) + suffix
	} else if paths[0] != standardStreamPath {
		name = filepath.Base(paths[0]) + suffix
	}
	options.CheckpointPath, options.RefusedPath = cmp.Or(options.CheckpointPath, name+".checkpoint"), cmp.Or(options.RefusedPath, name+".refused.ndjson")
	if options.CheckpointPath == options.RefusedPath {
		return newUsageError("--checkpoint and --refused must be different files")
	}
	for _, path := range paths {
		if isSameFile(path, options.CheckpointPath) || isSameFile(path, options.RefusedPath) {
			return newUsageError("%s is an input, so it cannot be the file of --checkpoint or --refused; omit it, or pass another path", path)
		}
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// showImportProgress sets the callbacks of options.
func showImportProgress(call clientCall, options *transfer.ImportOptions, totalBytes int64) (endLine func()) {
	display := newTransferDisplay(call.command.ErrOrStderr())
	// The rate of the writes excludes the time of the validation.
	validationEndTime := display.firstTime
	options.OnValidationProgress = func(inputBytes int64) {
		display.showProgress("validating", inputBytes, totalBytes)
		validationEndTime = time.Now()
	}
	options.OnProgress = func(summary transfer.ImportSummary, inputBytes int64) {
		display.firstTime = validationEndTime
		display.showProgress(fmt.Sprintf("%d records, %d refused", summary.RecordCount, summary.RefusedCount), inputBytes, totalBytes)
	}
	options.OnSkippedLine = func(row transfer.Refusal) {
		display.endLine()
		call.command.PrintErrf("Warning: %s is skipped as a title or footer: %.80q\n", row.FormatLocation(), row.Text)
	}
	options.OnAbandonedEdits = func() {
		display.endLine()
		call.command.PrintErrln("Warning: the cluster has refused edits for a minute. The import leaves those to --resume, and reads on to send the later revocations.")
	}
	return display.endLine
}

func runImport(ctx context.Context, call clientCall, files importFiles, options transfer.ImportOptions, stateSuffix string) error {
	if err := completeStatePaths(&options, call.arguments, stateSuffix); err != nil {
		return err
	}
	endLine := showImportProgress(call, &options, files.totalBytes)
	summary, err := transfer.Import(ctx, call.client, files.inputs, options)
	if endLine(); errors.Is(err, transfer.ErrInvalidRows) {
		first := summary.FirstRefusals[0]
		return errors.Join(call.printResult(importResult{summary, options.RefusedPath}, nil), &exitError{exitRefused, fmt.Errorf(
			"%s: %s (%w: %s lists %d with their reasons)", first.FormatLocation(), escapeText(first.Detail), err, options.RefusedPath, summary.RefusedCount)})
	}
	if err != nil && summary.RecordCount > 0 && !errors.Is(err, transfer.ErrClusterRecovered) {
		resumeFlags := "--resume"
		if stateSuffix != "" {
			resumeFlags += fmt.Sprintf(" --checkpoint %q --refused %q", options.CheckpointPath, options.RefusedPath)
		}
		err = fmt.Errorf("%w\n%d records are done, %d of them refused; the same command with %s continues after them", err, summary.RecordCount, summary.RefusedCount, resumeFlags)
	}
	printImportWarnings(call, summary)
	printMappingWarnings(call, options.Mapping, summary)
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
	if summary.UnreadableSectionCount > 0 {
		call.command.PrintErrf("Warning: %d documents have a section without an allow list, so nobody reads it. Add one, or pass --section-allow.\n", summary.UnreadableSectionCount)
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

// importResult is the output with --json.
type importResult struct {
	transfer.ImportSummary
	RefusedPath string `json:"refused_path,omitempty"`
}

func printImportSummary(call clientCall, summary transfer.ImportSummary, refusedPath string) error {
	result := importResult{ImportSummary: summary}
	var refusal error
	if summary.RefusedCount > 0 {
		result.RefusedPath = refusedPath
		first := summary.FirstRefusals[0]
		refusal = &exitError{exitPartial, fmt.Errorf("%s: %s (%d of %d records were refused; %s has each with its reason)",
			first.FormatLocation(), escapeText(first.Detail), summary.RefusedCount, summary.RecordCount, refusedPath)}
	}
	if summary.WithheldCount > 0 {
		refusal = &exitError{exitPartial, errors.Join(refusal, fmt.Errorf("%d valid records were withheld, since they must follow a failed one, and have only revoked access; "+
			"correct the input, and import all of it again", summary.WithheldCount))}
	}
	if refusal != nil && !summary.MayHaveWritten {
		refusal = &exitError{exitRefused, refusal}
	}
	return errors.Join(refusal, call.printResult(result, table{
		{"Records", strconv.FormatInt(summary.RecordCount, 10)},
		{"Applied", strconv.FormatInt(summary.AppliedCount, 10)},
		{"Duplicate", strconv.FormatInt(summary.DuplicateCount, 10)},
		{"Superseded", strconv.FormatInt(summary.SupersededCount, 10)},
		{"Superseded ACLs", strconv.FormatInt(summary.SupersededACLCount, 10)},
		{"Refused", strconv.FormatInt(summary.RefusedCount, 10)},
		{"Withheld", strconv.FormatInt(summary.WithheldCount, 10)},
	}))
}
