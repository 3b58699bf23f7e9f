package workload

import (
	"math/rand/v2"
	"strings"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/tail"
)

// tailRecorder collects the profiles of a sample of the scheduled queries.
type tailRecorder struct {
	collector       *tail.Collector
	routerAddresses []string
	share           float64
}

func newTailRecorder(config Config) *tailRecorder {
	r := &tailRecorder{collector: tail.NewCollector(config.NameMachine), share: config.ProfiledQueryShare}
	for _, url := range config.RouterURLs {
		_, location, _ := strings.Cut(url, "://")
		address, _, _ := strings.Cut(location, "/")
		r.routerAddresses = append(r.routerAddresses, address)
	}
	return r
}

// drawIsProfiled does not use the seed, so that the share changes no other draw.
func (r *tailRecorder) drawIsProfiled() bool { return rand.Float64() < r.share }

func (r *tailRecorder) recordProfile(search *history.Search, profile *client.SearchProfile) {
	r.collector.AddQuery(tail.Query{
		LatencyMS: 1000 * (search.End - search.Scheduled).Seconds(), AttemptMS: 1000 * (search.End - search.Start).Seconds(),
		RouterAddress: r.routerAddresses[search.Router], Profile: profile, IsOfLargestOrg: search.Org == sharedOrg,
	})
}

// TakeTailTotals returns, for each generator, the profiled queries that have ended since the last call.
func (w *Workload) TakeTailTotals() []tail.Totals {
	return append(notifyFollowers[tail.Totals](&w.followers, "TakeTailTotals", Empty{}), w.tail.collector.TakeTotals())
}

func (s *generatorService) TakeTailTotals(_ Empty, totals *tail.Totals) error {
	*totals = s.getWorkload().tail.collector.TakeTotals()
	return nil
}
