package router

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// restoreHistory is a random history of a document and a membership on clusters that import each other's lines.
// Each cluster is an organization of one store.
type restoreHistory struct {
	t              *testing.T
	random         *rand.Rand
	writer         *storetest.Writer
	firstTimestamp uint64
	templates      []string
	sourceVersion  int64
	// One of versionOffsets is added to the version of each write.
	versionOffsets []int64
	// backups holds every export so far.
	backups [][]string
	steps   []string
}

// The templates take a version. A repair can write the first two of each list.
var restoreTemplates = [][]string{
	{`"op":"put","id":"d","body":"text%[1]d"`, `"op":"delete","id":"d"`, `"op":"set_attributes","id":"d","attributes":{"a":"%[1]d"}`},
	{`"op":"set_acl","id":"d","allow":["user:%[1]d"]`, `"op":"set_acl","id":"d"`, `"op":"put","id":"d","acl":{"version":%[1]d,"allow":["user:%[1]d"]}`},
	{`"op":"add_member","group":"g","principal":"user:u"`, `"op":"remove_member","group":"g","principal":"user:u"`},
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (h *restoreHistory) requireProperty(isSatisfied bool, violation ...any) {
	if h.t.Helper(); !isSatisfied {
		h.t.Fatalf("%v after these steps:\n%s", violation, strings.Join(h.steps, ""))
	}
}

func (h *restoreHistory) parseValidLine(line string) *pb.Operation {
	operation, err := parseLine([]byte(line))
	h.requireProperty(err == nil, "a line is refused", err, line)
	return operation
}

func (h *restoreHistory) applyOperation(org string, operation *pb.Operation) *pb.WriteResult {
	if operation.Org = org; h.writer.RecordVersion == 0 {
		operation.FeedTimestamp = 0
	}
	h.writer.State.Clock++
	result, _ := h.writer.ApplyOperation(operation.CloneVT())
	h.steps = append(h.steps, fmt.Sprintln(h.writer.RecordVersion, operation, "=>", result))
	return result
}

// exportLines omits the fields that the release of the current record version lacks.
func (h *restoreHistory) exportLines(org string) (lines []string) {
	snapshot := h.writer.NewSnapshot(storetest.Partition)
	page, err := snapshot.ReadChanges(&pb.ReadChangesRequest{Org: org, Limit: 10, MaxBytes: 1 << 20, FirstTimestamp: h.firstTimestamp, LastTimestamp: math.MaxUint64})
	require.NoError(h.t, cmp.Or(err, snapshot.Close()))
	for _, change := range page.Changes {
		operation := change.Operation
		if h.writer.RecordVersion == 0 {
			operation.Repair, operation.AclRepair = nil, nil
		}
		if h.writer.RecordVersion < 3 {
			operation.PastWrites, operation.AclPastWrites = nil, nil
			for _, repair := range []*pb.Repair{operation.Repair, operation.AclRepair} {
				if repair != nil {
					repair.OriginalTimestamp, repair.DiscardedHashes = 0, nil
				}
			}
		}
		line, err := formatLine(operation)
		line.Position = new(keyspace.Position{Timestamp: keyspace.Timestamp(change.Timestamp)}.String())
		encoded, encodeErr := json.Marshal(line)
		require.NoError(h.t, cmp.Or(err, encodeErr))
		lines = append(lines, string(encoded))
	}
	return lines
}

// describeValues returns the value of each register in lines, sorted.
func (h *restoreHistory) describeValues(lines []string) (values []string) {
	for _, line := range lines {
		operation := h.parseValidLine(line)
		if operation.Acl != nil {
			values = append(values, operation.Acl.String())
		}
		if operation.Kind != kindSetACL {
			values = append(values, fmt.Sprint(operation.Kind, operation.Version, operation.Content))
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func (h *restoreHistory) drawWrite(templates []string, version int64) *pb.Operation {
	return h.parseValidLine(fmt.Sprintf(`{"org":"o","version":%[1]d,`+drawElement(h.random, templates...)+`}`, version))
}

func (h *restoreHistory) sendRepair(org string) {
	repair := h.drawWrite(h.templates[:2], h.sourceVersion)
	repair.Version = h.sourceVersion
	for _, line := range h.exportLines(org) {
		if current := h.parseValidLine(line); repair.Kind == kindSetACL {
			repair.StuckVersion = max(repair.StuckVersion, current.Acl.GetVersion())
		} else {
			repair.StuckVersion = max(repair.StuckVersion, current.Version)
		}
	}
	if repair.StuckVersion <= repair.Version {
		return
	}
	if repair.MinStuckVersion = h.applyOperation(org, repair).MinStuckVersion; repair.MinStuckVersion != 0 {
		h.applyOperation(org, repair)
	}
}

func (h *restoreHistory) runStep(org string) {
	switch h.sourceVersion += h.random.Int64N(3); h.random.IntN(4) {
	case 0:
		write := h.drawWrite(h.templates, h.sourceVersion+drawElement(h.random, h.versionOffsets...))
		if write.Kind != kindSetAttributes || h.writer.RecordVersion > 0 {
			h.applyOperation(org, write)
		}
	case 1:
		h.sendRepair(org)
	default:
		for _, line := range drawElement(h.random, h.backups...) {
			h.applyOperation(org, h.parseValidLine(line))
		}
	}
	if backup := h.exportLines(org); len(backup) > 0 {
		h.backups = append(h.backups, backup)
	}
}

func (h *restoreHistory) checkRestore(org string) {
	backup, restoredOrg, stepCount := h.exportLines(org), fmt.Sprint("restored", h.writer.State.Clock), len(h.steps)
	for _, line := range backup {
		result := h.applyOperation(restoredOrg, h.parseValidLine(line))
		h.requireProperty(result.Outcome <= pb.Outcome_OUTCOME_SUPERSEDED && result.LostVersion == 0, "a restore reports a line")
	}
	h.requireProperty(slices.Equal(h.describeValues(h.exportLines(restoredOrg)), h.describeValues(backup)), "a restore differs from its source")
	h.steps = h.steps[:stepCount]
}

func TestEveryExportRestoresItsSource(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, writer := rand.New(rand.NewPCG(seed, 1)), storetest.OpenWriter(t, vfs.NewMem())
			t.Parallel()
			for index := range 3 {
				h := &restoreHistory{t: t, random: random, writer: writer, firstTimestamp: writer.State.Clock,
					templates: restoreTemplates[index%3], sourceVersion: 2, backups: [][]string{nil}}
				h.versionOffsets = drawElement(random, []int64{0, 4000, 5000}, []int64{0, 1e12}, []int64{0, 0, 20, 4000, 5000, 1e9, 1e12})
				for writer.RecordVersion = range uint32(store.RecordFormatVersion + 1) {
					isCurrent := writer.RecordVersion == store.RecordFormatVersion
					stepCount := drawElement(random, 0, 0, 10)
					if isCurrent {
						stepCount = 30
					}
					for range stepCount {
						org := fmt.Sprint("cluster", 3*index+random.IntN(3))
						if h.runStep(org); isCurrent {
							h.checkRestore(org)
						}
					}
				}
			}
		})
	}
}
