package catalog_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestReadableAttributesAreFoundInEveryKindOfGrant(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		// The user N may read the multiples of N, except those of deniedDivisor. Each document has its own attribute.
		const documentCount, deniedDivisor, maxWriteTimestamp = 600, 7, 500
		documents, divisors := catalog.New(), []uint64{1, 2, 13, 50, 200}
		for number := uint64(1); number <= documentCount; number++ {
			acl := &pb.ACL{Version: 1}
			for _, divisor := range divisors {
				if number%divisor == 0 {
					acl.Allow = append(acl.Allow, fmt.Sprint("user:", divisor))
				}
			}
			if number%deniedDivisor == 0 {
				acl.Deny = []string{"everyone"}
			}
			attributes, err := attribute.Encode(fmt.Appendf(nil, `{"name%d": 1}`, number))
			require.NoError(t, err)
			stored := &pb.StoredDocument{Version: 1, ContentTimestamp: number, TextTimestamp: number, AclTimestamp: number, Acl: acl, Attributes: attributes}
			documents.ApplyUpdate(store.Update{
				Timestamp: keyspace.Timestamp(number), Document: store.Document{Key: keyspace.Key{DocumentHash: number}, Org: org, StoredDocument: stored},
			})
		}
		view := documents.GetView(org)
		for _, divisor := range divisors {
			matcher := view.NewMatcher(view.ResolveUser(fmt.Sprint(divisor)), nil)
			for number := uint64(1); number <= documentCount; number++ {
				isFound, err := matcher.HasReadableAttribute(fmt.Sprint("name", number), maxWriteTimestamp, t.Context().Err)
				require.NoError(t, err)
				require.Equal(t, number%divisor == 0 && number%deniedDivisor != 0 && number <= maxWriteTimestamp, isFound, "user=%d, document=%d", divisor, number)
				synctest.Wait()
			}
			require.Equal(t, divisor > 1, matcher.GetGrants() != nil)
		}
	})
}
