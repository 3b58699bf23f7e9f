package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const firstMistakenVersion = 1 << 40

// testRegister names a document's content (kind 0), its ACL (1) or a membership (2).
type testRegister struct {
	kind    int
	org, id string
}

// newWrite returns a removal for every third version.
func (r testRegister) newWrite(version int64) *pb.Operation {
	switch isRemoval := version%3 == 0; {
	case r.kind == 2:
		return storetest.NewMembership(r.org, r.id, "user:u", version, !isRemoval)
	case r.kind == 1:
		acl := &pb.ACL{Version: version}
		if !isRemoval {
			acl.Allow = []string{fmt.Sprint("user:u", version)}
		}
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: r.org, Id: r.id, Acl: acl}
	case isRemoval:
		return storetest.NewDelete(r.org, r.id, version)
	default:
		put := storetest.NewPut(r.org, r.id, version, fmt.Sprint("text", version), nil)
		put.Content.Attributes = fmt.Append(nil, version)
		return put
	}
}

func (r testRegister) newRepair(version, stuckVersion int64) *pb.Operation {
	repair := r.newWrite(version)
	repair.Version, repair.StuckVersion = version, stuckVersion
	return repair
}

func (r testRegister) newIntervalRepair(version, minStuckVersion, stuckVersion int64) *pb.Operation {
	repair := r.newRepair(version, stuckVersion)
	repair.MinStuckVersion = minStuckVersion
	return repair
}

// exportChanges returns the whole feed, as the router passes it to a copy.
func exportChanges(t *testing.T, writer *storetest.Writer) (operations []*pb.Operation) {
	for _, change := range readPartitionChanges(t, writer.Store, storetest.Partition) {
		change.Operation.FeedTimestamp = change.Timestamp
		change.Operation.Range = keyspace.GetOrgRange(change.Operation.Org).Encode()
		operations = append(operations, change.Operation)
	}
	return operations
}

// listValues describes every register and repair count, without positions.
func listValues(t *testing.T, writer *storetest.Writer) (values []string) {
	for _, change := range readPartitionChanges(t, writer.Store, storetest.Partition) {
		operation := change.Operation
		if operation.Acl != nil {
			values = append(values, fmt.Sprint(operation.Org, operation.Id, operation.Acl))
		}
		if operation.Acl, operation.AclRepair = nil, nil; operation.Kind != pb.OperationKind_OPERATION_KIND_SET_ACL {
			values = append(values, operation.String())
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func runSeeds(t *testing.T, seedCount uint64, run func(*testing.T, *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { run(t, rand.New(rand.NewPCG(seed, 1))) })
	}
}

func TestReplayInAnyOrderUndoesNoRepairOrErasure(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		source := storetest.OpenWriter(t, vfs.NewMem())
		var changes []*pb.Operation
		for step := range 300 {
			target := testRegister{random.IntN(3), fmt.Sprint("org", random.IntN(2)), fmt.Sprint("d", random.IntN(3))}
			operation := target.newWrite(1 + random.Int64N(int64(4)<<random.IntN(24)))
			if operation.Content != nil && random.IntN(2) == 0 {
				operation.Acl = testRegister{kind: 1}.newWrite(operation.Version).Acl
			}
			if target.kind == 0 && random.IntN(3) == 0 {
				operation = newAttributeUpdate(target.org, target.id, operation.Version)
			}
			if result, _ := source.ApplyOperation(operation); result.Version > 1 && random.IntN(4) == 0 {
				changes = append(changes, exportChanges(t, source)...)
				source.ApplyOperation(target.newRepair(1+random.Int64N(result.Version-1), result.Version))
			}
			if step == 200 {
				source.ApplyOperation(newErasure("org0"))
			}
		}
		expected := listValues(t, source)
		changes = append(changes, exportChanges(t, source)...)
		if !slices.ContainsFunc(changes, func(change *pb.Operation) bool { return change.Repair.GetCount() > 1 }) {
			t.Fatal("no register was repaired twice")
		}
		copied := storetest.OpenWriter(t, vfs.NewMem())
		for pass, destination := range []*storetest.Writer{copied, copied, source} {
			for _, index := range random.Perm(len(changes)) {
				if result, _ := destination.ApplyOperation(changes[index]); result.Outcome == pb.Outcome_OUTCOME_VERSION_CONFLICT {
					t.Fatalf("pass %d: %v conflicts", pass, changes[index])
				}
			}
			if actual := listValues(t, destination); !slices.Equal(actual, expected) {
				t.Fatalf("pass %d ends with %q, expected %q", pass, actual, expected)
			}
			changes = append(changes, exportChanges(t, destination)...)
		}
	})
}

