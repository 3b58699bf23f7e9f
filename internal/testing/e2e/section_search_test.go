package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// sectionPrincipals has those of each user who searches sections.
var sectionPrincipals = map[string][]string{
	"customer": {"user:customer"}, "agent": {"user:agent", "group:staff"}, "counsel": {"user:counsel", "group:staff", "group:legal"},
}

// sectionWords are in no title or body. The first is in every section.
var sectionWords = []string{"confidential", "chargeback", "lawsuit"}

// sectionCorpus is an organization whose documents have random sections.
type sectionCorpus struct {
	*organization
	puts        []client.Operation
	requests    []client.SearchRequest
	generations []string
}

func (c *sectionCorpus) drawWord() string {
	return slices.Concat(sectionWords, vocabulary)[c.random.IntN(len(sectionWords)+len(vocabulary))]
}

func (c *sectionCorpus) drawPut(index int) client.Operation {
	put := c.newPut(formatID(index))
	put.Body = c.generateText(c.random.IntN(1 + c.random.IntN(40)))
	put.Attributes, put.Sections.Texts, put.ACL.Sections = client.Attributes{"priority": index % 5, "thread": index / 3}, map[string]string{}, map[string]client.SectionACL{}
	for _, name := range []string{"audit", "legal", "notes"} {
		if c.random.IntN(2) == 0 {
			put.Sections.Texts[name] = strings.Join([]string{c.generateText(c.random.IntN(1 + c.random.IntN(200))), sectionWords[0], c.drawWord()}, " ")
		}
		// One section in five is unlisted.
		lists := []client.SectionACL{{Allow: []string{"group:staff"}}, {Allow: []string{"group:legal"}}, {Allow: []string{"group:staff"}, Deny: []string{"group:legal"}}, {Allow: []string{"user:agent"}}}
		if choice := c.random.IntN(len(lists) + 1); choice < len(lists) {
			put.ACL.Sections[name] = lists[choice]
		}
	}
	return put
}

func (c *sectionCorpus) drawRequest(index int) client.SearchRequest {
	first, second := c.drawWord(), c.drawWord()
	request := client.SearchRequest{Limit: 1 + c.random.IntN(12), Passages: c.random.IntN(4), Query: []string{
		first + " " + sectionWords[1], first + " -" + second, `"` + sectionWords[0] + " " + first + `"`, "charge* " + first, "(" + first + " OR lawsuit) -refund*",
		first + " " + second, "* -confidential", "title:" + first + " " + second, "chargebakc", formatID(index), c.generateText(20) + " lawsuit",
	}[index%11]}
	if strings.Count(request.Query, " ") >= 20 {
		request.Syntax = client.SyntaxPlain
	} else if request.Query == "chargebakc" {
		request.Typos = client.TyposAuto
	}
	switch c.random.IntN(5) {
	case 0:
		request.Facets = []string{"priority"}
	case 1:
		request.Sort, request.Total = &client.Sort{Attribute: "priority"}, true
	case 2:
		request.GroupBy, request.Total = "thread", c.random.IntN(2) == 0
	}
	return request
}

func newSectionCorpus(f *fixture, name string, documentCount int) *sectionCorpus {
	c := &sectionCorpus{organization: f.newOrganization(name), generations: []string{oldGeneration, newGeneration}}
	for index := range documentCount {
		c.puts = append(c.puts, c.drawPut(index))
	}
	for index := range 33 {
		c.requests = append(c.requests, c.drawRequest(index))
	}
	c.writeOperations(c.newMembership(client.OpAddMember, "staff", "user:agent"), c.newMembership(client.OpAddMember, "staff", "group:legal"), c.newMembership(client.OpAddMember, "legal", "user:counsel"))
	c.writePuts(c.puts)
	return c
}

// writePuts writes the texts and the ACLs of puts with new versions.
func (c *sectionCorpus) writePuts(puts []client.Operation) {
	c.writeRange(0, len(puts), func(index int) client.Operation {
		put, acl := puts[index], *puts[index].ACL
		put.Version = c.newOperation(client.OpPut, put.ID).Version
		acl.Version, put.ACL = put.Version, &acl
		return put
	})
}

