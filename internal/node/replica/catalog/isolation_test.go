package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/grant"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const testOrg = "acme"

// aclWriter writes the ACLs of documents whose hash and text timestamp are their number, from 1.
type aclWriter struct {
	*Catalog
	clock uint64
	acls  map[uint64][]string
}

func newACLWriter() *aclWriter { return &aclWriter{New(), 1 << 20, map[uint64][]string{}} }

func (w *aclWriter) setACL(number uint64, allow []string) {
	w.clock++
	update := store.Update{Timestamp: keyspace.Timestamp(w.clock), Document: store.Document{
		Key: keyspace.Key{DocumentHash: number}, Org: testOrg,
		StoredDocument: &pb.StoredDocument{TextTimestamp: number, AclTimestamp: w.clock, Acl: &pb.ACL{Allow: allow}},
	}}
	if w.acls[number] != nil {
		update.PreviousTextTimestamp = keyspace.Timestamp(number)
	}
	w.acls[number] = allow
	w.ApplyUpdate(update)
}

func (w *aclWriter) setMembership(group string, isMember bool) {
	w.clock++
	w.ApplyUpdate(store.Update{Membership: store.Membership{
		Org: testOrg, Group: group, Principal: "user:u", StoredMembership: &pb.StoredMembership{Timestamp: w.clock, Removed: !isMember},
	}})
}

func listUsers(first, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(userPrefix, first+i))
	}
	return names
}

// Old views, a shared copy of the organization and a part of it each keep their own meaning of a principal ID.
func TestReplacedPrincipalsAreFreedAndChangeNoOtherView(t *testing.T) {
	const documentCount, aclLength, stepCount = 20, 3, 3000
	random, writers := rand.New(rand.NewPCG(1, 1)), []*aclWriter{newACLWriter()}
	expectedACLs := map[*View]map[uint64][]string{}
	for step := range stepCount {
		if first := (keyspace.Key{OrgHash: keyspace.HashName(testOrg), DocumentHash: uint64(step / 2000 * 10)}); step%1000 == 0 && step > 0 {
			copied := &aclWriter{writers[0].CopySuffix(first), writers[0].clock, maps.Clone(writers[0].acls)}
			maps.DeleteFunc(copied.acls, func(number uint64, _ []string) bool { return number < first.DocumentHash })
			writers = append(writers, copied)
		}
		w := writers[random.IntN(len(writers))]
		w.setACL(1+random.Uint64N(documentCount), listUsers(step/2+random.IntN(10), aclLength))
		if step%100 == 0 {
			expectedACLs[w.GetView(testOrg)] = maps.Clone(w.acls)
		}
	}
	for view, acls := range expectedACLs {
		if count := view.principals.names.length; count > (documentCount+1)*aclLength {
			t.Fatalf("%d documents of %d principals have %d principal IDs", documentCount, aclLength, count)
		}
		for _, user := range listUsers(0, stepCount/2+20) {
			subject := view.NewSubject(&pb.Principals{Names: []string{user}})
			for ordinal, entry := range view.GetEntries() {
				if document := view.GetDocument(ordinal); subject.CanRead(&document) != slices.Contains(acls[entry.DocumentHash], user) {
					t.Fatalf("the access of %s differs from the ACL %q", user, acls[entry.DocumentHash])
				}
			}
		}
	}
	writers[0].ApplyUpdate(store.Update{ErasedOrg: testOrg, Timestamp: 1 << 30})
	if count := writers[0].GetView(testOrg).principals.names.length; count != 1 || writers[0].GetPayloadBytes() != 0 {
		t.Errorf("an erasure left %d names and %d payload bytes, expected only everyone", count, writers[0].GetPayloadBytes())
	}
}

func TestErasedHomePartitionResolvesNoPrincipal(t *testing.T) {
	home, recovered := newACLWriter(), newACLWriter()
	home.setMembership("denied", true)
	recovered.setACL(1, []string{everyonePrincipal, "user:u"})
	home.ApplyUpdate(store.Update{ErasedOrg: testOrg, Timestamp: 1 << 30})
	view := recovered.GetView(testOrg)
	if document := view.GetDocument(0); view.NewSubject(home.GetView(testOrg).GetPrincipals("u")).CanRead(&document) {
		t.Error("a user whose memberships are erased reads a document of another partition")
	}
}

