// Package repository stores a chain of backups in a directory or an S3 bucket. docs/development/formats/repository.md has the layout.
package repository

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const descriptorName = "repository"

// Opener opens the repositories under the roots that the operator of a node allows.
type Opener struct {
	roots       []Location
	getS3Client func() (*minio.Core, error)
}

// NewOpener returns an Opener that refuses every URL outside roots.
func NewOpener(roots []Location) *Opener {
	return &Opener{roots, sync.OnceValues(newS3Client)}
}

// Repository is safe for concurrent use. Its errors are apierror values.
type Repository struct {
	// URL is canonical.
	URL string
	// Descriptor is as of the opening.
	Descriptor *pb.RepositoryDescriptor
	bucket     bucket
}

func (o *Opener) locateRepository(url string) (*Repository, error) {
	location, err := ParseLocation(url)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(o.roots, func(root Location) bool { return root.contains(location) }) {
		return nil, apierror.New(apierror.Forbidden, "%s is outside the backup roots %v of a node: start every node with a --backup-root that contains it", location, o.roots)
	}
	r := &Repository{URL: location.String(), Descriptor: &pb.RepositoryDescriptor{}, bucket: fileBucket{location.path, requestTimeout, vfs.Default}}
	if location.bucket == "" {
		return r, nil
	}
	client, err := o.getS3Client()
	r.bucket = s3Bucket{client, location.bucket, strings.TrimLeft(location.path+"/", "/"), requestTimeout}
	return r, r.convertError(".", err)
}

// OpenRepository returns NotFound if url has no repository.
func (o *Opener) OpenRepository(ctx context.Context, url string) (*Repository, error) {
	r, err := o.locateRepository(url)
	if err != nil {
		return nil, err
	}
	if err = r.readMessage(ctx, descriptorName, r.Descriptor); IsMissing(err) {
		return nil, apierror.New(apierror.NotFound, "%s has no backups: the object %q is absent", r.URL, descriptorName)
	}
	return r, err
}

// CreateRepository is OpenRepository and CheckOwner, but it gives an empty url to the cluster with clusterID.
func (o *Opener) CreateRepository(ctx context.Context, url string, clusterID uint64) (*Repository, error) {
	r, err := o.locateRepository(url)
	if err != nil {
		return nil, err
	}
	if err = r.readMessage(ctx, descriptorName, r.Descriptor); IsMissing(err) {
		// A concurrent call may have been faster.
		if err = r.writeDescriptor(ctx, clusterID); err != nil && r.readMessage(ctx, descriptorName, r.Descriptor) == nil {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	return r, r.CheckOwner(clusterID)
}

func (r *Repository) writeDescriptor(ctx context.Context, clusterID uint64) error {
	for name, err := range r.listObjects(ctx, ".") {
		if err != nil {
			return err
		} else if !strings.HasPrefix(name, descriptorName+".") || !strings.HasSuffix(name, temporarySuffix) {
			return apierror.New(apierror.InvalidRequest, "%s is neither empty nor a repository of backups: name a new directory or prefix", r.URL)
		}
	}
	r.Descriptor = &pb.RepositoryDescriptor{RepositoryId: rand.Uint64(), ClusterId: clusterID, MinSequence: 1}
	_, err := r.writeMessage(ctx, descriptorName, r.Descriptor, true)
	return err
}

// CheckOwner refuses every cluster but the one that created the repository.
func (r *Repository) CheckOwner(clusterID uint64) error {
	if r.Descriptor.ClusterId != clusterID {
		return apierror.New(apierror.Forbidden, "%s has the backups of cluster %016x, and this is cluster %016x: each cluster needs its own URL", r.URL, r.Descriptor.ClusterId, clusterID)
	}
	return nil
}
