package workload

import (
	"strings"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
)

// tailRecorder collects the profiles of the scheduled queries.
type tailRecorder struct {
	collector       *tail.Collector
	routerAddresses []string
}

// newTailRecorder returns nil without config.ExplainsTail.
func newTailRecorder(config Config) *tailRecorder {
	if !config.ExplainsTail {
		return nil
	}
	r := &tailRecorder{collector: tail.NewCollector(config.NameMachine)}
	for _, url := range config.RouterURLs {
		_, location, _ := strings.Cut(url, "://")
		address, _, _ := strings.Cut(location, "/")
		r.routerAddresses = append(r.routerAddresses, address)
	}
	return r
}

func (r *tailRecorder) recordProfile(call *history.Call, profile *client.SearchProfile) {
	r.collector.AddQuery(tail.Query{
		LatencyMS: 1000 * (call.End - call.Scheduled).Seconds(), AttemptMS: 1000 * (call.End - call.Start).Seconds(),
		RouterAddress: r.routerAddresses[call.Router], Profile: profile,
	})
}

// ExplainTail describes the slowest scheduled queries of all generators so far. It returns nil without Config.ExplainsTail.
func (w *Workload) ExplainTail() *tail.Report {
	if w.tail == nil {
		return nil
	}
	return tail.BuildReport(append(notifyFollowers[tail.Totals](&w.followers, "GetTailTotals", Empty{}), w.tail.collector.GetTotals())...)
}

func (s *generatorService) GetTailTotals(_ Empty, totals *tail.Totals) error {
	*totals = s.getWorkload().tail.collector.GetTotals()
	return nil
}
