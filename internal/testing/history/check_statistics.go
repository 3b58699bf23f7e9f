package history

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// A table is estimated from a sample of earlier documents, so only its frequent terms, and only their median, have a bounded error.
const (
	minCheckedTermShare = 0.1
	minCheckedTermCount = 5
	maxTableError       = 1.5
	// For loadDriftTime after the first search, a table may still count only half of the documents that were loaded before it.
	loadDriftTime = 30 * time.Second
)

// Only tests give tables to organizations below minCheckedTableDocuments, whose samples are too small for those bounds.
var minCheckedTableDocuments uint64 = 5000

// tableEntry names the totals of a table, or with a term that term's frequencies.
type tableEntry struct {
	org           OrgIndex
	tableID, term string
}

// checkTableAgreement requires that all replicas and routers report the same values for one table.
func (c *checker) checkTableAgreement(searches []*Search, counts tally) {
	firstValues := map[tableEntry][3]float64{}
	for _, search := range searches {
		table := search.Statistics
		if table == nil || table.TableID == "" {
			continue
		}
		values := map[string][3]float64{"": {float64(table.DocumentCount), table.AverageTitleLength, table.AverageChunkLength}}
		for _, term := range table.Terms {
			values[term.Term] = [3]float64{float64(term.DocumentCount)}
		}
		for term, actual := range values {
			entry := tableEntry{search.Org, table.TableID, term}
			expected, isKnown := firstValues[entry]
			if !isKnown {
				firstValues[entry] = actual
			} else if actual != expected {
				c.newSearchSubject(search, counts).checkRule(RuleOneGeneration, false, func() string {
					return fmt.Sprintf("table %s has the counts %v for term %q, and had %v in another answer", table.TableID, actual, term, expected)
				})
			}
		}
	}
}

// checkTableEstimates requires that the tables of searches are near the counts of index. firstStart is that of the history's first compared search.
func (c *checker) checkTableEstimates(index *reference.Index, searches []*Search, firstStart Time, counts tally) {
	termErrors := map[string]float64{}
	var last *Search
	var totalError float64
	for _, search := range searches {
		if table := search.Statistics; table != nil && table.TableID != "" && max(table.DocumentCount, uint64(index.GetDocumentCount())) >= minCheckedTableDocuments {
			measured := index.MeasureTableErrors(table, minCheckedTermShare)
			if maps.Copy(termErrors, measured.TermShares); search.getSpanStart()-firstStart < loadDriftTime {
				measured.DocumentCount /= 2
			}
			last, totalError = search, max(totalError, measured.DocumentCount, measured.TitleLength, measured.ChunkLength)
		}
	}
	medianError := 1.0
	if sorted := slices.Sorted(maps.Values(termErrors)); len(sorted) >= minCheckedTermCount {
		medianError = sorted[len(sorted)/2]
	}
	if max(totalError, medianError) > maxTableError {
		c.newSearchSubject(last, counts).checkRule(RuleOneGeneration, false, func() string {
			return fmt.Sprintf("table %s is wrong by a factor of %.2f in its %d documents or a mean length, and of %.2f in the median of %d frequent terms, expected at most %.2f",
				last.Statistics.TableID, totalError, last.Statistics.DocumentCount, medianError, len(termErrors), maxTableError)
		})
	}
}

// offsetKey names a term, or with "" the totals, in one generation.
type offsetKey struct {
	org    OrgIndex
	scheme *analysis.Scheme
	term   string
}

// knownOffsets has the secret offsets that some answer contradicts.
type knownOffsets struct {
	mutex    sync.Mutex
	excluded map[offsetKey]reference.OffsetSet
}

// checkOffsets requires that counted statistics are those of index with noise, and that one offset explains all answers for a term.
func (c *checker) checkOffsets(index *reference.Index, period editFreePeriod, searches []*Search, known *knownOffsets, counts tally) {
	for _, search := range searches {
		if search.Statistics == nil || search.Statistics.TableID != "" {
			continue
		}
		for term, offsets := range index.FindOffsets(search.Statistics) {
			key := offsetKey{period.org, period.scheme, term}
			known.mutex.Lock()
			isExplained := offsets&^known.excluded[key] != 0
			if isExplained {
				known.excluded[key] |= ^offsets
			}
			known.mutex.Unlock()
			if !isExplained {
				c.newSearchSubject(search, counts).checkRule(RuleOneGeneration, false, func() string {
					return fmt.Sprintf("no offset of term %q explains both the other answers and the statistics %+v of %d documents", term, search.Statistics, index.GetDocumentCount())
				})
			}
		}
	}
}
