package history

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// maxReferenceIndexes bounds the memory of the comparison: an index is many times its text.
const maxReferenceIndexes = 8

// editFreePeriod identifies one state of an organization's documents under one scheme.
type editFreePeriod struct {
	org      OrgIndex
	gapIndex int
	scheme   *analysis.Scheme
}

// getSpanStart returns the time from which the documents must not have changed for search to be
// comparable: a cursor carries the statistics of its first page.
func (s *Search) getSpanStart() Time {
	if s.FirstPage != nil {
		return s.FirstPage.Start
	}
	return s.Start
}

// findChangingPeriods returns the times at which the content of some document of org is uncertain.
func (c *checker) findChangingPeriods(org OrgIndex) intervalSet {
	bounds := c.header.Orgs[org]
	var periods []interval
	for offset := range bounds.DocumentCount {
		for _, content := range c.getDocument(DocumentIndex(bounds.FirstDocument + offset)).content {
			if content.sent != never && content.sent <= content.settled {
				periods = append(periods, interval{content.sent, content.settled})
			}
		}
	}
	return mergeIntervals(periods)
}

// compareWithReference compares those searches during which no document changed.
func (c *checker) compareWithReference(searches []*Search, total tally) error {
	c.checkTableAgreement(searches, total)
	changingPeriods := map[OrgIndex]intervalSet{}
	groups, firstStart := map[editFreePeriod][]*Search{}, never
	for _, search := range searches {
		firstStart = min(firstStart, search.Start)
		if _, found := changingPeriods[search.Org]; !found {
			changingPeriods[search.Org] = c.findChangingPeriods(search.Org)
		}
		gapIndex, isEditFree := changingPeriods[search.Org].findGap(search.getSpanStart(), search.End)
		scheme := c.timeline.findScheme(search.Generation, search.End)
		if isEditFree && scheme != nil && scheme == c.timeline.findScheme(search.Generation, search.Start) {
			key := editFreePeriod{search.Org, gapIndex, scheme}
			groups[key] = append(groups[key], search)
		}
	}
	var mutex sync.Mutex
	var workers errgroup.Group
	offsets := &knownOffsets{excluded: map[offsetKey]reference.OffsetSet{}}
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxReferenceIndexes))
	for period, group := range groups {
		workers.Go(func() error {
			source, err := c.getSource()
			if err != nil {
				return err
			}
			counts := c.compareGroup(source, period, group, firstStart, offsets)
			mutex.Lock()
			defer mutex.Unlock()
			total.mergeTally(counts)
			return nil
		})
	}
	return workers.Wait()
}

func (c *checker) compareGroup(source corpus.Source, period editFreePeriod, searches []*Search, firstStart Time, offsets *knownOffsets) tally {
	bounds := c.header.Orgs[period.org]
	var documents []reference.Document
	indexes, attributes := map[string]DocumentIndex{}, map[string]Attributes{}
	for offset := range bounds.DocumentCount {
		index := DocumentIndex(bounds.FirstDocument + offset)
		if content := c.getDocument(index).content.getFloor(searches[0].Start); content.rank.hasValue() {
			text := GetDocumentText(source, index, content.value.revision)
			documents = append(documents, reference.Document{ID: text.ID, Title: text.Title, Body: text.Body})
			indexes[text.ID], attributes[text.ID] = index, content.value.Attributes
		}
	}
	referenceIndex := reference.NewIndex(period.scheme.ResolveOrg(bounds.Name), documents)
	counts := newTally()
	c.checkTableEstimates(referenceIndex, searches, firstStart, counts)
	c.checkOffsets(referenceIndex, period, searches, offsets, counts)
	for _, search := range searches {
		user := c.resolveAccess(search.Org, search.User, search.getSpanStart(), search.End)
		matches := slices.DeleteFunc(referenceIndex.WithStatistics(search.Statistics).Search(search.Query, search.MatchAny), func(match reference.Hit) bool {
			return !search.Filter.matchAttributes(attributes[match.ID])
		})
		s := c.newSearchSubject(search, counts)
		if search.CountsTotal {
			c.checkCounts(s, search, user, matches, indexes)
		}
		expected := slices.DeleteFunc(matches, func(match reference.Hit) bool { return !c.isExpected(search, user, indexes[match.ID]) })
		compareHits := reference.CompareHits
		if search.Sort != nil {
			compareHits = reference.CompareSortedHits
			slices.SortFunc(expected, func(a, b reference.Hit) int {
				return search.Sort.compareDocuments(sortedDocument{a.ID, attributes[a.ID]}, sortedDocument{b.ID, attributes[b.ID]})
			})
		}
		var actual []reference.Hit
		for _, hit := range search.Hits {
			id := ""
			if c.hasDocument(search.Org, hit.Document) {
				id = source.GetID(int(hit.Document))
			}
			actual = append(actual, reference.Hit{ID: id, Score: hit.Score})
		}
		err := compareHits(expected, actual, search.Limit)
		s.checkRule(RuleOneGeneration, err == nil, func() string {
			return fmt.Sprintf("the answer differs from the reference (match_any=%t, cursor=%t, sort=%+v): %v", search.MatchAny, search.FirstPage != nil, search.Sort, err)
		})
	}
	return counts
}

// isExpected reports whether a document that matches the query and its filter belongs in its ranking.
// While permissions change, either answer is right, so the answer decides; RuleNoLeak covers it.
func (c *checker) isExpected(search *Search, user *access, index DocumentIndex) bool {
	if search.FirstPage != nil && slices.Contains(search.FirstPage.Documents, index) {
		return false
	}
	return user.mustRead(c.getDocument(index)) || slices.ContainsFunc(search.Hits, func(hit Hit) bool { return hit.Document == index })
}
