package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

const (
	// readerUser loses access by revocations. Every other user reads all documents.
	readerUser = "reader"
	// commonTerm is in every generated body.
	commonTerm = "ticket"

	maxPageSize        = 1000
	bulkOperationCount = 500
	readParallelism    = 8
)

// vocabulary has words that the two schemes analyze differently.
var vocabulary = strings.Fields(`reset resetting resets vpn token tokens printer printing invoice invoices refund café cafe
	login loginError user_name android iphone laptop password passwords timeout network router 東京都 v2 escalated agent`)

// sampleQueries cover each query form.
var sampleQueries = []client.SearchRequest{
	{Query: commonTerm},
	{Query: "reset vpn"},
	{Query: "cafe loginError 東京都", Operator: client.OperatorOr},
	{Query: `"vpn token" -android`},
}

var errStale = errors.New("the answer is stale")

// organization writes to one organization and keeps the state that the cluster has acknowledged.
// It is not safe for concurrent use.
type organization struct {
	*fixture
	name   string
	random *rand.Rand
	// lastVersion is the highest version of any write.
	lastVersion int64
	documents   map[string]client.Operation
	deleted     map[string]bool
	revoked     map[string]bool
	// lastStatistics are those of the last profiled first page, or nil if its generation has exact ones.
	lastStatistics *client.ScoringStatistics
}

func (f *fixture) newOrganization(name string) *organization {
	return &organization{
		fixture:   f,
		name:      name,
		random:    rand.New(rand.NewPCG(1, 2)),
		documents: map[string]client.Operation{},
		deleted:   map[string]bool{},
		revoked:   map[string]bool{},
	}
}

func formatID(index int) string { return fmt.Sprintf("t-%05d", index) }

func (o *organization) generateText(wordCount int) string {
	words := make([]string, wordCount)
	for i := range words {
		// The minimum of two draws makes term frequencies uneven.
		words[i] = vocabulary[min(o.random.IntN(len(vocabulary)), o.random.IntN(len(vocabulary)))]
	}
	return strings.Join(words, " ")
}

func (o *organization) newOperation(op, id string) client.Operation {
	o.lastVersion++
	return client.Operation{Op: op, Org: o.name, ID: id, Version: o.lastVersion}
}

// newPut returns a put of generated text, of one to three chunks in the new scheme. Its ACL has the
// lowest version, so it never undoes a revocation.
func (o *organization) newPut(id string) client.Operation {
	put := o.newOperation(client.OpPut, id)
	put.Title = o.generateText(o.random.IntN(6))
	put.Body = commonTerm + " " + o.generateText(5+o.random.IntN(1+o.random.IntN(450)))
	put.ACL = &client.ACL{Version: 1, Allow: []string{"everyone"}}
	return put
}

func (o *organization) newDelete(id string) client.Operation {
	return o.newOperation(client.OpDelete, id)
}

func (o *organization) newRevocation(id string) client.Operation {
	revocation := o.newOperation(client.OpSetACL, id)
	revocation.Version++ // Above the version 1 of newPut's ACL, even as the first operation.
	revocation.Allow, revocation.Deny = []string{"everyone"}, []string{"user:" + readerUser}
	return revocation
}

// newChange returns a put, a delete or a revocation, depending on index.
func (o *organization) newChange(index int) client.Operation {
	return []func(string) client.Operation{o.newPut, o.newDelete, o.newPut, o.newRevocation}[index%4](formatID(index))
}

