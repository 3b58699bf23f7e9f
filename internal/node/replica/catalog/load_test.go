package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestLoadedCatalogFindsEveryNameAndFollowsFurtherWrites(t *testing.T) {
	writer, followed, random := storetest.OpenWriter(t, vfs.NewMem()), catalog.New(), rand.New(rand.NewPCG(3, 4))
	catalogs, version := []*catalog.Catalog{followed}, int64(0)
	applyWrites := func() {
		for range 3000 {
			version++
			drawName := func(prefix string) []string { return []string{fmt.Sprint(prefix, random.IntN(2000))} }
			acl := &pb.ACL{Version: version, Allow: append(drawName("user:u"), drawName("group:")...), Deny: drawName("group:")}
			operation := storetest.NewPut([]string{org, "other"}[version%2], fmt.Sprint(random.IntN(1000)), version, "text", acl)
			if version%5 == 0 {
				operation = storetest.NewMembership(org, drawName("")[0], drawName("user:u")[0], version, true)
			}
			_, updates := writer.ApplyOperation(operation)
			for _, update := range updates {
				for _, documents := range catalogs {
					documents.ApplyUpdate(update)
				}
			}
		}
	}
	countReadable := func(view *catalog.View) (counts []int) {
		for user := range 2000 {
			subject, count := view.ResolveUser(fmt.Sprint("u", user)), 0
			for ordinal := range view.GetOrdinalCount() {
				if document := view.GetDocument(ordinal); subject.CanRead(&document) {
					count++
				}
			}
			counts = append(counts, count)
		}
		return counts
	}
	applyWrites()
	loaded, err := catalog.Load(writer.Reader, &pb.StoredPartition{Range: keyspace.FullRange.Encode()})
	require.NoError(t, err)
	catalogs = append(catalogs, loaded)
	splitKeys := keyspace.Range{First: keyspace.Key{OrgHash: keyspace.HashName(org), DocumentHash: 1}, Last: keyspace.FullRange.Last}
	for range 2 {
		require.Equal(t, countReadable(followed.GetView(org)), countReadable(loaded.GetView(org)))
		require.Equal(t, followed.GetView("other").ComputeDigests(), loaded.GetView("other").ComputeDigests())
		require.NotZero(t, loaded.GetGroupFilter(splitKeys).GetCardinality())
		require.True(t, followed.GetGroupFilter(splitKeys).Equals(loaded.GetGroupFilter(splitKeys)))
		applyWrites()
	}
}
