package catalog_test

import (
	"fmt"
	"strings"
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

func TestDistinctAttributeNamesTakeNoMemoryOfTheirOwn(t *testing.T) {
	const documentCount, namesPerDocument = 50, 1000
	documents, timestamp, attributeBytes := catalog.New(), uint64(0), 0
	var textTimestamps [documentCount]keyspace.Timestamp
	setNames := func(number, nameCount int) {
		var members []string
		for i := range nameCount {
			members = append(members, fmt.Sprintf(`"%d-%d": 1`, number, i))
		}
		attributes, err := attribute.Encode([]byte("{" + strings.Join(members, ",") + "}"))
		require.NoError(t, err)
		timestamp, attributeBytes = timestamp+1, attributeBytes+len(attributes)
		stored := &pb.StoredDocument{Version: int64(timestamp), ContentTimestamp: timestamp, TextTimestamp: timestamp, Attributes: attributes}
		documents.ApplyUpdate(store.Update{
			Timestamp: keyspace.Timestamp(timestamp), Document: store.Document{Key: keyspace.Key{DocumentHash: uint64(number + 1)}, Org: org, StoredDocument: stored},
			PreviousTextTimestamp: textTimestamps[number],
		})
		textTimestamps[number] = keyspace.Timestamp(timestamp)
	}
	for number := range documentCount {
		setNames(number, namesPerDocument)
	}
	require.Less(t, documents.GetPayloadBytes(), int64(2*attributeBytes))
	for number := range documentCount - 1 {
		setNames(number, 0)
	}
	setNames(documentCount-1, 1)
	require.True(t, documents.GetView(org).HasAttribute(fmt.Sprint(documentCount-1, "-0")))
	setNames(documentCount-1, 0)
	setNames(0, 1)
	require.True(t, documents.GetView(org).HasAttribute("0-0"))
	require.False(t, documents.GetView(org).HasAttribute("0-1"), "the counts are exact again")
}
