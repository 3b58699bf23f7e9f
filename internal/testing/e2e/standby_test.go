package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// The increment has a grant before the last put of the ticket, and its pipe breaks between them.
func TestStandbyIsPromotedToItsLastCompleteBackup(t *testing.T) {
	primary := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	standby := startFixture(t, localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"acme": 2}})
	org := primary.newOrganization("acme")
	secret := org.newPut(formatID(0))
	secret.Body, secret.ACL.Allow = "password", []string{"group:agents"}
	org.writeOperations(secret)
	full := primary.exportBackup("")
	uploadBackups(standby, full)

	org.writeOperations(org.newOperation(client.OpPut, secret.ID))
	org.writeOperations(org.newMembership(client.OpAddMember, "agents", "user:"+readerUser))
	primary.writeErasure("erased")
	org.writeRange(1, 2500, func(index int) client.Operation { return org.newDelete(formatID(index)) })
	org.writeOperations(org.newOperation(client.OpPut, secret.ID))
	increment := readBackupFile(t, primary.exportBackup(full))
	primary.killProcesses(primary.GetProcesses()...)
	output := standby.runClientCommand(1, increment[:strings.LastIndex(increment, `{"op":"put"`)], "restore", "-", "--concurrency", "1")
	require.Contains(t, output, "truncated")
	// This command dies with the grant staged.
	_, err := standby.runRestore(standby.newFailingClient(1), transfer.RestoreOptions{Concurrency: 1}, writeBackupFile(t, "increment.ndjson", increment))
	require.Error(t, err)
	require.Contains(t, standby.runClientCommand(0, "", "restore", "status"), "2000 lines of an unfinished upload")
	standby.requireClosed("acme")

	standby.runClientCommand(0, "", "restore", "activate")
	require.Equal(t, http.StatusNotFound, standby.sendRead(recordedRead{Method: http.MethodGet, Path: "/v1/orgs/acme/documents/t-00000?user=reader"}).Status)
	require.Equal(t, readBackupStates(t, full), readBackupStates(t, standby.exportBackup("")))
}

func TestCommittedIncrementIsAppliedWithoutItsClient(t *testing.T) {
	const ticketCount = 2000
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, SplitOrgs: map[string]int{"acme": 2}})
	id := uploadBackups(f, writeBackupFile(t, "full.ndjson", buildTicketBackup(t, "", "full", 10))).ID
	requireState := func(expected string, change func() (*client.Restore, error)) {
		require.NoError(t, discardResult(callUntilAnswered(f.ctx, change)))
		restore, err := callUntilAnswered(f.ctx, func() (*client.Restore, error) { return f.api.WaitForRestore(f.ctx, id) })
		require.NoError(t, err)
		require.Equal(t, expected, restore.State)
	}
	upload := client.RestoreUpload{Number: 2, Format: backup.CutVersion, After: "full.c", Fingerprint: "monday", StreamCount: 1}
	requireState(api.RestoreReceiving, func() (*client.Restore, error) { return f.api.StartUpload(f.ctx, id, upload) })
	commitUpload := func() (*client.Restore, error) {
		return f.api.CommitUpload(f.ctx, id, client.CommitUploadRequest{Number: 2, LineCount: 3 * ticketCount, Position: "monday.c"})
	}
	uploadLines := func(stream int, lines string) error {
		return retryWhile(f.ctx, client.IsTransient, func() error { return f.api.UploadLines(f.ctx, id, upload, stream, 0, []byte(lines)) })
	}
	lines := strings.SplitAfter(buildTicketBackup(t, "full", "monday", ticketCount), "\n")[1 : 1+3*ticketCount]
	requireCode(t, discardResult(callUntilAnswered(f.ctx, commitUpload)), client.CodeRestoreConflict)
	requireCode(t, uploadLines(1, lines[0]), client.CodeInvalidRequest)
	requireCode(t, uploadLines(-1, lines[0]), client.CodeInvalidRequest)
	requireCode(t, uploadLines(0, `{"op":"put"}`), client.CodeInvalidRequest)
	requireCode(t, uploadLines(0, strings.Repeat(lines[0], 10_001)), client.CodeTooLarge)
	require.NoError(t, uploadLines(0, strings.Join(lines, "")))
	require.NoError(t, discardResult(callUntilAnswered(f.ctx, commitUpload)))
	f.killProcesses(f.GetProcesses()...)
	f.restartProcesses(f.GetProcesses()...)
	requireState(api.RestoreActive, func() (*client.Restore, error) { return f.api.ActivateRestore(f.ctx, id) })
	f.requireTicketCount("monday", ticketCount)
}

