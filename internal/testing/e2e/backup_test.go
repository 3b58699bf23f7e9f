package e2e

import (
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const exportConcurrency = 3

// registerKey names the content or the ACL of a document.
type registerKey struct {
	org, id string
	isACL   bool
}

// writeLog is every write that was sent, and the highest acknowledged version of each register.
type writeLog struct {
	mutex        sync.Mutex
	sent         map[registerKey]map[int64]client.Operation
	acknowledged map[registerKey]int64
	// afterFirstPass is acknowledged at the export's first request to advance a section.
	afterFirstPass map[registerKey]int64
	batchCount     int
	batchWritten   *sync.Cond
}

func getRegisterKey(operation client.Operation) registerKey {
	return registerKey{operation.Org, operation.ID, operation.Op == client.OpSetACL}
}

func (l *writeLog) writeRange(org *organization, start, end int, newOperation func(int) client.Operation) error {
	var operations []client.Operation
	for index := start; index < end; index++ {
		operations = append(operations, newOperation(index))
	}
	err := org.sendOperations(operations...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, operation := range operations {
		key := getRegisterKey(operation)
		if l.sent[key] == nil {
			l.sent[key] = map[int64]client.Operation{}
		}
		l.sent[key][operation.Version], l.acknowledged[key] = operation, operation.Version
	}
	l.batchCount++
	l.batchWritten.Broadcast()
	return err
}

// RoundTrip delays each request of the export until another batch is acknowledged, so the export
// overlaps with writes however fast it is.
func (l *writeLog) RoundTrip(request *http.Request) (*http.Response, error) {
	l.mutex.Lock()
	for count := l.batchCount; l.batchCount == count; {
		l.batchWritten.Wait()
	}
	if request.URL.Path == "/v1/cuts/advance" && l.afterFirstPass == nil {
		l.afterFirstPass = maps.Clone(l.acknowledged)
	}
	l.mutex.Unlock()
	return http.DefaultTransport.RoundTrip(request)
}

// readRegisters returns the sorted changes of an idle cluster without their positions. The ACL of a
// live document is taken from its put, since the feed may or may not have a separate change for it.
func readRegisters(f *fixture) (registers []string) {
	f.t.Helper()
	changes, _ := followFeed(f, "", "")
	for _, change := range changes {
		parts := []client.Operation{change}
		if acl := change.ACL; acl != nil {
			parts = append(parts, client.Operation{Op: client.OpSetACL, Org: change.Org, ID: change.ID, Version: acl.Version, Allow: acl.Allow, Deny: acl.Deny})
		}
		for _, part := range parts {
			part.Position, part.ACL = "", nil
			encoded, err := json.Marshal(part)
			require.NoError(f.t, err)
			registers = append(registers, string(encoded))
		}
	}
	slices.Sort(registers)
	return slices.Compact(registers)
}

// requireStateAtEndOfExport requires that each restored register holds a write that was sent, and
// none older than the end of the export's first pass. It returns those writes as the models of orgs.
func requireStateAtEndOfExport(destination *fixture, log *writeLog, orgs []*organization) map[string]*organization {
	models := map[string]*organization{}
	for _, org := range orgs {
		models[org.name] = destination.newOrganization(org.name)
	}
	require.NotEmpty(destination.t, log.afterFirstPass)
	restored := map[registerKey]int64{}
	changes, _ := followFeed(destination, "", "")
	for _, change := range changes {
		if change.ID != "" {
			restored[getRegisterKey(change)] = change.Version
		}
		if change.ACL != nil {
			restored[registerKey{change.Org, change.ID, true}] = change.ACL.Version
		}
	}
	for key, version := range log.afterFirstPass {
		if restored[key] < version {
			destination.t.Fatalf("%+v is restored at version %d, but %d was acknowledged before the end of the export's first pass", key, restored[key], version)
		}
	}
	for key, version := range restored {
		switch operation, model := log.sent[key][version], models[key.org]; {
		case operation.Op == client.OpPut:
			model.documents[key.id] = operation
		case operation.Op == client.OpDelete:
			model.deleted[key.id] = true
		case operation.Op == client.OpSetACL:
			model.revoked[key.id] = true
		case !key.isACL || version != 1:
			destination.t.Fatalf("%+v is restored at version %d, which was never sent", key, version)
		}
	}
	return models
}

func TestExportUnderLoadRestoresStateAtItsEnd(t *testing.T) {
	testcluster.MarkLongTest(t)
	const documentCount, batchSize = 1500, 12
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 4, SplitOrgs: map[string]int{"split": 3}})
	destination := startFixture(t, localcluster.Config{PartitionCount: 2})
	orgs := []*organization{source.newOrganization("single"), source.newOrganization("split")}
	log := &writeLog{sent: map[registerKey]map[int64]client.Operation{}, acknowledged: map[registerKey]int64{}}
	log.batchWritten = sync.NewCond(&log.mutex)
	for _, org := range orgs {
		require.NoError(t, log.writeRange(org, 0, documentCount, func(index int) client.Operation { return org.newPut(formatID(index)) }))
		org.writeOperations(org.newMembership(client.OpAddMember, "staff", "user:current"), org.newMembership(client.OpRemoveMember, "staff", "user:former"))
	}

	// The load edits, deletes and revokes documents on both sides of the export's cursor, and beyond the last one.
	exported := make(chan struct{})
	var writers errgroup.Group
	for _, org := range orgs {
		writers.Go(func() (err error) {
			for {
				start := org.random.IntN(documentCount + 100)
				err = errors.Join(err, log.writeRange(org, start, start+batchSize, org.newChange))
				select {
				case <-exported:
					return err
				default:
				}
			}
		})
	}
	path := filepath.Join(t.TempDir(), "backup.ndjson.zst")
	exporter := client.New(source.GetRouterURLs(), source.Token, client.WithHTTPClient(&http.Client{Transport: log}))
	summary, err := transfer.ExportFile(source.ctx, exporter, path, transfer.ExportOptions{Compression: transfer.CompressionZstd, Concurrency: exportConcurrency})
	close(exported)
	require.NoError(t, errors.Join(err, writers.Wait()))

	restoreBackups(destination, path)
	for _, model := range requireStateAtEndOfExport(destination, log, orgs) {
		model.requireStoredDocuments()
		model.requireActiveAnswers(oldGeneration)
	}

	// With the writes after the export's end, the two clusters are equal in every register and match.
	incrementPath := filepath.Join(t.TempDir(), "increment.ndjson.zst")
	_, err = transfer.ExportFile(source.ctx, source.api, incrementPath, transfer.ExportOptions{Compression: transfer.CompressionZstd, After: summary.Position})
	require.NoError(t, err)
	destination = startFixture(t, localcluster.Config{PartitionCount: 2})
	restoreBackups(destination, path, incrementPath)
	if expected, actual := readRegisters(source), readRegisters(destination); !slices.Equal(actual, expected) {
		t.Fatalf("the %d restored registers differ from the %d of the source", len(actual), len(expected))
	}
	for _, org := range orgs {
		// Each cluster has its own secret for the noise in statistics, so scores are equal only if the statistics are.
		org.requireReferenceAnswers(source.api, oldGeneration, true)
		org.requireReferenceAnswers(destination.api, oldGeneration, true)
		for _, request := range sampleQueries {
			request.Limit, request.Profile = 100, true
			expected, actual := org.searchUntilFresh(source.api, request), org.searchUntilFresh(destination.api, request)
			if reflect.DeepEqual(actual.Profile.Statistics, expected.Profile.Statistics) {
				require.Equal(t, expected.Hits, actual.Hits, "query %q in %s has other hits after the restore", request.Query, org.name)
			} else {
				t.Logf("query %q in %s has statistics %+v after the restore, and %+v before", request.Query, org.name, actual.Profile.Statistics, expected.Profile.Statistics)
			}
		}
	}
}

