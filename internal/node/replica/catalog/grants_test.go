package catalog_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestGrantsHaveEveryReadableDocumentOfAnyView(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const idCount, readerCount = 600, 100
		documents, random := catalog.New(), rand.New(rand.NewPCG(1, 1))
		// The user u0 is common.
		drawUser := func() string { return fmt.Sprint("u", random.IntN(readerCount)*min(random.IntN(8), 1)) }
		var textTimestamps [idCount]keyspace.Timestamp
		var views []*catalog.View
		listCount, snapshotCount := 0, 0
		for timestamp := uint64(1); timestamp < 12_000; timestamp++ {
			id := random.IntN(idCount)
			stored := &pb.StoredDocument{
				TextTimestamp: []uint64{0, timestamp, uint64(textTimestamps[id]), timestamp}[random.IntN(4)], AclTimestamp: timestamp,
				Acl: &pb.ACL{Version: int64(timestamp), Allow: []string{"user:admin", "user:" + drawUser()}, Deny: []string{"user:" + drawUser()}},
			}
			documents.ApplyUpdate(store.Update{
				Document:  store.Document{Key: keyspace.Key{DocumentHash: uint64(id)}, Org: org, StoredDocument: stored},
				Timestamp: keyspace.Timestamp(timestamp), PreviousTextTimestamp: textTimestamps[id],
			})
			textTimestamps[id] = keyspace.Timestamp(stored.TextTimestamp)
			if view := documents.GetView(org); stored.TextTimestamp != 0 && view.ACLRevision != keyspace.Timestamp(timestamp) {
				t.Fatalf("ACLRevision=%d, expected %d", view.ACLRevision, timestamp)
			}
			// Without searches in the middle third, the index is dropped.
			if timestamp%5 != 0 || timestamp/4000 == 1 {
				continue
			}
			views = append(views, documents.GetView(org))
			view := views[len(views)-1-random.IntN(min(len(views), 10))]
			matcher := view.NewMatcher(view.ResolveUser(drawUser()), nil)
			if grants := matcher.GetGrants(); grants != nil {
				granted := catalog.ListGranted(grants)
				for ordinal := range view.GetEntries() {
					if matcher.CanRead(uint32(ordinal)) && !slices.Contains(granted, uint32(ordinal)) {
						t.Fatalf("timestamp=%d: the grants lack ordinal %d", timestamp, ordinal)
					}
				}
				if snapshotCount++; len(grants.Sets) == 0 {
					listCount++
				}
			}
			if random.IntN(2) == 0 {
				synctest.Wait()
			}
		}
		if listCount < len(views)/2 || snapshotCount <= listCount {
			t.Errorf("%d of %d snapshots for %d views have no set, expected at least half and not all", listCount, snapshotCount, len(views))
		}
	})
}

// The search stands for one whose page has every document that it asks about.
func TestNoDocumentIsMissedThatLostItsReaderAfterTheRejectionTimestamp(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const idCount, readerCount = 600, 400
		documents, random := catalog.New(), rand.New(rand.NewPCG(2, 1))
		// lossTimestamps has the last position at which each user lost a document. Most users have one or two.
		readers, lossTimestamps, olderCount := make([]string, idCount), map[string]keyspace.Timestamp{}, 0
		for timestamp := keyspace.Timestamp(1); timestamp < 6000; timestamp++ {
			id, previousText := int(timestamp-1), keyspace.Timestamp(0)
			if id >= idCount {
				id = random.IntN(idCount)
				previousText = keyspace.Timestamp(id + 1)
			}
			user, next := readers[id], fmt.Sprint("user:u", random.IntN(readerCount))
			if readers[id] = next; user != next {
				lossTimestamps[user] = timestamp
			}
			stored := &pb.StoredDocument{TextTimestamp: uint64(id + 1), AclTimestamp: uint64(timestamp), Acl: &pb.ACL{Version: int64(timestamp), Allow: []string{next}}}
			documents.ApplyUpdate(store.Update{
				Document: store.Document{Key: keyspace.Key{DocumentHash: uint64(id)}, Org: org, StoredDocument: stored}, Timestamp: timestamp, PreviousTextTimestamp: previousText,
			})
			view := documents.GetView(org)
			for _, name := range []string{cmp.Or(user, next), fmt.Sprint("user:u", random.IntN(readerCount))} {
				matcher := view.NewMatcher(view.NewSubject(&pb.Principals{Names: []string{name}}), nil)
				// Every other search uses no mask, and so asks about the document that was just written.
				if timestamp%2 == 0 || matcher.GetGrants() == nil {
					for ordinal, entry := range view.GetEntries() {
						matcher.Accept(ordinal, entry.TextTimestamp)
					}
				} else {
					for _, ordinal := range catalog.ListGranted(matcher.GetGrants()) {
						matcher.Accept(catalog.Ordinal(ordinal), keyspace.Timestamp(ordinal+1))
					}
				}
				if reported := matcher.GetRejectionTimestamp(); reported < lossTimestamps[name] {
					t.Fatalf("timestamp=%d: the rejection timestamp of %s is %d, expected at least %d", timestamp, name, reported, lossTimestamps[name])
				} else if reported+20 < timestamp {
					olderCount++
				}
			}
			synctest.Wait()
		}
		if olderCount < 4000 {
			t.Errorf("%d rejection timestamps precede the last 20 writes, expected those of most other users", olderCount)
		}
	})
}
