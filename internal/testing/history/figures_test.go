package history

import (
	"maps"
	"testing"
	"time"
)

func TestFiguresCountFromTheScheduledTimeInEachWindow(t *testing.T) {
	records := listRecords(Record{Phase: &Phase{Name: "first"}}, Record{Phase: &Phase{Start: 21 * time.Second, Name: "second"}})
	// 100 queries a second for 25 s. Of those in the largest organization, 6 were sent late in second 12.
	for i := range 2500 {
		scheduled := time.Second + time.Duration(i)*10*time.Millisecond
		search := &Search{Call: Call{Scheduled: scheduled, Start: scheduled, Outcome: OutcomeOK}, Org: OrgIndex(i % 2), Generation: "g1"}
		if i >= 1100 && i < 1112 && search.Org == 0 {
			search.Start += 200 * time.Millisecond
		}
		search.End = search.Start + time.Millisecond
		switch i {
		case 1:
			search.Stale = true
		case 2:
			search.Outcome, search.Error = OutcomeRefused, `partition 12 of "acme" is busy`
		case 3:
			search.RetryCount = 1
		case 2001:
			search.Outcome, search.Error = OutcomeUnknown, `partition 7 of "apex" is busy`
		case 2003:
			search.Outcome = OutcomeDropped
		}
		records = append(records, Record{Search: search})
	}
	report := checkRecords(t, records)
	f := report.Figures
	if len(f.Windows) != 3 || f.Windows[2].Queries.Count != 999 {
		t.Errorf("expected 3 windows, the last with 999 sent queries, got %+v", f.Windows)
	}
	if f.LargestOrgQueries.P99 != time.Millisecond || f.WorstWindowP99 != time.Millisecond || f.WorstLargestOrgWindowP99 != 201*time.Millisecond {
		t.Errorf("expected p99 of 1 ms except for 201 ms in the largest organization's worst window, got %+v", f)
	}
	if f.RequestCount != 2500 || f.StaleCount != 1 || f.RefusedCount != 1 || f.FailedCount != 2 || f.GetDegradedShare() != 5.0/2500 {
		t.Errorf("expected 2500 requests with 1 stale, 1 refused, 2 failed and 1 retried, got %+v", f)
	}
	if f.LargestOrgRequestCount != 1250 || f.GetLargestOrgDegradedShare() != 1.0/1250 {
		t.Errorf("expected 1 degraded request among the largest organization's 1250, got %+v", f)
	}
	expectedCauses := map[string]int64{"query: stale": 1, "query: retried": 1, "query: never sent": 1, "query: partition N of N is busy": 2}
	if !maps.Equal(f.CauseCounts, expectedCauses) {
		t.Errorf("expected the causes %v, got %v", expectedCauses, f.CauseCounts)
	}
	if len(report.Phases) != 2 || report.Phases[0].RequestCount != 2000 || report.Phases[1].FailedCount != 2 {
		t.Errorf("expected 2000 requests in the first phase and 2 failures in the second, got %+v", report.Phases)
	}
}
