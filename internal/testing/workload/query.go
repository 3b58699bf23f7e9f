package workload

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// The mix of queries. Searchers who are neither administrators nor end users are agents.
const (
	adminShare   = 0.15
	endUserShare = 0.3

	matchAnyShare = 0.3
	// pastedWordCount is the length above which a query always uses the operator "or".
	pastedWordCount = 8
	filterShare     = 0.2
	longPageShare   = 0.03
	nextPageShare   = 0.05
	standbyShare    = 0.05
	// snippetSampleShare is the share of queries whose snippets are recorded and checked.
	snippetSampleShare = 0.01

	defaultLimit  = 10
	longPageLimit = 50
)

// drawSearch returns a query without its call. It is safe for concurrent use with distinct random.
func (w *Workload) drawSearch(random *rand.Rand, org *orgLayout) history.Search {
	search := history.Search{Org: org.Index, Limit: defaultLimit}
	topic := org.Org
	switch draw := random.Float64(); {
	case draw < adminShare:
		search.User = history.GetAdminName(random.IntN(history.AdminCount))
	case draw < adminShare+endUserShare:
		ticket := org.DrawDocument(random)
		search.User = org.GetRequester(ticket)
		topic.FirstDocument, topic.DocumentCount = int(ticket), 1
	default:
		search.User = history.GetAgentName(random.IntN(org.AgentCount))
	}
	search.Query = corpus.NewQueryText(w.source, random, topic)
	search.MatchAny = drawChance(random, matchAnyShare) || strings.Count(search.Query, " ") >= pastedWordCount
	if drawChance(random, filterShare) {
		search.Filter = drawFilter(random)
	}
	if drawChance(random, longPageShare) {
		search.Limit = longPageLimit
	}
	return search
}

// DrawSearchRequest returns a query of the live traffic's mix, for a caller that sends it unrecorded.
func (w *Workload) DrawSearchRequest(random *rand.Rand) (org string, request client.SearchRequest) {
	layout := w.events.findOrg(history.DocumentIndex(random.IntN(w.source.GetDocumentCount())))
	return layout.Name, buildSearchRequest(new(w.drawSearch(random, layout)), "")
}

func buildSearchRequest(search *history.Search, cursor string) client.SearchRequest {
	request := client.SearchRequest{
		Query: search.Query, User: search.User, Limit: search.Limit, Filter: encodeFilter(search.Filter), Cursor: cursor, Total: search.CountsTotal,
	}
	if search.ShowsAttributes {
		request.Attributes = history.SortAttributes
		if search.CountsTotal {
			request.Facets = history.FacetAttributes
		}
	}
	if sort := search.Sort; sort != nil {
		request.Sort = &client.Sort{Attribute: sort.Attribute, Order: client.OrderAscending}
		if sort.IsDescending {
			request.Sort.Order = client.OrderDescending
		}
	}
	if cursor == "" {
		request.Generation = search.RequestedGeneration
	}
	if search.MatchAny {
		request.Operator = client.OperatorOr
	}
	return request
}

// sendSearch sends search through search.Router, fills in the answer, and returns the next cursor.
func (w *Workload) sendSearch(ctx context.Context, search *history.Search, cursor string, keepsSnippets bool) string {
	request := buildSearchRequest(search, cursor)
	isTimed := search.Scheduled != 0 && w.tail.drawIsProfiled()
	request.Profile = isTimed || search.Compare
	var response *client.SearchResponse
	w.runDataCall(ctx, &search.Call, false, func(ctx context.Context, router *client.Client) (err error) {
		response, err = router.Search(ctx, w.orgs[search.Org].Name, request)
		return err
	})
	search.Generation, search.Stale, search.Hits, search.Total, search.FacetCounts = "", false, nil, 0, nil
	if search.Outcome != history.OutcomeOK {
		return ""
	}
	search.Generation, search.Stale = response.Generation, response.Stale
	if response.Profile != nil && isTimed {
		w.tail.recordProfile(search, response.Profile)
	}
	if response.Profile != nil && search.Compare && cursor == "" {
		search.Statistics = response.Profile.Statistics
	}
	if response.Total != nil {
		search.Total, search.FacetCounts = *response.Total, decodeFacets(response.Facets)
	}
	search.Hits = make([]history.Hit, len(response.Hits))
	for i, hit := range response.Hits {
		search.Hits[i] = history.Hit{
			Document: w.findDocument(search.Org, hit.ID), Version: hit.Version, Score: hit.Score, TitleHash: history.HashText(hit.Title),
		}
		if search.ShowsAttributes {
			search.Hits[i].Attributes = new(decodeAttributes(hit.Attributes))
		}
		if keepsSnippets {
			search.Hits[i].Snippet = hit.Snippet
		}
	}
	return response.NextCursor
}

func (w *Workload) recordSearch(search *history.Search) {
	w.countCall(&w.counters.Queries, &search.Call, search.Stale)
	if search.Scheduled != 0 {
		w.hitCount.Add(int64(len(search.Hits)))
	}
	w.routeSearch(search)
}

// runQuery sends and records search and, if readsNextPage, its second page.
func (w *Workload) runQuery(ctx context.Context, search history.Search, readsNextPage, keepsSnippets bool) {
	search.Router = anyRouter
	cursor := w.sendSearch(ctx, &search, "", keepsSnippets)
	w.recordSearch(&search)
	if cursor == "" || !readsNextPage {
		return
	}
	search.FirstPage = &history.FirstPage{Start: search.Start}
	for _, hit := range search.Hits {
		search.FirstPage.Documents = append(search.FirstPage.Documents, hit.Document)
	}
	search.RequestedGeneration, search.Router = search.Generation, anyRouter
	// The cursor carries the statistics of the first page, which a stale answer does not have exactly.
	search.Compare = search.Compare && !search.Stale
	if search.Scheduled != 0 {
		search.Scheduled = w.recorder.GetTime()
	}
	w.sendSearch(ctx, &search, cursor, keepsSnippets)
	w.recordSearch(&search)
}

// readDocument sends and records a GET, as user unless that is empty.
func (w *Workload) readDocument(ctx context.Context, org *orgLayout, document history.DocumentIndex, user string, router int) *history.Read {
	read := &history.Read{Call: history.Call{Router: router}, Org: org.Index, Document: document, User: user}
	id := w.source.GetID(int(document))
	w.runDataCall(ctx, &read.Call, false, func(ctx context.Context, router *client.Client) (err error) {
		var found *client.Document
		if user == "" {
			found, err = router.GetDocument(ctx, org.Name, id)
		} else {
			found, err = router.GetDocumentAsUser(ctx, org.Name, id, user)
		}
		if err == nil {
			read.Version, read.ACL = found.Version, summarizeACL(found.ACL)
			read.Content = summarizeContent(found.Title, found.Body, decodeAttributes(found.Attributes))
		} else if client.HasCode(err, client.CodeNotFound) {
			return nil
		}
		return err
	})
	w.recorder.AddRecord(history.Record{Read: read})
	return read
}
