package replica

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// One record can revive a document with its stored ACL, and then replace that.
func TestCatalogEnforcesTheStoredWideACLs(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r, random, version := n.loadParent(3), rand.New(rand.NewPCG(1, 0)), int64(1)
	for step := range 500 {
		record := &pb.Record{FormatVersion: 1 + random.Uint32N(2)}
		for range 1 + random.IntN(6) {
			version++
			operation := storetest.NewPut(splitOrg, fmt.Sprint(random.IntN(3)), version, fmt.Sprint(random.IntN(2)), nil)
			acl := &pb.ACL{Version: version, Allow: []string{fmt.Sprint("user:", random.IntN(4))}, Deny: []string{strings.Repeat("x", 1+random.IntN(3)<<13)}}
			switch random.IntN(5) {
			case 0:
				operation.Acl = acl
			case 1:
				operation = &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: splitOrg, Id: operation.Id, Acl: acl}
			case 2:
				operation = storetest.NewDelete(splitOrg, operation.Id, version)
			}
			record.Operations = append(record.Operations, operation)
		}
		view := n.applyRecord(r, record).state.catalog.GetView(splitOrg)
		var expected catalog.Digests
		require.NoError(t, n.store.ScanDocuments(keyspace.FullRange, func(document store.Document) error {
			expected.AddDocument(document)
			return nil
		}))
		require.Equal(t, expected, view.ComputeDigests(), "step %d", step)
	}
}
