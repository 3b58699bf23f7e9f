// Package backup reads, writes and verifies backup files. docs/development/formats/backup.md has the layout.
package backup

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// The values of Header.Version.
const (
	// FeedVersion files are copies of the change feed. Earlier releases wrote them.
	FeedVersion = 1
	// CutVersion files hold the register states of a cut.
	CutVersion = 2
)

// HeaderPrefix and TrailerPrefix start the first and the last line of a backup of any version.
const (
	HeaderPrefix  = `{"genswitch_backup":`
	TrailerPrefix = `{"genswitch_backup_end":`
)

// MaxLineBytes has room for the largest document and its ACL with every byte escaped.
const MaxLineBytes = 80 << 20

// Header is the first line of a backup.
type Header struct {
	Version   int    `json:"genswitch_backup"`
	ClusterID string `json:"cluster_id,omitzero"`
	CutID     string `json:"cut_id,omitzero"`
	// ParentCutID is the CutID of the backup that an increment continues.
	ParentCutID string `json:"parent_cut_id,omitzero"`
	// Org is empty for a backup of the whole cluster.
	Org string `json:"org,omitzero"`
	// After is the feed position that an increment of FeedVersion continues. That version has none of the IDs.
	After string `json:"after,omitzero"`
}

// IsIncrement reports whether the backup holds only the changes since another one.
func (h Header) IsIncrement() bool { return h.ParentCutID != "" || h.After != "" }

// GetParentPosition returns the Trailer.Position of the backup that an increment continues, or "" for a full backup.
func (h Header) GetParentPosition() string {
	if h.ParentCutID == "" {
		return h.After
	}
	return FormatPosition(h.ParentCutID, h.ClusterID)
}

// Trailer is the last line of a backup.
type Trailer struct {
	// LineCount excludes the header and the trailer.
	LineCount int64  `json:"genswitch_backup_end"`
	Checksum  string `json:"xxh3"`
	// Position is the argument of `export --after` for the next increment.
	Position string `json:"position"`
}

// Manifest describes a complete backup.
type Manifest struct {
	Header
	Trailer
}

// FormatPosition returns the Trailer.Position of a cut.
func FormatPosition(cutID, clusterID string) string { return cutID + "." + clusterID }

// lineChecksum hashes lines independently of their terminators.
type lineChecksum struct{ hasher xxh3.Hasher }

func (c *lineChecksum) addLine(line []byte) {
	// A Hasher never fails.
	_, _ = c.hasher.Write(line)
	_, _ = c.hasher.WriteString("\n")
}

func (c *lineChecksum) String() string { return fmt.Sprintf("%016x", c.hasher.Sum64()) }
