package repository

import (
	"net/url"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// maxURLBytes leaves room for the names of objects in an S3 key of 1,024 bytes.
const maxURLBytes = 900

// Location is a valid URL of a repository, or of a root under which repositories may be.
type Location struct {
	// bucket is empty for a directory.
	bucket string
	// path is absolute and clean.
	path string
}

// IsURL tells a URL, which may be invalid, from the path of a file.
func IsURL(text string) bool {
	scheme, _, found := strings.Cut(text, "://")
	return found && !strings.Contains(scheme, "/")
}

// ParseLocation accepts file:///DIRECTORY and s3://BUCKET/PREFIX. Its errors omit text, which may hold a secret.
func ParseLocation(text string) (Location, error) {
	parsed, err := url.Parse(text)
	var problem string
	switch {
	case len(text) > maxURLBytes:
		return Location{}, apierror.New(apierror.InvalidRequest, "the URL has %d bytes, the limit is %d", len(text), maxURLBytes)
	case err != nil || parsed.Opaque != "" || parsed.Scheme != "file" && parsed.Scheme != "s3":
		problem = "is not supported"
	case parsed.User != nil || strings.ContainsAny(text, "?#"):
		problem = "has a user, a query or a fragment, but the endpoint and the keys come from the nodes' environment"
	case parsed.Scheme == "file" && (parsed.Host != "" || parsed.Path == ""):
		problem = "has no absolute path"
	case parsed.Scheme == "s3" && s3utils.CheckValidBucketNameStrict(parsed.Host) != nil:
		problem = "has an invalid bucket name"
	case slices.Contains(strings.Split(parsed.Path, "/"), "..") || !utf8.ValidString(parsed.Path) || strings.ContainsFunc(parsed.Path, unicode.IsControl):
		problem = `has "..", a control character or invalid UTF-8 in its path`
	default:
		return Location{parsed.Host, path.Clean("/" + parsed.Path)}, nil
	}
	return Location{}, apierror.New(apierror.InvalidRequest, "the URL %s: expected file:///DIRECTORY or s3://BUCKET/PREFIX", problem)
}

// String returns the canonical URL.
func (l Location) String() string {
	if l.bucket == "" {
		return (&url.URL{Scheme: "file", Path: l.path}).String()
	}
	return (&url.URL{Scheme: "s3", Host: l.bucket, Path: l.path}).String()
}

func (l Location) contains(other Location) bool {
	return l.bucket == other.bucket && (l.path == "/" || strings.HasPrefix(other.path+"/", l.path+"/"))
}
