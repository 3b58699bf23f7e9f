package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const s3Bucket, s3URL, s3AccessKey, s3SecretKey = "backups", "s3://backups/search", "test-access", "test-secret-key"

// s3Server is a MinIO server on loopback. Clusters reach it through a proxy that injects faults.
type s3Server struct {
	t        *testing.T
	client   *minio.Client
	proxyURL string
	// injectFault may block. It returns the status with which to refuse a request, such as "PUT chunks/...", or 0.
	injectFault atomic.Pointer[func(request string) (status int)]

	mutex sync.Mutex
	// answered has the requests that the server has answered, in order.
	answered []string
}

func startS3Server(t *testing.T) *s3Server {
	skipWithoutDrills(t)
	program := testcluster.FindTool(t, "minio")
	testcluster.RunInParallel(t)
	directory, address := t.TempDir(), findFreeAddress(t)
	process, err := localcluster.StartProcess([]string{
		"/usr/bin/env", "HOME=" + directory, "MINIO_ROOT_USER=" + s3AccessKey, "MINIO_ROOT_PASSWORD=" + s3SecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
		program, "server", "--quiet", "--address", address, filepath.Join(directory, "data"),
	}, filepath.Join(directory, "log"), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Kill()) })
	s := &s3Server{t: t}
	s.client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3AccessKey, s3SecretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	waitUntil(t, "the server has a bucket", func() error { return s.client.MakeBucket(t.Context(), s3Bucket, minio.MakeBucketOptions{}) })
	s.setFault(func(string) int { return 0 })
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		description := request.Method + " " + strings.TrimPrefix(request.URL.Path, "/backups/search/")
		if strings.HasPrefix(description, "PUT chunks/") && request.Header.Get("If-None-Match") != "" {
			description = "placeholder: " + description
		}
		if status := (*s.injectFault.Load())(description); status != 0 {
			writer.WriteHeader(status)
			return
		}
		forwarder.ServeHTTP(writer, request)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.answered = append(s.answered, description)
	}))
	t.Cleanup(proxy.Close)
	s.proxyURL = proxy.URL
	return s
}

func (s *s3Server) startCluster(config localcluster.Config) *fixture {
	config.RouterCount, config.Environment = 1, func(string) []string {
		return []string{"AWS_ENDPOINT_URL_S3=" + s.proxyURL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=" + s3AccessKey, "AWS_SECRET_ACCESS_KEY=" + s3SecretKey, "AWS_SESSION_TOKEN="}
	}
	return startFixture(s.t, allowBackups(config, "s3://"+s3Bucket))
}

func (s *s3Server) setFault(injectFault func(request string) (status int)) {
	s.injectFault.Store(&injectFault)
}

func (s *s3Server) refuseRequests(prefix string, status int) {
	s.setFault(func(request string) int {
		if strings.HasPrefix(request, prefix) {
			return status
		}
		return 0
	})
}

// blockRequests lets passedCount requests with prefix pass. It returns functions that wait for a further one, and that release all.
func (s *s3Server) blockRequests(prefix string, passedCount int64) (waitForBlocked, release func()) {
	var requestCount atomic.Int64
	released := make(chan struct{})
	s.setFault(func(request string) int {
		if strings.HasPrefix(request, prefix) && requestCount.Add(1) > passedCount {
			<-released
		}
		return 0
	})
	release = sync.OnceFunc(func() { close(released) })
	s.t.Cleanup(release)
	return func() { waitForCount(s.t, prefix, passedCount+1, requestCount.Load) }, release
}

func waitForCount(t *testing.T, name string, minCount int64, getCount func() int64) {
	t.Helper()
	waitUntil(t, "the count of "+name+" has risen", func() error {
		if count := getCount(); count < minCount {
			return fmt.Errorf("the count is %d, expected at least %d", count, minCount)
		}
		return nil
	})
}

func (s *s3Server) countRequests(prefix string) (count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range s.answered {
		if strings.HasPrefix(request, prefix) {
			count++
		}
	}
	return count
}

func (s *s3Server) listKeys(prefix string) (keys []string) {
	for object := range s.client.ListObjectsIter(s.t.Context(), s3Bucket, minio.ListObjectsOptions{Prefix: "search/" + prefix, Recursive: true}) {
		require.NoError(s.t, object.Err)
		keys = append(keys, object.Key)
	}
	return keys
}

func (s *s3Server) putObject(key string, content []byte) {
	require.NoError(s.t, discardResult(s.client.PutObject(s.t.Context(), s3Bucket, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})))
}

// takeObject deletes an object, and returns its content.
func (s *s3Server) takeObject(key string) []byte {
	object, err := s.client.GetObject(s.t.Context(), s3Bucket, key, minio.GetObjectOptions{})
	require.NoError(s.t, err)
	content, err := io.ReadAll(object)
	require.NoError(s.t, errors.Join(err, object.Close(), s.client.RemoveObject(s.t.Context(), s3Bucket, key, minio.RemoveObjectOptions{})))
	return content
}

