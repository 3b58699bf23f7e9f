package history

import "time"

// Share is the verdict on one generator's history, with the measurements behind its figures. It
// can be sent with package gob.
type Share struct {
	Rules        []RuleReport
	Coverage     Coverage
	Measurements sampleSet
}

// ShiftTimes adds offset to the time of each measurement, to move it to another generator's clock.
func (s *Share) ShiftTimes(offset time.Duration) {
	for i := range s.Measurements.Samples {
		s.Measurements.Samples[i].Time += offset
	}
}

// MergeShares returns the report on the histories of generators with disjoint organizations. The
// first share has the phases, and the times of all must be on its clock. It consumes shares.
func MergeShares(shares []*Share) *Report {
	report, measurements := &Report{Rules: shares[0].Rules, Coverage: shares[0].Coverage}, shares[0].Measurements
	for _, share := range shares[1:] {
		measurements.Samples = append(measurements.Samples, share.Measurements.Samples...)
		report.Coverage.ReadBackCount += share.Coverage.ReadBackCount
		other := Report{Rules: share.Rules}
		for i := range report.Rules {
			total := &report.Rules[i]
			rule := other.GetRule(total.Rule)
			total.CheckCount += rule.CheckCount
			total.ViolationCount += rule.ViolationCount
			total.Examples = append(total.Examples, rule.Examples[:min(len(rule.Examples), maxExamples-len(total.Examples))]...)
		}
	}
	report.Figures, report.Phases = measurements.computeFigures()
	report.Seconds = summarizeSeconds(measurements.Samples)
	report.samples = measurements.Samples
	return report
}

// SummarizePeriod returns the figures of the requests that were scheduled in [from, to). A decoded report has none.
func (r *Report) SummarizePeriod(from, to Time) Figures {
	return summarizeSamples(selectSamples(r.samples, from, to))
}
