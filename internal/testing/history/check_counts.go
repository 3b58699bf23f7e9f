package history

import (
	"fmt"

	"github.com/genswitch/genswitch/internal/testing/reference"
)

// FacetAttributes have so few values that a facet lists them all.
var FacetAttributes = []string{"status", "tags"}

const totalKey = "total"

// GetFacetKey names one value of one attribute.
func GetFacetKey(attribute string, value any) string { return fmt.Sprint(attribute, "=", value) }

// listCountKeys names the counts of the answer to search that include a match with attributes.
func listCountKeys(search *Search, attributes Attributes) []string {
	keys := []string{totalKey}
	if search.ShowsAttributes {
		keys = append(keys, GetFacetKey("status", StatusNames[attributes.Status]))
		for _, tag := range SelectNames(TagNames, attributes.Tags) {
			keys = append(keys, GetFacetKey("tags", tag))
		}
	}
	return keys
}

// checkCounts checks that the total and each count of a facet lie between the matches that the user could read
// throughout the query and those that the user may have.
func (c *checker) checkCounts(s subject, search *Search, user *access, matches []reference.Hit, indexes map[string]DocumentIndex) {
	type boundedCount struct{ actual, min, max int64 }
	counts := map[string]boundedCount{totalKey: {actual: search.Total}}
	for key, actual := range search.FacetCounts {
		counts[key] = boundedCount{actual: actual}
	}
	for _, match := range matches {
		document := c.getDocument(indexes[match.ID])
		mustRead := user.mustRead(document)
		mayRead, _ := document.acl.classifyStates(user.from, user.to, user.bounds.mayPass)
		for _, key := range listCountKeys(search, document.content.getFloor(search.Start).value.Attributes) {
			count := counts[key]
			if mustRead {
				count.min++
			}
			if mayRead {
				count.max++
			}
			counts[key] = count
		}
	}
	for key, count := range counts {
		s.checkRule(RuleOneGeneration, count.min <= count.actual && count.actual <= count.max, func() string {
			return fmt.Sprintf("%s is %d, expected %d to %d", key, count.actual, count.min, count.max)
		})
	}
}
