package replica

import (
	"fmt"
	"testing"

	"github.com/genswitch/genswitch/internal/generation"
	"github.com/genswitch/genswitch/internal/pb"
	"github.com/genswitch/genswitch/internal/store/storetest"
)

// BenchmarkAudit compares a store and two generations, which are the same one twice.
func BenchmarkAudit(b *testing.B) {
	const documentCount = 300_000
	n := openSplitNode(b, b.TempDir())
	r := n.loadParent(1)
	for first := 1; first < documentCount; first += 1000 {
		record := &pb.Record{}
		for i := first; i < min(first+1000, documentCount); i++ {
			acl := &pb.ACL{Version: 1, Allow: []string{fmt.Sprint("user:customer-", i%5000), fmt.Sprint("group:team-", i%40), "group:administrators"}}
			record.Operations = append(record.Operations, storetest.NewPut(splitOrg, fmt.Sprint("ticket-", i), 1, fmt.Sprint("ticket ", i%1000), acl))
		}
		n.applyRecord(r, record)
	}
	n.countIndexedDocuments(r)
	storetest.Check(b, r.Sync())
	current := r.state.Load()
	captured := r.captureCheckpoint(1, current)
	defer func() { storetest.Check(b, captured.snapshot.Close()) }()
	b.ReportAllocs()
	for b.Loop() {
		audit := &audit{checkpoint: captured, generations: []*generation.Generation{current.generations[1], current.generations[1]}}
		if storetest.Check(b, audit.compareAll(b.Context())); audit.documentCount != documentCount || audit.documents.count > 0 {
			b.Fatalf("documentCount=%d, expected %d; mismatches: %s", audit.documentCount, documentCount, &audit.documents)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*documentCount), "ns/document")
}
