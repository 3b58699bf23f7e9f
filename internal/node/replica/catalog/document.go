package catalog

import (
	"encoding/binary"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Ordinal numbers the live documents of one organization on one replica. It is reused after a
// delete and is never stored.
type Ordinal uint32

// Entry describes one live document. The zero value marks an unused ordinal.
type Entry struct {
	DocumentHash uint64
	// TextTimestamp is unique within the partition.
	TextTimestamp keyspace.Timestamp
	// WriteTimestamp is that of the last write to the content or the ACL. Unlike a version, no repair repeats it.
	WriteTimestamp keyspace.Timestamp
	Version        int64
	TextBytes      uint32
}

// Document is a catalog entry with its ACL and attributes.
type Document struct {
	Entry
	payload    payload
	dictionary *attribute.Dictionary
}

// GetAttributes returns the attributes in the encoding of package attribute.
func (d *Document) GetAttributes() []byte {
	if d.TextTimestamp == 0 {
		return nil
	}
	return d.dictionary.AppendUnpacked(nil, d.payload.getPackedAttributes())
}

// packedUint64 is a uint64 with an alignment of 4, which makes a document's slot 20 bytes in place of 24.
type packedUint64 struct{ low, high uint32 }

func packUint64(value uint64) packedUint64 { return packedUint64{uint32(value), uint32(value >> 32)} }
func (p packedUint64) getValue() uint64    { return uint64(p.low) | uint64(p.high)<<32 }

// identity is the fixed-size part of a document.
type identity struct{ documentHash, textTimestamp packedUint64 }

func (i identity) getTextTimestamp() keyspace.Timestamp {
	return keyspace.Timestamp(i.textTimestamp.getValue())
}

// payload is the rest of a document: the allow list and the deny list, each after its length; only with
// sections, sectionRulesMarker and the sectionRules after their length; the text bytes plus 1, the version, and twice the write timestamp's distance from the text timestamp, plus 1 if the
// document is awaiting, as uvarints; and the packed attributes. It is empty for an unused ordinal.
//
// The deny list of a hidden document has an additional first entry, "everyone". So hiding adds no step to the check of a hit.
type payload []byte

// sectionRulesMarker differs from the first byte of the number that follows the lists of a document without sections.
const sectionRulesMarker = 0

// encodeDocumentLocked appends the payload of a live document to output, and acquires its principals.
func (o *Org) encodeDocumentLocked(output payload, update *store.Update) (identity, payload) {
	document := update.Document
	if ordinal, found := o.findKeptACLLocked(update); found {
		_, previous := o.documents.getSlot(uint32(ordinal))
		o.principals.acquireACL(previous)
		output = append(output, payload(previous).getACLBytes()...)
	} else {
		var buffer [64]byte
		output = appendSized(output, o.principals.acquireNames(buffer[:0], document.Acl.GetAllow()))
		deny := principalList(buffer[:0])
		if document.IsHidden() {
			deny = deny.appendID(o.principals.acquireName(everyonePrincipal))
		}
		output = appendSized(output, o.principals.acquireNames(deny, document.Acl.GetDeny()))
		output = o.principals.appendSectionRules(output, document)
	}
	writeOffset := (uint64(document.GetLastTimestamp()) - document.TextTimestamp) << 1
	if document.IsAwaiting() {
		writeOffset |= 1
	}
	for _, number := range [...]uint64{uint64(document.TextBytes) + 1, uint64(document.GetVisibleVersion()), writeOffset} {
		output = binary.AppendUvarint(output, number)
	}
	return identity{packUint64(document.Key.DocumentHash), packUint64(document.TextTimestamp)},
		o.dictionary.AppendPacked(output, document.GetVisibleAttributes())
}

func (o *Org) findKeptACLLocked(update *store.Update) (Ordinal, bool) {
	if !update.KeepsACL {
		return 0, false
	}
	return o.findOrdinalLocked(update.PreviousTextTimestamp)
}

func decodeEntry(id identity, encoded payload) Entry {
	if len(encoded) == 0 {
		return Entry{}
	}
	_, _, rest := encoded.cutACL()
	textBytes, rest := cutNumber(rest)
	version, rest := cutNumber(rest)
	writeOffset, _ := cutNumber(rest)
	return Entry{id.documentHash.getValue(), id.getTextTimestamp(), id.getTextTimestamp() + keyspace.Timestamp(writeOffset>>1), int64(version), uint32(textBytes - 1)}
}

// cutACL returns the lists of the document itself, and what follows its sectionRules.
func (p payload) cutACL() (allow, deny principalList, rest []byte) {
	if len(p) == 0 {
		return nil, nil, nil
	}
	allow, rest = cutSized(p)
	if deny, rest = cutSized(rest); rest[0] == sectionRulesMarker {
		_, rest = cutSized(rest[1:])
	}
	return allow, deny, rest
}

func (p payload) getSectionRules() (rules sectionRules) {
	if len(p) == 0 {
		return nil
	}
	_, rest := cutSized(p)
	if _, rest = cutSized(rest); rest[0] == sectionRulesMarker {
		rules, _ = cutSized(rest[1:])
	}
	return rules
}

// getACLBytes returns the prefix of p that has all lists.
func (p payload) getACLBytes() []byte {
	_, _, rest := p.cutACL()
	return p[:len(p)-len(rest)]
}

// listLists is an iter.Seq2 of the lists of the document and of its sections.
func (p payload) listLists(yield func(list principalList, isDeny bool) bool) {
	// Most payloads have only two lists, each after one byte.
	if allow, deny, rest := p.cutACL(); !yield(allow, false) || !yield(deny, true) || len(p) <= 2+len(allow)+len(deny)+len(rest) {
		return
	}
	for rule := range p.getSectionRules().listRules {
		if !yield(rule.allow, false) || !yield(rule.deny, true) {
			return
		}
	}
}

// listPrincipals is an iter.Seq of all lists.
func (p payload) listPrincipals(yield func(principalID) bool) {
	for list := range p.listLists {
		for id := range list.listIDs {
			if !yield(id) {
				return
			}
		}
	}
}

func (p payload) getPackedAttributes() []byte {
	_, _, rest := p.cutACL()
	for range 3 {
		_, rest = cutNumber(rest)
	}
	return rest
}

// cutNumber splits a valid uvarint from what follows it. Unlike binary.Uvarint, it is inlined.
func cutNumber(encoded []byte) (number uint64, rest []byte) {
	for i, shift := 0, 0; ; i, shift = i+1, shift+7 {
		if number |= uint64(encoded[i]&0x7f) << (shift & 63); encoded[i] < 0x80 {
			return number, encoded[i+1:]
		}
	}
}

func appendSized(output, content []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(content))), content...)
}

// cutSized splits the output of appendSized from what follows it.
func cutSized(encoded []byte) (content, rest []byte) {
	size, rest := cutNumber(encoded)
	return rest[:size:size], rest[size:]
}
