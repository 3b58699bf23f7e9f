package repository

import (
	"context"
	"iter"
	"time"
)

// requestTimeout bounds one request to a bucket, with its retries.
const requestTimeout = 45 * time.Second

// bucket stores objects under names with slashes. Every change is durable, and every write atomic. An object counts as absent
// only on the word of the storage itself: a gateway's error page and a missing mount are errors.
type bucket interface {
	// readObject returns fs.ErrNotExist if there is no such object.
	readObject(ctx context.Context, name string) ([]byte, error)
	// writeObject returns fs.ErrExist if isExclusive is set and the object exists.
	writeObject(ctx context.Context, name string, content []byte, isExclusive bool) error
	// writeReserved reserves the new name by a temporary file or an object with placeholder, and then stores the result of buildContent. Once that
	// file has been deleted or that object replaced, the write cannot succeed, however late it reaches the storage.
	writeReserved(ctx context.Context, name string, placeholder []byte, buildContent func(context.Context) ([]byte, error)) error
	// updateObject replaces an existing object by the result of modify, unless that is nil. It undoes no concurrent update.
	updateObject(ctx context.Context, name string, modify func([]byte) ([]byte, error)) error
	// listObjects yields the names in directory and below it, in ascending order. The top directory is ".".
	listObjects(ctx context.Context, directory string) iter.Seq2[string, error]
	// deleteObjects ignores absent objects.
	deleteObjects(ctx context.Context, names []string) error
	// deleteOldVersions deletes the replaced and deleted contents that the storage keeps of the selected objects in directory. It fails if one
	// may remain. recentName is an object that was written recently.
	deleteOldVersions(ctx context.Context, directory, recentName string, isSelected func(name string) bool) error
}