// removeUnreadable returns the corpus without any trace of the sections that user may not read.
func (c *sectionCorpus) removeUnreadable(user string) (puts []client.Operation) {
	isHeld := func(principal string) bool { return slices.Contains(sectionPrincipals[user], principal) }
	for _, put := range c.puts {
		texts, lists := maps.Clone(put.Sections.Texts), put.ACL.Sections
		maps.DeleteFunc(texts, func(name, _ string) bool {
			return !slices.ContainsFunc(lists[name].Allow, isHeld) || slices.ContainsFunc(lists[name].Deny, isHeld)
		})
		put.Sections.Texts, put.ACL = texts, &client.ACL{Allow: put.ACL.Allow, Sections: map[string]client.SectionACL{}}
		for name := range texts {
			put.ACL.Sections[name] = client.SectionACL{Allow: []string{"everyone"}}
		}
		puts = append(puts, put)
	}
	return puts
}

// callUntilFresh repeats call until its answer is not stale.
func callUntilFresh[Answer any](f *fixture, isStale func(*Answer) bool, call func() (*Answer, error)) (answer *Answer) {
	f.t.Helper()
	require.NoError(f.t, retryWhile(f.ctx, func(err error) bool { return errors.Is(err, errStale) || client.IsTransient(err) }, func() (err error) {
		if answer, err = call(); err == nil && isStale(answer) {
			return errStale
		}
		return err
	}))
	return answer
}

func isPageStale(page *client.SearchResponse) bool { return page.Stale }

func (o *organization) searchSections(request client.SearchRequest) *client.SearchResponse {
	o.t.Helper()
	return callUntilFresh(o.fixture, isPageStale, func() (*client.SearchResponse, error) { return o.api.Search(o.ctx, o.name, request) })
}

// recordAnswers returns all that user learns from two pages of each request, from explanations and from similar documents, except for versions.
func (c *sectionCorpus) recordAnswers(user string) (answers []string) {
	record := func(question, answer any) {
		encoded, err := json.Marshal([]any{question, answer})
		require.NoError(c.t, err)
		answers = append(answers, string(encoded))
	}
	recordPage := func(question any, page client.SearchResponse) {
		for i := range page.Hits {
			page.Hits[i].Version = 0
		}
		page.NextCursor = fmt.Sprint(page.NextCursor != "")
		record(question, page)
	}
	for index, request := range c.requests {
		for _, request.Generation = range c.generations {
			request.User = user
			page, next := c.searchSections(request), request
			if recordPage(request, *page); page.NextCursor != "" && request.Facets == nil {
				next.Cursor, next.Total = page.NextCursor, false
				recordPage(request, *c.searchSections(next))
			}
			question := client.ExplainRequest{Query: request.Query, User: user, Syntax: request.Syntax, Typos: request.Typos, Generation: request.Generation}
			for _, hit := range append(page.Hits[:min(len(page.Hits), 1)], client.Hit{ID: formatID(index), Score: -1}) {
				explanation := callUntilFresh(c.fixture, func(e *client.Explanation) bool { return e.Stale }, func() (*client.Explanation, error) { return c.api.Explain(c.ctx, c.name, hit.ID, question) })
				explanation.Version = 0
				record(question, []any{explanation, hit.Score < 0 || explanation.Matches && explanation.Score == hit.Score})
			}
		}
		recordPage(index, *callUntilFresh(c.fixture, isPageStale, func() (*client.SearchResponse, error) {
			return c.api.FindSimilar(c.ctx, c.name, formatID(index), client.SimilarRequest{User: user})
		}))
	}
	return answers
}

