package listing

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// loadSectionedTickets moves the last third of one body in documentsPerSectioned to sections, of which each has an equal part and is for the group with its name.
func loadSectionedTickets(b *testing.B, texts []segment.Document, documentsPerSectioned int, names ...string) modelState {
	const segmentSize = 25_000
	m := newModel(b, 1)
	scheme, err := analysis.ParseScheme([]byte(analysis.Presets[1].SchemeJSON))
	require.NoError(b, err)
	builder, ordinals, byteCount, duration := segment.NewBuilder(scheme), []search.Ordinal{}, 0, time.Duration(0)
	for i, text := range texts {
		stored := &pb.StoredDocument{TextTimestamp: text.TextTimestamp, AclTimestamp: text.TextTimestamp, Acl: &pb.ACL{Allow: []string{"everyone"}}}
		for j, body := 0, text.Body; j < len(names) && i%documentsPerSectioned == 0; j++ {
			findBoundary := func(index int) int {
				return strings.LastIndexByte(string(body[:len(body)*(2*len(names)+index)/(3*len(names))]), ' ') + 1
			}
			text.Body, text.Sections = body[:findBoundary(0)], append(text.Sections, document.Section{Text: body[findBoundary(j):findBoundary(j+1)]})
			stored.SectionNames, stored.Acl.Sections = names, append(stored.Acl.Sections, &pb.SectionACL{Name: names[j], Allow: []string{"group:" + names[j]}})
		}
		m.catalog.ApplyUpdate(store.Update{
			Document: store.Document{Key: keyspace.GetDocumentKey(orgName, text.ID), Org: orgName, ID: text.ID, StoredDocument: stored}, Timestamp: keyspace.Timestamp(text.TextTimestamp),
		})
		start := time.Now()
		builder.Add(text)
		if ordinals = append(ordinals, search.Ordinal(i)); len(ordinals) == segmentSize || i+1 == len(texts) {
			built := builder.Finish()
			m.index.Add(built, ordinals)
			ordinals, byteCount = nil, byteCount+built.GetSize()
		}
		duration += time.Since(start)
	}
	b.Logf("%d documents, one in %d with the sections %v: indexed in %s, %d MiB", len(texts), documentsPerSectioned, names, duration, byteCount>>20)
	m.scheme = scheme
	return modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView()}
}

// BenchmarkSections compares searches of tickets with sections and of the same texts as bodies, in turn. The time includes parsing and the catalog, and no texts.
func BenchmarkSections(b *testing.B) {
	for _, documentCount := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint(documentCount), func(b *testing.B) {
			source := corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: documentCount, OrgCount: 1})
			texts := make([]segment.Document, documentCount)
			for i := range texts {
				text := source.GetDocument(i, 0)
				texts[i] = segment.Document{ID: text.ID, TextTimestamp: uint64(i + 1), Title: []byte(text.Title), Body: []byte(text.Body)}
			}
			whole, all := loadSectionedTickets(b, texts, 1), loadSectionedTickets(b, texts, 1, "notes")
			variants := []struct {
				name, group string
				state       modelState
			}{
				{"whole", "notes", whole}, {"customer", "none", all}, {"all", "notes", all}, {"half", "notes", loadSectionedTickets(b, texts, 2, "notes")},
				{"few", "notes", loadSectionedTickets(b, texts, 50, "notes")}, {"partial", "notes", loadSectionedTickets(b, texts, 2, "legal", "notes")},
			}
			for _, kind := range []string{"mix", "short", "paragraph", "total"} {
				b.Run(kind, func(b *testing.B) {
					totals := make([]time.Duration, len(variants))
					for random, i := rand.New(rand.NewPCG(1, 1)), 0; b.Loop(); i++ {
						text := ""
						for text == "" || kind != "mix" && len(text) > 100 != (kind == "paragraph") {
							text = corpus.NewQueryText(source, random, source.GetOrgs()[0])
						}
						for _, index := range random.Perm(len(variants)) {
							s, start := variants[index].state, time.Now()
							lookup := s.index.NewLookup(parser.ParseQuery(s.scheme, text, len(text) > 100).Plan)
							statistics, err := lookup.CollectStatistics()
							subject := s.catalog.NewSubject(&pb.Principals{Names: []string{"everyone", "group:" + variants[index].group}})
							listed := &Search{Request: &pb.SearchRequest{Limit: 10, CountTotal: kind == "total"}, Lookup: lookup, Documents: s.catalog, Subject: subject, Columns: s.columns}
							if err == nil {
								_, err = listed.FindHits(b.Context(), search.Options{Statistics: statistics, Limit: 11}, &pb.SearchResponse{})
							}
							totals[index] += time.Since(start)
							require.NoError(b, err)
						}
					}
					b.ReportMetric(float64(totals[0].Microseconds())/float64(b.N), "µs/whole")
					for i, variant := range variants[1:] {
						b.ReportMetric(float64(totals[1+i])/float64(totals[0]), variant.name+"/whole")
					}
				})
			}
		})
	}
}
