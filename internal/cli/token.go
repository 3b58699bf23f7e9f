package cli

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

func newTokenCommand() *cobra.Command {
	return newParentCommand("token", "Manage the tokens of the HTTP API", newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Create a token and print it, once",
		Long:  "Create a token. Standard output gets only the token, which cannot be shown again, and standard error its ID.",
		Example: `  genswitch token create --role write --org acme --name importer
  genswitch token create --role search --org acme --user u1 --ttl 8h`,
		Args: cobra.NoArgs,
	}
	var request client.CreateTokenRequest
	flags := command.Flags()
	flags.StringVar(&request.Role, "role", "", "`ROLE`: admin, write or search")
	flags.StringArrayVar(&request.Orgs, "org", nil, "limit the token to `ORG`; repeatable (default all organizations)")
	flags.StringArrayVar(&request.Attributes, "attribute", nil, "with --user, the `NAME` of an attribute that the user may read (repeatable)")
	user := flags.String("user", "", "bind a search token of one organization to the user with this `ID`")
	flags.StringVar(&request.Name, "name", "", "`NAME` to show in the list")
	ttl := flags.Duration("ttl", 0, "time until the token expires, such as 720h (default never)")
	markFlagsRequired(command, "role")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		if flags.Changed("ttl") && *ttl < time.Second {
			return newUsageError("--ttl is %s, expected at least 1s", *ttl)
		}
		// An unset shell variable must not yield a token for all users.
		if flags.Changed("user") && *user == "" {
			return newUsageError("--user is empty: expected an ID")
		}
		request.User, request.TTLSeconds = *user, int64(ttl.Seconds())
		token, err := call.client.CreateToken(ctx, request)
		if err != nil {
			return err
		}
		if !call.usesJSON {
			command.PrintErrf("Created token %s. It cannot be shown again.\n", token.ID)
		}
		return call.printResult(token, table{{token.Token}})
	})
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tokens, oldest first", Args: cobra.NoArgs}
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		tokens, err := call.client.ListTokens(ctx)
		if err != nil {
			return err
		}
		return call.printResult(map[string]any{"tokens": tokens}, formatTokens(tokens...))
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke a token and the user tokens that it issued",
		Long:  "Revoke a token. This takes about 3 s. Once it has succeeded, no router accepts the token, not even one that is cut off.",
		Args:  cobra.ExactArgs(1),
	}
	descendants := command.Flags().Bool("descendants", false, "also revoke every token that it created, directly or through others, as after a leak")
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		revokeToken := call.client.RevokeToken
		if *descendants {
			revokeToken = call.client.RevokeTokenWithDescendants
		}
		token, err := revokeToken(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		if !*descendants && !call.usesJSON && token.Role == client.RoleAdmin && token.Orgs == nil {
			command.PrintErrln("Tokens that it created stay valid. Repeat the command with --descendants to revoke them too.")
		}
		return call.printResult(token, formatTokens(*token))
	})
}

func formatTokens(tokens ...client.AccessToken) table {
	rows := table{{"ID", "NAME", "ROLE", "ORGS", "USER", "STATE", "EXPIRES", "CREATED BY"}}
	for _, token := range tokens {
		expiry := "never"
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt.Format(time.RFC3339)
		}
		rows = append(rows, []string{token.ID, cmp.Or(formatCell(token.Name), "-"), token.Role,
			cmp.Or(formatCell(strings.Join(token.Orgs, ",")), "(all)"), cmp.Or(formatCell(token.User), "-"), token.State, expiry,
			cmp.Or(token.CreatedBy, "-")})
	}
	return rows
}
