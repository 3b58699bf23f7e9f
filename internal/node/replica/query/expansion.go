package query

import (
	"cmp"
	"time"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/typo"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/listing"
)

// getRecencyTime returns the end of the current day in UTC, so that scores last for a day.
func getRecencyTime(now time.Time) int64 {
	const secondsPerDay = 24 * 60 * 60
	return (now.Unix()/secondsPerDay + 1) * secondsPerDay
}

func (v *view) getEnvironment() parser.Environment {
	environment := parser.Environment{Synonyms: v.Catalog.Synonyms, Attributes: v.Catalog, RecencyTime: v.recencyTime}
	if v.attributes != nil {
		environment.Attributes = v.attributes
	}
	return environment
}

// setRecencySource lets lookup read the attribute by which query ranks recent documents, if there is one.
func (v *view) setRecencySource(lookup *search.Lookup, query *parser.Query) {
	if name := query.GetRecencyAttribute(); name != "" {
		source := v.Catalog.NewAttributeReader(name)
		lookup.GetTime = func(ordinal search.Ordinal) float64 {
			return attribute.GetUnixTime(source.GetValue(catalog.Ordinal(ordinal)))
		}
	}
}

// newCandidateCounter counts the current texts that subject may read. The request's filter has no effect on corrections.
func (w *worker) newCandidateCounter(v *view, lookup *search.Lookup, subject *catalog.Subject) typo.CountFunc {
	matcher := v.Catalog.NewMatcher(subject, nil)
	listing.SetSections(lookup, v.Catalog, matcher, nil)
	options := search.Options{Grants: matcher, Accept: func(ordinal search.Ordinal, textTimestamp uint64) bool {
		return matcher.Accept(catalog.Ordinal(ordinal), keyspace.Timestamp(textTimestamp))
	}}
	return func(words []*pb.Correction, editCount int) ([]*pb.Correction, error) {
		counted, err := lookup.CountCandidates(w.ctx, options, words, editCount)
		if err == nil && len(w.query.Fields) > 0 {
			err = w.addFieldCounts(v, lookup, matcher, options, counted)
		}
		return counted, err
	}
}

// correctTypos replaces w.query by its correction in an organization that has only the partition of v.
func (w *worker) correctTypos(v *view) error {
	lookup, err := w.startLookup(v)
	if err != nil || len(w.query.ListCorrectableWords()) == 0 {
		return err
	}
	corrections, err := typo.FindCorrections(w.query.ListCorrectableWords(), w.newCandidateCounter(v, lookup, v.Catalog.ResolveUser(w.request.User)))
	w.query = w.query.ApplyCorrections(w.request, corrections)
	return err
}

// listCorrections returns pb.PartitionStatistics.Corrections. request may be nil, and homePrincipals is nil outside the home partition.
func (w *worker) listCorrections(v *view, request *pb.CandidateRequest, homePrincipals *pb.Principals) (rare []*pb.Correction, _ error) {
	if request == nil && (homePrincipals == nil || !w.request.CorrectsTypos) {
		return nil, nil
	}
	lookup, err := w.startLookup(v)
	if err != nil {
		return nil, err
	}
	count := w.newCandidateCounter(v, lookup, v.Catalog.NewSubject(cmp.Or(request.GetPrincipals(), homePrincipals)))
	if request != nil {
		return count(request.Words, int(request.EditCount))
	}
	words, err := count(w.query.ListCorrectableWords(), 0)
	for i := 0; i < len(words) && err == nil; i++ {
		if words[i].DocumentCount < typo.CommonDocumentCount {
			rare = append(rare, words[i])
		}
	}
	return rare, err
}
