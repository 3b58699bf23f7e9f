package backup

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	ageGauge      = prometheus.NewDesc("genswitch_backup_age_seconds", "Time since the start of a schedule's latest backup, or of the controller if it knows none.", []string{"url"}, nil)
	intervalGauge = prometheus.NewDesc("genswitch_backup_interval_seconds", "Interval of a backup schedule.", []string{"url"}, nil)
	failedGauge   = prometheus.NewDesc("genswitch_backup_failed", "1 if the last run of a step has failed: backup, base, erase, prune or verify.", []string{"url", "step"}, nil)
	lagGauge      = prometheus.NewDesc("genswitch_standby_lag_seconds", "Time since the start of the last backup that a standby has received.", []string{"restore"}, nil)
	restoreGauge  = prometheus.NewDesc("genswitch_restore_failed", "1 if a restore cannot load its next backup from its repository.", []string{"restore"}, nil)
)

// Collector reports backups and restores. GetCoordinator returns nil unless the node leads the control group.
type Collector struct{ GetCoordinator func() *Coordinator }

// Describe implements prometheus.Collector.
func (*Collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{ageGauge, intervalGauge, failedGauge, lagGauge, restoreGauge} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (collector *Collector) Collect(metrics chan<- prometheus.Metric) {
	c := collector.GetCoordinator()
	if c == nil {
		return
	}
	emitGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	current := c.Restores.Watcher.GetMap().Encoded
	for _, schedule := range listActiveSchedules(current) {
		startTime := c.startTime
		if last := c.getWriterState(schedule.Url).lastBackup.Load(); last != nil {
			startTime = time.Unix(0, last.StartTime)
		}
		emitGauge(ageGauge, time.Since(startTime).Seconds(), schedule.Url)
		emitGauge(intervalGauge, float64(schedule.IntervalSeconds), schedule.Url)
	}
	for url, state := range c.writers.Range {
		for step, failure := range state.(*writerState).listFailures(current, url.(string)) {
			emitGauge(failedGauge, float64(min(len(failure), 1)), url.(string), step)
		}
	}
	for _, running := range current.Configuration.Restores {
		if running.Source != nil {
			emitGauge(restoreGauge, float64(min(len(running.Source.Failure), 1)), running.Id)
		}
		if running.Source.GetFollows() && running.LastBackup != nil {
			emitGauge(lagGauge, time.Since(time.Unix(0, running.LastBackup.StartTime)).Seconds(), running.Id)
		}
	}
}
