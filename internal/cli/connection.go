package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const (
	urlVariable           = "GENSWITCH_URL"
	tokenVariable         = "GENSWITCH_TOKEN"
	dataDirectoryVariable = "GENSWITCH_DATA_DIR"
)

// connectionFlags locate a cluster's HTTP API.
type connectionFlags struct {
	urls, token, dataDirectory string
}

func (f *connectionFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.urls, "url", "", "comma-separated router `URLs` (or $"+urlVariable+")")
	command.Flags().StringVar(&f.token, "token", "", "bearer `TOKEN` (or $"+tokenVariable+", which other users cannot see)")
	command.Flags().StringVar(&f.dataDirectory, "data-dir", "", "`DIR` of \"genswitch up\", to read both from its cluster.json (or $"+dataDirectoryVariable+")")
}

// resolveEndpoint returns the router URLs and the token. The order of precedence is --url and
// --token, --data-dir, the URL and token variables, and the directory variable.
func (f *connectionFlags) resolveEndpoint() (urls []string, token string, err error) {
	urlList, token, directory := f.urls, f.token, f.dataDirectory
	if directory == "" {
		urlList, token = cmp.Or(urlList, os.Getenv(urlVariable)), cmp.Or(token, os.Getenv(tokenVariable))
		// An implicit directory never supplies its token to a URL that may be another cluster's.
		if urlList == "" {
			directory = os.Getenv(dataDirectoryVariable)
		}
	}
	if directory != "" {
		manifest, err := localcluster.ReadManifest(directory)
		if err != nil {
			return nil, "", fmt.Errorf("find the cluster in %s: %w", directory, err)
		}
		urlList, token = cmp.Or(urlList, strings.Join(manifest.GetRouterURLs(), ",")), cmp.Or(token, manifest.Token)
	}
	if urlList == "" || token == "" {
		return nil, "", newUsageError("no cluster: set --data-dir, or --url and --token (or $%s and $%s)", urlVariable, tokenVariable)
	}
	for item := range strings.SplitSeq(urlList, ",") {
		routerURL, err := normalizeURL(strings.TrimSpace(item))
		if err != nil {
			return nil, "", newUsageError("--url: %w", err)
		}
		urls = append(urls, routerURL)
	}
	return urls, token, nil
}

// normalizeURL accepts an HTTP or HTTPS URL, or an address as in normalizeAddress.
func normalizeURL(text string) (string, error) {
	if !strings.Contains(text, "://") {
		address, err := normalizeAddress(text)
		return "http://" + address, err
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return "", fmt.Errorf("%q: expected http://HOST:PORT or https://HOST:PORT", text)
	}
	return text, nil
}

// clientCall is what a command of the HTTP API runs with.
type clientCall struct {
	*printer
	client    *client.Client
	arguments []string
}

// configureClientCommand adds the connection, --json and --timeout flags to command, and makes it
// call run. The exit code follows from the error that run returns.
func configureClientCommand(command *cobra.Command, run func(context.Context, clientCall) error) *cobra.Command {
	var connection connectionFlags
	var timeout time.Duration
	output := &printer{command: command}
	connection.registerFlags(command)
	command.Flags().BoolVar(&output.usesJSON, "json", false, "print the response, or the error, as JSON")
	command.Flags().DurationVar(&timeout, "timeout", 0, "limit on the whole command, such as 30s (default none)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		urls, token, err := connection.resolveEndpoint()
		if err != nil {
			return err
		}
		ctx := command.Context()
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		api := client.New(urls, token)
		defer api.Close()
		err = run(ctx, clientCall{output, api, arguments})
		return classifyClientError(output.printErrorResponse(err))
	}
	return command
}
