package search

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// buildCatalog gives each document of the organization its index as its ordinal, and 1 more as its timestamp.
func buildCatalog(layout *history.OrgLayout) *catalog.View {
	documents := catalog.New()
	for _, slot := range layout.BuildMemberships() {
		if stored := (&pb.StoredMembership{Version: 1, Timestamp: 1}); slot.IsPresent {
			documents.ApplyUpdate(store.Update{Membership: store.Membership{Org: layout.Name, Group: slot.Group, Principal: slot.Principal, StoredMembership: stored}})
		}
	}
	for i := range uint64(layout.DocumentCount) {
		acl := layout.BuildInitialPut(1, history.DocumentIndex(i)).ACL
		documents.ApplyUpdate(store.Update{Timestamp: keyspace.Timestamp(i + 1), Document: store.Document{
			Key: keyspace.Key{DocumentHash: i}, Org: layout.Name,
			StoredDocument: &pb.StoredDocument{TextTimestamp: i + 1, Acl: &pb.ACL{Version: 1, Allow: acl.Allow, Deny: acl.Deny}},
		}})
	}
	return documents.GetView(layout.Name)
}

func classifyQuery(text string, matchAny bool) string {
	switch {
	case strings.Count(text, " ") >= 8:
		return "paragraph"
	case strings.Contains(text, `"`):
		return "phrase"
	case !strings.Contains(text, " "):
		return "word"
	case matchAny:
		return "or"
	}
	return "and"
}

// BenchmarkLargeOrg runs the queries and searchers of the live load on 60,000 documents of one
// organization, in the segments of a build followed by edits, with the real catalog.
func BenchmarkLargeOrg(b *testing.B) {
	source := corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: 60_000, OrgCount: 1})
	c, scheme, random := loadCorpus(source), mustParseScheme(b, *schemeJSON), rand.New(rand.NewPCG(1, 1))
	for i := range c.documents {
		c.documents[i].TextTimestamp = uint64(i + 1)
	}
	builder, layout := segment.NewBuilder(scheme), history.NewOrgLayout(0, c.orgs[0])
	indexes := c.buildIndexes(builder, batchBytes)
	for range 1500 {
		c.applyEdit(b, builder, indexes, random)
	}
	view, documents := indexes[0].GetView(), buildCatalog(&layout)
	searches := map[string][]func(){}
	for range 20_000 {
		topic, searcher, user := layout.Org, "agent", history.GetAgentName(random.IntN(400))
		if draw := random.IntN(100); draw < 15 {
			searcher, user = "administrator", history.GetAdminName(0)
		} else if draw < 45 {
			ticket := layout.DrawDocument(random)
			searcher, user, topic.FirstDocument, topic.DocumentCount = "end-user", layout.GetRequester(ticket), int(ticket), 1
		}
		text := corpus.NewQueryText(source, random, topic)
		matchAny := random.IntN(10) < 3 || strings.Count(text, " ") >= 8
		for _, name := range []string{"mix", searcher, classifyQuery(text, matchAny)} {
			searches[name] = append(searches[name], func() {
				subject := documents.ResolveUser(user)
				matcher := documents.NewMatcher(subject, nil)
				searchView(b, view, ParseQuery(scheme, text, matchAny), Options{
					Limit: 11,
					Accept: func(ordinal Ordinal, timestamp uint64) bool {
						return matcher.Accept(catalog.Ordinal(ordinal), keyspace.Timestamp(timestamp))
					},
					Prefetch: func(ordinals []Ordinal) { catalog.PrefetchDocuments(matcher, ordinals) },
					MaskAccepted: func(maxWriteCount int, buffer []uint64) []uint64 {
						return documents.MaskReadable(subject, maxWriteCount, buffer)
					},
				})
			})
		}
	}
	measureSearches := func(b *testing.B) {
		for _, name := range []string{"mix", "word", "and", "or", "phrase", "paragraph", "administrator", "agent", "end-user"} {
			b.Run(name, func(b *testing.B) {
				measureCPURate(b, "queries", 1, func(i int) { searches[name][i%len(searches[name])]() })
				b.ReportMetric(float64(len(searches[name]))/float64(len(searches["mix"])), "share")
				b.ReportMetric(float64(len(view.segments)), "segments")
				b.ReportMetric(float64(getIndexBytes(view))/float64(c.textBytes), "size/text")
			})
		}
	}
	b.Run("built", measureSearches)
	// As if 30,000 queries of three terms had run, with the edits of the live load among them.
	for range 3000 {
		view.lookups.count.Add(30)
		c.applyEdit(b, builder, indexes, random)
	}
	view = indexes[0].GetView()
	b.Run("searched", measureSearches)
}
