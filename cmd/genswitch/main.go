// Command genswitch runs and operates a search cluster that rebuilds its index while it serves.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/genswitch/genswitch/internal/cli"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
)

func main() {
	builder.RunIfWorker()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. A second one has its default effect.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