// Each refused backup has a mistake that the target's own history has repaired.
func TestNoBackupIsMergedIntoAnotherHistory(t *testing.T) {
	former := startParallelFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1})
	primary, standby := startFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1}), startFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1})
	org := former.newOrganization("acme")
	denied, deleted, repaired := org.newPut("denied"), org.newPut("deleted"), org.newPut("repaired")
	denied.ACL.Deny = []string{"group:contractors"}
	member := org.newMembership(client.OpAddMember, "contractors", "user:"+readerUser)
	org.writeOperations(denied, deleted, repaired, member)
	removal, mistakenDelete := member, org.newDelete("repaired")
	removal.Op, removal.Version, mistakenDelete.Version, deleted.Version, deleted.ACL, repaired.ACL = client.OpRemoveMember, 1000, repaired.Version+1, 5000, nil, nil
	formerFull := former.exportBackup("")
	org.writeOperations(removal, mistakenDelete, deleted)
	formerIncrement := former.exportBackup(formerFull)
	restoreBackups(primary, formerFull, formerIncrement)

	// Only the former primary has this mistake.
	removal.Version = 2000
	org.writeOperations(removal)
	formerLatest := former.exportBackup(formerIncrement)
	full := primary.exportBackup("")
	beforeRepairs := primary.exportBackup(full)
	org.fixture = primary
	deletion := org.newDelete("deleted")
	primary.repairRegister(1000, member)
	primary.repairRegister(5000, deletion)
	primary.repairRegister(mistakenDelete.Version, repaired)
	org.recordOperations(deletion, repaired)
	afterRepairs := primary.exportBackup(beforeRepairs)
	uploadBackups(standby, full, beforeRepairs)
	uploadBackups(standby, afterRepairs)
	require.Equal(t, 3, uploadBackups(standby, full, beforeRepairs, afterRepairs).SkippedBackupCount)

	for _, target := range []*fixture{former, primary, standby} {
		for _, path := range []string{formerFull, formerIncrement, formerLatest, full, beforeRepairs} {
			require.Contains(t, target.runClientCommand(3, "", "restore", path), client.CodeRestoreConflict)
		}
	}
	standby.runClientCommand(0, "", "restore", "activate")
	require.Contains(t, standby.runClientCommand(3, "", "restore", primary.exportBackup(afterRepairs)), "no standby")
	for _, org.fixture = range []*fixture{primary, standby} {
		org.requireMatchingIDs(org.api, client.SearchRequest{Query: commonTerm}, "repaired")
	}
}

// registerModel writes random changes, mistakes and repairs to a cluster.
type registerModel struct {
	*fixture
	random      *rand.Rand
	orgs        []string
	lastVersion int64
	// writes has the write that is in effect in each register.
	writes map[modelRegister]client.Operation
}

// modelRegister names a register by the op that gives it a value.
type modelRegister struct{ op, org, id string }

const modelDocumentCount = 6

func (m *registerModel) writeRandomChange() {
	m.lastVersion++
	register := modelRegister{[]string{client.OpPut, client.OpSetACL, client.OpAddMember}[m.random.IntN(3)], m.orgs[m.random.IntN(len(m.orgs))], formatID(m.random.IntN(modelDocumentCount))}
	write, isRemoval := client.Operation{Op: register.op, Org: register.org, ID: register.id, Version: m.lastVersion}, m.random.IntN(3) == 0
	switch {
	case register.op == client.OpAddMember:
		if write.ID, write.Group, write.Principal = "", register.id, "user:"+readerUser; isRemoval {
			write.Op = client.OpRemoveMember
		}
	case register.op == client.OpSetACL && isRemoval:
		write.Allow, write.Deny = []string{"everyone"}, []string{"group:" + register.id}
	case register.op == client.OpSetACL:
		write.Allow = []string{"group:" + register.id}
	case isRemoval:
		write.Op = client.OpDelete
	default:
		write.Body = fmt.Sprint("ticket ", write.Version)
	}
	if stuckVersion := m.writes[register].Version; stuckVersion > write.Version {
		m.repairRegister(stuckVersion, write)
	} else {
		if m.random.IntN(3) == 0 {
			write.Version += []int64{1000, 1767225600000}[m.random.IntN(2)]
		}
		m.newOrganization(write.Org).writeOperations(write)
	}
	m.writes[register] = write
}

