package ingest

import (
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

const (
	// MaxRecordBytes and maxRecordOperations end a record. Both bound how long it delays the records behind it in the log.
	MaxRecordBytes      = 1 << 20
	maxRecordOperations = 250
	// maxTrailingBytes of permission changes still join a full record, since its reply can wait seconds for the indexing of its text.
	maxTrailingBytes = 64 << 10
	// maxRecordsInFlight applies to the steps of one partition in one stage.
	maxRecordsInFlight = 4
)

// sequence is stages that are written one after another. Different sequences have no dependent steps.
type sequence []stage

// stage is steps whose partitions are written in parallel.
type stage map[*clustermap.Partition]*partitionSteps

// partitionSteps is written in order for each order key, which dependent steps share.
type partitionSteps struct {
	// urgent is the permission changes that depend on no edit. They are written before ordinary.
	urgent, ordinary []step
	// orderKeys has the order key of each of ordinary.
	orderKeys  []keyspace.Key
	editedKeys map[keyspace.Key]bool
}

func (p *partitionSteps) addStep(s step, orderKey keyspace.Key) {
	if document.IsEdit(s.operation) {
		p.editedKeys[orderKey] = true
	}
	if p.editedKeys[orderKey] {
		p.ordinary, p.orderKeys = append(p.ordinary, s), append(p.orderKeys, orderKey)
	} else {
		p.urgent = append(p.urgent, s)
	}
}

// splitStreams divides ordinary by order key, so that several records can be in flight.
func (p *partitionSteps) splitStreams() [][]step {
	byteCount := 0
	for _, s := range p.ordinary {
		byteCount += s.operation.SizeVT()
	}
	streams := make([][]step, min(1+max(byteCount/MaxRecordBytes, len(p.ordinary)/maxRecordOperations), maxRecordsInFlight))
	for i, key := range p.orderKeys {
		index := (key.OrgHash ^ key.DocumentHash) % uint64(len(streams))
		streams[index] = append(streams[index], p.ordinary[i])
	}
	return streams
}

type sequenceBuilder struct {
	stages sequence
	// The last stage has a membership change, or a step outside the partition of the memberships, but not both.
	hasMembership, hasRemoteStep bool
}

func (b *sequenceBuilder) addStep(s step, partition *clustermap.Partition, orderKey keyspace.Key, isRemote bool) {
	if len(b.stages) == 0 || isRemote && b.hasMembership || isMembership(s.operation) && b.hasRemoteStep {
		*b = sequenceBuilder{stages: append(b.stages, stage{})}
	}
	b.hasMembership, b.hasRemoteStep = b.hasMembership || isMembership(s.operation), b.hasRemoteStep || isRemote
	last := b.stages[len(b.stages)-1]
	if last[partition] == nil {
		last[partition] = &partitionSteps{editedKeys: map[keyspace.Key]bool{}}
	}
	last[partition].addStep(s, orderKey)
}

// planSequences puts dependent steps under one order key if they are in one partition, and otherwise in successive stages. Only
// a split organization with membership changes needs several stages. It gets its own sequence, so that it waits for no other.
func planSequences(current *clustermap.Map, steps []step) (sequences []sequence) {
	shared := &sequenceBuilder{}
	all, buildersByOrg := []*sequenceBuilder{shared}, map[uint64]*sequenceBuilder{}
	for _, s := range steps {
		if !isMembership(s.operation) || buildersByOrg[s.key.OrgHash] != nil {
			continue
		}
		builder := shared
		if len(current.FindPartitions(keyspace.GetOrgRange(s.operation.Org))) > 1 {
			builder = &sequenceBuilder{}
			all = append(all, builder)
		}
		buildersByOrg[s.key.OrgHash] = builder
	}
	for _, s := range steps {
		partition := current.FindPartition(s.key)
		if builder := buildersByOrg[s.key.OrgHash]; builder == nil {
			shared.addStep(s, partition, s.key, false)
		} else if home := keyspace.GetHomeKey(s.operation.Org); partition.Range.Contains(home) {
			builder.addStep(s, partition, home, false)
		} else {
			builder.addStep(s, partition, s.key, true)
		}
	}
	for _, builder := range all {
		sequences = append(sequences, builder.stages)
	}
	return sequences
}
