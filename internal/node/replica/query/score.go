package query

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// A call's share of the page is binomial. It returns the texts of its mean share plus earlyTextDeviations standard deviations.
	earlyTextDeviations = 1.5
	// With a pb.PageSample, at most about maxTextMissChance of the pages lack a text.
	maxTextMissChance = 0.005
	// maxEarlyTextBytes bounds one text that may not be on the page.
	maxEarlyTextBytes = 16 << 10
)

// scorePartitions sets answers, which is parallel to c.views.
func (c *call) scorePartitions(request *pb.ScoreRequest, answers []*pb.SearchResponse) error {
	threshold := pageThreshold{limit: int(c.request.Limit), minScore: request.GetMinScore()}
	var scoredCount atomic.Int64
	return c.runTasks(func(w *worker, i int) (err error) {
		v, limits := &c.views[i], rankLimits{threshold.getMinScore(), c.reads[i].MaxWriteTimestamp, c.reads[i].MinRejectionTimestamp, int(request.MaxAttributeBytes), int(c.reads[i].MaxHitCount)}
		var answer *pb.SearchResponse
		if request.Principals == nil || request.IsGuess && v.isHome(c.request.Org) {
			answer, err = w.scoreHome(i, request, limits)
		} else if answer, err = w.scorePartition(v, request.Principals, limits); err == nil && c.reads[i].MinTimestamp == 0 && v.isHome(c.request.Org) {
			var current *pb.Principals
			current, err = w.resolvePrincipals(v.Catalog, c.request.User)
			answer.MembershipTimestamp = new(current.GetMembershipTimestamp())
		}
		// The answer of a home partition that has declined the guess has no range.
		if err == nil && len(request.Words) > 0 && answer.Range != nil {
			candidates := &pb.CandidateRequest{Principals: cmp.Or(answer.Principals, request.Principals), Words: request.Words, EditCount: 1}
			answer.Corrections, err = w.listCorrections(v, candidates, nil)
			err = v.reportIndexError(c.request.Org, err)
		}
		if err != nil {
			return err
		}
		// The hits of two partitions can be in one group, and would then not fill the page.
		if answers[i] = answer; request.MinScore != nil && c.request.GroupBy == "" {
			threshold.addAnswer(answer)
		}
		if request.PagePartitionCount == 0 && request.Sample == nil || scoredCount.Add(1) < int64(len(answers)) {
			return nil
		}
		return w.addEarlyTexts(request, answers)
	})
}

func (w *worker) scorePartition(v *view, principals *pb.Principals, limits rankLimits) (*pb.SearchResponse, error) {
	answer := &pb.SearchResponse{}
	err := w.rankDocuments(v, func() *catalog.Subject { return v.Catalog.NewSubject(principals) }, limits, answer)
	answer.GenerationUuid, answer.HistoryId, answer.Timestamp = v.generation.GetSettings().Uuid, v.HistoryID, uint64(v.Clock)
	if answer.ConfirmedTimestamp = uint64(v.Clock); w.tracksWrites {
		answer.ConfirmedTimestamp = uint64(v.confirmedTimestamp)
	}
	return answer, v.reportIndexError(w.request.Org, err)
}

// addEarlyTexts sets the texts of the hits that are probably on the page.
// The router then needs no further round. It fetches any text that is missing.
func (w *worker) addEarlyTexts(request *pb.ScoreRequest, answers []*pb.SearchResponse) error {
	var hits []*pb.Hit
	for _, answer := range answers {
		hits = append(hits, answer.Hits...)
	}
	slices.SortFunc(hits, document.CompareHits)
	if request.Sample != nil {
		hits = w.selectProbableHits(hits, request.Sample)
	} else {
		pageShare := min(1, float64(len(answers))/float64(request.PagePartitionCount))
		meanCount := float64(w.request.Limit) * pageShare
		hits = hits[:min(len(hits), int(math.Ceil(meanCount+earlyTextDeviations*math.Sqrt(meanCount*(1-pageShare)))))]
	}
	for i := 0; i < len(answers) && len(hits) > 0; i++ {
		err := w.addTextsUpTo(&w.views[i], answers[i].Hits, hits[len(hits)-1])
		if apierror.HasCode(err, apierror.TooLarge) || apierror.HasCode(err, apierror.Overloaded) {
			break // The page may not have the large texts.
		} else if err != nil {
			return err
		}
	}
	return nil
}

// selectProbableHits returns the first of the call's sorted hits that may be on the page, by their ranks among themselves and sample.
func (c *call) selectProbableHits(hits []*pb.Hit, sample *pb.PageSample) []*pb.Hit {
	keyShare := 0.0
	for i := range c.views {
		keyShare += c.views[i].Keys.MeasureKeyShare(keyspace.HashName(c.request.Org))
	}
	unlikelyRank, betterCount := document.FindUnlikelyRank(int(c.request.Limit), sample.KeyShare+keyShare, maxTextMissChance*keyShare), 0
	for i, hit := range hits {
		for betterCount < len(sample.Hits) && document.CompareHits(sample.Hits[betterCount], hit) < 0 {
			betterCount++
		}
		if i+1+betterCount >= unlikelyRank {
			return hits[:i]
		}
	}
	return hits
}

// addTextsUpTo sets the texts of the hits of v that do not follow lastHit, and that have their attributes.
func (w *worker) addTextsUpTo(v *view, hits []*pb.Hit, lastHit *pb.Hit) error {
	var references []*pb.TextReference
	for _, hit := range hits {
		if document.CompareHits(hit, lastHit) > 0 || hit.Reference.AttributesTimestamp != 0 {
			break
		}
		references = append(references, hit.Reference)
	}
	if len(references) == 0 {
		return nil
	}
	if err := w.acquireSlot(v.generation, v.getEnvironment()); err != nil {
		return err
	}
	texts, err := w.readTexts(v.Documents.GetOrg(w.request.Org), references)
	for i := 0; i < len(texts) && err == nil; i++ {
		if texts[i].SizeVT() <= maxEarlyTextBytes {
			hits[i].Text = texts[i]
		}
	}
	return err
}