// startBackup returns a function that waits for the command's success.
func (f *fixture) startBackup(arguments ...string) (wait func() *client.Backup) {
	var command errgroup.Group
	var task client.BackupTask
	command.Go(func() (err error) {
		task, err = runJSONCommand[client.BackupTask](f, 0, append([]string{"backup", "create"}, arguments...)...)
		return err
	})
	return func() *client.Backup {
		require.NoError(f.t, command.Wait())
		return task.Backup
	}
}

func TestDrillS3ThrottlingInterruptionsAndDamage(t *testing.T) {
	const partitionCount = 4
	s := startS3Server(t)
	source, target := s.startCluster(localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"shop": partitionCount}}), s.startCluster(localcluster.Config{PartitionCount: 2})
	shop := source.newOrganization("shop")
	shop.loadDocuments(200)

	// The controller dies after two chunks and a checkpoint that has them. Its successor takes those over.
	_, release := s.blockRequests("PUT chunks/", 2)
	waitForBackup := source.startBackup(s3URL)
	waitForCount(t, "chunks", 2, func() int64 { return s.countRequests("PUT chunks/") })
	waitForCount(t, "checkpoints", s.countRequests("PUT checkpoints/")+2, func() int64 { return s.countRequests("PUT checkpoints/") })
	isPlaceholder := func(key string) bool { return s.countRequests("PUT "+strings.TrimPrefix(key, "search/")) == 0 }
	firstChunks, controller := slices.DeleteFunc(s.listKeys("chunks/"), isPlaceholder), orderControlLeaderFirst(source)[0]
	require.Len(t, firstChunks, 2)
	source.restartProcesses(controller)
	release()
	require.EqualValues(t, 200, waitForBackup().LineCount)
	source.runBackupCommand(0, "verify", s3URL)
	for _, key := range firstChunks {
		require.Positive(t, s.countRequests("GET "+strings.TrimPrefix(key, "search/")), "the manifest lacks %s", key)
	}

	// The preferred controller returns after its restart. A task that spans that change is repeated, and can take a further, empty backup.
	waitUntil(t, "the preferred node leads the control group", func() error {
		cluster, err := source.api.GetCluster(source.ctx)
		if err == nil && cluster.ControlLeader != cluster.Control.Replicas[0].Address {
			err = fmt.Errorf("the leader is %s", cluster.ControlLeader)
		}
		return err
	})

	// Two cuts are sealed without a manifest, and the next one still continues backup 1.
	shop.writeRange(0, 60, shop.newChange)
	s.refuseRequests("PUT backups/", http.StatusForbidden)
	for range 2 {
		require.Contains(t, source.runBackupCommand(4, "create", s3URL).Failure, "Access Denied")
	}
	var requestCount atomic.Int64
	s.setFault(func(string) int {
		return []int{0, 0, 0, http.StatusServiceUnavailable, 0, 0, 0, http.StatusTooManyRequests}[requestCount.Add(1)%8]
	})
	require.Equal(t, []any{false, int64(60)}, describeBackup(source.runBackupCommand(0, "create", s3URL)))
	shop.writeRange(40, 120, shop.newChange)
	source.runBackupCommand(0, "create", s3URL)

	keys := s.listKeys("chunks/backups/000000000003/")
	missing, damaged := s.takeObject(keys[0]), s.takeObject(keys[1])
	s.putObject(keys[1], bytes.ToUpper(damaged))
	verification := target.runBackupCommand(1, "verify", s3URL)
	require.Len(t, verification.Problems, 2)
	require.Contains(t, verification.Problems[0], keys[0]+" is missing")
	require.Contains(t, verification.Problems[1], keys[1]+" is damaged")
	require.EqualValues(t, 2, verification.Backup.Number)

	// Each repeated command resumes: no stream that has reached backup 3 reads backup 1 again.
	require.Regexp(t, `is (missing|damaged)`, target.runClientCommand(1, "", "restore", s3URL, "--activate"))
	s.putObject(keys[0], missing)
	require.Contains(t, target.runClientCommand(1, "", "restore", s3URL, "--activate"), keys[1]+" is damaged")
	target.requireClosed("shop")
	s.putObject(keys[1], damaged)
	target.restartProcesses(orderControlLeaderFirst(target)[0])
	readCount := s.countRequests("GET chunks/backups/000000000001/")
	target.runClientCommand(0, "", "restore", s3URL, "--activate")
	require.Less(t, s.countRequests("GET chunks/backups/000000000001/")-readCount, int64(partitionCount))
	requireEqualRegisters(source, target)

	// The partitions lack the cut of the latest remaining manifest, as after a recovery. The next backup is full, and continues no restore.
	copyArguments := []string{"restore", s3URL, "--org", "shop", "--as", "copy"}
	target.runClientCommand(0, "", copyArguments...)
	for range 2 {
		source.runBackupCommand(0, "create", s3URL)
	}
	// These are two manifests, and the marker of the latest.
	for _, key := range s.listKeys("backups/")[:3] {
		s.takeObject(key)
	}
	require.True(t, source.runBackupCommand(0, "create", s3URL).Backup.Full)
	require.Contains(t, target.runClientCommand(1, "", copyArguments...), "does not continue the previous one")
	for _, process := range source.GetProcesses() {
		require.NotContains(t, readBackupFile(t, process.LogPath), s3SecretKey)
	}
}

