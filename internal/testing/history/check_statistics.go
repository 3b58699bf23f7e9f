package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/testing/reference"
)

// A table is estimated from a sample of earlier documents, so only its frequent terms, and only their median, have a bounded error.
// Only tests give tables to organizations below minCheckedTableDocuments, whose samples are too small for that bound.
const (
	minCheckedTableDocuments = 5000
	minCheckedTermShare      = 0.1
	minCheckedTermCount      = 5
	maxTableError            = 1.5
)

// tableEntry names the totals of a table, or with a term that term's frequencies.
type tableEntry struct {
	org           OrgIndex
	tableID, term string
}

// checkTableAgreement requires that all replicas and routers report the same values for one table.
func (c *checker) checkTableAgreement(searches []*Search, counts tally) {
	firstValues := map[tableEntry][4]uint64{}
	for _, search := range searches {
		table := search.Statistics
		if table == nil {
			continue
		}
		values := map[string][4]uint64{"": {table.DocumentCount, table.TitleTokenCount, table.ChunkCount, table.ChunkTokenCount}}
		for _, term := range table.Terms {
			values[term.Term] = [4]uint64{term.TitleCount, term.ChunkCount}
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

// checkTableEstimates requires that the tables of searches are near the counts of index.
func (c *checker) checkTableEstimates(index *reference.Index, searches []*Search, counts tally) {
	termErrors := map[string]float64{}
	var last *Search
	var lengthError float64
	for _, search := range searches {
		if search.Statistics != nil && max(search.Statistics.DocumentCount, uint64(index.GetDocumentCount())) >= minCheckedTableDocuments {
			titleError, chunkError, byTerm := index.MeasureTableErrors(search.Statistics, minCheckedTermShare)
			maps.Copy(termErrors, byTerm)
			last, lengthError = search, max(lengthError, titleError, chunkError)
		}
	}
	medianError := 1.0
	if sorted := slices.Sorted(maps.Values(termErrors)); len(sorted) >= minCheckedTermCount {
		medianError = sorted[len(sorted)/2]
	}
	if max(lengthError, medianError) > maxTableError {
		c.newSearchSubject(last, counts).checkRule(RuleOneGeneration, false, func() string {
			return fmt.Sprintf("table %s is wrong by a factor of %.2f in a mean length, and of %.2f in the median of %d frequent terms, expected at most %.2f",
				last.Statistics.TableID, lengthError, medianError, len(termErrors), maxTableError)
		})
	}
}
