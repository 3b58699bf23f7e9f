package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPagingDividesEachPhaseByItsOwnSearches(t *testing.T) {
	paging, previous := &Paging{TextFileBytes: 300e6}, counters{}
	for _, sample := range []struct {
		phaseName string
		elapsed   time.Duration
		totals    counters
	}{
		{"build", 0, counters{pagingSeconds: 1, pagingQueries: 10, pagingReads: 100, pagingReadBytes: 100e6, pagingWorkerReadBytes: 50e6}},
		{"build", time.Second, counters{pagingSeconds: 2, pagingQueries: 20, pagingReads: 600, pagingReadBytes: 200e6, pagingWorkerReadBytes: 110e6}},
		{"serve", 0, counters{pagingSeconds: 3, pagingQueries: 30, pagingReads: 700, pagingReadBytes: 201e6, pagingMisses: 80, pagingKills: 1}},
		{"serve", switchDuration, counters{pagingSeconds: 4, pagingQueries: 30, pagingReads: 705, pagingReadBytes: 201e6, pagingKills: 1}},
	} {
		paging.addSample(namePagingPhase(sample.phaseName, sample.elapsed), previous, sample.totals, 5e6)
		previous = sample.totals
	}
	text := paging.formatTables(3)
	for _, expected := range []string{
		"build\t2.0\t300.0\t100.0\t30.0\t-\t-\t5\n", "serve, first 5s\t1.0\t100.0\t1.0\t10.0\t8.0\t-\t5\n", "serve\t1.0\t5.0\t0.0\t-\t-\t-\t5\n",
		"of 100 MB: 1.10 by the workers, 2.00 with", "lack of memory: 1\n",
	} {
		require.Contains(t, text, expected)
	}
}
