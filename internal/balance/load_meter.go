package balance

import (
	"maps"
	"math"
	"time"
)

const (
	// These are the time constants of a LoadMeter. They exceed the usual age of a report, so that the routers' choice does not oscillate.
	loadTimeConstant, orgLoadTimeConstant = 500 * time.Millisecond, time.Second
	// A LoadMeter forgets an organization that holds under minOrgLoad slots.
	minOrgLoad = 0.001
)

// DecayingValue is a number that approaches a limit exponentially. It is not safe for concurrent use.
type DecayingValue struct {
	value      float64
	updateTime time.Time
}

// GetValue returns the value at now, if it has approached limit since the last SetValue.
func (v DecayingValue) GetValue(limit float64, timeConstant time.Duration, now time.Time) float64 {
	if v.value == limit {
		return limit
	}
	return limit + (v.value-limit)*math.Exp(-float64(max(now.Sub(v.updateTime), 0))/float64(timeConstant))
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
func (m *LoadMeter) CountSearches(delta int, now time.Time) {
	m.load.SetValue(m.GetLoad(now), now)
	m.searchCount += delta
}

// GetLoad returns the recent mean number of searches that run or wait.
func (m *LoadMeter) GetLoad(now time.Time) float64 {
	return m.load.GetValue(float64(m.searchCount), loadTimeConstant, now)
}

// RecordRunTime records that a search of org has run for runTime.
func (m *LoadMeter) RecordRunTime(org string, runTime time.Duration, now time.Time) {
	if m.orgLoads == nil {
		m.orgLoads = map[string]*DecayingValue{}
	}
	if now.Sub(m.pruneTime) > orgLoadTimeConstant {
		m.pruneTime = now
		maps.DeleteFunc(m.orgLoads, func(_ string, load *DecayingValue) bool {
			return load.GetValue(0, orgLoadTimeConstant, now) < minOrgLoad
		})
	}
	load := m.orgLoads[org]
	if load == nil {
		load = &DecayingValue{}
		m.orgLoads[org] = load
	}
	load.SetValue(load.GetValue(0, orgLoadTimeConstant, now)+float64(runTime)/float64(orgLoadTimeConstant), now)
}

// GetOrgLoad returns the recent mean number of running searches of org.
func (m *LoadMeter) GetOrgLoad(org string, now time.Time) float64 {
	if load := m.orgLoads[org]; load != nil {
		return load.GetValue(0, orgLoadTimeConstant, now)
	}
	return 0
}
