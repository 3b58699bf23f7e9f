package history

import (
	"fmt"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// DocumentRange is Count consecutive documents from First.
type DocumentRange struct {
	First DocumentIndex `json:"first"`
	Count int32         `json:"count"`
}

func (r DocumentRange) getEnd() DocumentIndex { return r.First + DocumentIndex(r.Count) }

// Load abbreviates the Write records of one successful bulk request: those of the documents whose
// OrgLayout.BuildInitialPut it sent, and whose content and ACL it reported as applied. No document
// is in two Load records.
type Load struct {
	Call
	Documents []DocumentRange `json:"documents"`
}

// AddWrite adds the initial put of a document and returns true, unless it had another result and
// so needs its own record.
func (l *Load) AddWrite(w *Write) bool {
	if w.Outcome != OutcomeOK || w.Result != client.ResultApplied || w.ACLResult != client.ResultApplied || w.ResultVersion != InitialVersion {
		return false
	}
	if last := len(l.Documents) - 1; last >= 0 && l.Documents[last].getEnd() == w.Document {
		l.Documents[last].Count++
	} else {
		l.Documents = append(l.Documents, DocumentRange{w.Document, 1})
	}
	return true
}

const loadBlockSize = 128

// loadSet lists, for each block of loadBlockSize documents, the loaded ranges that overlap it.
type loadSet map[DocumentIndex][]loadedRange

type loadedRange struct {
	DocumentRange
	call *Call
}

// findCall returns nil if no Load has the document.
func (s loadSet) findCall(document DocumentIndex) *Call {
	for _, r := range s[document/loadBlockSize] {
		if r.First <= document && document < r.getEnd() {
			return r.call
		}
	}
	return nil
}

func (m *model) addLoad(load *Load) (err error) {
	if m.loadedSource, err = m.getSource(); err != nil {
		return err
	}
	if load.Outcome != OutcomeOK {
		return fmt.Errorf("a load has the outcome %q, expected %q", load.Outcome, OutcomeOK)
	}
	for _, r := range load.Documents {
		if documentCount := m.loadedSource.GetDocumentCount(); r.First < 0 || r.Count <= 0 || int(r.First)+int(r.Count) > documentCount {
			return fmt.Errorf("a load has the range %+v, but the corpus has %d documents", r, documentCount)
		}
		for block := r.First / loadBlockSize; block <= (r.getEnd()-1)/loadBlockSize; block++ {
			for _, other := range m.loads[block] {
				if other.First < r.getEnd() && r.First < other.getEnd() {
					return fmt.Errorf("the loaded ranges %+v and %+v overlap", r, other.DocumentRange)
				}
			}
			m.loads[block] = append(m.loads[block], loadedRange{r, &load.Call})
		}
	}
	return nil
}

// buildLoadWrite returns the record that a Load abbreviates, without the hash of the body.
func (m *model) buildLoadWrite(document DocumentIndex, call *Call) *Write {
	org := OrgIndex(corpus.FindOrg(m.header.Orgs, int(document)))
	layout := NewOrgLayout(org, m.header.Orgs[org])
	change := layout.BuildInitialPut(m.header.Seed, document)
	change.Content.TitleHash = HashText(m.loadedSource.GetTitle(int(document)))
	return &Write{Call: *call, Org: org, Change: change, Result: client.ResultApplied, ACLResult: client.ResultApplied, ResultVersion: InitialVersion}
}

// checkLoad checks the replies for the documents that other calls concern too. For the rest, nothing
// can contradict "applied", so they do not count as checks.
func (c *checker) checkLoad(load *Load, counts tally) {
	for _, r := range load.Documents {
		for document := r.First; document < r.getEnd(); document++ {
			if c.documents[document] != nil {
				c.checkWrite(c.buildLoadWrite(document, &load.Call), counts)
			}
		}
	}
}
