package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func drawSectionWrite(random *rand.Rand, version int64) *pb.Operation {
	drawUsers := func() []string { return []string{fmt.Sprint("user:u", random.IntN(userCount))}[:random.IntN(2)] }
	id, acl := fmt.Sprint("d", random.IntN(20)), &pb.ACL{Version: version, Allow: []string{"everyone"}}
	var sections []document.Section
	for _, name := range []string{"audit", "notes", "security"} {
		if random.IntN(2) == 0 {
			sections = append(sections, document.Section{Name: name, Text: []byte(name)})
		}
		if random.IntN(2) == 0 {
			acl.Sections = append(acl.Sections, &pb.SectionACL{Name: name, Allow: append([]string{"everyone"}[:random.IntN(2)], drawUsers()...), Deny: drawUsers()})
		}
	}
	// The store keeps lists of this size in a row of their own.
	for index := 0; index < 500 && version%5 == 0 && len(acl.Sections) > 0; index++ {
		acl.Sections[0].Deny = append(acl.Sections[0].Deny, fmt.Sprintf("user:v%03d", index))
	}
	put := storetest.NewPut(org, id, version, "", []*pb.ACL{nil, acl}[random.IntN(2)])
	put.Content = document.EncodeTypedContent(nil, fmt.Append(nil, random.IntN(2)), document.Undeclared, nil, sections...)
	return []*pb.Operation{
		put, put, {Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: org, Id: id, Acl: acl}, storetest.NewDelete(org, id, version), storetest.NewAttributeUpdate(org, id, version),
	}[random.IntN(5)]
}

func computeReadableSections(sections []document.EncodedSection, acl *pb.ACL, user string) (readable document.SectionSet) {
	passesLists := func(lists *pb.SectionACL) bool {
		return (slices.Contains(lists.GetAllow(), "everyone") || slices.Contains(lists.GetAllow(), user)) && !slices.Contains(lists.GetDeny(), user)
	}
	for index, section := range sections {
		if passesLists(document.FindSectionACL(acl, section.Name)) {
			readable |= 1 << index
		}
	}
	if len(sections) > 0 && readable == 1<<len(sections)-1 {
		return document.AllSections
	}
	return readable
}

func requireStoredSections(t *testing.T, reader store.Reader, view *catalog.View, keys keyspace.Range) {
	var digests catalog.Digests
	var sectionedCount int64
	var present document.SectionSet
	require.NoError(t, reader.ScanDocuments(keys, func(stored store.Document) error {
		if digests.AddDocument(stored); !stored.IsLive() {
			return nil
		}
		ordinal, isFound := view.FindOrdinal(stored.Key.DocumentHash, keyspace.Timestamp(stored.TextTimestamp))
		require.True(t, isFound)
		return reader.ReadText(stored.GetTextKey(), func(_, text []byte) error {
			sections, err := document.ListSections(text)
			sectionedCount, present = sectionedCount+int64(min(len(sections), 1)), present|document.NewSectionRange(len(sections))
			for user := range userCount {
				expected, matcher := computeReadableSections(sections, stored.Acl, fmt.Sprint("user:u", user)), view.NewMatcher(view.ResolveUser(fmt.Sprint("u", user)), nil)
				require.Equal(t, expected, matcher.GetReadableSections(ordinal))
				require.True(t, expected == 0 || matcher.MayReadSections() && matcher.GetSectionTimestamp() >= stored.GetLastTimestamp())
			}
			return err
		})
	}))
	require.Equal(t, digests, view.ComputeDigests())
	require.Equal(t, sectionedCount, view.SectionedCount)
	require.Equal(t, present, view.PresentSections)
}

func TestSectionAccessMatchesTheStore(t *testing.T) {
	writer, documents, random := storetest.OpenWriter(t, vfs.NewMem()), catalog.New(), rand.New(rand.NewPCG(1, 2))
	keys := keyspace.GetOrgRange(org)
	for step := range int64(600) {
		applyOperation(writer, documents, drawSectionWrite(random, 1+step+random.Int64N(40)))
		requireStoredSections(t, writer.Reader, documents.GetView(org), keys)
	}
	loaded, err := catalog.Load(writer.Reader, &pb.StoredPartition{Range: keys.Encode()})
	require.NoError(t, err)
	requireStoredSections(t, writer.Reader, loaded.GetView(org), keys)
	requireStoredSections(t, writer.Reader, documents.CopySuffix(keys.First).GetView(org), keys)

	middle := keyspace.Key{OrgHash: keys.First.OrgHash, DocumentHash: 1 << 63}
	requireStoredSections(t, writer.Reader, documents.CopySuffix(middle).GetView(org), keyspace.Range{First: middle, Last: keys.Last})
	documents.RemoveSuffix(middle, documents.GetView(org).Revision+1)
	requireStoredSections(t, writer.Reader, documents.GetView(org), keyspace.Range{First: keys.First, Last: middle})
}
