package compare

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestReportSummarizesChanges(t *testing.T) {
	newResult := func(org, query, before, after string, milliseconds time.Duration) Result {
		return Result{Query: api.ComparedQuery{Org: org, Query: query},
			Baseline: Answer{IDs: strings.Fields(before), Latency: time.Millisecond}, Candidate: Answer{IDs: strings.Fields(after), Latency: milliseconds * time.Millisecond}}
	}
	report := BuildReport("g1", "g2", []Result{
		newResult("a", "reordered", "1 2", "2 1", 1),
		newResult("a", "always empty", "", "", 2),
		newResult("b", "half", "1 2", "1 2 3 4", 3),
		newResult("b", "half", "1 2", "1 2 3 4", 4),
		newResult("b", "gained", "", "1", 5),
		newResult("c", "lost", "1", "", 6),
		{IsSkipped: true},
	})
	var queries []string
	for _, change := range report.ChangedQueries {
		queries = append(queries, fmt.Sprint(change.Query, "=", change.Overlap))
	}
	if actual := strings.Join(queries, " "); actual != "lost=0 gained=0 half=0.5" {
		t.Errorf("changed queries are %s", actual)
	}
	report.ChangedQueries = nil
	expected := &api.Comparison{
		Baseline:   api.GenerationSummary{Generation: "g1", EmptyCount: 2, P50Milliseconds: 1, P99Milliseconds: 1},
		Candidate:  api.GenerationSummary{Generation: "g2", EmptyCount: 2, P50Milliseconds: 3, P99Milliseconds: 6},
		QueryCount: 6, SkippedCount: 1, OverlapAt10: new(0.4), TopHitChangedCount: 1, NewlyEmptyCount: 1, NoLongerEmptyCount: 1,
		ChangedOrgs: []api.OrgChange{{Org: "b", QueryCount: 3, Overlap: 1.0 / 3}, {Org: "c", QueryCount: 1, NewlyEmptyCount: 1}},
	}
	if !reflect.DeepEqual(report, expected) {
		t.Errorf("report is %+v, expected %+v", report, expected)
	}
	if empty := BuildReport("g1", "g2", nil); empty.OverlapAt10 != nil {
		t.Errorf("no results have the overlap %v", *empty.OverlapAt10)
	}
}

func TestOtherHitOfSameGroupIsNoChange(t *testing.T) {
	report := BuildReport("g1", "g2", []Result{{
		Baseline:  Answer{IDs: []string{"ticket", "other"}, Groups: []uint64{7, 0}},
		Candidate: Answer{IDs: []string{"note", "third"}, Groups: []uint64{7, 0}},
	}})
	if *report.OverlapAt10 != 0.5 || report.TopHitChangedCount != 0 {
		t.Errorf("the overlap is %v with %d changed top hits, expected 0.5 and 0", *report.OverlapAt10, report.TopHitChangedCount)
	}
}

func TestSampleIsBoundedAndExpires(t *testing.T) {
	sample, now := NewSample(), time.Unix(1e9, 0)
	offerQuery := func(text string, now time.Time) {
		sample.OfferQuery(&pb.SearchRequest{Query: text}, fmt.Appendf(nil, `{"query": %q}`, text), now)
	}
	offerQuery(strings.Repeat("x", maxSampledBytes+1), now)
	if queries := sample.ListQueries(now); len(queries) != 0 {
		t.Fatalf("the sample holds %d queries, expected none", len(queries))
	}
	for i := range 3 * sampleCapacity {
		offerQuery(fmt.Sprint(i), now)
	}
	offerQuery("later", now.Add(time.Minute))
	if queries := sample.ListQueries(now.Add(time.Minute)); len(queries) != sampleCapacity || queries[0].Query != "later" || queries[1].Query != fmt.Sprint(sampleCapacity-1) {
		t.Errorf("the sample holds %d queries, starting with %v", len(queries), queries[:2])
	}
	if queries := sample.ListQueries(now.Add(sampleRetention + time.Second)); len(queries) != 1 {
		t.Errorf("%d queries are left after the retention, expected 1", len(queries))
	}
}

func BenchmarkOfferQuery(b *testing.B) {
	sample, request, body := NewSample(), &pb.SearchRequest{Query: "vpn"}, []byte(`{"query": "vpn"}`)
	for b.Loop() {
		sample.OfferQuery(request, body, time.Now())
	}
}
