package catalog_test

import (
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

func TestListReadableEqualsAScanOfAnyView(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const idCount, readerCount = 600, 100
		documents, random := catalog.New(), rand.New(rand.NewPCG(1, 1))
		// The user u0 is common.
		drawUser := func() string { return fmt.Sprint("u", random.IntN(readerCount)*min(random.IntN(8), 1)) }
		var textTimestamps [idCount]keyspace.Timestamp
		var views []*catalog.View
		completeCount, maskCount := 0, 0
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
			if _, isComplete := view.ListReadable(view.ResolveUser("admin"), idCount); isComplete {
				t.Fatal("the documents of a common principal were listed")
			}
			subject := view.ResolveUser(drawUser())
			listed, isComplete := view.ListReadable(subject, idCount)
			var expected []catalog.Ordinal
			for ordinal := range view.GetEntries() {
				if document := view.GetDocument(ordinal); subject.CanRead(&document) {
					expected = append(expected, ordinal)
				}
			}
			if mask := view.MaskReadable(subject, 1<<20, nil); mask != nil {
				maskCount++
				if index := slices.IndexFunc(expected, func(o catalog.Ordinal) bool { return mask[o/64]>>(o%64)&1 == 0 }); index >= 0 {
					t.Fatalf("timestamp=%d: the mask lacks ordinal %d", timestamp, expected[index])
				}
			}
			if slices.Sort(listed); isComplete {
				if completeCount++; !slices.Equal(slices.Compact(listed), expected) {
					t.Fatalf("timestamp=%d: listed %v, expected %v", timestamp, listed, expected)
				}
			}
			if random.IntN(2) == 0 {
				synctest.Wait()
			}
		}
		if completeCount < len(views)/2 || maskCount <= completeCount {
			t.Errorf("%d lists and %d masks for %d views, expected at least half and more masks", completeCount, maskCount, len(views))
		}
	})
}