// sendOperations writes operations until each is acknowledged, and records them.
func (o *organization) sendOperations(operations ...client.Operation) error {
	for batch := range slices.Chunk(operations, bulkOperationCount) {
		err := retryWhile(o.ctx, client.IsTransient, func() error {
			response, err := o.api.WriteBulk(o.ctx, batch)
			if err != nil {
				return err
			}
			for _, item := range response.Items {
				if err := item.GetError(); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	o.recordOperations(operations...)
	return nil
}

// recordOperations applies acknowledged operations to the expected state.
func (o *organization) recordOperations(operations ...client.Operation) {
	for _, operation := range operations {
		switch operation.Op {
		case client.OpPut:
			o.documents[operation.ID] = operation
			delete(o.deleted, operation.ID)
		case client.OpDelete:
			delete(o.documents, operation.ID)
			o.deleted[operation.ID] = true
		case client.OpSetACL:
			o.revoked[operation.ID] = true
		}
	}
}

func (o *organization) writeOperations(operations ...client.Operation) {
	o.t.Helper()
	require.NoError(o.t, o.sendOperations(operations...))
}

// writeRange writes newOperation(i) for each i in [start, end).
func (o *organization) writeRange(start, end int, newOperation func(index int) client.Operation) {
	o.t.Helper()
	var operations []client.Operation
	for index := start; index < end; index++ {
		operations = append(operations, newOperation(index))
	}
	o.writeOperations(operations...)
}

// loadDocuments puts new text in the first documentCount documents.
func (o *organization) loadDocuments(documentCount int) {
	o.t.Helper()
	o.writeRange(0, documentCount, func(index int) client.Operation { return o.newPut(formatID(index)) })
}

// searchOnce sends one query, as readerUser unless it names a user. Stale or not, the answer must
// hold only current, readable documents.
func (o *organization) searchOnce(api *client.Client, request client.SearchRequest) (*client.SearchResponse, error) {
	o.t.Helper()
	if request.User == "" {
		request.User = readerUser
	}
	response, err := api.Search(o.ctx, o.name, request)
	if err != nil {
		return nil, err
	}
	if request.Profile && request.Cursor == "" {
		o.lastStatistics = response.Profile.Statistics
	}
	for _, hit := range response.Hits {
		document, exists := o.documents[hit.ID]
		switch {
		case !exists:
			o.t.Fatalf("%s returned %s, which is deleted or was never written", response.Generation, hit.ID)
		case o.revoked[hit.ID] && request.User == readerUser:
			o.t.Fatalf("%s returned %s after its revocation", response.Generation, hit.ID)
		case hit.Version != document.Version || hit.Title != document.Title:
			o.t.Fatalf("%s returned %s at version %d with title %q, expected %d and %q",
				response.Generation, hit.ID, hit.Version, hit.Title, document.Version, document.Title)
		case !strings.Contains(document.Body, hit.Snippet):
			o.t.Fatalf("the snippet %q of %s is not in its current body", hit.Snippet, hit.ID)
		}
	}
	return response, nil
}

// searchUntilFresh returns the first answer that is not stale.
func (o *organization) searchUntilFresh(api *client.Client, request client.SearchRequest) (response *client.SearchResponse) {
	o.t.Helper()
	isRetryable := func(err error) bool { return errors.Is(err, errStale) || client.IsTransient(err) }
	require.NoError(o.t, retryWhile(o.ctx, isRetryable, func() (err error) {
		if response, err = o.searchOnce(api, request); err == nil && response.Stale {
			return errStale
		}
		return err
	}))
	return response
}

func (o *organization) buildReference(generation string) *reference.Index {
	o.t.Helper()
	scheme, err := analysis.ParseScheme([]byte(schemeByGeneration[generation]))
	require.NoError(o.t, err)
	var documents []reference.Document
	for id, document := range o.documents {
		documents = append(documents, reference.Document{ID: id, Title: document.Title, Body: document.Body})
	}
	return reference.NewIndex(scheme.ResolveOrg(o.name), documents)
}

// applyLastStatistics returns index with o.lastStatistics. Unless those are from a table, they must be the counts of index with some offsets.
func (o *organization) applyLastStatistics(index *reference.Index) *reference.Index {
	o.t.Helper()
	if o.lastStatistics != nil && o.lastStatistics.TableID == "" {
		for term, offsets := range index.FindOffsets(o.lastStatistics) {
			require.NotZero(o.t, offsets, "no offset explains term %q in %+v", term, o.lastStatistics)
		}
	}
	return index.WithStatistics(o.lastStatistics)
}

// applyStatistics returns index with the statistics that the first page of request has now.
func (o *organization) applyStatistics(index *reference.Index, request client.SearchRequest) *reference.Index {
	o.t.Helper()
	request.Profile, request.Cursor = true, ""
	o.searchUntilFresh(o.api, request)
	return o.applyLastStatistics(index)
}

// requireHits compares hits with the first limit matches that readerUser may read.
func (o *organization) requireHits(index *reference.Index, request client.SearchRequest, hits []client.Hit, limit int) {
	o.t.Helper()
	expected := slices.DeleteFunc(index.Search(request.Query, request.Operator == client.OperatorOr),
		func(hit reference.Hit) bool { return o.revoked[hit.ID] })
	actual := make([]reference.Hit, len(hits))
	for i, hit := range hits {
		actual[i] = reference.Hit{ID: hit.ID, Score: hit.Score}
	}
	if err := reference.CompareHits(expected, actual, limit); err != nil {
		o.t.Fatalf("query %q in %s: %v", request.Query, o.name, err)
	}
}

// requireReferenceAnswers requires that generation answers sampleQueries as the reference does, for
// the top 10 and for all matches. It names the generation in the requests unless it is active.
func (o *organization) requireReferenceAnswers(api *client.Client, generation string, isActive bool) {
	o.t.Helper()
	index := o.buildReference(generation)
	for _, request := range sampleQueries {
		if !isActive {
			request.Generation = generation
		}
		request.Limit, request.Profile = 10, true
		response := o.searchUntilFresh(api, request)
		if response.Generation != generation {
			o.t.Fatalf("generation %s answered, expected %s", response.Generation, generation)
		}
		o.requireHits(o.applyLastStatistics(index), request, response.Hits, request.Limit)

		request.Limit, request.Snippets = maxPageSize, new(false)
		hits := o.readAllPages(api, request, generation)
		o.requireHits(o.applyLastStatistics(index), request, hits, len(o.documents)+1)
	}
}

func (o *organization) readAllPages(api *client.Client, request client.SearchRequest, expectedGeneration string) (hits []client.Hit) {
	o.t.Helper()
	for {
		response := o.searchUntilFresh(api, request)
		if response.Generation != expectedGeneration {
			o.t.Fatalf("generation %s answered after %d hits, expected %s", response.Generation, len(hits), expectedGeneration)
		}
		hits = append(hits, response.Hits...)
		if request.Cursor = response.NextCursor; request.Cursor == "" {
			return hits
		}
	}
}

// requireActiveAnswers requires reference answers from generation, by default, through every router.
func (o *organization) requireActiveAnswers(generation string) {
	o.t.Helper()
	for _, api := range o.routerClients {
		o.requireReferenceAnswers(api, generation, true)
	}
}

// requireStoredDocuments reads every document that was ever written, as readerUser.
func (o *organization) requireStoredDocuments() {
	o.t.Helper()
	var group errgroup.Group
	group.SetLimit(readParallelism)
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(o.documents)), maps.Keys(o.deleted)) {
		group.Go(func() error {
			actual, err := callUntilAnswered(o.ctx, func() (*client.Document, error) {
				return o.api.GetDocumentAsUser(o.ctx, o.name, id, readerUser)
			})
			if o.deleted[id] || o.revoked[id] {
				if !client.HasCode(err, client.CodeNotFound) {
					return fmt.Errorf("GET of the deleted or revoked %s: error is %v, expected not_found", id, err)
				}
				return nil
			}
			if err != nil {
				return fmt.Errorf("GET %s: %w", id, err)
			}
			if expected := o.documents[id]; actual.Version != expected.Version || actual.Title != expected.Title || actual.Body != expected.Body {
				return fmt.Errorf("GET %s: version %d differs from the acknowledged version %d", id, actual.Version, expected.Version)
			}
			return nil
		})
	}
	require.NoError(o.t, group.Wait())
}

// requireMatchingIDs requires that request matches exactly expectedIDs, in any order.
func (o *organization) requireMatchingIDs(api *client.Client, request client.SearchRequest, expectedIDs ...string) {
	o.t.Helper()
	request.Limit = maxPageSize
	var ids []string
	for _, hit := range o.searchUntilFresh(api, request).Hits {
		ids = append(ids, hit.ID)
	}
	slices.Sort(ids)
	if !slices.Equal(ids, slices.Sorted(slices.Values(expectedIDs))) {
		o.t.Fatalf("request %+v matched %v, expected %v", request, ids, expectedIDs)
	}
}
