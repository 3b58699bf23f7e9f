package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3AttemptCount attempts of a throttled request take about 10 s.
const s3AttemptCount = 20

// newS3Client reads the variables of the AWS tools.
func newS3Client() (*minio.Core, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("AWS_ENDPOINT_URL is invalid, expected http://HOST:PORT or https://HOST")
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: s3AttemptCount,
	})
}

// s3Bucket is a prefix in a bucket of a service that supports conditional writes.
type s3Bucket struct {
	client *minio.Core
	name   string
	// prefix is empty, or ends with a slash.
	prefix string
}

func convertS3Error(err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return fs.ErrNotExist
	case minio.PreconditionFailed:
		return fs.ErrExist
	}
	return err
}

func (b s3Bucket) getObject(ctx context.Context, name string) (content []byte, entityTag string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, "", convertS3Error(err)
	}
	// A larger object fails its checksum.
	content = make([]byte, min(max(info.Size, 0), maxObjectBytes))
	_, err = io.ReadFull(body, content)
	return content, info.ETag, errors.Join(err, body.Close())
}

func (b s3Bucket) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options.DisableMultipart = true
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)), options)
	return convertS3Error(err)
}

func (b s3Bucket) readObject(ctx context.Context, name string) ([]byte, error) {
	content, _, err := b.getObject(ctx, name)
	return content, err
}

func (b s3Bucket) writeObject(ctx context.Context, name string, content []byte, isExclusive bool) error {
	var options minio.PutObjectOptions
	if isExclusive {
		options.SetMatchETagExcept("*")
	}
	return b.putObject(ctx, name, content, options)
}

func (b s3Bucket) updateObject(ctx context.Context, name string, modify func([]byte) ([]byte, error)) error {
	for {
		content, entityTag, err := b.getObject(ctx, name)
		if err != nil {
			return err
		}
		if content, err = modify(content); err != nil || content == nil {
			return err
		}
		var options minio.PutObjectOptions
		options.SetMatchETag(entityTag)
		if err := b.putObject(ctx, name, content, options); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

func (b s3Bucket) listObjects(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		prefix := strings.TrimPrefix(path.Join(b.prefix, directory)+"/", "./")
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
			// A console creates a directory as an object whose key ends with a slash.
			if !strings.HasSuffix(object.Key, "/") && !yield(strings.TrimPrefix(object.Key, b.prefix), object.Err) {
				return
			}
		}
		// The library can end a canceled listing without an error.
		if err := ctx.Err(); err != nil {
			yield("", err)
		}
	}
}

func (b s3Bucket) deleteObjects(ctx context.Context, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: b.prefix + name}
	}
	close(objects)
	var err error
	for failure := range b.client.RemoveObjects(ctx, b.name, objects, minio.RemoveObjectsOptions{}) {
		err = failure.Err
	}
	return cmp.Or(err, ctx.Err())
}
