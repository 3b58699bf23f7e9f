package listing

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// writeSections gives a document a text with one section. Everyone may read the document, and reader the section.
func (m *model) writeSections(id, sectionText, reader string) {
	m.timestamp++
	previous := keyspace.Timestamp(m.documents[id].textTimestamp)
	next := modelDocument{body: sectionText, textTimestamp: m.timestamp}
	if m.documents[id].body == sectionText {
		next.textTimestamp = uint64(previous)
	}
	acl := &pb.ACL{Version: 1, Allow: []string{"everyone"}, Sections: []*pb.SectionACL{{Name: "notes", Allow: []string{reader}}}}
	stored := &pb.StoredDocument{TextTimestamp: next.textTimestamp, AclTimestamp: m.timestamp, Acl: acl, SectionNames: []string{"notes"}}
	m.catalog.ApplyUpdate(store.Update{
		Document:  store.Document{Key: keyspace.GetDocumentKey(orgName, id), Org: orgName, ID: id, StoredDocument: stored},
		Timestamp: keyspace.Timestamp(m.timestamp), PreviousTextTimestamp: previous,
	})
	if m.documents[id] = next; next.textTimestamp != uint64(previous) {
		ordinal, _, _ := m.catalog.GetOrg(orgName).FindDocument(keyspace.HashName(id), keyspace.Timestamp(next.textTimestamp))
		builder := segment.NewBuilder(m.scheme)
		builder.Add(segment.Document{ID: id, TextTimestamp: next.textTimestamp, Body: []byte("vpn"), Sections: []document.Section{{Text: []byte(sectionText)}}})
		m.index.Remove(search.Ordinal(ordinal))
		m.index.Add(builder.Finish(), []search.Ordinal{search.Ordinal(ordinal)})
	}
}

func TestPageDependsOnTheWritesToReadableSections(t *testing.T) {
	m, random := newModel(t, 1), rand.New(rand.NewPCG(1, 2))
	m.writeRandomly(600, 600)
	m.updateIndex()
	// Only this principal is never released.
	m.writeSections("kept", "note", "user:bob")
	pinState := func() modelState {
		return modelState{model: m, catalog: m.catalog.GetView(orgName), index: m.index.GetView()}
	}
	statistics := search.Statistics{DocumentCount: 600, ChunkCount: 600, ChunkTokenCount: 3000, TitleFrequencies: []uint64{0}, ChunkFrequencies: []uint64{10}}
	var changedCount, aclWriteCount, independentCount int
	for range 200 {
		before := pinState()
		m.writeSections(fmt.Sprint("s", random.IntN(5)), strings.Repeat("refund ", random.IntN(3))+"note", []string{"user:ann", "user:bob"}[random.IntN(2)])
		after := pinState()
		for _, query := range []string{"refund", "vpn -refund"} {
			request := &pb.SearchRequest{Query: query, Limit: 5}
			expected, _ := before.findPage(t, request, "ann", statistics, 0)
			if page, dependency := after.findPage(t, request, "ann", statistics, before.catalog.Revision); fmt.Sprint(page) != fmt.Sprint(expected) {
				require.Equal(t, after.catalog.Revision, dependency, "%q has changed from %v to %v", query, expected, page)
				changedCount++
			}
		}
		page, dependency := after.findPage(t, &pb.SearchRequest{Query: "refund", Limit: 5}, "customer", statistics, before.catalog.Revision)
		require.Empty(t, page)
		// A replaced text has left the index with its segment, so any search may depend on that write.
		if after.catalog.TextRevision == before.catalog.TextRevision {
			if aclWriteCount++; dependency <= before.catalog.Revision {
				independentCount++
			}
		}
	}
	require.Greater(t, changedCount, 100)
	require.Greater(t, independentCount, aclWriteCount*9/10, "a user without sections seldom waits for a write to one")
}

func TestColumnOfSectionsEqualsTheCatalog(t *testing.T) {
	m, random := newModel(t, 1), rand.New(rand.NewPCG(1, 2))
	for range 3 {
		for range catalog.BlockSize {
			m.timestamp++
			id, acl := fmt.Sprint("d", random.IntN(2*catalog.BlockSize)), &pb.ACL{Version: 1}
			names := []string{"legal", "notes"}[:random.IntN(3)]
			for _, name := range names {
				acl.Sections = append(acl.Sections, &pb.SectionACL{Name: name, Allow: drawPrincipals(random, 4), Deny: drawPrincipals(random, 1)})
			}
			m.catalog.ApplyUpdate(store.Update{
				Document:  store.Document{Key: keyspace.GetDocumentKey(orgName, id), Org: orgName, ID: id, StoredDocument: &pb.StoredDocument{TextTimestamp: m.timestamp, AclTimestamp: m.timestamp, Acl: acl, SectionNames: names}},
				Timestamp: keyspace.Timestamp(m.timestamp), PreviousTextTimestamp: keyspace.Timestamp(m.documents[id].textTimestamp),
			})
			m.documents[id] = modelDocument{textTimestamp: m.timestamp}
		}
		view := m.catalog.GetView(orgName)
		l := &matchList{Search: &Search{Documents: view}, matcher: view.NewMatcher(view.NewSubject(&pb.Principals{Names: []string{"user:u1", "group:g1", "group:g2"}}), nil)}
		l.resetReader(m.columns, view, func(int) error { return nil })
		retained := bitset.New(uint(view.GetOrdinalCount())).SetAll()
		require.NoError(t, l.retainReadableSections(retained))
		for ordinal := range view.GetOrdinalCount() {
			require.Equal(t, l.matcher.GetReadableSections(ordinal) != 0, retained.Test(uint(ordinal)))
		}
		require.True(t, retained.Any() && !retained.All())
	}
}
