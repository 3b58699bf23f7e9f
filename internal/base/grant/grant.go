// Package grant describes which documents a user may be allowed to read, in a form that a search can apply to whole segments.
// A grant only selects candidates: the catalog decides on each hit.
package grant

// Set is the ordinals of many documents whose ACLs allow one principal, or did at some time.
type Set struct {
	Principal uint32
	// Its elements are the set bits of Bitmap, those of Ordinals, and those of Recent. Within one Snapshot.Version
	// only Recent changes, by growing at its end.
	Bitmap           []uint64
	Ordinals, Recent []uint32
}

// Snapshot names at least the documents that one user can read. It must not be modified.
type Snapshot struct {
	// Version increases whenever the sets are built again, and no two organizations share one.
	Version uint64
	Sets    []Set
	// Ordinals are the documents that are too few or too new for a set. They may repeat.
	Ordinals []uint32
}

// Source gives the grants of one user in one view of the catalog.
type Source interface {
	// GetGrants returns nil if there is no index yet, or if one principal is allowed most documents.
	GetGrants() *Snapshot
}