// Correct and mistaken writes arrive in any order, and the repair has a random, often outdated, version. It is
// applied either directly, or to another cluster, whose mistaken writes and feed are replayed.
func TestRepairRevivesNothingThatALaterWriteRemoved(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		writer, other := storetest.OpenWriter(t, vfs.NewMem()), storetest.OpenWriter(t, vfs.NewMem())
		latestVersions := map[string]int64{}
		for index := range 100 {
			target := testRegister{random.IntN(3), "org", fmt.Sprint(index)}
			var stuckVersion, latest int64
			isReplayed := random.IntN(2) == 0
			for stuckVersion == 0 || random.IntN(8) > 0 {
				version := 1 + random.Int64N(30)
				if random.IntN(3) == 0 {
					// No mistake is a removal.
					version = firstMistakenVersion + 3*version
					stuckVersion = max(stuckVersion, version)
				} else {
					latest = max(latest, version)
				}
				write := target.newWrite(version)
				if isReplayed && version >= firstMistakenVersion {
					other.ApplyOperation(write)
					write.FeedTimestamp = other.State.Clock
				}
				writer.ApplyOperation(write)
			}
			repair := target.newRepair(1+random.Int64N(40), stuckVersion)
			latestVersions[target.id] = max(latest, repair.Version)
			if repair.MinStuckVersion = firstMistakenVersion; isReplayed {
				other.ApplyOperation(repair)
				continue
			}
			result, _ := writer.ApplyOperation(repair)
			if result.Outcome == pb.Outcome_OUTCOME_REPAIR_OUTDATED {
				require.Contains(t, result.KnownVersions, latest)
				result, _ = writer.ApplyOperation(target.newIntervalRepair(latest, firstMistakenVersion, stuckVersion))
			}
			if result.Version != latestVersions[target.id] {
				t.Fatalf("%v has the result %v, expected version %d", repair, result, latestVersions[target.id])
			}
		}
		changes := exportChanges(t, other)
		for _, index := range random.Perm(len(changes)) {
			writer.ApplyOperation(changes[index])
		}
		for _, change := range exportChanges(t, writer) {
			grantsAccess := change.Content != nil || len(change.Acl.GetAllow()) > 0 || change.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER
			version, latest := max(change.Version, change.Acl.GetVersion()), latestVersions[change.Id]
			if version > latest || grantsAccess && version < latest {
				t.Fatalf("a register holds %v, although its latest correct write has version %d", change, latest)
			}
		}
	})
}

// The feed of release 0.1.0 has resets, but no repair counts.
func TestRepeatedReplayWithoutRepairCountsKeepsRepair(t *testing.T) {
	source, copied := storetest.OpenWriter(t, vfs.NewMem()), storetest.OpenWriter(t, vfs.NewMem())
	target := testRegister{0, "org", "d"}
	source.ApplyOperation(target.newWrite(firstMistakenVersion))
	full := exportChanges(t, source)
	source.ApplyOperation(target.newRepair(3, firstMistakenVersion))
	for _, change := range slices.Concat(full, exportChanges(t, source), full) {
		change.Repair = nil
		copied.ApplyOperation(change)
	}
	document, err := copied.GetDocument("org", "d")
	if require.NoError(t, err); document.Version != 3 {
		t.Fatalf("the copy has version %d, expected 3", document.Version)
	}
}

func TestReplayDoesNotUndoResetWithoutPosition(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	writer.ApplyOperation(storetest.NewPut("org", "d", 1, "text", &pb.ACL{Version: 5, Allow: []string{"everyone"}}))
	put := exportChanges(t, writer)[0]
	writer.ApplyOperation(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_RESET_ACL, Org: "org", Id: "d", Version: 1})
	writer.ApplyOperation(put)
	if put = exportChanges(t, writer)[0]; put.Acl != nil || put.AclRepair != nil {
		t.Fatalf("the feed has %v, expected a put without acl and acl_repair", put)
	}
}

func TestRetriedRepairThatAppliedARemovalIsSuperseded(t *testing.T) {
	for kind := range 2 {
		writer, target := storetest.OpenWriter(t, vfs.NewMem()), testRegister{kind, "org", "d"}
		writer.ApplyOperation(target.newWrite(firstMistakenVersion))
		writer.ApplyOperation(target.newWrite(9))
		first, _ := writer.ApplyOperation(target.newRepair(8, firstMistakenVersion))
		if retry, _ := writer.ApplyOperation(target.newRepair(8, firstMistakenVersion)); retry.Outcome != first.Outcome || retry.Version != 9 {
			t.Errorf("register kind %d: the retry gives %v, expected %v", kind, retry, first)
		}
	}
}

// Records of format version 1 applied a member's later removal, and current ones refuse the repair.
func TestRetriedRepairBelowTheRemovalOfAMemberKeepsItsOutcome(t *testing.T) {
	for recordVersion, expected := range map[uint32]pb.Outcome{1: outcomeSuperseded, store.RecordFormatVersion: outcomeOutdated} {
		target := newCopyFactory(t, memberKind)()
		target.writer.RecordVersion = recordVersion
		first := target.writeVersions(hugeVersion, -9).sendRepair(8, 0, hugeVersion)
		previous := fmt.Sprint(target.exportLines())
		target.writer.RecordVersion = store.RecordFormatVersion
		retry := target.sendRepair(8, 0, hugeVersion)
		require.Equal(t, []any{expected, expected, first.Version, previous}, []any{first.Outcome, retry.Outcome, retry.Version, fmt.Sprint(target.exportLines())})
		target.sendRepair(-9, 0, hugeVersion)
		require.Equal(t, outcomeSuperseded, target.sendRepair(8, 0, hugeVersion).Outcome)
		target.requireValue(-9)
	}
}
