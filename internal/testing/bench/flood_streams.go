package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	// floodOrgCount organizations share a flood that is meant to reach every partition.
	floodOrgCount = 64
	// floodDocumentCount documents of a stream are overwritten in turn, so that a growth of memory
	// or disk use is not a growth of the corpus.
	floodDocumentCount = 8192
	// textPoolSize is a prime above any batch, so that every edit changes its document's text.
	textPoolSize = 4099
	// queryPoolSize keeps the queries from sharing their terms.
	queryPoolSize = 1 << 15

	shortDocumentBytes = 300
	bulkRequestBytes   = 2 << 20
	// shortBatchSize is the number of lines of a bulk request of short documents or of ACLs.
	shortBatchSize = 4000

	expensiveQueryBytes = 16 << 10
	expensiveQueryLimit = 1000
	hugeDocumentCount   = 8
)

// floodOrgs is a range of flooding organizations.
type floodOrgs struct{ first, count int64 }

func (o floodOrgs) getName(number int64) string {
	return fmt.Sprintf("flood-%d", o.first+number%o.count)
}

// textPool holds texts that were generated beforehand, to keep the load generator cheap.
type textPool struct {
	documents []corpus.Document
	// fields holds the title and the body of each document as members of a JSON object.
	fields [][]byte
}

func newTextPool(seed uint64, meanBytes int) *textPool {
	source := corpus.NewSynthetic(corpus.Config{Seed: seed, DocumentCount: textPoolSize, OrgCount: 1, MeanBytes: meanBytes})
	pool := new(textPool)
	for index := range textPoolSize {
		text := source.GetDocument(index, 0)
		encoded, _ := json.Marshal(map[string]string{"title": text.Title, "body": text.Body}) // Strings always encode.
		pool.documents, pool.fields = append(pool.documents, text), append(pool.fields, encoded[1:len(encoded)-1])
	}
	return pool
}

// editSequence is an endless sequence of bulk puts that goes round documentCount documents.
type editSequence struct {
	texts         *textPool
	idPrefix      string
	documentCount int
	orgs          floodOrgs
	batchSize     int
	// firstVersion keeps the versions above those of an earlier sequence.
	firstVersion int64
}

// encodeBatch returns the lines of a batch. All belong to one organization.
func (s editSequence) encodeBatch(number int64) []byte {
	batchCount := int64((s.documentCount + s.batchSize - 1) / s.batchSize)
	slot, round := number%batchCount, number/batchCount
	org := s.orgs.getName(slot)
	lines := make([]byte, 0, bulkRequestBytes)
	for index := slot * int64(s.batchSize); index < (slot+1)*int64(s.batchSize); index++ {
		lines = fmt.Appendf(lines, `{"op":"put","org":%q,"id":"%s-%d","version":%d,%s,"acl":{"version":1,"allow":["everyone"]}}`+"\n",
			org, s.idPrefix, index, s.firstVersion+round, s.texts.fields[(index+round)%textPoolSize])
	}
	return lines
}

// writeLines returns the share of lines that were acknowledged.
func writeLines(ctx context.Context, api *client.Client, lines []byte) (float64, error) {
	response, err := api.WriteBulkLines(ctx, lines)
	if err != nil {
		return 0, err
	}
	acknowledgedCount := 0
	for _, item := range response.Items {
		if item.Status == http.StatusOK {
			acknowledgedCount++
		} else {
			err = item.GetError()
		}
	}
	return float64(acknowledgedCount) / float64(len(response.Items)), err
}

// writeAllLines repeats a bulk request until every line is acknowledged.
func writeAllLines(ctx context.Context, api *client.Client, lines []byte) error {
	for {
		_, err := writeLines(ctx, api, lines)
		if !client.IsTransient(err) {
			return err
		}
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// streamFactory makes the streams of all scenarios.
type streamFactory struct {
	// api does not retry.
	api               *client.Client
	workload          *workload.Workload
	random            *rand.Rand
	texts, shortTexts *textPool
	// orgs receive the next stream.
	orgs floodOrgs
}

func getServedShare(_ any, err error) float64 {
	if err != nil {
		return 0
	}
	return 1
}

// newVersionBase returns a version above all that an earlier stream has written.
func newVersionBase() int64 { return time.Now().UnixMicro() }

// newQueryStream repeats the live traffic's mix of queries.
func (f streamFactory) newQueryStream() *floodStream {
	orgs, requests := make([]string, queryPoolSize), make([]client.SearchRequest, queryPoolSize)
	for index := range requests {
		orgs[index], requests[index] = f.workload.DrawSearchRequest(f.random)
	}
	return &floodStream{name: "queries", clientCount: 512, maxInFlight: 6000, send: func(ctx context.Context, number int64) float64 {
		return getServedShare(f.api.Search(ctx, orgs[number%queryPoolSize], requests[number%queryPoolSize]))
	}}
}

func (f streamFactory) newEditStream() *floodStream {
	firstVersion := newVersionBase()
	return &floodStream{name: "edits", clientCount: 384, maxInFlight: 6000, send: func(ctx context.Context, number int64) float64 {
		text := f.texts.documents[number%textPoolSize]
		return getServedShare(f.api.PutDocument(ctx, f.orgs.getName(number), fmt.Sprint("mail-", number%floodDocumentCount), client.Document{
			Version: firstVersion + number, Title: text.Title, Body: text.Body, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}},
		}))
	}}
}

