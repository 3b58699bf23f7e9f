package opensearch

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/genswitch/genswitch/client"
)

const (
	snippetLength = 200
	// maxHighlightedPhrases bounds the matches that the fast vector highlighter considers in a document.
	maxHighlightedPhrases = 16
)

// buildHighlight uses the default, unified highlighter only without term vectors, and then for a
// snippet of one word: its search for sentence boundaries costs several times the rest of a query.
func (c *IndexConfig) buildHighlight() object {
	body := object{"number_of_fragments": 1, "fragment_size": snippetLength}
	if c.HasTermVectors {
		body["type"], body["phrase_limit"] = "fvh", maxHighlightedPhrases
	} else {
		body["boundary_scanner"] = "word"
	}
	return object{"fields": object{"body": body}}
}

// queryItemPattern captures the exclusion sign, and the phrase or the word.
var queryItemPattern = regexp.MustCompile(`(-?)(?:"([^"]*)"?|([^\s"]+))`)

// buildTextQuery matches text in the title and the body. The term of a cross_fields query may be
// in either field, and the tie breaker adds their scores, as genswitch does.
func buildTextQuery(text, queryType, operator string) object {
	return object{"multi_match": object{"query": text, "fields": []string{"title^2", "body"}, "type": queryType, "operator": operator, "tie_breaker": 1}}
}

// buildQuery translates search for a user who holds principals.
func buildQuery(org string, search *client.SearchRequest, principals []string) object {
	must, should, words := []object{}, []object{}, []string{}
	mustNot := []object{{"terms": object{"deny": principals}}}
	for _, item := range queryItemPattern.FindAllStringSubmatch(search.Query, -1) {
		switch isExcluded, phrase, word := item[1] != "", item[2], item[3]; {
		case isExcluded:
			mustNot = append(mustNot, buildTextQuery(phrase+word, "phrase", client.OperatorAnd))
		case phrase != "":
			must = append(must, buildTextQuery(phrase, "phrase", client.OperatorAnd))
		case word != "":
			words = append(words, word)
		}
	}
	operator := cmp.Or(search.Operator, client.OperatorAnd)
	if wordQuery := buildTextQuery(strings.Join(words, " "), "cross_fields", operator); len(must) == 0 || len(words) > 0 && operator == client.OperatorAnd {
		must = append(must, wordQuery)
	} else if len(words) > 0 {
		should = append(should, wordQuery)
	}
	filters := []object{{"term": object{"org": org}}, {"terms": object{"allow": principals}}}
	for name, value := range search.Filter {
		queryType := "term"
		switch value.(type) {
		case []any:
			queryType = "terms"
		case object:
			queryType = "range"
		}
		filters = append(filters, object{queryType: object{"attributes." + name: value}})
	}
	return object{"bool": object{"must": must, "should": should, "must_not": mustNot, "filter": filters}}
}

type searchResponse struct {
	Shards struct{ Failures []json.RawMessage } `json:"_shards"`
	Hits   struct {
		Hits []struct {
			ID        string         `json:"_id"`
			Score     float64        `json:"_score"`
			Source    storedDocument `json:"_source"`
			Highlight struct{ Body []string }
		}
	}
}

// handleSearch uses the offset of a page as its cursor.
func (g *Gateway) handleSearch(request *http.Request) (any, error) {
	org, search := request.PathValue("org"), client.SearchRequest{Limit: 10, Cursor: "0"}
	if err := json.NewDecoder(request.Body).Decode(&search); err != nil {
		return nil, err
	}
	offset, err := strconv.Atoi(search.Cursor)
	if err != nil {
		return nil, err
	}
	response := client.SearchResponse{Generation: cmp.Or(search.Generation, g.getRoute().Active)}
	var found searchResponse
	path := "/" + cmp.Or(search.Generation, aliasName) + "/_search?preference=_local&routing=" + url.QueryEscape(org)
	if g.config.UsesRequestCache {
		path += "&request_cache=true"
	}
	err = g.rest.call(request.Context(), http.MethodPost, path, object{
		"from": offset, "size": search.Limit, "track_total_hits": false, "_source": []string{"title", "version"},
		"query":     buildQuery(org, &search, g.state.listPrincipals(org, search.User)),
		"highlight": g.config.buildHighlight(),
	}, &found)
	if err != nil {
		return nil, err
	} else if len(found.Shards.Failures) > 0 {
		return nil, fmt.Errorf("search: %.600s", found.Shards.Failures[0])
	}
	for _, hit := range found.Hits.Hits {
		response.Hits = append(response.Hits, client.Hit{ID: strings.TrimPrefix(hit.ID, getIDPrefix(org)), Version: hit.Source.Version,
			Score: hit.Score, Title: hit.Source.Title, Snippet: strings.Join(hit.Highlight.Body, "")})
	}
	if len(response.Hits) == search.Limit {
		response.NextCursor = strconv.Itoa(offset + search.Limit)
	}
	return response, nil
}
