//go:build !faults

package cli

import "github.com/spf13/cobra"

func newChaosCommand() *cobra.Command {
	return &cobra.Command{
		Use: "chaos", Short: "Inject faults; needs a build with the tag faults", Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return newUsageError("a release binary cannot inject faults: in the source tree, run `go run -tags faults ./cmd/genswitch chaos`")
		},
	}
}
