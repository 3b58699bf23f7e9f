package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireFreshDigests(t *testing.T, digester *Digester, view *View) {
	var fresh Digester
	require.Equal(t, fresh.DigestView(view, func() {}), digester.DigestView(view, func() {}))
	require.Equal(t, fresh.GetIdentitySum(), digester.GetIdentitySum())
}

func TestDigesterFollowsViewsInAnyOrder(t *testing.T) {
	writer, random := newACLWriter(), rand.New(rand.NewPCG(1, 2))
	var digester Digester
	var views []*View
	for step := range 60 {
		for range random.IntN(400) {
			// Most names have one document, so IDs are released and reused.
			writer.setACL(uint64(1+random.IntN(2*BlockSize)), []string{fmt.Sprint("user:", random.IntN(20_000)), fmt.Sprint("group:", random.IntN(5))})
		}
		for range random.IntN(30) {
			writer.setMembership(fmt.Sprint(random.IntN(300)), random.IntN(4) > 0)
		}
		if step == 50 {
			writer.GetOrgs()[0].eraseRegisters(1 << 40)
		}
		views = append(views, writer.GetOrgs()[0].GetView())
		requireFreshDigests(t, &digester, views[step])
		requireFreshDigests(t, &digester, views[random.IntN(len(views))])
	}
	require.NotZero(t, views[49].memberships.descendants.length)
}

func TestDigesterFindsDamageThatNoWriteAccompanies(t *testing.T) {
	for name, damage := range map[string]func(*Org){
		"name": func(o *Org) {
			id, _ := o.view.principals.findID("user:7")
			o.principals.names.setSlot(uint32(id), struct{}{}, []byte("user:other"))
		},
		"document": func(o *Org) { o.documents.setSlot(7, identity{}, nil) },
		"descendant": func(o *Org) {
			last := o.memberships.descendants.length - 1
			o.memberships.descendants.setSlot(last, groupNode{}, nil)
		},
	} {
		writer := newACLWriter()
		for i := range 200 {
			writer.setACL(uint64(i+1), listUsers(i, 1))
			writer.setMembership(fmt.Sprint(i), true)
		}
		var digester Digester
		org := writer.GetOrgs()[0]
		intact := digester.DigestView(org.GetView(), func() {})
		damage(org)
		org.view = nil
		require.NotEqual(t, intact, digester.DigestView(org.GetView(), func() {}), name)
		requireFreshDigests(t, &digester, org.GetView())
	}
}

func TestChangedOrdinalsAreExactlyTheWrittenOnes(t *testing.T) {
	writer := newACLWriter()
	for i := range uint64(3*BlockSize + 10) {
		writer.setACL(i+1, listUsers(0, 1))
	}
	before, expected := writer.GetOrgs()[0].GetView(), []Ordinal{0, pageSlots - 1, pageSlots, 2*BlockSize - 1, 3*BlockSize + 9, 3*BlockSize + 10}
	for _, ordinal := range expected {
		writer.setACL(uint64(ordinal+1), listUsers(1, 1))
	}
	after := writer.GetOrgs()[0].GetView()
	require.Equal(t, expected, slices.Collect(before.ListChangedOrdinals(after)))
	require.Equal(t, expected, slices.Collect(after.ListChangedOrdinals(before)))
}