// listReadableVersions returns the version of each document of org that readerUser may read.
func (m *registerModel) listReadableVersions(org string) map[any]any {
	versions := map[any]any{}
	for index := range modelDocumentCount {
		id := formatID(index)
		content, acl := m.writes[modelRegister{client.OpPut, org, id}], m.writes[modelRegister{client.OpSetACL, org, id}]
		isMember := m.writes[modelRegister{client.OpAddMember, org, id}].Op == client.OpAddMember
		if slices.Contains(m.orgs, org) && content.Op == client.OpPut && acl.Version != 0 && isMember == (acl.Deny == nil) {
			versions[id] = float64(content.Version)
		}
	}
	return versions
}

// newUnreliableClient refuses requests with lines as under overload, loses their responses, and repeats earlier ones.
func (f *fixture) newUnreliableClient(seed uint64) *client.Client {
	var mutex sync.Mutex
	var earlierRequests []func() (*http.Response, error)
	random := rand.New(rand.NewPCG(seed, 1))
	return f.newInterceptedClient(func(send func() (*http.Response, error)) (*http.Response, error) {
		mutex.Lock()
		earlierRequests = append(earlierRequests, send)
		choice, lateRequest := random.IntN(5), earlierRequests[random.IntN(len(earlierRequests))]
		mutex.Unlock()
		defer discardResponse(lateRequest)
		switch choice {
		case 0:
			return newProxyResponse(http.StatusTooManyRequests), nil
		case 1:
			discardResponse(send)
			return newProxyResponse(http.StatusBadGateway), nil
		}
		return send()
	})
}

func TestStandbyFollowsRandomRepairsErasuresAndSplits(t *testing.T) {
	testcluster.MarkLongTest(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			primary, standby := startParallelFixture(t, localcluster.Config{PartitionCount: 2}), startFixture(t, localcluster.Config{PartitionCount: 1})
			orgs, random := []string{"first", "second", "third"}, rand.New(rand.NewPCG(seed, 0))
			model := &registerModel{fixture: primary, random: random, orgs: orgs, writes: map[modelRegister]client.Operation{}}
			unreliable, path := standby.newUnreliableClient(seed), ""
			for round := range 6 {
				for range 60 {
					model.writeRandomChange()
				}
				if round == 3 {
					primary.writeErasure(orgs[2])
					model.orgs = orgs[:2]
				}
				path = primary.exportBackup(path)
				// The interruption comes too late if the backup needs few requests.
				_, _ = standby.runRestore(standby.newFailingClient(random.Int64N(3)), transfer.RestoreOptions{}, path)
				for _, f := range []*fixture{primary, standby} {
					org := orgs[random.IntN(2)]
					require.NoError(t, discardResult(callUntilAnswered(f.ctx, func() (any, error) { return f.api.SplitOrg(f.ctx, org, 2+round/3) })))
				}
				if round%3 == 1 {
					node := standby.Nodes[random.IntN(len(standby.Nodes))]
					standby.killProcesses(node)
					standby.restartProcesses(node)
				}
				require.NoError(t, discardResult(standby.runRestore(unreliable, transfer.RestoreOptions{}, path)))
			}
			// An unfinished repair is restored closed.
			hidden := client.Operation{Op: client.OpPut, Org: orgs[0], ID: "hidden", Version: 9, Body: commonTerm, ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}}
			primary.newOrganization(orgs[0]).writeOperations(hidden)
			hidden.Version, hidden.ACL = 2, nil
			primary.beginRepair(9, hidden)
			primary.newOrganization(orgs[0]).writeOperations(hidden)
			restoreBackups(standby, primary.exportBackup(path))

			for _, org := range orgs {
				search := recordedRead{Method: http.MethodPost, Path: "/v1/orgs/" + org + "/search", Body: `{"query": "ticket", "user": "reader"}`}
				require.Equal(t, model.listReadableVersions(org), getHitVersions(standby.sendRead(search)), org)
			}
			require.Equal(t, readBackupStates(t, primary.exportBackup("")), readBackupStates(t, standby.exportBackup("")))
		})
	}
}
