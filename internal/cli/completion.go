package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

const completionTimeout = 2 * time.Second

// completeGenerations asks the cluster that the flags typed so far, or the environment, name.
func completeGenerations(command *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	getFlag := func(name string) string { return command.Flag(name).Value.String() }
	connection := connectionFlags{urls: getFlag("url"), token: getFlag("token"), dataDirectory: getFlag("data-dir")}
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	// A completion cannot show an error, so an unreachable cluster has no candidates.
	generations, _ := connection.listGenerations(ctx)
	var completions []cobra.Completion
	for _, generation := range generations {
		completions = append(completions, cobra.CompletionWithDesc(generation.Name, generation.State))
	}
	return completions, cobra.ShellCompDirectiveNoFileComp
}

func (f *connectionFlags) listGenerations(ctx context.Context) ([]client.Generation, error) {
	urls, token, err := f.resolveEndpoint()
	if err != nil {
		return nil, err
	}
	api := client.New(urls, token)
	defer api.Close()
	return api.ListGenerations(ctx)
}

// completeSchemes offers presets, and files if no preset matches.
func completeSchemes(_ *cobra.Command, _ []string, prefix string) (completions []cobra.Completion, _ cobra.ShellCompDirective) {
	for _, preset := range analysis.Presets {
		if strings.HasPrefix(preset.Name, prefix) {
			completions = append(completions, cobra.CompletionWithDesc(preset.Name, preset.Summary))
		}
	}
	return completions, cobra.ShellCompDirectiveDefault
}

// registerCompletions completes the flags of command and its descendants that name a generation or a scheme.
func registerCompletions(command *cobra.Command) {
	for name, complete := range map[string]cobra.CompletionFunc{"scheme": completeSchemes, "generation": completeGenerations, "from": completeGenerations} {
		if command.Flag(name) != nil && command.Flag("url") != nil {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(name, complete))
		}
	}
	for _, child := range command.Commands() {
		registerCompletions(child)
	}
}