func (f streamFactory) newArticleSequence() editSequence {
	return editSequence{f.texts, "article", floodDocumentCount, f.orgs, bulkRequestBytes / corpus.DefaultMeanBytes, newVersionBase()}
}

func (f streamFactory) newLineStream(name string, encodeBatch func(number int64) []byte) *floodStream {
	return &floodStream{name: name, clientCount: 16, maxInFlight: 600, send: func(ctx context.Context, number int64) float64 {
		share, _ := writeLines(ctx, f.api, encodeBatch(number))
		return share
	}}
}

func (f streamFactory) newBulkStream() *floodStream {
	return f.newLineStream("bulk requests of 2 MiB", f.newArticleSequence().encodeBatch)
}

// newShortBulkStream costs the most work for each byte.
func (f streamFactory) newShortBulkStream() *floodStream {
	sequence := editSequence{f.shortTexts, "note", 16 * shortBatchSize, f.orgs, shortBatchSize, newVersionBase()}
	return f.newLineStream("bulk requests of short documents", sequence.encodeBatch)
}

// newACLStream is a permission synchronization, which has the same class as a revocation.
func (f streamFactory) newACLStream() *floodStream {
	firstVersion := newVersionBase()
	return f.newLineStream("bulk requests of ACLs", func(number int64) (lines []byte) {
		for index := range int64(shortBatchSize) {
			lines = fmt.Appendf(lines, `{"op":"set_acl","org":%q,"id":"record-%d","version":%d,"allow":["group:team-%d"]}`+"\n",
				f.orgs.getName(0), number%16*shortBatchSize+index, firstVersion+number, (number+index)%100)
		}
		return lines
	})
}

func (f streamFactory) loadArticles(ctx context.Context) error {
	sequence := f.newArticleSequence()
	for number := range int64(floodDocumentCount / sequence.batchSize) {
		if err := writeAllLines(ctx, f.api, sequence.encodeBatch(number)); err != nil {
			return fmt.Errorf("load the flooding organization: %w", err)
		}
	}
	return nil
}

// newExpensiveQueryStream loads one organization, and asks it for the most hits of the longest query.
func (f streamFactory) newExpensiveQueryStream() *floodStream {
	removeOperators := strings.NewReplacer(`"`, " ", "-", " ", "*", " ")
	send := func(ctx context.Context, number int64) float64 {
		var query strings.Builder
		for index := number; query.Len() < expensiveQueryBytes; index++ {
			query.WriteString(f.texts.documents[index%textPoolSize].Body)
		}
		return getServedShare(f.api.Search(ctx, f.orgs.getName(0), client.SearchRequest{
			Query: strings.ToValidUTF8(removeOperators.Replace(query.String()[:expensiveQueryBytes]), ""), User: fmt.Sprint(number),
			Operator: client.OperatorOr, Limit: expensiveQueryLimit,
		}))
	}
	return &floodStream{name: "expensive queries", clientCount: 16, maxInFlight: 6000, prepare: f.loadArticles, send: send}
}

// newHugeDocumentStream writes documents of the largest size that are one run of random letters.
func (f streamFactory) newHugeDocumentStream() *floodStream {
	const maxOffset = 1 << 10
	letters := bytes.Repeat([]byte{'a'}, document.MaxTextBytes+maxOffset)
	for index := range letters {
		letters[index] += byte(f.random.IntN(26))
	}
	text, firstVersion := string(letters), newVersionBase()
	return &floodStream{name: "documents of 8 MiB", clientCount: 6, maxInFlight: 128, send: func(ctx context.Context, number int64) float64 {
		return getServedShare(f.api.PutDocument(ctx, f.orgs.getName(0), fmt.Sprint("attachment-", number%hugeDocumentCount),
			client.Document{Version: firstVersion + number, Body: text[number%maxOffset:][:document.MaxTextBytes]}))
	}}
}