func TestRestoreKeepsRepairsAndErasures(t *testing.T) {
	const stuckVersion = 1 << 60
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 4, SplitOrgs: map[string]int{"erased": 2}})
	destination := startFixture(t, localcluster.Config{PartitionCount: 2})
	repaired, erased := source.newOrganization("repaired"), source.newOrganization("erased")
	repaired.loadDocuments(20)
	erased.loadDocuments(20)
	stuck := repaired.newPut(formatID(0))
	stuck.Version = stuckVersion
	repaired.writeOperations(stuck)
	path := filepath.Join(t.TempDir(), "backup.ndjson.gz")
	options := transfer.ExportOptions{Compression: transfer.CompressionGzip, Concurrency: exportConcurrency}
	summary, err := transfer.ExportFile(source.ctx, source.api, path, options)
	require.NoError(t, err)
	uploadBackups(destination, path)

	repair := repaired.newPut(formatID(0))
	repair.ACL = nil
	source.repairRegister(stuckVersion, repair)
	_, err = callUntilAnswered(source.ctx, func() (*client.WriteResult, error) { return source.api.EraseOrg(source.ctx, erased.name) })
	require.NoError(t, err)
	options.After = summary.Position
	_, err = transfer.ExportFile(source.ctx, source.api, path, options)
	require.NoError(t, err)
	restoreBackups(destination, path)

	if expected, actual := readRegisters(source), readRegisters(destination); !slices.Equal(actual, expected) {
		t.Fatalf("the %d restored registers differ from the %d of the source", len(actual), len(expected))
	}
	requireCode(t, destination.newOrganization(erased.name).sendOperations(erased.newPut("late")), client.CodeOrgErased)
}
