package coordinator

import (
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// Positions remembers a committed log position of each partition, between the searches of one router. An old or
// missing one only costs a search further read barriers. The zero value is empty.
type Positions struct {
	mutex       sync.Mutex
	byPartition map[keyspace.PartitionID]keyspace.Timestamp
}

func (p *Positions) getPosition(id keyspace.PartitionID) keyspace.Timestamp {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byPartition[id]
}

// RecordPosition notes that the log of a partition is committed up to position.
func (p *Positions) RecordPosition(id keyspace.PartitionID, position keyspace.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byPartition == nil {
		p.byPartition = map[keyspace.PartitionID]keyspace.Timestamp{}
	}
	p.byPartition[id] = position
}
