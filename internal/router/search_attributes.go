package router

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	maxAttributeNames = 50
	maxFacetCount     = 10
	defaultFacetLimit = 20
	maxSampleSize     = 1_000_000_000
)

func validateAttributeNames(field string, names []string, maxCount int) error {
	if len(names) > maxCount {
		return newInvalidError("%s has %d elements, the limit is %d", field, len(names), maxCount)
	}
	for i, name := range names {
		if err := identifier.Validate(fmt.Sprintf("%s[%d]", field, i), name); err != nil {
			return err
		}
	}
	return nil
}

// validateAttributeScope refuses an empty list, which would pass for an absent one.
func validateAttributeScope(names []string, user string) error {
	if names != nil && (len(names) == 0 || user == "") {
		return newInvalidError("attributes requires user, and 1 to %d elements", maxAttributeNames)
	}
	return validateAttributeNames("attributes", names, maxAttributeNames)
}

// authorizeAttributes limits a token that is bound to a user to the attributes that it lists. A filter, a sort or a grouping reveals values too,
// but a token that lists none may use any, as it may read whole documents.
func (x *exchange) authorizeAttributes(query *pb.SearchRequest) error {
	if x.claims.User == "" {
		return nil
	}
	names := slices.Concat(query.Attributes, query.Facets)
	for _, facet := range query.RangeFacets {
		names = append(names, facet.Attribute)
	}
	if len(x.claims.Attributes) > 0 {
		filter, err := attribute.ParseFilter(query.Filter, time.UnixMilli(query.FilterTime).UTC())
		if err != nil {
			return err
		}
		names = append(names, filter.ListNames()...)
		for sort := query.Sort; sort != nil; sort = sort.Then {
			names = append(names, sort.Attribute)
		}
		if query.GroupBy != "" {
			names = append(names, query.GroupBy)
		}
	}
	for _, name := range names {
		if !slices.Contains(x.claims.Attributes, name) {
			return apierror.New(apierror.Forbidden, "token %s is bound to a user, and its attributes do not include %q", x.claims.Id, name)
		}
	}
	return nil
}

// setListOptions sets the fields of query that select what a list of results shows.
func (body *searchRequestJSON) setListOptions(query *pb.SearchRequest) error {
	facetLimit := *cmp.Or(body.FacetLimit, new(int64(defaultFacetLimit)))
	if facetLimit < 1 || facetLimit > attribute.MaxFacetValues {
		return newInvalidError("facet_limit is %d, expected 1 to %d", facetLimit, attribute.MaxFacetValues)
	}
	if count := body.MinMatchingWords; count != nil && (*count < 1 || *count > maxQueryBytes || !query.MatchAny) {
		return newInvalidError("min_matching_words is %d, expected 1 to %d and the operator or", *count, maxQueryBytes)
	}
	query.Attributes, query.Facets, query.FacetLimit = body.Attributes, body.Facets, uint32(facetLimit)
	query.CountTotal, query.TitleHighlights = body.Total || len(body.Facets) > 0, body.TitleHighlights
	query.MinMatchingWords = uint32(getValue(body.MinMatchingWords))
	if err := body.setCountLimits(query); err != nil {
		return err
	}
	if query.GroupBy = getValue(body.GroupBy); body.GroupBy != nil {
		if err := identifier.Validate("group_by", query.GroupBy); err != nil {
			return err
		}
	}
	return cmp.Or(
		validateAttributeNames("attributes", body.Attributes, maxAttributeNames), validateAttributeNames("facets", body.Facets, maxFacetCount))
}

// setCountLimits sets the fields of query that let partitions count a sample. A sample that exceeds total_limit proves the limit reached.
func (body *searchRequestJSON) setCountLimits(query *pb.SearchRequest) error {
	for i, count := range [...]*int64{body.TotalLimit, body.FacetSample} {
		if count != nil && (*count < 1 || *count > maxSampleSize) {
			return newInvalidError("%s is %d, expected 1 to %d", [...]string{"total_limit", "facet_sample"}[i], *count, maxSampleSize)
		}
	}
	query.TotalLimit, query.CountTotal = uint32(getValue(body.TotalLimit)), query.CountTotal || body.TotalLimit != nil
	if hasFacets := len(body.Facets)+len(body.RangeFacets) > 0; hasFacets && body.FacetSample != nil {
		query.MinSampleSize = max(uint32(*body.FacetSample), query.TotalLimit) + 1
	} else if !hasFacets && body.TotalLimit != nil {
		query.MinSampleSize = query.TotalLimit + 1
	}
	return nil
}

// setTotal sets the total, and the fields that say which counts are not exact.
func (r *searchResponseJSON) setTotal(query *pb.SearchRequest, reply *pb.SearchResponse) {
	r.Total, r.TotalIsEstimate = new(int64(reply.Total)), reply.IsTotalEstimated || reply.IsSampled
	if query.TotalLimit != 0 && reply.Total > uint64(query.TotalLimit) {
		*r.Total, r.TotalIsLowerBound, r.TotalIsEstimate = int64(query.TotalLimit), true, reply.IsTotalEstimated
	}
	r.FacetsAreEstimates = reply.IsSampled && len(query.Facets)+len(query.RangeFacets) > 0
}

// formatFacets takes a facet for each of query.Facets.
func formatFacets(query *pb.SearchRequest, facets []*pb.Facet) (map[string]api.Facet, error) {
	if len(facets) == 0 {
		return nil, nil
	}
	byName := map[string]api.Facet{}
	for i, facet := range facets {
		formatted := api.Facet{DistinctCount: len(facet.Values)}
		for j, encoded := range facet.Values[:min(len(facet.Values), int(query.FacetLimit))] {
			value, err := attribute.FormatScalar(encoded)
			if err != nil {
				return nil, err
			}
			formatted.Values = append(formatted.Values, api.FacetValue{Value: jsontext.Value(value), Count: int64(facet.Counts[j])})
		}
		byName[query.Facets[i]] = formatted
	}
	return byName, nil
}
