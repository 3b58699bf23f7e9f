package history

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// BenchmarkCheck checks the load of a corpus and 5 minutes of 1,800 queries with 10 hits and 850 edits
// a second, without comparisons with the reference.
func BenchmarkCheck(b *testing.B) {
	b.Run("standard", func(b *testing.B) { benchmarkCheck(b, corpus.Config{DocumentCount: 1_500_000}) })
	b.Run("wide", func(b *testing.B) { benchmarkCheck(b, corpus.Config{DocumentCount: 50_000_000, OrgCount: 40_000}) })
}

func benchmarkCheck(b *testing.B, config corpus.Config) {
	const queryCount, editCount = 1800 * 300, 850 * 300
	header, source, documentCount := newHeader(config), corpus.NewSynthetic(config), config.DocumentCount
	path := filepath.Join(b.TempDir(), "history")
	recorder, err := NewRecorder(path, header)
	if err != nil {
		b.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 0))
	versions, titles := map[int]int64{}, map[int]TextHash{}
	var now Time
	advanceClock := func() Call {
		now += time.Millisecond
		return Call{Scheduled: now, Start: now, End: now + time.Microsecond, Outcome: OutcomeOK}
	}
	addPut := func(document int) {
		versions[document] = max(versions[document], InitialVersion) + 1
		titles[document] = TextHash(random.Uint32())
		acl := &ACL{Version: versions[document], Allow: []string{"group:admins", fmt.Sprint("group:team-", random.IntN(64)), fmt.Sprint("user:customer-", document/5)}}
		record := newWrite(advanceClock(), Change{
			Op: client.OpPut, Document: DocumentIndex(document), Version: versions[document], ACL: acl,
			Content: &Content{TitleHash: titles[document], BodyHash: TextHash(random.Uint32())},
		})
		record.Write.Org = OrgIndex(corpus.FindOrg(header.Orgs, document))
		recorder.AddRecord(record)
	}
	for org := range header.Orgs {
		for _, group := range []string{"admins", "a", "b", "c", "d", "e", "f", "g", "h", "i"} {
			record := newMembership(advanceClock(), client.OpAddMember, group, "user:u", 1)
			record.Write.Org = OrgIndex(org)
			recorder.AddRecord(record)
		}
	}
	for first := 0; first < documentCount; first += 100 {
		recorder.AddRecord(Record{Load: &Load{advanceClock(), []DocumentRange{{DocumentIndex(first), 100}}}})
	}
	for range queryCount + editCount {
		document := random.IntN(documentCount)
		if random.IntN(queryCount+editCount) < editCount {
			addPut(document)
			continue
		}
		org := corpus.FindOrg(header.Orgs, document)
		search := &Search{Call: advanceClock(), Org: OrgIndex(org), User: testUser, Query: "reset vpn token", Limit: 10, Generation: "g1"}
		for i := range search.Limit {
			hit := header.Orgs[org].FirstDocument + (document+i)%header.Orgs[org].DocumentCount
			version, title := max(versions[hit], InitialVersion), titles[hit]
			if version == InitialVersion {
				title = HashText(source.GetTitle(hit))
			}
			search.Hits = append(search.Hits, Hit{Document: DocumentIndex(hit), Version: version, Score: float64(10-i) + random.Float64(), TitleHash: title})
		}
		recorder.AddRecord(Record{Search: search})
	}
	if err := recorder.Close(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if report, err := CheckFile(path); err != nil || report.GetViolationCount() != 0 {
			b.Fatalf("report %+v, error %v", report, err)
		}
	}
	info, err := os.Stat(path)
	if err != nil {
		b.Fatal(err)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys)/1e6, "peak-heap-MB")
	b.ReportMetric(float64(info.Size())/1e6, "file-MB")
}
