// Package corpus provides the documents and query texts of benchmarks and tests: a seeded
// generator whose text is as hard to index and compress as real text, and a reader of NDJSON files.
package corpus

import "sort"

// Document is one revision of a document. All fields are valid UTF-8.
type Document struct {
	Org   string `json:"org"`
	ID    string `json:"id"`
	Title string `json:"title"`
	Body  string `json:"body"`
}

// Org is an organization, which owns the DocumentCount document indexes from FirstDocument on.
type Org struct {
	Name          string
	FirstDocument int
	DocumentCount int
}

// HasDocument reports whether the organization owns the document at index.
func (o Org) HasDocument(index int) bool {
	return o.FirstDocument <= index && index < o.FirstDocument+o.DocumentCount
}

// Source is a deterministic, random-access collection of documents. It is safe for concurrent use.
type Source interface {
	GetDocumentCount() int
	// GetOrgs returns the organizations, largest first and in order of FirstDocument. None is
	// empty. The caller must not modify the slice.
	GetOrgs() []Org
	// GetDocument returns a revision of the document at index. Revisions count from 0; they
	// share Org and ID, and differ in text.
	GetDocument(index int, revision int) Document
	// GetID returns the ID of the document at index without producing its text.
	GetID(index int) string
	// GetTitle returns the title of the first revision without producing the body.
	GetTitle(index int) string
	// FindDocument returns the index of the document of org that has id.
	FindDocument(org Org, id string) (index int, found bool)
}

// FindOrg returns the index in orgs of the organization that owns documentIndex.
func FindOrg(orgs []Org, documentIndex int) int {
	return sort.Search(len(orgs), func(i int) bool { return orgs[i].FirstDocument > documentIndex }) - 1
}
