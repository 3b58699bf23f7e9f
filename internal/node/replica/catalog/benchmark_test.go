package catalog_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// buildUpdates returns the load of a corpus with the benchmark's permissions and kind of attributes.
func buildUpdates(b *testing.B, documentCount, orgCount int) (updates []store.Update) {
	for index, org := range corpus.NewSynthetic(corpus.Config{DocumentCount: documentCount, OrgCount: orgCount}).GetOrgs() {
		layout := history.NewOrgLayout(history.OrgIndex(index), org)
		for _, slot := range layout.BuildMemberships() {
			if stored := (&pb.StoredMembership{Version: 1, Timestamp: 1}); slot.IsPresent {
				updates = append(updates, store.Update{Membership: store.Membership{Org: org.Name, Group: slot.Group, Principal: slot.Principal, StoredMembership: stored}})
			}
		}
		for document := org.FirstDocument; org.HasDocument(document); document++ {
			put := layout.BuildInitialPut(1, history.DocumentIndex(document))
			tags := ""
			for bit := range 8 {
				if put.Content.Tags&(1<<bit) != 0 {
					tags += fmt.Sprintf(`,"label%d"`, bit)
				}
			}
			attributes, err := attribute.Encode(fmt.Appendf(nil, `{"status":"state%d","tags":[%s],"updated":%d}`, put.Content.Status, tags[min(1, len(tags)):], put.Content.Updated))
			require.NoError(b, err)
			updates = append(updates, store.Update{Timestamp: keyspace.Timestamp(document + 2), Document: store.Document{
				Key: keyspace.GetDocumentKey(org.Name, fmt.Sprint(document)), Org: org.Name, ID: fmt.Sprint(document),
				StoredDocument: &pb.StoredDocument{
					Version: 1, ContentTimestamp: uint64(document + 2), TextTimestamp: uint64(document + 2), TextBytes: 130, Attributes: attributes,
					Acl: &pb.ACL{Version: 1, Allow: put.ACL.Allow, Deny: put.ACL.Deny},
				},
			}})
		}
	}
	return updates
}

func measureLiveHeap() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func applyUpdates(updates []store.Update) *catalog.Catalog {
	documents := catalog.New()
	for _, update := range updates {
		documents.ApplyUpdate(update)
	}
	return documents
}

// BenchmarkApply reports the time and the heap for each document, memberships included.
func BenchmarkApply(b *testing.B) {
	for _, shape := range []struct{ documentCount, orgCount int }{{10_000, 1}, {100_000, 1}, {100_000, 80}, {100_000, 10_000}} {
		b.Run(fmt.Sprintf("documents=%d/orgs=%d", shape.documentCount, shape.orgCount), func(b *testing.B) {
			emptyBytes := measureLiveHeap()
			updates := buildUpdates(b, shape.documentCount, shape.orgCount)
			var documents *catalog.Catalog
			for b.Loop() {
				documents = applyUpdates(updates)
			}
			b.ReportMetric((measureLiveHeap()-emptyBytes)/float64(shape.documentCount), "heap-B/document")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.documentCount), "ns/document")
			runtime.KeepAlive(documents)
		})
	}
}

// BenchmarkLoad is the catalog's part of a restart.
func BenchmarkLoad(b *testing.B) {
	const documentCount = 200_000
	writer := storetest.OpenWriter(b, vfs.NewMem())
	for _, update := range buildUpdates(b, documentCount, 80) {
		if document, member := update.Document, update.Membership; document.StoredDocument != nil {
			put := storetest.NewPut(document.Org, document.ID, 1, "", document.Acl)
			put.Content.Attributes = document.Attributes
			writer.ApplyOperation(put)
		} else {
			writer.ApplyOperation(storetest.NewMembership(member.Org, member.Group, member.Principal, 1, true))
		}
	}
	require.NoError(b, writer.Sync())
	b.ReportAllocs()
	for b.Loop() {
		_, err := catalog.Load(writer.Reader, writer.State)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*documentCount), "ns/document")
}

func BenchmarkAccept(b *testing.B) {
	const documentCount = 100_000
	view := applyUpdates(buildUpdates(b, documentCount, 1)).GetView("org-00000")
	for name, filterJSON := range map[string]string{"acl": "", "filter": `{"status":"state1","tags":"label2"}`} {
		b.Run(name, func(b *testing.B) {
			filter, err := attribute.ParseFilter([]byte(filterJSON), time.Now())
			require.NoError(b, err)
			matcher, ordinal := view.NewMatcher(view.ResolveUser(history.GetAgentName(1)), filter), catalog.Ordinal(0)
			for b.Loop() {
				ordinal = (ordinal + 37) % documentCount
				matcher.Accept(ordinal, keyspace.Timestamp(ordinal+2))
			}
		})
	}
}