func TestMembershipWriteCopiesABoundedList(t *testing.T) {
	random, w, expected := rand.New(rand.NewPCG(1, 1)), newACLWriter(), map[string]bool{"user:u": true, everyonePrincipal: true}
	for range 40_000 {
		group, isMember := fmt.Sprint(random.IntN(30_000)), random.IntN(4) > 0
		if w.setMembership(group, isMember); isMember {
			expected[groupPrefix+group] = true
		} else {
			delete(expected, groupPrefix+group)
		}
	}
	view := w.GetView(testOrg)
	if names := view.GetPrincipals("u").Names; !slices.Equal(names, slices.Sorted(maps.Keys(expected))) {
		t.Errorf("the user has %d principals, which differ from the expected %d", len(names), len(expected))
	}
	for _, nodes := range []tableView[groupNode]{view.memberships.roots, view.memberships.descendants} {
		for index := range nodes.length {
			if _, groups := nodes.getSlot(index); len(groups) > 2*maxGroupListBytes {
				t.Fatalf("a list of groups has %d bytes", len(groups))
			}
		}
	}
}

// ListGranted returns all ordinals of grants.
func ListGranted(grants *grant.Snapshot) []uint32 {
	ordinals := append([]uint32(nil), grants.Ordinals...)
	for _, set := range grants.Sets {
		ordinals = append(append(ordinals, set.Ordinals...), set.Recent...)
		for ordinal := range uint32(64 * len(set.Bitmap)) {
			if set.Bitmap[ordinal/64]>>(ordinal%64)&1 != 0 {
				ordinals = append(ordinals, ordinal)
			}
		}
	}
	return ordinals
}

func TestAGrantDuringABuildOfTheIndexIsKept(t *testing.T) {
	w := newACLWriter()
	for number := range uint64(minIndexedDocuments) {
		w.setACL(1+number, []string{"user:other"})
	}
	o := w.GetView(testOrg).org
	o.grants, o.isBuildingGrants = &grantIndex{}, true
	o.buildGrants(o.grants, func(view *View) *grantLists {
		w.setACL(1, []string{"user:ann"})
		return view.buildGrantLists(nil)
	})
	view := w.GetView(testOrg)
	if granted := ListGranted(view.NewMatcher(view.ResolveUser("ann"), nil).GetGrants()); len(granted) != 1 {
		t.Errorf("granted=%v, expected one ordinal", granted)
	}
}

func TestWideACLsCauseFewBuildsOfTheGrantIndex(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const documentCount, writeCount = 200, 1200
		w, builds := newACLWriter(), map[*grantLists]bool{}
		for step := range writeCount {
			number, reader := uint64(1+step%documentCount), fmt.Sprint("user:reader", step)
			w.setACL(number, append(listUsers(0, 200), reader))
			view := w.GetView(testOrg)
			if grants := view.NewMatcher(view.NewSubject(&pb.Principals{Names: []string{reader}}), nil).GetGrants(); grants != nil && len(ListGranted(grants)) == 0 {
				t.Fatalf("step %d: the index lacks the new grant", step)
			}
			synctest.Wait()
			lists, _, _ := view.org.getGrants(&Subject{}, nil)
			builds[lists] = true
		}
		if delete(builds, nil); len(builds) == 0 || len(builds) > 1+writeCount/minRecentGrants {
			t.Errorf("%d ACL writes caused %d builds", writeCount, len(builds))
		}
	})
}

func TestLargeOrganizationHasItsGrantIndexBeforeItsFirstSearch(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		hasGrants := func(documents *Catalog) bool {
			synctest.Wait()
			view := documents.GetView(testOrg)
			return view.NewMatcher(view.ResolveUser("ann"), nil).GetGrants() != nil
		}
		w := newACLWriter()
		for number := range uint64(3 * minPreparedDocuments) {
			w.setACL(1+number, []string{fmt.Sprint("group:", number%100)})
			if number == minPreparedDocuments-2 {
				require.Nil(t, w.GetOrg(testOrg).grants)
			}
		}
		require.True(t, hasGrants(w.Catalog), "after a load")
		middle := keyspace.Key{OrgHash: keyspace.HashName(testOrg), DocumentHash: 3 * minPreparedDocuments / 2}
		require.True(t, hasGrants(w.CopySuffix(middle)), "in the child of a split")
		w.RemoveSuffix(middle, keyspace.Timestamp(w.clock+1))
		require.True(t, hasGrants(w.Catalog), "in the parent of a split")
	})
}

func TestAttributesCountAsPayload(t *testing.T) {
	documents := New()
	documents.ApplyUpdate(store.Update{Timestamp: 1, Document: store.Document{
		Org: testOrg, StoredDocument: &pb.StoredDocument{TextTimestamp: 1, ContentTimestamp: 1, Attributes: []byte(strings.Repeat("a", 8000))},
	}})
	if count := documents.GetPayloadBytes(); count < 4000 || count != documents.GetView(testOrg).PayloadBytes {
		t.Errorf("8000 bytes of attributes count as %d", count)
	}
}
