package pacer

import (
	"testing"
	"testing/synctest"
	"time"
)

// runWork offers unlimited work on a fake clock, calls observe after each piece, and returns MiB a second.
func runWork(t *testing.T, p *Pacer, duration time.Duration, observe func()) float64 {
	const pieceBytes, pieceTime = 1 << 20, time.Millisecond
	pieceCount := 0
	for start := time.Now(); time.Since(start) < duration; pieceCount++ {
		time.Sleep(pieceTime)
		p.WaitForBytes(t.Context(), pieceBytes)
		observe()
	}
	return float64(pieceCount) / duration.Seconds()
}

func TestRateFallsToTheFloorWhileServingSuffersAndRecovers(t *testing.T) {
	var throttleCount uint64
	for name, disturb := range map[string]func(*Pacer){
		"slow waits": func(p *Pacer) {
			for range 20 {
				p.RecordWait(time.Second)
			}
		},
		"CPU quota": func(*Pacer) { throttleCount++ },
	} {
		synctest.Test(t, func(t *testing.T) {
			p := New()
			p.coreCount, p.readQuota = 4, func() quotaCounters { return quotaCounters{1, throttleCount} }
			recordFastWait := func() { p.RecordWait(time.Millisecond) }
			initial := runWork(t, p, 5*time.Second, recordFastWait)
			runWork(t, p, 3*time.Second, func() { disturb(p) })
			disturbed := runWork(t, p, 3*time.Second, func() { disturb(p) })
			runWork(t, p, 10*time.Second, recordFastWait)
			if recovered := runWork(t, p, time.Second, recordFastWait); initial < 900 || disturbed < 15 || disturbed > 17 || recovered < 900 {
				t.Errorf("%s: rates = %.0f, %.0f and %.0f MiB/s, expected about 1000, 16 and 1000", name, initial, disturbed, recovered)
			}
		})
	}
}

func TestWaitsThatAreUsualWithoutWorkDoNotSlowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New()
		p.coreCount, p.readQuota = 4, func() quotaCounters { return quotaCounters{} }
		recordDistantWait := func() { p.RecordWait(40 * time.Millisecond) }
		for range 5000 {
			recordDistantWait()
		}
		if rate := runWork(t, p, 5*time.Second, recordDistantWait); rate < 900 {
			t.Errorf("rate = %.0f MiB/s, expected about 1000", rate)
		}
	})
}

func TestWorkerLimitFindsWhatTheQuotaAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowedCount = 5
		var quota quotaCounters
		p := New()
		p.coreCount, p.readQuota = 8, func() quotaCounters { return quota }
		if limit := p.GetWorkerLimit(); limit != 8 {
			t.Fatalf("limit without a quota = %d, expected 8", limit)
		}
		quota.periodCount = 1
		samplesByLimit := map[int]int{}
		runWork(t, p, time.Minute, func() {
			limit := p.GetWorkerLimit()
			if samplesByLimit[limit]++; limit > allowedCount {
				quota.throttleCount++
			}
		})
		if samplesByLimit[allowedCount] < 4*samplesByLimit[allowedCount+1] || samplesByLimit[allowedCount+1] == 0 || samplesByLimit[allowedCount+2] > 0 {
			t.Errorf("samples by limit = %v, expected mostly %d with brief probes of one more", samplesByLimit, allowedCount)
		}
	})
}
