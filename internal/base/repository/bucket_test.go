package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// stallTimeout replaces requestTimeout while the storage stalls.
const stallTimeout = 50 * time.Millisecond

// faultyStorage is the storage behind one bucket.
type faultyStorage struct {
	bucket bucket
	// addObject bypasses the bucket.
	addObject func(name string)
	// startFault returns the bucket to call during the fault.
	startFault func() (_ bucket, endFault func())
	// isHidden means that the bucket must succeed despite the fault. For isHiddenFromReads, only reads and listings must.
	isHidden, isHiddenFromReads bool
}

func sendGatewayPage(status int) responseFault {
	return func(writer http.ResponseWriter, _ *http.Request, _ func() *httptest.ResponseRecorder) {
		http.Error(writer, "no route", status)
	}
}

func sendSuccessPage(page string) responseFault {
	return func(writer http.ResponseWriter, _ *http.Request, _ func() *httptest.ResponseRecorder) {
		http.Error(writer, page, http.StatusOK)
	}
}

// changeResponse returns the fault that sends the correct response after change.
func changeResponse(change func(*httptest.ResponseRecorder)) responseFault {
	return func(writer http.ResponseWriter, request *http.Request, getResponse func() *httptest.ResponseRecorder) {
		response := getResponse()
		change(response)
		sendResponse(writer, request, func() *httptest.ResponseRecorder { return response })
	}
}

func listS3Storages() map[string]func(*testing.T) faultyStorage {
	truncateBody := changeResponse(func(response *httptest.ResponseRecorder) { response.Body.Truncate(response.Body.Len() / 2) })
	storages := map[string]func(*testing.T) faultyStorage{}
	for name, test := range map[string]struct {
		fault                        responseFault
		isOnce, isHidden, isUnsorted bool
	}{
		"one gateway 404":           {fault: sendGatewayPage(http.StatusNotFound), isOnce: true},
		"gateway 404":               {fault: sendGatewayPage(http.StatusNotFound)},
		"one gateway 403":           {fault: sendGatewayPage(http.StatusForbidden), isOnce: true},
		"gateway 502":               {fault: sendGatewayPage(http.StatusBadGateway)},
		"one HTML page":             {fault: sendSuccessPage("<!DOCTYPE html><html><body>Maintenance</body></html>"), isOnce: true},
		"XHTML page":                {fault: sendSuccessPage(`<?xml version="1.0"?><html><body>Maintenance</body></html>`)},
		"one error with status 200": {fault: sendSuccessPage(`<?xml version="1.0"?><Error><Code>InternalError</Code></Error>`), isOnce: true},
		"one truncated body":        {fault: truncateBody, isOnce: true},
		"truncated body":            {fault: truncateBody},
		"unsorted listing":          {fault: sendResponse, isHidden: true, isUnsorted: true},
		"no Content-Length":         {fault: changeResponse(func(response *httptest.ResponseRecorder) { response.Header().Del("Content-Length") }), isHidden: true},
		"404 without a body": {isHidden: true, fault: changeResponse(func(response *httptest.ResponseRecorder) {
			if response.Code == http.StatusNotFound {
				response.Body.Reset()
				response.Header().Del("Content-Length")
			}
		})},
		"stalled body": {fault: func(writer http.ResponseWriter, request *http.Request, getResponse func() *httptest.ResponseRecorder) {
			// An empty body is complete, and its connection must not be reused.
			writer.Header().Set("Connection", "close")
			truncateBody(writer, request, getResponse)
			<-request.Context().Done()
		}},
	} {
		storages["s3, "+name] = func(t *testing.T) faultyStorage {
			server, healthy := startS3Server(t)
			server.isUnsorted = test.isUnsorted
			return faultyStorage{
				bucket: healthy, isHidden: test.isHidden, isHiddenFromReads: test.isOnce,
				addObject: func(name string) { server.objects[healthy.prefix+name] = name },
				startFault: func() (bucket, func()) {
					faulty, count := healthy, math.MaxInt
					if test.isOnce {
						count = 1
					} else if strings.HasPrefix(name, "stalled") {
						faulty.timeout = stallTimeout
					}
					server.setFault(test.fault, count)
					return faulty, func() { server.setFault(nil, 0) }
				},
			}
		}
	}
	return storages
}

