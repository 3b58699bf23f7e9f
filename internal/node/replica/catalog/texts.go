package catalog

import (
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// hintsPerPage bounds what the growth of a hintTable copies.
const hintsPerPage = 256

// hintTable has the location of each ordinal's text. Views do not need it, so it has no snapshots.
type hintTable [][]store.TextHint

func (t hintTable) getHint(ordinal Ordinal) store.TextHint {
	if page, index := int(ordinal/hintsPerPage), int(ordinal%hintsPerPage); page < len(t) && index < len(t[page]) {
		return t[page][index]
	}
	return 0
}

func (t *hintTable) setHint(ordinal Ordinal, hint store.TextHint) {
	for len(*t) <= int(ordinal/hintsPerPage) {
		*t = append(*t, nil)
	}
	page := &(*t)[ordinal/hintsPerPage]
	for len(*page) <= int(ordinal%hintsPerPage) {
		*page = append(*page, 0)
	}
	(*page)[ordinal%hintsPerPage] = hint
}

// FindTextHint returns 0 unless key is the current text of a document. o may be nil.
func (o *Org) FindTextHint(key store.TextKey) store.TextHint {
	if o == nil {
		return 0
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if ordinal, found := o.findOrdinalLocked(key.Timestamp); found {
		return o.textHints.getHint(ordinal)
	}
	return 0
}

// GetTextHint is FindTextHint for a caller that knows the ordinal, which saves the cache misses of the index.
func (o *Org) GetTextHint(ordinal Ordinal, textTimestamp keyspace.Timestamp) store.TextHint {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if uint32(ordinal) >= o.documents.length || o.documents.getValue(uint32(ordinal)).getTextTimestamp() != textTimestamp {
		return 0
	}
	return o.textHints.getHint(ordinal)
}

// setTextHint ignores a superseded text. o may be nil.
func (o *Org) setTextHint(text store.HintedText) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if ordinal, found := o.findNextOrdinalLocked(text.Key.Timestamp); found {
		o.textHints.setHint(ordinal, text.Hint)
	}
}

// ReadText is store.Reader.ReadText, without its lookup if the text is current. o may be nil.
func (o *Org) ReadText(reader store.Reader, key store.TextKey, consume func(id, text []byte) error) error {
	text := store.HintedText{Key: key, Hint: o.FindTextHint(key)}
	hint, err := reader.ReadHintedText(text, consume)
	if hint != text.Hint {
		o.setTextHint(store.HintedText{Key: key, Hint: hint})
	}
	return err
}

// NewTextHintSetter returns a function that records where a text is. It is fastest for texts in key order.
func (c *Catalog) NewTextHintSetter() func(store.HintedText) {
	// Of two organizations with one hash, one learns its hints by lookups.
	orgsByHash := map[uint64]*Org{}
	for _, org := range c.GetOrgs() {
		orgsByHash[org.Hash] = org
	}
	return func(text store.HintedText) { orgsByHash[text.Key.Key.OrgHash].setTextHint(text) }
}
