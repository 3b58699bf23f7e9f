package ingest

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/withholding"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/node/replica/register"
)

const (
	splitOrg, wholeOrg = "split", "whole"
	testUser           = "user:u"
)

var (
	errOverloaded  = apierror.New(apierror.Overloaded, "simulated overload")
	errInvalid     = apierror.New(apierror.InvalidRequest, "simulated typing error")
	errUnavailable = apierror.New(apierror.Unavailable, "simulated crash")
)

type rowID struct{ org, id, principal string }

func getRowID(operation *pb.Operation) rowID {
	return rowID{operation.Org, operation.Id, operation.Principal}
}

// registerTable is the state of the source system or of the cluster.
type registerTable map[rowID]register.State

func (r registerTable) applyOperation(t *testing.T, operation *pb.Operation) (result *pb.WriteResult) {
	var err error
	r[getRowID(operation)], result, err = register.Merge(r[getRowID(operation)], operation, 1)
	assert.NoError(t, err)
	return result
}

// applyRecordOperation applies operation number of request as a store does. failures has the record's earlier conflicts.
func (r registerTable) applyRecordOperation(t *testing.T, request *pb.WriteRequest, number int, failures *withholding.Failures) (result *pb.WriteResult) {
	operation := request.Operations[number-1]
	result = r.applyOperation(t, document.RestrictOperation(operation, number, failures))
	if failure, hasFailed := document.DescribeFailure(operation, number, result); hasFailed {
		failures.AddFailure(failure)
	}
	return result
}

func (r registerTable) canRead(id rowID) bool {
	state, membership := r[id], r[rowID{id.org, "g", testUser}].Membership
	isAllowed := func(principal string) bool {
		return principal == testUser || membership.IsPresent && !membership.IsClosed()
	}
	isDenied := func(principal string) bool {
		return principal == testUser || membership.IsPresent || membership.IsClosed()
	}
	return state.Content.IsPresent && !state.Content.IsClosed() && !state.ACL.IsClosed() &&
		state.Bounds.ContainsVersions(state.Content.Version, max(state.Content.Version, state.Attributes.Version)) &&
		slices.ContainsFunc(state.ACL.ACL.GetAllow(), isAllowed) && !slices.ContainsFunc(state.ACL.ACL.GetDeny(), isDenied)
}

type recordFault int

const (
	noFault recordFault = iota
	editsRefused
	orgLagging
	recordTruncated
	partitionSplit
	// The faults from here on can fail a permission change, or repeat it.
	recordRefused
	replyLost
	requestLost
	recordRepeated
	repeatedRecordTruncated
	repeatedRecordSplit
	faultCount
)

// simulatedCluster stands for the leaders of all partitions. splitOrg spans them all.
type simulatedCluster struct {
	t *testing.T
	// drawFault and afterOperation are called under mutex.
	drawFault      func(*pb.WriteRequest) recordFault
	afterOperation func()
	// configuration is shared by all maps.
	configuration *pb.Configuration
	// Once finalizedRecordCount is positive and that many records have arrived, the partitions have cluster version 3, whatever the maps say.
	finalizedRecordCount int

	mutex       sync.Mutex
	registers   registerTable
	boundaries  []uint64
	recordCount int
	// actual differs from known between a split and its discovery.
	actual, known *clustermap.Map
}

func newSimulatedCluster(t *testing.T) *simulatedCluster {
	c := &simulatedCluster{t: t, registers: registerTable{}, drawFault: func(*pb.WriteRequest) recordFault { return noFault }, afterOperation: func() {}}
	c.configuration = &pb.Configuration{ClusterVersion: uint32(version.Min)}
	c.splitAt(math.MaxUint64 / 2)
	c.known = c.actual
	return c
}

// splitAt gives the next partition ID to the documents of splitOrg from boundary to the next one.
func (c *simulatedCluster) splitAt(boundary uint64) {
	if boundary == 0 || slices.Contains(c.boundaries, boundary) {
		return
	}
	c.boundaries = append(c.boundaries, boundary)
	orgHash, last := keyspace.HashName(splitOrg), &clustermap.Partition{ID: 1, Range: keyspace.FullRange}
	c.actual = &clustermap.Map{Partitions: []*clustermap.Partition{last}, Configuration: c.configuration}
	for _, first := range slices.Sorted(slices.Values(c.boundaries)) {
		next := &clustermap.Partition{ID: keyspace.PartitionID(2 + slices.Index(c.boundaries, first)), Range: keyspace.FullRange}
		last.Range.Last, next.Range.First = keyspace.Key{OrgHash: orgHash, DocumentHash: first - 1}, keyspace.Key{OrgHash: orgHash, DocumentHash: first}
		c.actual.Partitions, last = append(c.actual.Partitions, next), next
	}
}

