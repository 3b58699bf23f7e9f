package repository

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"strings"
	"syscall"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	// temporarySuffix ends the name of a file that is being written, or whose writer has crashed.
	temporarySuffix = ".tmp"
	// maxDeletionCount is the limit of one S3 request.
	maxDeletionCount = 1000
)

// objectError is an apierror.Error that also matches cause.
type objectError struct {
	error
	cause error
}

func (e objectError) Unwrap() []error { return []error{e.error, e.cause} }

// IsMissing reports whether err says that an object does not exist.
func IsMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// IsDamaged reports whether err says that an object does not exist or is corrupt.
func IsDamaged(err error) bool { return apierror.HasCode(err, apierror.BackupDamaged) }

// convertError returns BackupDamaged, StorageFailed, Unavailable or nil.
func (r *Repository) convertError(name string, err error) error {
	url := strings.TrimSuffix(r.URL+"/"+name, "/.")
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled):
		// The caller has stopped, as a controller does at the end of its term, and the storage may be fine.
		return apierror.New(apierror.Unavailable, "%s: %v", url, err)
	case IsMissing(err):
		return objectError{apierror.New(apierror.BackupDamaged, "%s is missing", url), fs.ErrNotExist}
	case errors.Is(err, errDamaged):
		return apierror.New(apierror.BackupDamaged, "%s is %v", url, err)
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return objectError{apierror.New(apierror.StorageFailed, "%s: %.500v", url, err), syscall.ENOSPC}
	}
	return apierror.New(apierror.StorageFailed, "%s: %.500v", url, err)
}

func (r *Repository) readMessage(ctx context.Context, name string, message objectMessage) error {
	content, err := r.bucket.readObject(ctx, name)
	if err == nil {
		err = decodeObject(name, content, message)
	}
	return r.convertError(name, err)
}

func (r *Repository) writeMessage(ctx context.Context, name string, message objectMessage, isExclusive bool) (byteCount int, _ error) {
	content, err := encodeObject(name, message)
	if err == nil {
		err = r.bucket.writeObject(ctx, name, content, isExclusive)
	}
	if errors.Is(err, fs.ErrExist) {
		// The response to an earlier attempt of the request may have been lost.
		if existing, readErr := r.bucket.readObject(ctx, name); readErr == nil && bytes.Equal(existing, content) {
			err = nil
		}
	}
	return len(content), r.convertError(name, err)
}

// updateMessage reads an object into message, and writes it back if modify reports a change.
func (r *Repository) updateMessage(ctx context.Context, name string, message objectMessage, modify func() bool) error {
	return r.convertError(name, r.bucket.updateObject(ctx, name, func(content []byte) ([]byte, error) {
		message.Reset()
		if err := decodeObject(name, content, message); err != nil || !modify() {
			return nil, err
		}
		return encodeObject(name, message)
	}))
}

// listObjects includes temporary files. It ends with its first error.
func (r *Repository) listObjects(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for name, err := range r.bucket.listObjects(ctx, directory) {
			if !yield(name, r.convertError(directory, err)) || err != nil {
				return
			}
		}
	}
}

func (r *Repository) deleteObjects(ctx context.Context, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	return r.convertError(names[0], r.bucket.deleteObjects(ctx, names))
}
