package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/client"
)

// searchFlags are the fields of a search request.
type searchFlags struct {
	request                           client.SearchRequest
	org, sortAttribute, thenAttribute string
	isDescending, isThenDescending    bool
	filterJSON, rangeFacetsJSON       string
}

// registerSimilarFlags registers the flags that a search shares with a request for similar documents.
func (f *searchFlags) registerSimilarFlags(command *cobra.Command) {
	flags, request := command.Flags(), &f.request
	flags.StringVar(&f.org, "org", "", "the `ORG` to search")
	flags.StringVar(&request.User, "user", "", "the `USER` who searches (default the one that the token is bound to)")
	flags.IntVar(&request.Limit, "limit", 10, "number of hits")
	flags.StringVar(&f.filterJSON, "filter", "", "conditions on attributes, as `JSON`")
	flags.StringVar(&request.TimeZone, "time-zone", "", "the `ZONE` of dates and of now/d, such as Europe/Berlin (default UTC)")
	flags.StringArrayVar(&request.Attributes, "attribute", nil, "print this `ATTRIBUTE` of each hit; may be repeated")
	markFlagsRequired(command, "org")
}

func (f *searchFlags) registerFlags(command *cobra.Command) {
	f.registerSimilarFlags(command)
	flags, request := command.Flags(), &f.request
	flags.StringVar(&request.Typos, "typos", "", "off (default), or auto to correct misspelled words")
	flags.IntVar(&request.Passages, "passages", 0, "print this many of each hit's best chunks")
	flags.StringVar(&request.Syntax, "syntax", "", "operators (default), or plain for pasted text")
	flags.StringVar(&request.Operator, "operator", "", "and, or or (default and; with --syntax plain, or)")
	flags.StringVar(&request.Generation, "generation", "", "`NAME` of the generation (default the organization's active one)")
	flags.StringVar(&request.Cursor, "cursor", "", "the `CURSOR` that the previous page printed")
	flags.StringVar(&f.sortAttribute, "sort", "", "order hits by this `ATTRIBUTE` in place of the score")
	flags.BoolVar(&f.isDescending, "descending", false, "reverse the order of --sort")
	flags.StringVar(&f.thenAttribute, "then", "", "order the ties of --sort by this `ATTRIBUTE`")
	flags.BoolVar(&f.isThenDescending, "then-descending", false, "reverse the order of --then")
	flags.StringVar(&request.GroupBy, "group-by", "", "print one hit for each value of this `ATTRIBUTE`")
	flags.BoolVar(&request.Total, "total", false, "count the hits on all pages")
	flags.IntVar(&request.TotalLimit, "total-limit", 0, "count the hits up to this `NUMBER`, which is faster than --total")
	flags.StringArrayVar(&request.Facets, "facet", nil, "count the matches by the values of this `ATTRIBUTE`; may be repeated")
	flags.IntVar(&request.FacetLimit, "facet-limit", 20, "number of values of each facet")
	flags.IntVar(&request.FacetSample, "facet-sample", 0, "estimate facets from a sample of at least this `NUMBER` of matches")
	flags.StringVar(&f.rangeFacetsJSON, "range-facets", "", "count the matches by dates or ranges, as `JSON`")
}

func (f *searchFlags) buildRequest(query string) (client.SearchRequest, error) {
	request := f.request
	switch request.Query = query; {
	case request.Limit < 1 || request.FacetLimit < 1:
		return request, newUsageError("--limit and --facet-limit must be at least 1")
	case f.sortAttribute == "" && f.isDescending:
		return request, newUsageError("--descending requires --sort")
	case f.sortAttribute == "" && f.thenAttribute != "" || f.thenAttribute == "" && f.isThenDescending:
		return request, newUsageError("--then requires --sort, and --then-descending requires --then")
	}
	request.Sort = buildSort(f.sortAttribute, f.isDescending, buildSort(f.thenAttribute, f.isThenDescending, nil))
	if err := parseJSONFlag("--filter", f.filterJSON, &request.Filter); err != nil {
		return request, err
	}
	err := parseJSONFlag("--range-facets", f.rangeFacetsJSON, &request.RangeFacets)
	return request, err
}

// buildSort returns nil if attribute is empty.
func buildSort(attribute string, isDescending bool, then *client.Sort) *client.Sort {
	if attribute == "" {
		return nil
	} else if isDescending {
		return &client.Sort{Attribute: attribute, Order: client.OrderDescending, Then: then}
	}
	return &client.Sort{Attribute: attribute, Then: then}
}

// parseJSONFlag does nothing if text is empty. Numbers keep all their digits.
func parseJSONFlag(name, text string, target any) error {
	if text == "" {
		return nil
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newUsageError("%s is not the JSON object that the API takes: %w", name, err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return newUsageError("%s has text after its JSON object", name)
	}
	return nil
}

func newSearchCommand() *cobra.Command {
	var flags searchFlags
	command := &cobra.Command{
		Use:   "search QUERY --org ORG --user USER",
		Short: "Search the documents that a user may read",
		Example: `  genswitch search 'reset vpn' --org acme --user u1 --group-by ticket --facet status
  genswitch search '*' --org acme --user u1 --filter '{"status": "open"}' --sort updated --descending \
    --range-facets '{"created": {"interval": "month", "time_zone": "Europe/Berlin"}}'`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags.registerFlags(command)
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		request, err := flags.buildRequest(call.arguments[0])
		if err != nil {
			return err
		}
		response, err := call.client.Search(ctx, flags.org, request)
		if err != nil {
			return err
		}
		return call.printResult(response,
			slices.Concat(formatHits(&request, response), formatPassages(response), formatFacets(response), formatSearchSummary(&request, response)))
	})
}