func (c *simulatedCluster) newWriter() *Writer {
	return &Writer{sendRecord: c.handleRecord, readContent: c.readContent, config: Config{
		WaitForMap: func(context.Context) (*clustermap.Map, error) { return c.known, nil },
		LearnSplits: func(context.Context, []*clustermap.Partition) (hasLearned bool) {
			hasLearned, c.known = c.known != c.actual, c.actual
			return hasLearned
		},
	}}
}

func (c *simulatedCluster) readContent(_ context.Context, _ keyspace.PartitionID, org, id string, _ int64) (storedContent, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.registers[rowID{org: org, id: id}]
	stored := storedContent{version: max(state.Content.Version, state.Attributes.Version)}
	if state.Content.IsPresent {
		stored.content = &pb.Content{TextDigest: state.Content.TextDigest, Attributes: state.Content.Attributes}
		if state.Attributes.IsPresent {
			stored.content.Attributes = state.Attributes.Attributes
		}
	}
	return stored, nil
}

func (c *simulatedCluster) isMisrouted(request *pb.WriteRequest) bool {
	return slices.ContainsFunc(request.Operations, func(operation *pb.Operation) bool {
		return uint32(c.actual.FindPartition(keyspace.GetOperationKey(operation)).ID) != request.PartitionId
	})
}

func (c *simulatedCluster) handleRecord(_ context.Context, request *pb.WriteRequest) (outcome recordOutcome, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordCount++
	if c.finalizedRecordCount > 0 && c.recordCount >= c.finalizedRecordCount && request.ClusterVersion < uint32(version.Version3) {
		return outcome, apierror.New(apierror.UpgradeBlocked, "simulated finalization")
	}
	fault, operationCount := c.drawFault(request), len(request.Operations)
	if outcome.hasUnknownAttempt = fault >= replyLost; outcome.hasUnknownAttempt && fault != requestLost && !c.isMisrouted(request) {
		c.applyOperations(request, operationCount)
	}
	if last := request.Operations[operationCount-1]; (fault == partitionSplit || fault == repeatedRecordSplit) && last.Org == splitOrg {
		c.splitAt(keyspace.GetOperationKey(last).DocumentHash)
	}
	switch editIndex := slices.IndexFunc(request.Operations, document.IsEdit); {
	case c.isMisrouted(request):
		return outcome, apierror.New(apierror.WrongRange, "simulated split")
	case fault == recordRefused || fault == editsRefused && editIndex >= 0:
		return outcome, errOverloaded
	case fault == orgLagging && editIndex >= 0:
		return outcome, &apierror.Error{Code: apierror.Overloaded, LaggingOrgs: []string{request.Operations[editIndex].Org}}
	case fault == replyLost || fault == requestLost:
		return outcome, errUnavailable
	case fault == recordTruncated || fault == repeatedRecordTruncated:
		operationCount = 1
	}
	outcome.results = c.applyOperations(request, operationCount)
	return outcome, nil
}

func (c *simulatedCluster) applyOperations(request *pb.WriteRequest, count int) (results []*pb.WriteResult) {
	var failures withholding.Failures
	isWritten := map[rowID]bool{}
	for index, operation := range request.Operations[:count] {
		stored := c.registers[getRowID(operation)]
		hasSameLists := slices.Equal(stored.ACL.ACL.GetAllow(), operation.Acl.GetAllow()) && slices.Equal(stored.ACL.ACL.GetDeny(), operation.Acl.GetDeny())
		isNew := !stored.Content.IsPresent && !register.HasReaders(stored.ACL.ACL)
		changesNothing := isNew || operation.Acl.GetVersion() <= stored.ACL.Version || hasSameLists
		if operation.IsWithheld {
			changesNothing = !stored.MayRevoke(operation)
		}
		if slices.Contains(request.OptionalIndexes, uint32(index)) && !isWritten[getRowID(operation)] && changesNothing {
			results = append(results, &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_OMITTED})
			continue
		}
		results, isWritten[getRowID(operation)] = append(results, c.registers.applyRecordOperation(c.t, request, index+1, &failures)), true
		c.afterOperation()
	}
	return results
}

// injectFaults draws faults below limit. Each partition has its own generator, since partitions are written concurrently.
func (c *simulatedCluster) injectFaults(seed uint64, limit recordFault) {
	generators := map[uint32]*rand.Rand{}
	c.drawFault = func(request *pb.WriteRequest) recordFault {
		if generators[request.PartitionId] == nil {
			generators[request.PartitionId] = rand.New(rand.NewPCG(seed, uint64(request.PartitionId)))
		}
		random := generators[request.PartitionId]
		return []recordFault{noFault, editsRefused, recordFault(random.IntN(int(limit)))}[random.IntN(3)]
	}
}
