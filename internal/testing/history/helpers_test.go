package history

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

var (
	testCorpus = corpus.Config{Seed: 1, DocumentCount: 12, OrgCount: 2, MeanBytes: 400}
	testSource = corpus.NewSynthetic(testCorpus)
)

const testUser = "u"

func newHeader(config corpus.Config) Header {
	return Header{
		Corpus: Corpus{Synthetic: &config}, Orgs: corpus.NewSynthetic(config).GetOrgs(), Route: Route{Active: "g1", Epoch: 1},
		Schemes: map[string]json.RawMessage{"g1": json.RawMessage(analysis.InitialSchemeJSON)},
	}
}

func writeHistory(t testing.TB, records []Record) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	recorder, err := NewRecorder(path, newHeader(testCorpus))
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		recorder.AddRecord(record)
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func checkRecords(t testing.TB, records []Record) *Report {
	t.Helper()
	report, err := CheckFile(writeHistory(t, records))
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// newCall returns a successful call from start to end, in seconds.
func newCall(start, end int) Call {
	return Call{Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second, Outcome: OutcomeOK}
}

func newUnknownCall(start, end int) Call {
	call := newCall(start, end)
	call.Outcome = OutcomeUnknown
	return call
}

func newRefusedCall(start, end int) Call {
	call := newCall(start, end)
	call.Outcome = OutcomeRefused
	return call
}

// getContent returns the content of a version, whose revision has the same number.
func getContent(document DocumentIndex, version int64) *Content {
	text := GetDocumentText(testSource, document, int32(version))
	return &Content{TitleHash: HashText(text.Title), BodyHash: HashText(text.Body)}
}

func newWrite(call Call, change Change) Record {
	write := &Write{Call: call, Change: change, Revision: int32(change.Version)}
	if call.Outcome == OutcomeOK {
		write.Result, write.ResultVersion = client.ResultApplied, change.Version
		if change.Op == client.OpSetACL {
			write.ResultVersion = change.ACL.Version
		}
	}
	return Record{Write: write}
}

func newPutChange(document DocumentIndex, version int64, acl *ACL) Change {
	return Change{Op: client.OpPut, Document: document, Version: version, Content: getContent(document, version), ACL: acl}
}

// The following writes concern document 0.

func newPut(call Call, version int64, acl *ACL) Record {
	return newWrite(call, newPutChange(0, version, acl))
}

func newDelete(call Call, version int64) Record {
	return newWrite(call, Change{Op: client.OpDelete, Version: version})
}

func newSetACL(call Call, acl *ACL) Record {
	return newWrite(call, Change{Op: client.OpSetACL, ACL: acl})
}

func newACL(version int64, allow string, deny ...string) *ACL {
	return &ACL{Version: version, Allow: []string{allow}, Deny: deny}
}

func newMembership(call Call, op, group, principal string, version int64) Record {
	return newWrite(call, Change{Op: op, Group: group, Principal: principal, Version: version})
}

func setReply(record Record, result string, version int64) Record {
	record.Write.Result, record.Write.ResultVersion = result, version
	return record
}

// newProbe returns a fresh answer of g1 to a probe for document 0. Version 0 means no hit.
func newProbe(call Call, version int64, changes ...func(*Search)) Record {
	search := &Search{Call: call, User: testUser, Query: GetMarker(0, AnyRevision), Limit: 10, Probe: &Probe{Revision: AnyRevision}, Generation: "g1"}
	if version != 0 {
		search.Hits = []Hit{{Version: version, Score: 1, TitleHash: getContent(0, version).TitleHash}}
	}
	for _, change := range changes {
		change(search)
	}
	return Record{Search: search}
}

func markStale(search *Search)    { search.Stale = true }
func answerFromG2(search *Search) { search.Generation = "g2" }

func newRead(call Call, version int64, acl *ACL) Record {
	read := &Read{Call: call, Version: version, ACL: acl}
	if version != 0 {
		read.Content = getContent(0, version)
	}
	return Record{Read: read}
}

func newFeed(call Call, changes ...Change) Record {
	return Record{Feed: &Feed{Call: call, Changes: changes}}
}

func newCreate(call Call, paused bool) Record {
	return Record{Admin: &Admin{Call: call, Op: AdminCreate, Generation: "g2", Scheme: json.RawMessage(analysis.BenchmarkSchemeJSON), Paused: paused}}
}

// newAdmin returns a call that concerns g2.
func newAdmin(call Call, op AdminOp, route *Route, changes ...func(*Admin)) Record {
	admin := &Admin{Call: call, Op: op, Generation: "g2", Route: route}
	if op == AdminRollback {
		admin.FirstStart = call.Start
	}
	for _, change := range changes {
		change(admin)
	}
	return Record{Admin: admin}
}

func newFault(start, end int) Record {
	call := newCall(start, end)
	return Record{Fault: &Fault{Start: call.Start, End: call.End}}
}
