package replica

import (
	"context"
	"fmt"
	"strings"

	"github.com/genswitch/genswitch/internal/catalog"
	"github.com/genswitch/genswitch/internal/generation"
	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/search"
	"github.com/genswitch/genswitch/internal/store"
)

const maxListedMismatches = 5

// audit runs the gate's documents and permissions checks on one replica. The store at the
// verification record is the reference. It is compared with the document tables of the generations'
// segments, and with the catalog that queries consult.
type audit struct {
	*checkpoint
	generations []*generation.Generation

	documents, permissions mismatchList
	permissionsDigest      catalog.Digest
	documentCount          uint64
	isCatalogDamaged       bool
}

// auditedDocument is a live document in the store.
type auditedDocument struct {
	id           string
	documentHash uint64
	version      int64
	aclDigest    catalog.Digest
	// seenCount is the number of generations so far that have been checked for the document.
	seenCount int
}

// auditedOrg maps text timestamps to the documents that have them.
type auditedOrg map[keyspace.Timestamp]*auditedDocument

type mismatchList struct {
	count  int
	listed []string
}

func (l *mismatchList) addMismatch(format string, arguments ...any) {
	if l.count++; l.count <= maxListedMismatches {
		l.listed = append(l.listed, fmt.Sprintf(format, arguments...))
	}
}

// String returns "" if there is no mismatch.
func (l *mismatchList) String() string {
	if l.count > len(l.listed) {
		return fmt.Sprintf("%s; and %d more", strings.Join(l.listed, "; "), l.count-len(l.listed))
	}
	return strings.Join(l.listed, "; ")
}

func (a *audit) compareAll(ctx context.Context) error {
	if err := a.compareMemberships(); err != nil {
		return err
	}
	// Organizations whose hashes collide are interleaved in the store, so they are collected together.
	var orgHash uint64
	collected := map[string]auditedOrg{}
	isCompared := map[string]bool{}
	compareCollected := func() {
		for name, stored := range collected {
			a.compareOrg(name, stored)
			isCompared[name] = true
		}
		clear(collected)
	}
	err := a.snapshot.ScanDocuments(a.state.keys, func(document store.Document) error {
		if document.Key.OrgHash != orgHash {
			compareCollected()
			orgHash = document.Key.OrgHash
		}
		aclDigest := catalog.DigestStoredACL(document)
		a.permissionsDigest += aclDigest
		if !document.IsLive() {
			return nil
		}
		if collected[document.Org] == nil {
			collected[document.Org] = auditedOrg{}
		}
		collected[document.Org][keyspace.Timestamp(document.TextTimestamp)] = &auditedDocument{
			id: document.ID, documentHash: document.Key.DocumentHash, version: document.Version, aclDigest: aclDigest,
		}
		if a.documentCount++; a.documentCount%1024 == 0 {
			return ctx.Err()
		}
		return nil
	})
	if err != nil {
		return err
	}
	compareCollected()
	for name := range a.views {
		if !isCompared[name] {
			a.compareOrg(name, nil)
		}
	}
	return nil
}

func (a *audit) compareMemberships() error {
	stored := map[string]catalog.Digest{}
	err := a.snapshot.ScanMemberships(a.state.keys, func(membership store.Membership) {
		stored[membership.Org] += catalog.DigestStoredMembership(membership)
	})
	if err != nil {
		return err
	}
	for name, digest := range stored {
		a.permissionsDigest += digest * catalog.Digest(keyspace.HashName(name)|1)
	}
	for name, view := range a.views {
		if view.DigestMemberships() != stored[name] {
			a.isCatalogDamaged = true
			a.permissions.addMismatch("the enforced memberships of organization %q differ from the stored ones", name)
		}
	}
	return nil
}

func (a *audit) compareOrg(name string, stored auditedOrg) {
	view := a.views[name]
	if view == nil || view.Size.DocumentCount != int64(len(stored)) {
		a.isCatalogDamaged = true
		a.documents.addMismatch("the catalog of organization %q does not list the store's %d documents", name, len(stored))
		return
	}
	org := a.state.catalog.GetOrg(name)
	for number, g := range a.generations {
		if mismatched := a.compareGeneration(g, number, org, stored); len(mismatched) > 0 {
			g.ReindexDocuments(org, mismatched)
		}
	}
}

// compareGeneration checks the documents that have not changed since the record, and returns the
// ordinals to index again. number counts the generations checked before.
func (a *audit) compareGeneration(g *generation.Generation, number int, org *catalog.Org, stored auditedOrg) (mismatched []search.Ordinal) {
	name := g.GetSettings().Name
	index, _ := g.GetIndex(org)
	for indexed := range index.GetDocuments() {
		timestamp := keyspace.Timestamp(indexed.TextTimestamp)
		if timestamp > a.state.clock {
			continue
		}
		expected := stored[timestamp]
		if expected == nil || expected.id != string(indexed.ID) || expected.seenCount > number {
			a.documents.addMismatch("%s holds a deleted, superseded or repeated text of %q in organization %q", name, indexed.ID, org.Name)
			mismatched = append(mismatched, indexed.Ordinal)
			continue
		}
		expected.seenCount = number + 1
		view := a.views[org.Name]
		entry := view.GetDocument(catalog.Ordinal(indexed.Ordinal))
		if entry.TextTimestamp != timestamp || entry.DocumentHash != expected.documentHash ||
			entry.Version != expected.version || view.DigestACL(&entry) != expected.aclDigest {
			a.isCatalogDamaged = true
			a.permissions.addMismatch("%s resolves %q in organization %q to another ACL or version than the stored one", name, expected.id, org.Name)
		}
	}
	for timestamp, expected := range stored {
		if expected.seenCount > number {
			continue
		}
		if ordinal, _, isCurrent := org.FindDocument(expected.documentHash, timestamp); isCurrent {
			a.documents.addMismatch("%s lacks %q in organization %q", name, expected.id, org.Name)
			mismatched = append(mismatched, search.Ordinal(ordinal))
		}
	}
	return mismatched
}