func listFileStorages() map[string]func(*testing.T) faultyStorage {
	storages := map[string]func(*testing.T) faultyStorage{}
	for name, replaceRoot := range map[string]func(root string) error{
		"no fault":           nil,
		"empty mount point":  func(root string) error { return os.Mkdir(root, 0o700) },
		"absent mount point": func(string) error { return nil },
		"failing calls":      func(root string) error { return os.Symlink(root, root) },
	} {
		storages["file, "+name] = func(t *testing.T) faultyStorage {
			root := filepath.Join(t.TempDir(), "mount")
			healthy := fileBucket{root, requestTimeout, vfs.Default}
			return faultyStorage{
				bucket: healthy, isHidden: replaceRoot == nil,
				addObject: func(name string) {
					path := filepath.Join(root, name)
					require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600)))
				},
				startFault: func() (bucket, func()) {
					if replaceRoot == nil {
						return healthy, func() {}
					}
					require.NoError(t, errors.Join(os.Rename(root, root+".saved"), replaceRoot(root)))
					return healthy, func() { require.NoError(t, errors.Join(os.RemoveAll(root), os.Rename(root+".saved", root))) }
				},
			}
		}
	}
	return storages
}

func collectNames(ctx context.Context, b bucket, directory string) (names []string, _ error) {
	for name, err := range b.listObjects(ctx, directory) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// A call during a fault has its correct result, or an error that says nothing about an object's existence.
func TestBucketsKeepTheirContractOnFaultyStorage(t *testing.T) {
	for _, storages := range []map[string]func(*testing.T) faultyStorage{listS3Storages(), listFileStorages()} {
		for name, startStorage := range storages {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				checkBucket(t, startStorage(t))
			})
		}
	}
}

func checkBucket(t *testing.T, storage faultyStorage) {
	ctx := t.Context()
	var names []string
	for index := range 2*listingPageSize + 1 {
		names = append(names, fmt.Sprintf("many/%d/%04d", index/700, index))
	}
	for _, name := range append([]string{descriptorName, "few/read", "few/updated", "few/deleted"}, names...) {
		storage.addObject(name)
	}
	// runCall reports whether call has had the outcome expectedErr.
	runCall := func(isRead bool, expectedErr error, call func(bucket) error) bool {
		t.Helper()
		faulty, endFault := storage.startFault()
		err := call(faulty)
		if endFault(); errors.Is(err, expectedErr) {
			return true
		}
		require.False(t, storage.isHidden || storage.isHiddenFromReads && isRead, "error: %v", err)
		require.False(t, err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist), "error: %v, expected %v", err, expectedErr)
		return false
	}
	readObject := func(b bucket, name string) (string, error) {
		content, err := b.readObject(ctx, name)
		return string(content), err
	}
	requireContent := func(name, expected string) {
		t.Helper()
		content, err := readObject(storage.bucket, name)
		require.NoError(t, err)
		require.Equal(t, expected, content)
	}

	var content string
	if runCall(true, nil, func(b bucket) (err error) { content, err = readObject(b, "few/read"); return err }) {
		require.Equal(t, "few/read", content)
	}
	runCall(true, fs.ErrNotExist, func(b bucket) (err error) { _, err = readObject(b, "few/re"); return err })
	for directory, expected := range map[string][]string{"many": names, "absent": nil} {
		var listed []string
		if runCall(true, nil, func(b bucket) (err error) { listed, err = collectNames(ctx, b, directory); return err }) {
			require.Equal(t, expected, listed)
		}
	}
	if runCall(false, nil, func(b bucket) error { return b.writeObject(ctx, "few/new", []byte("new"), true) }) {
		requireContent("few/new", "new")
	}
	runCall(false, fs.ErrExist, func(b bucket) error { return b.writeObject(ctx, "few/read", nil, true) })
	requireContent("few/read", "few/read")
	appendSuffix := func(content []byte) ([]byte, error) { return append(content, '+'), nil }
	if runCall(false, nil, func(b bucket) error { return b.updateObject(ctx, "few/updated", appendSuffix) }) {
		requireContent("few/updated", "few/updated+")
	}
	runCall(false, fs.ErrNotExist, func(b bucket) error { return b.updateObject(ctx, "few/absent", appendSuffix) })
	if runCall(false, nil, func(b bucket) error { return b.deleteObjects(ctx, []string{"few/absent", "few/deleted"}) }) {
		_, err := readObject(storage.bucket, "few/deleted")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}
