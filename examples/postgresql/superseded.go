package main

import (
	"context"
	"errors"
	"log"
	"slices"

	"github.com/genswitch/genswitch/client"
)

// completeChanges deletes the entries of acknowledged changes, unless they lost to a version that the database has not issued.
func (f feeder) completeChanges(ctx context.Context, acknowledged []change) (err error) {
	supersededIDs, deleteErr := f.outbox.deleteEntries(ctx, acknowledged)
	for _, sent := range acknowledged {
		if !slices.Contains(supersededIDs, sent.EntryIDs[0]) {
			continue
		}
		log.Printf("outbox entry %d will be retried: it is superseded, although its version is the database's latest; run repair with its key", sent.EntryIDs[0])
		if f.isRevocation && sent.Op == client.OpRemoveMember {
			err = errors.Join(err, f.completeRemovalIfAbsent(ctx, sent))
		}
	}
	return errors.Join(err, deleteErr, f.outbox.scheduleEditRevocations(ctx, supersededIDs))
}

// completeRemovalIfAbsent deletes a revocation that lost to another removal, so that the team's puts do not wait for it.
func (f feeder) completeRemovalIfAbsent(ctx context.Context, sent change) error {
	for after, isFirstPage := "", true; isFirstPage || after != ""; isFirstPage = false {
		page, err := f.search.ListMembers(ctx, sent.Org, sent.Group, after)
		if err != nil {
			return err
		}
		for _, member := range page.Members {
			if member.Principal == sent.Principal {
				return nil
			}
		}
		after = page.Next
	}
	sent.WinningVersion = 0
	_, err := f.outbox.deleteEntries(ctx, []change{sent})
	return err
}
