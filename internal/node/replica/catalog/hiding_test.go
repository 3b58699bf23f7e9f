package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func isClosed(repair *pb.RepairState) bool {
	return repair.GetIsRepairing() || repair.GetRefusedVersion() != 0
}

// resolvePrincipals returns whether user holds a principal, if each closed membership counts as isClosedMember.
func resolvePrincipals(memberships []store.Membership, user string, isClosedMember bool) func(principal string) bool {
	held := map[string]bool{"user:" + user: true}
	for range 4 {
		for _, m := range memberships {
			if isMember := isClosed(m.Repair) && isClosedMember || !isClosed(m.Repair) && !m.Removed; isMember && held[m.Principal] {
				held["group:"+m.Group] = true
			}
		}
	}
	return func(principal string) bool { return held[principal] }
}

// compareWithStore checks the decisions of documents, which has the keys from first on, by brute force. home resolves the users.
func compareWithStore(t *testing.T, writer *storetest.Writer, home, documents *catalog.Catalog, first keyspace.Key, reasonCounts map[string]int) {
	keys, view := keyspace.Range{First: first, Last: keyspace.FullRange.Last}, documents.GetView(org)
	var memberships []store.Membership
	var digests catalog.Digests
	require.NoError(t, writer.ScanMemberships(keyspace.FullRange, func(m store.Membership) { memberships = append(memberships, m) }))
	require.NoError(t, writer.ScanMemberships(keys, func(m store.Membership) { digests.AddMembership(m) }))
	for index := range 4 {
		user := fmt.Sprint("u", index)
		subject, expectsStale := view.NewSubject(home.GetView(org).GetPrincipals(user)), false
		if home == documents && index%2 == 0 {
			subject = view.ResolveUser(user)
		}
		isHeld, mayBeHeld := resolvePrincipals(memberships, user, false), resolvePrincipals(memberships, user, true)
		require.NoError(t, writer.ScanDocuments(keys, func(d store.Document) error {
			if index == 0 {
				digests.AddDocument(d)
			}
			reason := "readable"
			switch bounds := d.Bounds; {
			case !d.IsLive():
				return nil
			case !slices.ContainsFunc(d.Acl.GetAllow(), mayBeHeld) || slices.ContainsFunc(d.Acl.GetDeny(), isHeld):
				reason = "ACL"
			case !slices.ContainsFunc(d.Acl.GetAllow(), isHeld):
				reason = "closed allowed membership"
			case slices.ContainsFunc(d.Acl.GetDeny(), mayBeHeld):
				reason = "closed denied membership"
			case isClosed(d.ContentRepair):
				reason = "closed content"
			case isClosed(d.AclRepair):
				reason = "closed ACL"
			case d.Version < bounds.GetAwaitedVersion() || d.GetVisibleVersion() < bounds.GetAwaitedAttributesVersion():
				reason, expectsStale = "old text", true
			case bounds.GetExactTextVersion() != 0 && d.Version > bounds.ExactTextVersion:
				reason, expectsStale = "stuck text", true
			}
			reasonCounts[reason]++
			ordinal, _, found := documents.GetOrg(org).FindDocument(d.Key.DocumentHash, keyspace.Timestamp(d.TextTimestamp))
			require.True(t, found)
			require.Equal(t, reason == "readable", view.NewMatcher(subject, nil).Accept(ordinal, keyspace.Timestamp(d.TextTimestamp)), reason)
			return nil
		}))
		require.Equal(t, expectsStale, view.HasAwaitingDocument(subject))
	}
	require.Equal(t, digests, view.ComputeDigests())
}

func TestClosedRegistersAndAwaitingDocumentsGrantNoAccess(t *testing.T) {
	random, reasonCounts := rand.New(rand.NewPCG(1, 4)), map[string]int{}
	for range 10 {
		writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
		for range 500 {
			previous := documents.GetView(org)
			applyOperation(writer, documents, writer.DrawRepairOperation(random, org, 6))
			compareWithStore(t, writer, documents, documents, keyspace.Key{}, reasonCounts)
			if view := documents.GetView(org); view.ComputeDigests() != previous.ComputeDigests() {
				require.Greater(t, view.Revision, previous.Revision)
			}
		}
		loaded, err := catalog.Load(writer.Reader, writer.State)
		require.NoError(t, err)
		for _, whole := range []*catalog.Catalog{loaded, documents.CopySuffix(keyspace.Key{})} {
			compareWithStore(t, writer, whole, whole, keyspace.Key{}, reasonCounts)
		}
		middle := keyspace.Key{OrgHash: keyspace.HashName(org), DocumentHash: 1 << 62}
		compareWithStore(t, writer, documents, documents.CopySuffix(middle), middle, reasonCounts)
		applyOperation(writer, documents, &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org, Range: keyspace.GetOrgRange(org).Encode()})
		compareWithStore(t, writer, documents, documents, keyspace.Key{}, reasonCounts)
	}
	require.Len(t, reasonCounts, 8)
}

func TestAnswersAreStaleIfTooManyDocumentsAwaitToCheckThem(t *testing.T) {
	writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
	for count := 1; count <= 1025; count++ {
		applyOperation(writer, documents, storetest.NewPut(org, fmt.Sprint(count), 1, "text", nil))
		applyOperation(writer, documents, storetest.NewAwaitText(org, fmt.Sprint(count), 2))
		view := documents.GetView(org)
		require.Equal(t, count > 1024, view.HasAwaitingDocument(view.ResolveUser("u")))
		require.EqualValues(t, writer.State.Clock, view.ACLRevision)
	}
}
