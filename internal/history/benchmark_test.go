package history

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/corpus"
)

// BenchmarkCheckStandardProfile checks the load of 1.5 million documents and 5 minutes of 1,800
// queries with 10 hits and 850 edits a second, without comparisons with the reference.
func BenchmarkCheckStandardProfile(b *testing.B) {
	const documentCount, queryCount, editCount = 1_500_000, 1800 * 300, 850 * 300
	header := newHeader(corpus.Config{DocumentCount: documentCount})
	path := filepath.Join(b.TempDir(), "history")
	recorder, err := NewRecorder(path, header)
	if err != nil {
		b.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 0))
	versions, titles := make([]int64, documentCount), make([]TextHash, documentCount)
	var now Time
	advanceClock := func() Call {
		now += time.Millisecond
		return Call{Scheduled: now, Start: now, End: now + time.Microsecond, Outcome: OutcomeOK}
	}
	addPut := func(document int) {
		versions[document]++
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
	for document := range documentCount {
		addPut(document)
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
			hit := header.Orgs[org].FirstDocument + (document+i*97)%header.Orgs[org].DocumentCount
			search.Hits = append(search.Hits, Hit{Document: DocumentIndex(hit), Version: versions[hit], Score: float64(10-i) + random.Float64(), TitleHash: titles[hit]})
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
	b.ReportMetric(float64(info.Size())/1e6, "file-MB")
}
