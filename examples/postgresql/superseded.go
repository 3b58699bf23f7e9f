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
	acknowledged = slices.DeleteFunc(acknowledged, func(sent change) bool {
		if sent.Op != client.OpPut || len(sent.ACL.Allow) > 0 || sent.isTextSuperseded {
			return false
		}
		showErr := f.outbox.showRepairedDocument(ctx, sent)
		err = errors.Join(err, showErr)
		return showErr != nil
	})
	supersededIDs, deleteErr := f.outbox.deleteEntries(ctx, acknowledged)
	for _, sent := range acknowledged {
		if !slices.Contains(supersededIDs, sent.EntryIDs[0]) {
			continue
		}
		log.Printf("outbox entry %d will be retried: it is superseded, although its version is the database's latest; repair the register", sent.EntryIDs[0])
		if sent.isTextSuperseded {
			err = errors.Join(err, f.outbox.hideStuckDocument(ctx, sent))
		} else if f.isRevocation && sent.Op == client.OpRemoveMember {
			err = errors.Join(err, f.completeRemovalIfAbsent(ctx, sent))
		}
	}
	return errors.Join(err, deleteErr, f.outbox.scheduleEditRevocations(ctx, supersededIDs))
}

// hideStuckDocument revokes the ACL that sent has put on another text. The key's puts then allow nobody.
func (o outbox) hideStuckDocument(ctx context.Context, sent change) error {
	_, err := o.Exec(ctx, "SELECT hide_stuck_document(key) FROM search_outbox WHERE id = $1", sent.EntryIDs[0])
	return err
}

// showRepairedDocument undoes hideStuckDocument once the text of sent is in effect.
func (o outbox) showRepairedDocument(ctx context.Context, sent change) error {
	_, err := o.Exec(ctx, "SELECT show_repaired_document(key) FROM search_outbox WHERE id = $1", sent.EntryIDs[0])
	return err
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
