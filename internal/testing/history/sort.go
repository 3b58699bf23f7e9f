package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// SortAttributes lists the values of Sort.Attribute: a string, an array of strings and a number.
var SortAttributes = []string{"status", "tags", "updated"}

// Sort is an order of hits by an attribute, and then by ID.
type Sort struct {
	Attribute    string `json:"attribute"`
	IsDescending bool   `json:"descending,omitempty"`
}

// sortedDocument is what decides a document's rank under a Sort.
type sortedDocument struct {
	id string
	Attributes
}

func (s *Sort) compareDocuments(a, b sortedDocument) int {
	var order int
	switch {
	case s.Attribute == "status":
		order = strings.Compare(StatusNames[a.Status], StatusNames[b.Status])
	case s.Attribute == "updated":
		order = cmp.Compare(a.Updated, b.Updated)
	case a.Tags == 0 || b.Tags == 0:
		// An empty array comes last in both orders.
		return cmp.Or(cmp.Compare(b.Tags, a.Tags), strings.Compare(a.id, b.id))
	case s.IsDescending:
		order = strings.Compare(slices.Max(SelectNames(TagNames, a.Tags)), slices.Max(SelectNames(TagNames, b.Tags)))
	default:
		order = strings.Compare(slices.Min(SelectNames(TagNames, a.Tags)), slices.Min(SelectNames(TagNames, b.Tags)))
	}
	if s.IsDescending {
		order = -order
	}
	return cmp.Or(order, strings.Compare(a.id, b.id))
}

// checkSortOrder checks that the hits are ordered by the attributes of the versions that they show.
func (c *checker) checkSortOrder(s subject, search *Search) error {
	source, err := c.getSource()
	if err != nil {
		return err
	}
	var documents []sortedDocument
	for _, hit := range search.Hits {
		// checkHit reports a document or a version that nobody sent.
		if !c.hasDocument(search.Org, hit.Document) {
			continue
		}
		if content, isSent := c.getDocument(hit.Document).content.findSent(makeRank(hit.Version, false), search.End); isSent {
			documents = append(documents, sortedDocument{source.GetID(int(hit.Document)), content.value.Attributes})
		}
	}
	if !slices.IsSortedFunc(documents, search.Sort.compareDocuments) {
		s.checkRule(RuleOneGeneration, false, func() string { return fmt.Sprintf("the hits %+v are not in the order %+v", documents, *search.Sort) })
	}
	return nil
}
