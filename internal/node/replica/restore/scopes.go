// Package restore is a partition's part of a restore: it closes the scope, and applies the restore's log records.
// Everything that it changes is a function of the log alone.
package restore

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// ClosedScopes is an immutable list of the organizations that a partition is restoring. The empty name stands for all.
// A nil *ClosedScopes is empty.
type ClosedScopes struct{ orgs []string }

// ListClosedScopes returns previous if that is still accurate. So two results are identical only if no scope was closed between them.
func ListClosedScopes(partition *pb.StoredPartition, previous *ClosedScopes) *ClosedScopes {
	var orgs []string
	for _, progress := range partition.Restores {
		orgs = append(orgs, progress.Org)
	}
	if slices.Equal(orgs, previous.getOrgs()) {
		return previous
	}
	return &ClosedScopes{orgs}
}

func (c *ClosedScopes) getOrgs() []string {
	if c == nil {
		return nil
	}
	return c.orgs
}

// Contains reports whether org is closed.
func (c *ClosedScopes) Contains(org string) bool {
	return c != nil && (slices.Contains(c.orgs, "") || slices.Contains(c.orgs, org))
}

// CheckOrg returns Restoring if org is closed.
func (c *ClosedScopes) CheckOrg(org string) error {
	if c.Contains(org) {
		return apierror.NewRestoring(org)
	}
	return nil
}

// CheckRange returns Restoring if a closed scope, other than one of omittedOrgs, overlaps keys.
func (c *ClosedScopes) CheckRange(keys keyspace.Range, omittedOrgs ...string) error {
	for _, org := range c.getOrgs() {
		if keyspace.GetScopeRange(org).Overlaps(keys) && !slices.Contains(omittedOrgs, org) {
			return apierror.NewRestoring(org)
		}
	}
	return nil
}

// GetScope returns the part of keys that a restore of org replaces. They must overlap.
func GetScope(keys keyspace.Range, org string) store.RestoreScope {
	return store.RestoreScope{Keys: keys.Intersect(keyspace.GetScopeRange(org)), Org: org}
}

// Configure opens the scopes of the restores that configuration has ended, and closes those of the others. It leaves a scope
// with registers open, so no restore can hide, replace or delete what clients have written. previousRevision is that of the partition's configuration.
func Configure(reader store.Reader, partition *pb.StoredPartition, previousRevision uint64, configuration *pb.Configuration) error {
	keys := keyspace.DecodeRange(partition.Range)
	partition.Restores = slices.DeleteFunc(partition.Restores, func(progress *pb.RestoreProgress) bool {
		// A recovery can continue from a replica that has missed the deletions of a cancellation, or the rest of an upload.
		lacksWork := slices.ContainsFunc(configuration.RestoreEnds, func(end *pb.RestoreEnd) bool {
			return end.RestoreId == progress.RestoreId && progress.WorkRevision < end.WorkRevision
		})
		return slices.Contains(configuration.EndedRestoreIds, progress.RestoreId) && (!lacksWork || !keyspace.GetScopeRange(progress.Org).Overlaps(keys))
	})
	for _, end := range configuration.RestoreEnds {
		// It can also continue from one that has missed a whole restore.
		if end.IsActivated && previousRevision < end.WorkRevision && findScope(partition, end.Org) < 0 {
			if err := closeEmptyScope(reader, partition, &pb.RestoreProgress{RestoreId: end.RestoreId, Org: end.Org}); err != nil {
				return err
			}
		}
	}
	for _, restore := range configuration.Restores {
		if FindProgress(partition, restore.Id) != nil || !keyspace.GetScopeRange(restore.Org).Overlaps(keys) {
			continue
		}
		if index := findScope(partition, restore.Org); index >= 0 {
			// The control group has lost the scope's previous restore. The first upload, or a cancellation, deletes its registers.
			partition.Restores[index] = &pb.RestoreProgress{RestoreId: restore.Id, Org: restore.Org}
		} else if err := closeEmptyScope(reader, partition, &pb.RestoreProgress{RestoreId: restore.Id, Org: restore.Org, WorkRevision: getWorkRevision(configuration)}); err != nil {
			return err
		}
	}
	return nil
}

// closeEmptyScope adds progress to partition if that has keys of its scope, and no register there.
func closeEmptyScope(reader store.Reader, partition *pb.StoredPartition, progress *pb.RestoreProgress) error {
	keys := keyspace.DecodeRange(partition.Range)
	if !keyspace.GetScopeRange(progress.Org).Overlaps(keys) {
		return nil
	}
	hasRegisters, err := GetScope(keys, progress.Org).HasRegisters(reader)
	if err == nil && !hasRegisters {
		partition.Restores = append(partition.Restores, progress)
	}
	return err
}

// getWorkRevision returns the WorkRevision of a partition that has no work left in configuration.
func getWorkRevision(configuration *pb.Configuration) uint64 {
	if version.IsVersion1(configuration) {
		return 0
	}
	return configuration.Revision
}

func findScope(partition *pb.StoredPartition, org string) (index int) {
	return slices.IndexFunc(partition.Restores, func(progress *pb.RestoreProgress) bool { return progress.Org == org })
}

func findRestore(configuration *pb.Configuration, id string) *pb.Restore {
	for _, restore := range configuration.Restores {
		if restore.Id == id {
			return restore
		}
	}
	return nil
}

// FindProgress returns nil unless partition has closed the scope of the restore with id.
func FindProgress(partition *pb.StoredPartition, id string) *pb.RestoreProgress {
	for _, progress := range partition.Restores {
		// A split can leave one side without a key of the organization.
		if progress.RestoreId == id && keyspace.GetScopeRange(progress.Org).Overlaps(keyspace.DecodeRange(partition.Range)) {
			return progress
		}
	}
	return nil
}

// InspectScope describes what a partition has of org, or of all organizations if org is empty.
func InspectScope(reader store.Reader, id keyspace.PartitionID, org string) (*pb.InspectRestoreResponse, error) {
	partition, configuration, err := reader.GetPartition(id)
	if err != nil {
		return nil, err
	} else if configuration == nil {
		return nil, apierror.New(apierror.ReplicaNotReady, "partition %d is being replaced on this node", id)
	}
	response, keys := &pb.InspectRestoreResponse{Range: partition.Range, ConfigurationRevision: configuration.Revision}, keyspace.DecodeRange(partition.Range)
	for _, progress := range partition.Restores {
		if progress.Org == org || progress.Org == "" {
			response.ClosingRestoreId = progress.RestoreId
		}
		if findRestore(configuration, progress.RestoreId) == nil && keyspace.GetScopeRange(progress.Org).Overlaps(keys) {
			response.Orphans = append(response.Orphans, progress)
		}
	}
	if index := findScope(partition, org); index >= 0 {
		response.Progress = partition.Restores[index]
	}
	if response.Progress != nil || !keys.Overlaps(keyspace.GetScopeRange(org)) {
		return response, nil
	}
	scope := GetScope(keys, org)
	if response.HasRegisters, err = scope.HasRegisters(reader); err != nil {
		return nil, err
	}
	erasures, err := reader.ListErasures(scope.Keys)
	for _, erasure := range erasures {
		if org == "" || erasure.Org == org {
			response.ErasedOrgs = append(response.ErasedOrgs, erasure.Org)
		}
	}
	return response, err
}
