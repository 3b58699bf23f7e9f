// Command postgresql feeds genswitch from the outbox of a helpdesk database. See README.md.
//
// It has no state of its own. It may be killed at any moment, and several may run at once.
package main

import (
	"context"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
)

// queue is a class of outbox entries. Each has its own requests and database connections, so a revocation waits
// for no text, a first attempt for no retry, and a first retry for no entry that keeps failing.
type queue struct {
	isRevocation bool
	// attemptCount is the number of earlier attempts, up to maxAttemptCount.
	attemptCount int
	// maxBatchCount limits the batches in flight. A line for an unavailable partition keeps its batch in flight for 10 s.
	maxBatchCount int
}

const maxAttemptCount = 2

var queues = []queue{
	{isRevocation: true, maxBatchCount: 128},
	{isRevocation: true, attemptCount: 1, maxBatchCount: 128},
	{isRevocation: true, attemptCount: maxAttemptCount, maxBatchCount: 32},
	{maxBatchCount: 32},
	{attemptCount: 1, maxBatchCount: 32},
	{attemptCount: maxAttemptCount, maxBatchCount: 8},
}

// getReadTimeout is long only for the text that has failed twice.
func (q queue) getReadTimeout() time.Duration {
	if !q.isRevocation && q.attemptCount == maxAttemptCount {
		return longReadTimeout
	}
	return shortReadTimeout
}

func main() {
	urls, token := os.Getenv("GENSWITCH_URL"), os.Getenv("GENSWITCH_TOKEN")
	if urls == "" || token == "" {
		log.Fatal("set GENSWITCH_URL, GENSWITCH_TOKEN, and DATABASE_URL or the PG variables of psql")
	}
	ctx, databaseURL, search := context.Background(), os.Getenv("DATABASE_URL"), client.New(strings.Split(urls, ","), token)
	if len(os.Args) == 1 {
		log.Fatal(runFeeders(ctx, databaseURL, search, log.Printf))
	} else if os.Args[1] != "repair" {
		log.Fatalf("the arguments are %q, expected none, or repair and a key such as ticket acme 17", os.Args[1:])
	}
	database, err := openOutbox(ctx, databaseURL, longReadTimeout)
	if err == nil {
		err = repairKey(ctx, database, search, os.Args[2:])
		database.Close()
	}
	if err != nil {
		log.Fatal(err)
	}
}

// runFeeders feeds every queue until ctx ends.
func runFeeders(ctx context.Context, databaseURL string, search *client.Client, printError func(format string, arguments ...any)) error {
	feeders, ctx := errgroup.WithContext(ctx)
	window := newSendWindow()
	for _, source := range queues {
		feeders.Go(func() error {
			database, err := openOutbox(ctx, databaseURL, source.getReadTimeout())
			if err != nil {
				return err
			}
			defer database.Close()
			database.readsRevocations = source.isRevocation
			feeder{source, database, search, window, printError}.feedQueue(ctx)
			return nil
		})
	}
	return feeders.Wait()
}
