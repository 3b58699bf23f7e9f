package catalog

import (
	"math/bits"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// Digest summarizes a set. Digests of disjoint sets add, in any order.
type Digest uint64

// Digests summarizes one organization's live documents, their ACLs, and its memberships.
type Digests struct {
	Documents, ACLs, Memberships Digest
}

// mixPair hashes an ordered pair with one 128-bit multiplication.
func mixPair(first, second uint64) uint64 {
	high, low := bits.Mul64(first^0x9E3779B97F4A7C15, second^0xC2B2AE3D27D4EB4F)
	return high ^ low
}

func digestDocument(entry Entry) Digest {
	return Digest(mixPair(mixPair(entry.DocumentHash, uint64(entry.TextTimestamp)), uint64(entry.Version)))
}

// digestRule covers one principal of one document's allow list, or of its deny list.
func digestRule(documentHash, principalHash uint64, isDeny bool) Digest {
	if isDeny {
		documentHash = ^documentHash
	}
	return Digest(mixPair(documentHash, principalHash))
}

func digestMembership(orgHash uint64, member, group string, isClosed bool) Digest {
	if isClosed {
		orgHash = ^orgHash
	}
	return Digest(mixPair(mixPair(orgHash, keyspace.HashName(member)), keyspace.HashName(group)))
}

// hashSection stands for a document's hash in the rules of the section at ruleIndex of its ACL, and at textIndex of its text.
func hashSection(documentHash uint64, ruleIndex, textIndex int) uint64 {
	return mixPair(documentHash, uint64(ruleIndex)<<32|uint64(textIndex+1))
}

// digestSectionCount is 0 for a text without sections.
func digestSectionCount(documentHash uint64, sectionCount int) Digest {
	return Digest(uint64(sectionCount) * (documentHash | 1))
}

func digestNames(documentHash uint64, allow, deny []string) (digest Digest) {
	for _, name := range allow {
		digest += digestRule(documentHash, keyspace.HashName(name), false)
	}
	for _, name := range deny {
		digest += digestRule(documentHash, keyspace.HashName(name), true)
	}
	return digest
}

// AddDocument adds a document of the store, if it is live. It returns the digest of its ACL even if not.
func (d *Digests) AddDocument(document store.Document) (acl Digest) {
	hash := document.Key.DocumentHash
	acl = digestNames(hash, document.Acl.GetAllow(), document.Acl.GetDeny()) + digestSectionCount(hash, len(document.SectionNames))
	for ruleIndex, section := range document.Acl.GetSections() {
		acl += digestNames(hashSection(hash, ruleIndex, slices.Index(document.SectionNames, section.Name)), section.Allow, section.Deny)
	}
	if document.IsHidden() {
		acl += digestRule(document.Key.DocumentHash, keyspace.HashName(everyonePrincipal), true)
	}
	if document.IsLive() {
		d.ACLs += acl
		d.Documents += digestDocument(Entry{
			DocumentHash: document.Key.DocumentHash, TextTimestamp: keyspace.Timestamp(document.TextTimestamp),
			Version: document.GetVisibleVersion(),
		})
	}
	return acl
}

// AddMembership adds a membership of the store, and returns its digest, which is 0 if it is removed and open.
func (d *Digests) AddMembership(membership store.Membership) (digest Digest) {
	if !membership.Removed || membership.IsClosed() {
		digest = digestMembership(keyspace.HashName(membership.Org), membership.Principal, groupPrefix+membership.Group, membership.IsClosed())
	}
	d.Memberships += digest
	return digest
}

// nameHasher hashes the name of each principal once.
type nameHasher struct {
	names *nameView
	// hashes is 0 for a name that has not been hashed.
	hashes []uint64
}

func (v *View) newNameHasher() nameHasher {
	return nameHasher{&v.principals, make([]uint64, v.principals.names.length)}
}

func (h nameHasher) digestList(documentHash uint64, list principalList, isDeny bool) (digest Digest) {
	for id := range list.listIDs {
		if h.hashes[id] == 0 {
			h.hashes[id] = keyspace.HashName(string(h.names.getName(id)))
		}
		digest += digestRule(documentHash, h.hashes[id], isDeny)
	}
	return digest
}

func (h nameHasher) digestACL(documentHash uint64, encoded payload) Digest {
	allow, deny, _ := encoded.cutACL()
	rules, ruleIndex := encoded.getSectionRules(), 0
	digest := h.digestList(documentHash, allow, false) + h.digestList(documentHash, deny, true) + digestSectionCount(documentHash, rules.getTextSectionCount())
	for rule := range rules.listRules {
		hash := hashSection(documentHash, ruleIndex, rule.index)
		digest += h.digestList(hash, rule.allow, false) + h.digestList(hash, rule.deny, true)
		ruleIndex++
	}
	return digest
}

// DigestACLs yields each live document with the digest of the ACL that queries enforce for it.
func (v *View) DigestACLs(yield func(Entry, Digest) bool) {
	hasher := v.newNameHasher()
	for ordinal := range v.GetOrdinalCount() {
		if document := v.GetDocument(ordinal); document.TextTimestamp != 0 && !yield(document.Entry, hasher.digestACL(document.DocumentHash, document.payload)) {
			return
		}
	}
}

// ComputeDigests summarizes what queries enforce, from the entries themselves.
func (v *View) ComputeDigests() Digests { return new(Digester).DigestView(v, func() {}) }
