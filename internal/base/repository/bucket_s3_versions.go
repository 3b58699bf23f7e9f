package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

func (b s3Bucket) deleteOldVersions(ctx context.Context, directory, recentName string, isSelected func(name string) bool) error {
	versions, err := b.listOldVersions(ctx, directory, isSelected)
	if err != nil {
		// A bucket without versions needs neither the feature nor the right to list them.
		if !isTransientFailure(err) && !b.mayHaveVersionID(ctx, recentName) {
			return nil
		}
		return fmt.Errorf("list the old versions, which may have erased data and need the right s3:ListBucketVersions: %w", err)
	} else if len(versions) == 0 {
		return nil
	}
	for batch := range slices.Chunk(versions, maxDeletionCount) {
		err = cmp.Or(err, b.removeObjects(ctx, batch))
	}
	// The library ignores some refusals of a deletion.
	remaining, listErr := b.listOldVersions(ctx, directory, isSelected)
	if len(remaining) > 0 {
		return fmt.Errorf("%d old versions may have erased data: grant s3:DeleteObjectVersion, or wait until they expire or their Object Lock ends: %w",
			len(remaining), cmp.Or(err, errors.New("the service has kept them")))
	}
	return listErr
}

// isTransientFailure is false for a refusal, and for a response that is no listing of versions.
func isTransientFailure(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	status := minio.ToErrorResponse(err).StatusCode
	return isNetworkError || errors.Is(err, context.Canceled) || errors.Is(err, io.ErrUnexpectedEOF) ||
		status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

func (b s3Bucket) mayHaveVersionID(ctx context.Context, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	return err != nil || body.Close() != nil || info.VersionID != "" && info.VersionID != "null"
}

// listOldVersions returns a version only if the listing also has a latest one of its key, so a service that omits that flag loses no current object.
func (b s3Bucket) listOldVersions(ctx context.Context, directory string, isSelected func(name string) bool) (versions []minio.ObjectInfo, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(b.timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	hasLatest := map[string]bool{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true, WithVersions: true}) {
		switch timer.Reset(b.timeout); {
		case object.Err != nil:
			return nil, cmp.Or(context.Cause(ctx), object.Err)
		case !isSelected(strings.TrimPrefix(object.Key, b.prefix)):
		case object.IsLatest:
			hasLatest[object.Key] = true
		case !object.IsDeleteMarker && object.VersionID != "":
			versions = append(versions, minio.ObjectInfo{Key: object.Key, VersionID: object.VersionID})
		}
	}
	return slices.DeleteFunc(versions, func(version minio.ObjectInfo) bool { return !hasLatest[version.Key] }), context.Cause(ctx)
}
