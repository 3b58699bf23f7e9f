// Command postgresql feeds genswitch from the outbox of a helpdesk database. See README.md.
//
// It has no state of its own. It may be killed at any moment, and several may run at once.
package main

import (
	"context"
	_ "embed"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/genswitch/genswitch/client"
)

const (
	// maxBatchBytes keeps a request under the limit of 64 MiB, even if every byte is escaped.
	maxBatchBytes = 8 << 20
	batchTimeout  = 2 * time.Minute
	pollInterval  = 100 * time.Millisecond
	retryDelay    = time.Second
)

//go:embed changes.sql
var changesQuery string

func main() {
	urls, token := os.Getenv("GENSWITCH_URL"), os.Getenv("GENSWITCH_TOKEN")
	if urls == "" || token == "" {
		log.Fatal("set GENSWITCH_URL, GENSWITCH_TOKEN, and DATABASE_URL or the PG variables of psql")
	}
	database, err := pgxpool.New(context.Background(), os.Getenv("DATABASE_URL"))
	if err != nil {
		log.Fatal(err)
	}
	search := client.New(strings.Split(urls, ","), token)
	for {
		entryCount, err := feedBatch(context.Background(), database, search)
		if err != nil {
			log.Print(err)
			time.Sleep(retryDelay)
		} else if entryCount == 0 {
			time.Sleep(pollInterval)
		}
	}
}

// feedBatch deletes an outbox entry only after genswitch has acknowledged it. It deletes by ID, since an entry
// with a lower ID can still commit later.
func feedBatch(ctx context.Context, database *pgxpool.Pool, search *client.Client) (entryCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	entryIDs, operations, err := readBatch(ctx, database)
	if err != nil || len(operations) == 0 {
		return 0, err
	}
	reply, err := search.WriteBulk(ctx, operations)
	if err != nil {
		return 0, fmt.Errorf("write %d operations: %w", len(operations), err)
	}
	var writtenIDs, failedIDs []int64
	for i, item := range reply.Items {
		operation, err := operations[i], item.GetError()
		if operation.Op == client.OpPut && (item.Code == client.CodeInvalidRequest || item.Code == client.CodeTooLarge) {
			// Skipping the put would leave the previous text and ACL in effect.
			log.Printf("deleting document %q of %q, which cannot be indexed: %v", operation.ID, operation.Org, err)
			_, err = search.DeleteDocument(ctx, operation.Org, operation.ID, operation.Version)
		}
		if err == nil || client.HasCode(err, client.CodeOrgErased) {
			writtenIDs = append(writtenIDs, entryIDs[i])
		} else {
			log.Printf("outbox entry %d will be retried: %v", entryIDs[i], err)
			failedIDs = append(failedIDs, entryIDs[i])
		}
	}
	_, err = database.Exec(ctx, `
		WITH written AS (DELETE FROM search_outbox WHERE id = ANY($1))
		UPDATE search_outbox SET due_time = now() + interval '5 s' WHERE id = ANY($2)`, writtenIDs, failedIDs)
	return len(entryIDs), err
}

func readBatch(ctx context.Context, database *pgxpool.Pool) (entryIDs []int64, operations []client.Operation, err error) {
	rows, err := database.Query(ctx, changesQuery)
	if err != nil {
		return nil, nil, fmt.Errorf("read the outbox: %w", err)
	}
	defer rows.Close()
	for byteCount := 0; byteCount < maxBatchBytes && rows.Next(); {
		var id int64
		var operation client.Operation
		if err := rows.Scan(&id, &operation); err != nil {
			return nil, nil, err
		}
		entryIDs, operations = append(entryIDs, id), append(operations, operation)
		byteCount += len(operation.Title) + len(operation.Body)
	}
	return entryIDs, operations, rows.Err()
}
