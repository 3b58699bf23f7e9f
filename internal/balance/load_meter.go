package balance

import (
	"maps"
	"math"
	"time"
)

const (
	// loadTimeConstant is far above the usual age of a report, so that the routers' choice does not oscillate.
	loadTimeConstant = time.Second
	// searchCountWeight is the load of each search that runs or waits at the time of a report. A queue builds up faster than
	// reports travel, so more weight, or a mean of its length, makes the routers move together (journal/load-spreading.md).
	searchCountWeight = 1.0 / 16
	// A LoadMeter forgets an organization that holds under minOrgLoad slots.
	minOrgLoad = 0.001
)

// DecayingValue is a number that approaches 0 exponentially. It is not safe for concurrent use.
type DecayingValue struct {
	value      float64
	updateTime time.Time
}

// GetValue returns the value at now.
func (v DecayingValue) GetValue(timeConstant time.Duration, now time.Time) float64 {
	if v.value == 0 {
		return 0
	}
	return v.value * math.Exp(-float64(max(now.Sub(v.updateTime), 0))/float64(timeConstant))
}

// SetValue sets the value at now.
func (v *DecayingValue) SetValue(value float64, now time.Time) { v.value, v.updateTime = value, now }

// LoadMeter averages the searches of one node over time. It counts wall time, so a machine that loses its cores to the host
// has more load for the same searches. It is not safe for concurrent use.
type LoadMeter struct {
	searchCount int
	load        DecayingValue
	orgLoads    map[string]*DecayingValue
	// pruneTime is when idle organizations were last removed from orgLoads.
	pruneTime time.Time
}

// CountSearches adds delta to the number of searches that run or wait.
func (m *LoadMeter) CountSearches(delta int) { m.searchCount += delta }

// GetLoad returns the recent mean number of running searches, plus a small part of those that run or wait now.
func (m *LoadMeter) GetLoad(now time.Time) float64 {
	return m.load.GetValue(loadTimeConstant, now) + searchCountWeight*float64(m.searchCount)
}

// RecordRunTime records that a search of org has run for runTime.
func (m *LoadMeter) RecordRunTime(org string, runTime time.Duration, now time.Time) {
	if m.orgLoads == nil {
		m.orgLoads = map[string]*DecayingValue{}
	}
	if now.Sub(m.pruneTime) > loadTimeConstant {
		m.pruneTime = now
		maps.DeleteFunc(m.orgLoads, func(_ string, load *DecayingValue) bool {
			return load.GetValue(loadTimeConstant, now) < minOrgLoad
		})
	}
	load := m.orgLoads[org]
	if load == nil {
		load = &DecayingValue{}
		m.orgLoads[org] = load
	}
	for _, mean := range [...]*DecayingValue{load, &m.load} {
		mean.SetValue(mean.GetValue(loadTimeConstant, now)+float64(runTime)/float64(loadTimeConstant), now)
	}
}

// GetOrgLoad returns the recent mean number of running searches of org.
func (m *LoadMeter) GetOrgLoad(org string, now time.Time) float64 {
	if load := m.orgLoads[org]; load != nil {
		return load.GetValue(loadTimeConstant, now)
	}
	return 0
}
