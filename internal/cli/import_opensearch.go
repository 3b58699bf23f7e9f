package cli

import (
	"net/url"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/cli/transfer/opensearch"
)

const openSearchPasswordVariable = "OPENSEARCH_PASSWORD"

// openSearchFlags are the flags of import that concern hits.
type openSearchFlags struct {
	clusterURL, indexName string
	rules                 []string
	command               *cobra.Command
}

func (f *openSearchFlags) registerFlags(command *cobra.Command) {
	f.command = command
	flags := command.Flags()
	flags.StringVar(&f.clusterURL, "from-opensearch", "", "read --index from the cluster at `URL` instead of files; the password of its user is $"+openSearchPasswordVariable)
	flags.StringVar(&f.indexName, "index", "", "`NAME` of the OpenSearch index")
	flags.StringArrayVar(&f.rules, "field", nil, "`PATH=FIELD` reads a field of OpenSearch's hits as FIELD, and PATH=- ignores it (repeatable)")
	command.MarkFlagsRequiredTogether("from-opensearch", "index")
}

func (f *openSearchFlags) completeOptions(options *transfer.ImportOptions, fileCount int) (err error) {
	if options.Mapping, err = opensearch.ParseMapping(f.rules); err != nil {
		return newUsageError("--field: %w", err)
	} else if (f.clusterURL == "") == (fileCount == 0) {
		return newUsageError("expected either at least one FILE or --from-opensearch")
	} else if f.clusterURL == "" {
		return nil
	}
	parsed, err := url.Parse(f.clusterURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" || f.indexName == "" {
		// The URL is omitted, since it may have a password.
		return newUsageError("--from-opensearch needs a URL such as https://USER@search.example.com:9200, and a name in --index")
	}
	if password := os.Getenv(openSearchPasswordVariable); password != "" && parsed.User != nil {
		parsed.User = url.UserPassword(parsed.User.Username(), password)
	}
	options.Index = &opensearch.Index{URL: parsed, Name: f.indexName, ReportWait: func(duration time.Duration) {
		f.command.PrintErrf("Waiting %s for the next refresh of %q, since the user lacks the permission indices:admin/refresh*.\n", duration, f.indexName)
	}}
	return nil
}

func printMappingWarnings(call clientCall, mapping opensearch.Mapping, summary transfer.ImportSummary) {
	if summary.HitPathCounts == nil {
		return
	}
	unmapped, missing := mapping.ComparePaths(summary.HitPathCounts)
	for _, path := range unmapped {
		call.command.PrintErrf("Warning: %q of %d hits was not imported, since no --field names it.\n", path, summary.HitPathCounts[path])
	}
	for _, path := range missing {
		call.command.PrintErrf("Warning: no imported hit has a value at %q; check that --field.\n", path)
	}
}
