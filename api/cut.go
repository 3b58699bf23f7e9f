package api

import "encoding/json"

// BeginCutRequest starts a cut, which is the content of one backup.
type BeginCutRequest struct {
	// After is the position of the backup that an increment continues.
	After string `json:"after,omitzero"`
}

// Cut has sections that are read, advanced and sealed independently of each other.
type Cut struct {
	ClusterID   string       `json:"cluster_id"`
	CutID       string       `json:"cut_id"`
	ParentCutID string       `json:"parent_cut_id,omitzero"`
	Sections    []CutSection `json:"sections"`
}

// CutSection covers whole organizations, with one cursor for each of their partitions.
type CutSection struct {
	Cursors []string `json:"cursors"`
}

// AdvanceCutRequest moves the end of a section to the present.
type AdvanceCutRequest struct {
	// Cursors has the latest cursor of each part of the section, in their original order.
	Cursors []string `json:"cursors"`
	// Final makes the section end with its state at one instant.
	Final bool `json:"final,omitzero"`
}

// CutPage is the next lines of a cursor.
type CutPage struct {
	// Lines are those of a backup file. Of two lines for one register, the later one counts.
	Lines []json.RawMessage `json:"lines"`
	Next  string            `json:"next"`
	// Done means that Next is at the end of its section.
	Done bool `json:"done"`
	// Expired means that the section must be advanced before Next can be read.
	Expired bool `json:"expired"`
}

// These bound the parameter max_bytes of a CutPage, whose default is MaxCutPageBytes. A page ends with the line that exceeds it.
const (
	MinCutPageBytes = 32 << 10
	MaxCutPageBytes = 8 << 20
)
