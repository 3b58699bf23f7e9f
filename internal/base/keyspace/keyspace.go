// Package keyspace defines the identifiers that place data: keys, key ranges, partitions and log
// positions.
package keyspace

import (
	"cmp"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// PartitionID identifies a partition and its Raft group. The first partition is 1.
type PartitionID uint32

// Key places a register. Hashes can collide, so a Key never identifies one.
type Key struct {
	OrgHash      uint64
	DocumentHash uint64
}

// Range is the keys from First to Last, inclusive.
type Range struct {
	First, Last Key
}

// FullRange is the whole key space.
var FullRange = Range{Last: Key{math.MaxUint64, math.MaxUint64}}

// HashName hashes an organization name or a document ID. The function is part of the disk format.
func HashName(name string) uint64 { return xxh3.HashString(name) }

// SynonymsID is the ID, invalid for a document, of the row that holds an organization's synonyms as its attribute update.
// That row is at the home key and is never live. It is copied, backed up and erased like that of any document.
const SynonymsID = ""

// GetDocumentKey returns the key of a document's content and ACL.
func GetDocumentKey(org, id string) Key {
	if id == SynonymsID {
		return GetHomeKey(org)
	}
	return Key{HashName(org), HashName(id)}
}

// GetHomeKey returns the first key of org. Its partition holds the organization's memberships.
func GetHomeKey(org string) Key { return Key{OrgHash: HashName(org)} }

// GetOrgRange returns the range of all keys of org.
func GetOrgRange(org string) Range {
	orgHash := HashName(org)
	return Range{Key{orgHash, 0}, Key{orgHash, math.MaxUint64}}
}

// GetScopeRange is GetOrgRange, or FullRange if org is empty.
func GetScopeRange(org string) Range {
	if org == "" {
		return FullRange
	}
	return GetOrgRange(org)
}

// GetOperationKey returns the key of the register that operation writes.
func GetOperationKey(operation *pb.Operation) Key {
	switch {
	case operation.Principal != "", operation.Kind == pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE:
		return GetHomeKey(operation.Org)
	case operation.Kind == pb.OperationKind_OPERATION_KIND_ERASE_ORG:
		// A split takes the end of a range, so a partition that holds this key holds all of the range.
		return DecodeKey(operation.Range.GetLast())
	default:
		return GetDocumentKey(operation.Org, operation.Id)
	}
}

// Compare returns -1, 0 or 1 as k is before, equal to or after other.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.OrgHash, other.OrgHash), cmp.Compare(k.DocumentHash, other.DocumentHash))
}

// GetNext returns the key after k. The last key wraps to the first.
func (k Key) GetNext() Key {
	if k.DocumentHash == math.MaxUint64 {
		return Key{OrgHash: k.OrgHash + 1}
	}
	return Key{k.OrgHash, k.DocumentHash + 1}
}

// GetPrevious returns the key before k. The first key wraps to the last.
func (k Key) GetPrevious() Key {
	if k.DocumentHash == 0 {
		return Key{k.OrgHash - 1, math.MaxUint64}
	}
	return Key{k.OrgHash, k.DocumentHash - 1}
}

// Encode returns the wire form of k.
func (k Key) Encode() *pb.Key { return &pb.Key{OrgHash: k.OrgHash, DocumentHash: k.DocumentHash} }

// DecodeKey is the inverse of Key.Encode.
func DecodeKey(encoded *pb.Key) Key { return Key{encoded.GetOrgHash(), encoded.GetDocumentHash()} }

func (k Key) String() string { return fmt.Sprintf("%016x%016x", k.OrgHash, k.DocumentHash) }

// Contains reports whether key is in r.
func (r Range) Contains(key Key) bool { return r.First.Compare(key) <= 0 && key.Compare(r.Last) <= 0 }

// Overlaps reports whether r and other have a key in common.
func (r Range) Overlaps(other Range) bool {
	return r.First.Compare(other.Last) <= 0 && other.First.Compare(r.Last) <= 0
}

// Intersect returns the keys that r and other, which must overlap, have in common.
func (r Range) Intersect(other Range) Range {
	if r.First.Compare(other.First) < 0 {
		r.First = other.First
	}
	if r.Last.Compare(other.Last) > 0 {
		r.Last = other.Last
	}
	return r
}

// IsCoveredBy reports whether parts, given in key order, cover every key of r exactly once.
func (r Range) IsCoveredBy(parts []Range) bool {
	if len(parts) == 0 || !parts[0].Contains(r.First) || !parts[len(parts)-1].Contains(r.Last) {
		return false
	}
	for i := 1; i < len(parts); i++ {
		if parts[i-1].Last == FullRange.Last || parts[i-1].Last.GetNext() != parts[i].First {
			return false
		}
	}
	return true
}

func (r Range) String() string { return r.First.String() + "-" + r.Last.String() }

// Encode returns the wire form of r.
func (r Range) Encode() *pb.KeyRange {
	return &pb.KeyRange{First: r.First.Encode(), Last: r.Last.Encode()}
}

// DecodeRange is the inverse of Range.Encode.
func DecodeRange(encoded *pb.KeyRange) Range {
	return Range{DecodeKey(encoded.GetFirst()), DecodeKey(encoded.GetLast())}
}

// CutSuffix returns what remains of r without suffix, which must end where r does and start after it.
func (r Range) CutSuffix(suffix Range) (remainder Range, isSuffix bool) {
	return Range{r.First, suffix.First.GetPrevious()}, suffix.Last == r.Last && suffix.First != r.First && r.Contains(suffix.First)
}

// GetDocumentHashes returns the first and the last document hash that r holds of an organization
// that it overlaps.
func (r Range) GetDocumentHashes(orgHash uint64) (first, last uint64) {
	if last = math.MaxUint64; r.Last.OrgHash == orgHash {
		last = r.Last.DocumentHash
	}
	if r.First.OrgHash == orgHash {
		first = r.First.DocumentHash
	}
	return first, last
}

// MeasureKeyShare returns the fraction that r holds of the keys of an organization that it overlaps.
func (r Range) MeasureKeyShare(orgHash uint64) float64 {
	first, last := r.GetDocumentHashes(orgHash)
	return (float64(last-first) + 1) / (1 << 64)
}

// HasWholeOrgs reports whether no organization has keys both inside and outside r.
func (r Range) HasWholeOrgs() bool {
	return r.First.DocumentHash == 0 && r.Last.DocumentHash == math.MaxUint64
}

// IsInsideOrg reports whether r has keys of exactly one organization, and neither the first nor the last of them.
func (r Range) IsInsideOrg() bool {
	return r.First.OrgHash == r.Last.OrgHash && 0 < r.First.DocumentHash && r.First.DocumentHash <= r.Last.DocumentHash && r.Last.DocumentHash < math.MaxUint64
}

// FindSplitHome returns the home key of the organization that starts in r and continues beyond it, if there is one.
func (r Range) FindSplitHome() (home Key, found bool) {
	home = Key{OrgHash: r.Last.OrgHash}
	return home, r.Last.DocumentHash != math.MaxUint64 && r.Contains(home)
}
