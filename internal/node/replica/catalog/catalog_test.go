package catalog_test

import (
	"fmt"
	"maps"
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

const (
	org           = "org0"
	documentCount = 6000
	userCount     = 5
)

func applyOperation(writer *storetest.Writer, documents *catalog.Catalog, operation *pb.Operation) {
	_, updates := writer.ApplyOperation(operation)
	for _, update := range updates {
		documents.ApplyUpdate(update)
	}
}

// listReadable describes what each user reads according to a view.
func listReadable(view *catalog.View) map[string]bool {
	readable := map[string]bool{}
	for user := range userCount {
		name := fmt.Sprint("u", user)
		resolved, transferred := view.ResolveUser(name), view.NewSubject(view.GetPrincipals(name))
		for ordinal := range catalog.Ordinal(documentCount) {
			if document := view.GetDocument(ordinal); resolved.CanRead(&document) || transferred.CanRead(&document) {
				readable[fmt.Sprint(name, document.DocumentHash, document.Version, string(document.GetAttributes()))] = resolved.CanRead(&document) == transferred.CanRead(&document)
			}
		}
	}
	return readable
}

// computeReadable is listReadable by brute force over the store.
func computeReadable(t *testing.T, reader store.Reader) map[string]bool {
	readable := map[string]bool{}
	for user := range userCount {
		name := fmt.Sprint("u", user)
		held := map[string]bool{"user:" + name: true, "everyone": true}
		for range 5 {
			require.NoError(t, reader.ScanMemberships(keyspace.GetOrgRange(org), func(m store.Membership) {
				held["group:"+m.Group] = held["group:"+m.Group] || held[m.Principal] && !m.Removed
			}))
		}
		isHeld := func(principal string) bool { return held[principal] }
		require.NoError(t, reader.ScanDocuments(keyspace.GetOrgRange(org), func(d store.Document) error {
			if d.IsLive() && slices.ContainsFunc(d.Acl.GetAllow(), isHeld) && !slices.ContainsFunc(d.Acl.GetDeny(), isHeld) {
				readable[fmt.Sprint(name, d.Key.DocumentHash, d.Version, string(d.Attributes))] = true
			}
			return nil
		}))
	}
	return readable
}

func TestViewsMatchTheStoreAndNeverChange(t *testing.T) {
	writer, documents, random := storetest.OpenWriter(t, vfs.NewMem()), catalog.New(), rand.New(rand.NewPCG(1, 2))
	expected := map[*catalog.View]map[string]bool{}
	for step := range int64(36_000) {
		applyOperation(writer, documents, storetest.DrawOperation(random, documentCount, 10+step/10))
		if step%6000 == 5999 {
			expected[documents.GetView(org)] = computeReadable(t, writer.Reader)
		} else if step%7 == 0 {
			documents.GetView(org)
		}
	}
	loaded, err := catalog.Load(writer.Reader, writer.State)
	require.NoError(t, err)
	expected[loaded.GetView(org)] = computeReadable(t, writer.Reader)
	for view, readable := range expected {
		if actual := listReadable(view); len(readable) == 0 || !maps.Equal(actual, readable) {
			t.Errorf("view at revision %d has %d readable pairs that differ from the expected %d", view.Revision, len(actual), len(readable))
		}
	}
	if loaded.GetSize() != documents.GetSize() || loaded.GetView(org).ComputeDigests() != documents.GetView(org).ComputeDigests() {
		t.Errorf("the loaded catalog (%v) differs from the maintained one (%v)", loaded.GetSize(), documents.GetSize())
	}
}

func TestMembershipTimestampMovesOnlyWithReachedMemberships(t *testing.T) {
	writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
	getTimestamp := func() uint64 { return documents.GetView(org).GetPrincipals("a").MembershipTimestamp }
	applyOperation(writer, documents, storetest.NewMembership(org, "inner", "user:a", 1, true))
	before := getTimestamp()
	applyOperation(writer, documents, storetest.NewMembership(org, "inner", "user:b", 1, true))
	if getTimestamp() != before {
		t.Error("another user's membership moved the timestamp")
	}
	applyOperation(writer, documents, storetest.NewMembership(org, "outer", "group:inner", 1, true))
	applyOperation(writer, documents, storetest.NewMembership(org, "outer", "group:inner", 2, false))
	if getTimestamp() == before {
		t.Error("a reached membership was written and reverted without moving the timestamp")
	}
}

// A replica that has loaded its catalog may answer the second of two resolutions.
func TestMembershipTimestampNeverFalls(t *testing.T) {
	writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
	var previous uint64
	for _, operation := range []*pb.Operation{
		storetest.NewMembership(org, "denied", "user:a", 1, true),
		{Kind: pb.OperationKind_OPERATION_KIND_BEGIN_MEMBER_REPAIR, Org: org, Id: "denied", Principal: "user:a", StuckVersion: 1},
		storetest.NewMembership(org, "denied", "user:a", 2, true),
		{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: org, Version: 1, Range: keyspace.GetOrgRange(org).Encode()},
	} {
		applyOperation(writer, documents, operation)
		loaded, err := catalog.Load(writer.Reader, writer.State)
		require.NoError(t, err)
		principals := documents.GetView(org).GetPrincipals("a")
		if principals.MembershipTimestamp <= previous {
			t.Errorf("%v moved the timestamp from %d to %d", operation.Kind, previous, principals.MembershipTimestamp)
		}
		for _, other := range []*catalog.Catalog{loaded, documents.CopySuffix(keyspace.FullRange.First)} {
			if actual := other.GetView(org).GetPrincipals("a"); !actual.EqualVT(principals) {
				t.Errorf("after %v, another catalog resolves %v, expected %v", operation.Kind, actual, principals)
			}
		}
		previous = principals.MembershipTimestamp
	}
}

func TestWriteTimestampDistinguishesRepairedVersions(t *testing.T) {
	writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
	acl, beginTimestamp := storetest.Register{Kind: storetest.ACLKind, Org: org, ID: "d"}, writer.State.Clock+4
	for step, operation := range []*pb.Operation{
		storetest.NewPut(org, "d", 8, "text", nil), acl.NewWrite(8), acl.NewWrite(1 << 60), acl.NewBegin(0, 1<<60),
		storetest.NewCompletion(storetest.NewACL(org, "d", 8, "user:c"), beginTimestamp),
		storetest.NewPut(org, "d", 9, "text", nil),
	} {
		applyOperation(writer, documents, operation)
		if actual := documents.GetView(org).GetDocument(0).WriteTimestamp; uint64(actual) != writer.State.Clock {
			t.Errorf("step %d: WriteTimestamp=%d, expected %d", step, actual, writer.State.Clock)
		}
	}
}

func TestSubscriptionCompactsEventsAndIgnoresAttributeEdits(t *testing.T) {
	writer, documents := storetest.OpenWriter(t, vfs.NewMem()), catalog.New()
	applyOperation(writer, documents, storetest.NewPut(org, "a", 1, "text", nil))
	subscription := documents.GetOrg(org).Subscribe(1)
	subscription.TakeChanges()
	subscription.AcknowledgeChanges()

	applyOperation(writer, documents, storetest.NewPut(org, "a", 2, "text", &pb.ACL{Version: 1}))
	if backlog := subscription.GetBacklog(); !backlog.IsEmpty() {
		t.Fatalf("backlog after an edit that keeps the text = %v, expected none", backlog)
	}
	firstEdit := keyspace.Timestamp(writer.State.Clock + 1)
	for version := range int64(100) {
		applyOperation(writer, documents, storetest.NewPut(org, "a", 3+version, fmt.Sprint(version), nil))
	}
	if _, changed := subscription.TakeChanges(); changed.GetCardinality() != 1 || subscription.GetBacklog().Timestamp != firstEdit {
		t.Fatalf("%d pending documents since %d, expected 1 since %d", changed.GetCardinality(), subscription.GetBacklog().Timestamp, firstEdit)
	}
}