// The base has more parts than the nodes copy at once, so it reads some of them after the changes.
func TestDrillS3BaseBesideIncrementsErasureAndRestore(t *testing.T) {
	s := startS3Server(t)
	source := s.startCluster(localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"shop": 12}})
	standby := s.startCluster(localcluster.Config{PartitionCount: 1})
	shop, erased := source.newOrganization("shop"), source.newOrganization("erased")
	shop.loadDocuments(300)
	erased.loadDocuments(10)
	source.runBackupCommand(0, "create", s3URL)
	standby.runClientCommand(0, "", "restore", s3URL)

	waitForBlocked, release := s.blockRequests("PUT chunks/bases/", 0)
	waitForFull := source.startBackup(s3URL, "--full")
	waitForBlocked()
	source.runClientCommand(0, "", "restore", s3URL, "--org", "shop", "--as", "canceled")
	for round := range 2 {
		shop.writeRange(100*round, 100*round+150, shop.newChange)
		require.False(t, source.runBackupCommand(0, "create", s3URL).Backup.Full)
	}
	shop.splitInto(14)
	erased.eraseOrg()
	release()
	full := waitForFull()
	require.Equal(t, []int64{2, 4}, []int64{full.FirstNumber, full.Number})
	source.runClientCommand(0, "", "restore", "cancel", "--org", "canceled")
	source.runBackupCommand(0, "prune", s3URL, "--keep", "0")
	require.Empty(t, s.listKeys("chunks/backups/000000000001/"))
	list, err := source.api.ListBackups(source.ctx, s3URL, 0, 10)
	require.NoError(t, err)
	require.Equal(t, []client.Backup{*full}, list.Backups)
	require.Zero(t, list.PendingErasureCount)
	target := s.startCluster(localcluster.Config{PartitionCount: 1})
	target.runClientCommand(0, "", "restore", s3URL, "--activate")
	requireEqualRegisters(source, target)

	// A standby whose next backup has been pruned says so. It is promoted with its last one, also without the storage.
	source.runBackupCommand(0, "create", s3URL, "--full")
	source.runBackupCommand(0, "prune", s3URL, "--keep", "0")
	_, _ = runJSONCommand[client.Restore](standby, 0, "restore", s3URL, "--follow") // It may return before the failure.
	waitUntil(t, "the standby reports its failure", func() error {
		if status := standby.runClientCommand(0, "", "restore", "status"); !strings.Contains(status, "backup 2 has been pruned") {
			return errors.New(status)
		}
		return nil
	})
	s.blockRequests("", 0)
	require.Contains(t, standby.runClientCommand(0, "", "restore", "activate"), "backup 1 of")
}

func TestDrillS3ErasureDeletesOldVersions(t *testing.T) {
	s := startS3Server(t)
	require.NoError(t, s.client.EnableVersioning(t.Context(), s3Bucket))
	source := s.startCluster(localcluster.Config{PartitionCount: 1})
	shop, erased := source.newOrganization("shop"), source.newOrganization("erased")
	shop.loadDocuments(10)
	erased.loadDocuments(10)
	source.runBackupCommand(0, "create", s3URL)
	source.runBackupCommand(0, "create", s3URL, "--full")
	source.runBackupCommand(0, "prune", s3URL, "--keep", "0")
	listVersionIDs := func() (ids []string) {
		for object := range s.client.ListObjectsIter(t.Context(), s3Bucket, minio.ListObjectsOptions{Prefix: "search/chunks/", Recursive: true, WithVersions: true}) {
			if require.NoError(t, object.Err); !object.IsDeleteMarker {
				ids = append(ids, object.VersionID)
			}
		}
		return ids
	}
	// Each chunk has lines of both organizations.
	earlierIDs := listVersionIDs()
	require.Greater(t, len(earlierIDs), 2)
	erased.eraseOrg()
	source.runBackupCommand(0, "create", s3URL)
	require.Empty(t, slices.DeleteFunc(listVersionIDs(), func(id string) bool { return !slices.Contains(earlierIDs, id) }))
	source.runBackupCommand(0, "verify", s3URL)
	target := s.startCluster(localcluster.Config{PartitionCount: 1})
	target.runClientCommand(0, "", "restore", s3URL, "--activate")
	requireEqualRegisters(source, target)
}