// requireReferenceHits checks the ranked requests of user against the reference, and returns the number of snippets from sections.
func (c *sectionCorpus) requireReferenceHits(user string) (sectionSnippetCount int) {
	var documents []reference.Document
	putsByID := map[string]client.Operation{}
	for _, put := range c.removeUnreadable(user) {
		documents, putsByID[put.ID] = append(documents, reference.Document{ID: put.ID, Title: put.Title, Body: put.Body, Sections: slices.Collect(maps.Values(put.Sections.Texts))}), put
	}
	for _, generation := range c.generations {
		scheme, err := analysis.ParseScheme([]byte(schemeByGeneration[generation]))
		require.NoError(c.t, err)
		index := reference.NewIndex(scheme, documents)
		for _, drawn := range c.requests {
			if drawn.Typos != "" || drawn.Syntax != "" {
				continue
			}
			page := c.searchSections(client.SearchRequest{Query: drawn.Query, User: user, Generation: generation, Passages: 2, Facets: []string{"priority"}, Profile: true})
			expected, hits, facetSum := index.WithStatistics(page.Profile.Statistics).Search(drawn.Query, false), []reference.Hit{}, int64(0)
			for _, hit := range page.Hits {
				texts := map[string]string{"": putsByID[hit.ID].Body}
				maps.Copy(texts, putsByID[hit.ID].Sections.Texts)
				require.Contains(c.t, texts[hit.SnippetSection], hit.Snippet)
				for _, passage := range hit.Passages {
					require.Equal(c.t, texts[passage.Section][passage.Start:passage.End], passage.Text)
				}
				if hits = append(hits, reference.Hit{ID: hit.ID, Score: hit.Score}); hit.SnippetSection != "" {
					require.NotEmpty(c.t, hit.Highlights)
					sectionSnippetCount++
				}
			}
			for _, value := range page.Facets["priority"].Values {
				facetSum += value.Count
			}
			require.NoError(c.t, reference.CompareHits(expected, hits, 10), "%q of %s in %s", drawn.Query, user, generation)
			require.Equal(c.t, []int64{int64(len(expected)), int64(len(expected))}, []int64{*page.Total, facetSum}, "%q of %s in %s", drawn.Query, user, generation)
		}
	}
	return sectionSnippetCount
}

// requireVisibleDefects checks that each defect changes an answer to the requests. They ask for no snippet, since a node refuses one from an unreadable section.
func (c *sectionCorpus) requireVisibleDefects() {
	listHits := func(bugs ...fault.Bug) (hits []client.Hit) {
		c.injectBugs(c.Nodes, bugs...)
		for _, request := range c.requests {
			request.User, request.Snippets = "agent", new(false)
			hits = append(hits, c.searchSections(request).Hits...)
		}
		return hits
	}
	expected := listHits()
	require.NotEqual(c.t, expected, listHits(fault.MatchUnreadableSections))
	require.NotEqual(c.t, expected, listHits(fault.ShowUnreadablePassages))
	require.Equal(c.t, expected, listHits())
}

// requireEqualAnswers compares the answers of each user with those on a corpus without the sections that the user may not read.
// It calls afterRewrite once each such corpus is written.
func (c *sectionCorpus) requireEqualAnswers(afterRewrite func()) {
	answersByUser := map[string][]string{}
	for user := range sectionPrincipals {
		require.Equal(c.t, user != "customer", c.requireReferenceHits(user) > 0)
		answersByUser[user] = c.recordAnswers(user)
	}
	c.requireVisibleDefects()
	for user, answers := range answersByUser {
		c.writePuts(c.removeUnreadable(user))
		afterRewrite()
		expected := c.recordAnswers(user)
		require.Len(c.t, answers, len(expected))
		for i := range expected {
			require.JSONEq(c.t, expected[i], answers[i])
			require.NotContains(c.t, answers[i], "},false]]", "an explanation differs from its hit")
		}
	}
}

func TestUnreadableSectionsChangeNoAnswer(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3}, PartitionCount: 1})
	corpora := []*sectionCorpus{newSectionCorpus(f, "whole", 400), newSectionCorpus(f, "split", 150)}
	f.buildNewGeneration()
	for _, c := range corpora {
		c.requireEqualAnswers(func() {})
	}
}

func TestUnreadableSectionsChangeNoAnswerFromATable(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"split": 3}, NodeArguments: tableArguments})
	c := newSectionCorpus(f, "split", 300)
	c.generations = []string{newGeneration}
	buildTable := func() {
		f.buildNewGeneration()
		f.cutOver()
		c.waitForRounds(f.api, client.SearchRequest{Query: "zebra"}, guessedRounds)
	}
	buildTable()
	// Edits make a node replace the table within 10 s, by one that estimates the frequencies in segments with deleted documents.
	// The table of a new build counts them, and stays until the next edits.
	c.requireEqualAnswers(func() {
		f.rollBack()
		require.NoError(t, retryWhile(f.ctx, client.IsTransient, func() error { return f.api.DropGeneration(f.ctx, newGeneration, true) }))
		buildTable()
	})
}
