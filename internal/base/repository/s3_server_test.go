package repository

import (
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

// responseFault answers in place of the S3 server. getResponse carries the request out, and returns the correct response.
type responseFault func(writer http.ResponseWriter, request *http.Request, getResponse func() *httptest.ResponseRecorder)

// s3Server is an in-memory S3 service with conditional writes.
type s3Server struct {
	// mutex guards the other fields.
	mutex      sync.Mutex
	objects    map[string]string
	isUnsorted bool
	// oldVersions has the replaced and deleted contents by key and version ID. It is nil unless the bucket is versioned.
	oldVersions map[[2]string]string
	// deniedAction is "versions" or "delete".
	deniedAction string
	// fault answers the next faultCount requests.
	fault      responseFault
	faultCount int
}

func startS3Server(t *testing.T) (*s3Server, s3Bucket) {
	service := &s3Server{objects: map[string]string{}}
	server := httptest.NewTLSServer(service)
	t.Cleanup(server.Close)
	client, err := minio.NewCore(server.Listener.Addr().String(), &minio.Options{
		Creds: credentials.NewStaticV4("test-key", "test-secret", ""), Region: "us-east-1", Secure: true, Transport: errorPageTransport{server.Client().Transport}, MaxRetries: 1,
	})
	require.NoError(t, err)
	return service, s3Bucket{client, "backups", "search/", requestTimeout}
}

func (s *s3Server) setFault(fault responseFault, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fault, s.faultCount = fault, count
}

func (s *s3Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // A client that has left gets no response.
	s.mutex.Lock()
	fault := s.fault
	if s.faultCount--; s.faultCount < 0 {
		fault = sendResponse
	}
	s.mutex.Unlock()
	fault(writer, request, func() *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		status, content := s.runRequest(request, body)
		if response.Header().Set("ETag", formatEntityTag(content)); request.Method == http.MethodPut {
			response.Header().Set("ETag", formatEntityTag(string(body)))
		}
		if s.oldVersions != nil {
			response.Header().Set("X-Amz-Version-Id", "current")
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("Content-Length", strconv.Itoa(len(content)))
		response.Code = status
		response.Body.WriteString(content)
		return response
	})
}

func sendResponse(writer http.ResponseWriter, _ *http.Request, getResponse func() *httptest.ResponseRecorder) {
	response := getResponse()
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer) // The client notices a failure.
	writer.(http.Flusher).Flush()
}

func formatEntityTag(content string) string { return fmt.Sprintf(`"%x"`, xxh3.HashString(content)) }

func (s *s3Server) runRequest(request *http.Request, body []byte) (status int, content string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key, query, expectedTag := strings.TrimPrefix(request.URL.Path, "/backups/"), request.URL.Query(), request.Header.Get("If-Match")
	switch existing, exists := s.objects[key]; {
	case query.Has("versions") && s.deniedAction == "versions":
		return http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>"
	case query.Has("versions"):
		return http.StatusOK, s.formatVersions(query.Get("prefix"))
	case query.Has("list-type"):
		offset, _ := strconv.Atoi(query.Get("continuation-token")) // It is 0 without a token.
		return http.StatusOK, s.formatListing(query.Get("prefix"), query.Get("start-after"), offset)
	case query.Has("delete"):
		var deletion struct {
			Objects []struct {
				Key       string
				VersionID string `xml:"VersionId"`
			} `xml:"Object"`
		}
		if xml.Unmarshal(body, &deletion) != nil {
			return http.StatusBadRequest, ""
		}
		for _, object := range deletion.Objects {
			if object.VersionID == "" {
				s.retireObject(object.Key)
			} else if s.deniedAction != "delete" {
				delete(s.oldVersions, [2]string{object.Key, object.VersionID})
			}
		}
		return http.StatusOK, "<DeleteResult></DeleteResult>"
	case !exists && (request.Method == http.MethodGet || expectedTag != ""):
		return http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>"
	case request.Method == http.MethodGet:
		return http.StatusOK, existing
	case exists && (request.Header.Get("If-None-Match") != "" || expectedTag != "" && expectedTag != formatEntityTag(existing)):
		return http.StatusPreconditionFailed, "<Error><Code>PreconditionFailed</Code></Error>"
	}
	s.retireObject(key)
	s.objects[key] = string(body)
	return http.StatusOK, ""
}

func (s *s3Server) retireObject(key string) {
	if content, exists := s.objects[key]; exists && s.oldVersions != nil {
		s.oldVersions[[2]string{key, rand.Text()}] = content
	}
	delete(s.objects, key)
}

func (s *s3Server) formatVersions(prefix string) string {
	listing := "<ListVersionsResult>"
	addEntry := func(element, key, id string) {
		if strings.HasPrefix(key, prefix) {
			listing += fmt.Sprintf("<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest></%[1]s>", element, key, id, id == "current")
		}
	}
	for key := range s.objects {
		addEntry("Version", key, "current")
	}
	for version := range s.oldVersions {
		if addEntry("Version", version[0], version[1]); s.objects[version[0]] == "" {
			addEntry("DeleteMarker", version[0], "current")
		}
	}
	return listing + "</ListVersionsResult>"
}

func (s *s3Server) formatListing(prefix, startAfter string, offset int) string {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= startAfter })
	if s.isUnsorted {
		slices.Reverse(keys)
	}
	end := min(offset+listingPageSize, len(keys))
	var listing strings.Builder
	fmt.Fprintf(&listing, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", end < len(keys), end)
	for _, key := range keys[offset:end] {
		fmt.Fprintf(&listing, "<Contents><Key>%s</Key></Contents>", key)
	}
	return listing.String() + "</ListBucketResult>"
}
