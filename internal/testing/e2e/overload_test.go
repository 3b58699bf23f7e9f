package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// Free space at which a small disk stops builds and bulk writes, and at which it stops edits too.
const (
	freeBytesWithoutBuilds = 400 << 20
	freeBytesWithoutEdits  = 100 << 20
	// pausedBuildWindow is how long a test keeps checking that a build does not finish.
	pausedBuildWindow = 3 * time.Second
)

// listFiles returns the sizes of the nonempty files under directory, by path.
func listFiles(directory string) map[string]int64 {
	sizes := map[string]int64{}
	// A file that is removed during the walk is skipped.
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

func limitFreeSpace(f *fixture, nodes []*localcluster.Process, freeBytes int64) {
	f.t.Helper()
	for _, node := range nodes {
		capacity := freeBytes
		for _, size := range listFiles(node.DataDirectory) {
			capacity += size
		}
		require.NoError(f.t, node.SetFaults(fault.Plan{DiskCapacityBytes: capacity}))
	}
}

// admissionProbe sends each write once, and keeps its organization's record of what was acknowledged.
type admissionProbe struct {
	*organization
	singleAttempt *client.Client
	// refusedIDs names the documents that only a refused put has named.
	refusedIDs []string
}

func newAdmissionProbe(org *organization) *admissionProbe {
	api := client.New(org.GetRouterURLs(), org.Token, client.WithoutRetries())
	org.t.Cleanup(api.Close)
	return &admissionProbe{organization: org, singleAttempt: api}
}

func (p *admissionProbe) sendPut(put client.Operation) error {
	_, err := p.singleAttempt.PutDocument(p.ctx, p.name, put.ID, client.Document{Version: put.Version, Title: put.Title, Body: put.Body, ACL: put.ACL})
	return err
}

func (p *admissionProbe) sendBulkPut(put client.Operation) error {
	response, err := p.singleAttempt.WriteBulk(p.ctx, []client.Operation{put})
	if err != nil {
		return err
	}
	return response.Items[0].GetError()
}

// tryNewDocument writes a new document with send. It repeats an attempt whose outcome is unknown.
func (p *admissionProbe) tryNewDocument(send func(client.Operation) error) error {
	put := p.newPut(fmt.Sprint("probe-", p.lastVersion))
	err := send(put)
	switch {
	case err == nil:
		p.documents[put.ID] = put
	case client.IsOutcomeUnknown(err):
		p.writeOperations(p.newDelete(put.ID))
	default:
		p.refusedIDs = append(p.refusedIDs, put.ID)
	}
	return err
}

func (p *admissionProbe) waitUntilRefused(kind string, send func(client.Operation) error) {
	p.t.Helper()
	waitUntil(p.t, kind+" is refused", func() error { return checkOverloaded(p.tryNewDocument(send)) })
}

func checkOverloaded(err error) error {
	if !client.HasCode(err, client.CodeOverloaded) {
		return fmt.Errorf("error is %v", err)
	}
	return nil
}

// requireRevocationsPass deletes the document firstIndex and revokes the next three, each through
// another endpoint. No attempt may be refused.
func (p *admissionProbe) requireRevocationsPass(firstIndex int) {
	p.t.Helper()
	requireAccepted := func(send func() error) {
		p.t.Helper()
		require.NoError(p.t, retryWhile(p.ctx, client.IsOutcomeUnknown, send))
	}
	deletion, single, inBulk, inPut := p.newDelete(formatID(firstIndex)), p.newRevocation(formatID(firstIndex+1)),
		p.newRevocation(formatID(firstIndex+2)), p.newPut(formatID(firstIndex+3))
	inPut.ACL = &client.ACL{Version: single.Version, Allow: single.Allow, Deny: single.Deny}
	requireAccepted(func() error {
		_, deleteErr := p.singleAttempt.DeleteDocument(p.ctx, p.name, deletion.ID, deletion.Version)
		_, aclErr := p.singleAttempt.SetACL(p.ctx, p.name, single.ID, *inPut.ACL)
		_, memberErr := p.singleAttempt.RemoveMember(p.ctx, p.name, "agents", "user:"+readerUser, single.Version)
		return errors.Join(deleteErr, aclErr, memberErr, p.sendBulkPut(inBulk))
	})
	requireAccepted(func() error {
		err := p.sendPut(inPut)
		if refusal, isRefused := errors.AsType[*client.Error](err); isRefused && refusal.ACLResult != "" {
			return nil
		}
		return err
	})
	_, err := callUntilAnswered(p.ctx, func() (*client.Document, error) { return p.api.GetDocumentAsUser(p.ctx, p.name, inPut.ID, readerUser) })
	requireCode(p.t, err, client.CodeNotFound)
	p.recordOperations(deletion, single, inBulk)
	// While the document awaits its text, answers are stale.
	p.writeOperations(p.newDelete(inPut.ID))
}

func (p *admissionProbe) requireRefusedDocumentsAbsent() {
	p.t.Helper()
	for _, id := range p.refusedIDs {
		_, err := callUntilAnswered(p.ctx, func() (*client.Document, error) { return p.api.GetDocument(p.ctx, p.name, id) })
		requireCode(p.t, err, client.CodeNotFound)
	}
}

func TestFullDiskRefusesBuildsThenBulkThenEditsAndLosesNothing(t *testing.T) {
	testcluster.MarkLongTest(t)
	t.Parallel()
	// A follower's disk must stop bulk writes too, so one of the single nodes is not the leader.
	for name, fullIndexes := range map[string][]int{"all nodes": {0, 1, 2}, "first node": {0}, "second node": {1}} {
		t.Run(name, func(t *testing.T) {
			f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
			var fullNodes []*localcluster.Process
			for _, index := range fullIndexes {
				fullNodes = append(fullNodes, f.Nodes[index])
			}
			probe := newAdmissionProbe(f.newOrganization("acme"))
			probe.loadDocuments(200)
			f.createNewGeneration(true)

			limitFreeSpace(f, fullNodes, freeBytesWithoutBuilds)
			probe.waitUntilRefused("a bulk put", probe.sendBulkPut)
			require.NoError(t, retryWhile(f.ctx, client.IsOutcomeUnknown, func() error { return probe.tryNewDocument(probe.sendPut) }))
			probe.requireRevocationsPass(0)
			_, err := callUntilAnswered(f.ctx, func() (*client.Generation, error) {
				return f.api.CreateGeneration(f.ctx, client.CreateGenerationRequest{Name: "g3", Scheme: json.RawMessage(schemeByGeneration[newGeneration])})
			})
			requireCode(t, err, client.CodeInsufficientDisk)

			limitFreeSpace(f, fullNodes, freeBytesWithoutEdits)
			if len(fullNodes) > 1 {
				probe.waitUntilRefused("a put", probe.sendPut)
			}
			for start := time.Now(); len(fullNodes) == 1 && time.Since(start) < fullDiskWindow; time.Sleep(pollInterval) {
				require.NoError(t, retryWhile(f.ctx, client.IsOutcomeUnknown, func() error { return probe.tryNewDocument(probe.sendPut) }))
			}
			probe.requireRevocationsPass(10)
			_, err = callUntilAnswered(f.ctx, func() (*client.Generation, error) { return f.api.ResumeGeneration(f.ctx, newGeneration) })
			require.NoError(t, err)
			for start := time.Now(); len(fullNodes) == len(f.Nodes) && time.Since(start) < pausedBuildWindow; time.Sleep(pollInterval) {
				if f.getNewGeneration().State == client.StateReady {
					t.Fatal("the build finished on full disks")
				}
			}
			probe.requireActiveAnswers(oldGeneration)

			// The acknowledged writes are durable, and a node starts on a full disk.
			f.killProcesses(f.Nodes...)
			f.restartProcesses(f.Nodes...)
			probe.requireStoredDocuments()

			f.setFaults(fullNodes, fault.Plan{})
			probe.writeRange(20, 60, probe.newChange)
			f.waitUntilNewGenerationIsReady()
			f.cutOver()
			f.runOnEachReplica(func(api *client.Client) { probe.requireReferenceAnswers(api, newGeneration, true) })
			probe.requireStoredDocuments()
			probe.requireRefusedDocumentsAbsent()
		})
	}
}

// An indexer that is behind refuses its organization's text, bulk first, and nothing else.
func TestIndexingLagRefusesOnlyTheTextOfItsOrganization(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	flood, other := newAdmissionProbe(f.newOrganization("flood")), newAdmissionProbe(f.newOrganization("other"))
	flood.loadDocuments(20)
	other.loadDocuments(20)
	f.runOnEachReplica(func(api *client.Client) {
		flood.requireReferenceAnswers(api, oldGeneration, true)
		other.requireReferenceAnswers(api, oldGeneration, true)
	})

	f.injectBugs(f.Nodes, fault.StallActiveReplay)
	flood.waitUntilRefused("a put", flood.sendPut)
	requireCode(t, flood.tryNewDocument(flood.sendBulkPut), client.CodeOverloaded)
	flood.requireRevocationsPass(0)
	require.NoError(t, other.tryNewDocument(other.sendBulkPut))

	f.injectBugs(f.Nodes)
	for _, probe := range []*admissionProbe{flood, other} {
		probe.writeRange(10, 20, probe.newChange)
		probe.requireActiveAnswers(oldGeneration)
		probe.requireStoredDocuments()
		probe.requireRefusedDocumentsAbsent()
	}
}
