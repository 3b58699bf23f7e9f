package repository

import (
	"cmp"
	"context"
	"errors"
	"path"
	"syscall"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// Prune deletes the manifests and chunks below minSequence. It records that bound first, so an interruption leaves no backup that looks damaged,
// unless only the deletion makes room for that. Erasure records stay, since a running restore may have read chunks that they explain.
func (r *Repository) Prune(ctx context.Context, minSequence uint64) error {
	descriptor := &pb.RepositoryDescriptor{}
	recordBound := func() error {
		return r.updateMessage(ctx, descriptorName, descriptor, func() (isChanged bool) {
			isChanged, descriptor.MinSequence = minSequence > descriptor.MinSequence, max(minSequence, descriptor.MinSequence)
			return isChanged
		})
	}
	err := recordBound()
	if errors.Is(err, syscall.ENOSPC) {
		return cmp.Or(r.deleteBelow(ctx, minSequence), recordBound())
	} else if err != nil {
		return err
	}
	return r.deleteBelow(ctx, descriptor.MinSequence)
}

func (r *Repository) deleteBelow(ctx context.Context, minSequence uint64) (err error) {
	for kind, directory := range directoryByKind {
		if err == nil {
			err = r.deleteSelected(ctx, directory, func(name string) (isDeleted, isLast bool) {
				sequence := parseDescendingName(name)
				return sequence != 0 && sequence < minSequence, false
			})
		}
		if err == nil {
			firstKept := formatChunkDirectory(kind, minSequence)
			err = r.deleteSelected(ctx, path.Dir(firstKept), func(name string) (isDeleted, isLast bool) { return name < firstKept, name >= firstKept })
		}
	}
	return err
}

func (r *Repository) deleteSelected(ctx context.Context, directory string, selectObject func(name string) (isDeleted, isLast bool)) error {
	var names []string
	for name, err := range r.listObjects(ctx, directory) {
		if err == nil && len(names) == maxDeletionCount {
			names, err = nil, r.deleteObjects(ctx, names...)
		}
		if err != nil {
			return err
		}
		isDeleted, isLast := selectObject(name)
		if isDeleted {
			names = append(names, name)
		}
		if isLast {
			break
		}
	}
	return r.deleteObjects(ctx, names...)
}
