// Command peers runs one side of a comparison between genswitch and OpenSearch or Lucene, and
// prints its figures as one line. README.md describes the method.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/benchmarks/peers/opensearch"
)

// commonFlags are the flags of every comparison.
type commonFlags struct {
	installation      string
	corpusPath        string
	seed              uint64
	usesPlainAnalysis bool
}

func (f *commonFlags) getInstallation() (opensearch.Installation, error) {
	if f.installation == "" {
		return "", errors.New("the peer requires --prefix, the directory that install.sh has filled")
	}
	path, err := filepath.Abs(f.installation)
	return opensearch.Installation(path), err
}

// newComparisonCommand returns a command whose argument is "genswitch" or "peer". measure returns
// the figures as NAME=VALUE pairs.
func newComparisonCommand(name, summary string, f *commonFlags, measure func(ctx context.Context, isPeer bool) (string, error)) *cobra.Command {
	command := &cobra.Command{
		Use:       name + " genswitch|peer",
		Short:     summary,
		ValidArgs: []string{"genswitch", "peer"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("seed") {
				f.seed = uint64(rand.Uint32())
			}
			figures, err := measure(command.Context(), arguments[0] == "peer")
			if err == nil {
				_, err = fmt.Printf("%s %s %s seed=%d\n", name, arguments[0], figures, f.seed)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.installation, "prefix", "", "`DIR` that install.sh has filled (peer)")
	flags.StringVar(&f.corpusPath, "corpus", "", "NDJSON `FILE` in place of synthetic text")
	flags.Uint64Var(&f.seed, "seed", 0, "seed of the corpus and the traffic (default a new one)")
	flags.BoolVar(&f.usesPlainAnalysis, "plain-analysis", false,
		"only tokenize, lowercase and stem: on both sides of an engine comparison, otherwise on the peer's")
	return command
}

func main() {
	root := &cobra.Command{Use: "peers", Short: "Compare genswitch with OpenSearch and Lucene", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newIndexEngineCommand(), newQueryEngineCommand())
	for _, comparison := range listClusterComparisons() {
		root.AddCommand(comparison.newCommand())
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