func newSimilarCommand() *cobra.Command {
	flags := searchFlags{request: client.SearchRequest{FacetLimit: 1}}
	command := &cobra.Command{
		Use:               "similar ID --org ORG --user USER",
		Short:             "List the readable documents that resemble one",
		Example:           `  genswitch similar t-1042 --org acme --user u1 --filter '{"status": "solved"}'`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags.registerSimilarFlags(command)
	return configureClientCommand(command, func(ctx context.Context, call clientCall) error {
		request, err := flags.buildRequest("")
		if err != nil {
			return err
		}
		options := client.SimilarRequest{User: request.User, Limit: request.Limit, Filter: request.Filter, Attributes: request.Attributes, TimeZone: request.TimeZone}
		response, err := call.client.FindSimilar(ctx, flags.org, call.arguments[0], options)
		if err != nil {
			return err
		}
		return call.printResult(response, slices.Concat(formatHits(&request, response), formatSearchSummary(&request, response)))
	})
}

// formatSectionSuffix follows a byte range. It is empty for the body.
func formatSectionSuffix(name string) string {
	if name == "" {
		return ""
	}
	return " of section " + escapeText(name)
}

// formatPassages prints each passage on one line.
func formatPassages(response *client.SearchResponse) (rows table) {
	for _, hit := range response.Hits {
		for _, passage := range hit.Passages {
			text := escapeText(strings.Join(strings.Fields(passage.Text), " "))
			rows = append(rows, []string{escapeText(hit.ID), fmt.Sprintf("%d-%d", passage.Start, passage.End) + formatSectionSuffix(passage.Section), fmt.Sprintf("%.4f", passage.Score), text})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return slices.Concat(table{{"ID", "BYTES", "SCORE", "PASSAGE"}}, rows, table{nil})
}

func formatHits(request *client.SearchRequest, response *client.SearchResponse) table {
	if len(response.Hits) == 0 {
		return nil
	}
	heading := []string{"ID", "SCORE"}
	for _, name := range request.Attributes {
		heading = append(heading, formatCell(name))
	}
	rows := table{append(heading, "TITLE")}
	for _, hit := range response.Hits {
		row := []string{escapeText(hit.ID), fmt.Sprintf("%.4f", hit.Score)}
		for _, name := range request.Attributes {
			row = append(row, formatAttributeValue(hit.Attributes[name]))
		}
		rows = append(rows, append(row, formatCell(hit.Title)))
	}
	return append(rows, nil)
}

// formatAttributeValue returns a string as it is, and any other value as JSON.
func formatAttributeValue(value any) string {
	if text, isString := value.(string); isString && text != "" {
		return formatCell(text)
	} else if value == nil {
		return "-"
	}
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // It was decoded from JSON.
	return formatCell(strings.TrimSpace(encoded.String()))
}

func formatFacets(response *client.SearchResponse) (rows table) {
	for _, name := range slices.Sorted(maps.Keys(response.Facets)) {
		facet := response.Facets[name]
		rows = append(rows, []string{formatCell(name), "MATCHES"})
		for _, counted := range facet.Values {
			rows = append(rows, []string{formatAttributeValue(counted.Value), fmt.Sprint(counted.Count)})
		}
		if len(facet.Values) < facet.DistinctCount {
			rows = append(rows, []string{fmt.Sprintf("(%d of %d values)", len(facet.Values), facet.DistinctCount)})
		}
		rows = append(rows, nil)
	}
	for _, name := range slices.Sorted(maps.Keys(response.RangeFacets)) {
		rows = append(rows, []string{formatCell(name), "MATCHES"})
		for _, counted := range response.RangeFacets[name] {
			rows = append(rows, []string{formatRange(counted.Range), fmt.Sprint(counted.Count)})
		}
		rows = append(rows, nil)
	}
	return rows
}

func formatRange(bounds client.Range) string {
	var parts []string
	for i, bound := range []any{bounds.GT, bounds.GTE, bounds.LT, bounds.LTE} {
		if bound != nil {
			parts = append(parts, []string{"> ", ">= ", "< ", "<= "}[i]+formatAttributeValue(bound))
		}
	}
	return strings.Join(parts, ", ")
}

func formatSearchSummary(request *client.SearchRequest, response *client.SearchResponse) table {
	count := fmt.Sprint(len(response.Hits))
	if response.TotalIsLowerBound {
		count += fmt.Sprintf(" of over %d", *response.Total)
	} else if response.TotalIsEstimate {
		count += fmt.Sprintf(" of about %d", *response.Total)
	} else if response.Total != nil {
		count += fmt.Sprintf(" of %d", *response.Total)
	}
	if request.GroupBy != "" {
		count += ", one for each " + formatCell(request.GroupBy)
	}
	rows := table{{"Hits", count}, {"Generation", response.Generation}}
	if response.CorrectedQuery != "" {
		rows = append(rows, []string{"Corrected query", escapeText(response.CorrectedQuery)})
	}
	if response.FacetsAreEstimates {
		rows = append(rows, []string{"Facets", "estimated from a sample"})
	}
	if response.Stale {
		rows = append(rows, []string{"Stale", "recently written documents may be missing"})
	}
	if response.NextCursor != "" {
		rows = append(rows, []string{"Next page", "--cursor " + response.NextCursor})
	}
	return rows
}
