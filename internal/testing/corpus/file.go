package corpus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
)

type fileSource struct {
	documents []Document // grouped by organization, in the order of orgs
	orgs      []Org
	indexes   map[[2]string]int // by organization and ID
}

// OpenFile reads an NDJSON file with the fields of Document into memory. A later revision of a
// document takes the text of another document of the file, so edits are real text too.
func OpenFile(path string) (Source, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open corpus: %w", err)
	}
	defer func() { _ = file.Close() }()
	groups, err := readDocumentsByOrg(file)
	if err != nil {
		return nil, fmt.Errorf("read corpus %s: %w", path, err)
	}
	slices.SortStableFunc(groups, func(a, b []Document) int { return len(b) - len(a) })
	source := &fileSource{indexes: map[[2]string]int{}}
	for _, group := range groups {
		source.orgs = append(source.orgs, Org{Name: group[0].Org, FirstDocument: len(source.documents), DocumentCount: len(group)})
		source.documents = append(source.documents, group...)
	}
	for index, document := range source.documents {
		source.indexes[[2]string{document.Org, document.ID}] = index
	}
	return source, nil
}

// readDocumentsByOrg returns the documents of each organization, in order of first appearance.
func readDocumentsByOrg(reader io.Reader) ([][]Document, error) {
	var groups [][]Document
	groupIndexes := map[string]int{}
	seenKeys := map[[2]string]bool{}
	decoder := json.NewDecoder(reader)
	for number := 1; ; number++ {
		var document Document
		err := decoder.Decode(&document)
		key := [2]string{document.Org, document.ID}
		switch {
		case errors.Is(err, io.EOF) && number == 1:
			return nil, errors.New("the file has no documents")
		case errors.Is(err, io.EOF):
			return groups, nil
		case err != nil:
			return nil, fmt.Errorf("document %d: %w", number, err)
		case document.Org == "" || document.ID == "":
			return nil, fmt.Errorf("document %d: org=%q and id=%q must not be empty", number, document.Org, document.ID)
		case seenKeys[key]:
			return nil, fmt.Errorf("document %d: org=%q has id=%q twice", number, document.Org, document.ID)
		}
		seenKeys[key] = true
		groupIndex, exists := groupIndexes[document.Org]
		if !exists {
			groupIndex = len(groups)
			groupIndexes[document.Org] = groupIndex
			groups = append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], document)
	}
}

func (s *fileSource) GetDocumentCount() int { return len(s.documents) }

func (s *fileSource) GetOrgs() []Org { return s.orgs }

func (s *fileSource) GetID(index int) string { return s.documents[index].ID }

func (s *fileSource) GetTitle(index int) string { return s.documents[index].Title }

func (s *fileSource) FindDocument(org Org, id string) (int, bool) {
	index, found := s.indexes[[2]string{org.Name, id}]
	return index, found
}

func (s *fileSource) GetDocument(index int, revision int) Document {
	document := s.documents[index]
	if revision > 0 {
		other := s.documents[mixBits(mixBits(uint64(index))+uint64(revision))%uint64(len(s.documents))]
		// The suffix makes revisions differ even when they take the same text.
		document.Title, document.Body = other.Title+" r"+strconv.Itoa(revision), other.Body
	}
	return document
}
