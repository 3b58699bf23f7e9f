package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("command %s: %v", command.Name(), err))
		}
	}
}

// checkPositiveFlags returns a usage error if one of the named integer flags was set below 1.
func checkPositiveFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		value, err := command.Flags().GetInt(name)
		if err != nil {
			return err
		}
		if value < 1 && command.Flags().Changed(name) {
			return newUsageError("--%s %d: expected at least 1", name, value)
		}
	}
	return nil
}
