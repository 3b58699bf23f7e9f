package backup

import (
	"errors"
	"fmt"
	"strings"
)

// VerifyIncrement returns an error unless increment has all changes since parent, and no older state of any register, in the scope that both cover.
func VerifyIncrement(parent, increment Manifest) error {
	switch {
	case !increment.IsIncrement():
		return errors.New("it is a full backup, expected an increment")
	case increment.Version != parent.Version:
		return fmt.Errorf("its format version is %d, expected %d", increment.Version, parent.Version)
	case increment.Version == FeedVersion:
		return verifyFeedPositions(parent, increment)
	case increment.ClusterID != parent.ClusterID:
		return fmt.Errorf("it is from another cluster: its cluster_id is %s, expected %s", increment.ClusterID, parent.ClusterID)
	case increment.ParentCutID != parent.CutID:
		return fmt.Errorf("its parent_cut_id is %s, expected %s: a backup is missing or out of order", increment.ParentCutID, parent.CutID)
	}
	return nil
}

// VerifyScope returns an error unless a backup of org has all data of a restore of targetOrg. The empty name stands for the cluster.
func VerifyScope(org, targetOrg string) error {
	if org != "" && org != targetOrg {
		return fmt.Errorf("the backup covers %s, expected %s", DescribeScope(org), DescribeScope(targetOrg))
	}
	return nil
}

// DescribeScope names what a backup or a restore with org covers.
func DescribeScope(org string) string {
	if org == "" {
		return "the whole cluster"
	}
	return fmt.Sprintf("organization %q", org)
}

// verifyFeedPositions compares positions bytewise. Those of release 0.1.0 have no history ID.
func verifyFeedPositions(parent, increment Manifest) error {
	parentEnd, parentHistoryID, _ := strings.Cut(parent.Position, ".")
	start, _, _ := strings.Cut(increment.After, ".")
	end, historyID, _ := strings.Cut(increment.Position, ".")
	switch {
	case parentHistoryID != "" && historyID != parentHistoryID:
		return fmt.Errorf("it is from another cluster or recovery: its history ID is %q, expected %q", historyID, parentHistoryID)
	case start > parentEnd:
		return fmt.Errorf("it starts after position %s, expected at most %s: a backup is missing or out of order", start, parentEnd)
	case end < parentEnd:
		return fmt.Errorf("it is older: it ends at position %s, expected at least %s", end, parentEnd)
	}
	return nil
}

// BuildManifest returns what VerifyIncrement needs of a backup.
func BuildManifest(version int, org, parentPosition, position string) Manifest {
	manifest := Manifest{Header{Version: version, Org: org}, Trailer{Position: position}}
	if version == FeedVersion {
		manifest.After = parentPosition
		return manifest
	}
	manifest.CutID, manifest.ClusterID, _ = strings.Cut(position, ".")
	if parentPosition != "" {
		manifest.ParentCutID, manifest.ClusterID, _ = strings.Cut(parentPosition, ".")
	}
	return manifest
}
