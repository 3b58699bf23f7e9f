package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// aclSizes maps an organization and a document ID to the bytes of the largest ACL that one record sets.
type aclSizes map[[2]string]int64

// PendingACLs has the wide ACLs of the records that are proposed and not yet applied, so that
// MeasureACLWork can charge the records behind them.
type PendingACLs struct {
	mutex    sync.Mutex
	records  map[uint64]aclSizes
	revision atomic.Uint64
}

// GetRevision returns a number that changes when a wide ACL is added.
func (p *PendingACLs) GetRevision() uint64 { return p.revision.Load() }

// AddRecord returns a function that removes the record again.
func (p *PendingACLs) AddRecord(operations []*pb.Operation) (removeRecord func()) {
	sizes := aclSizes{}
	for _, operation := range operations {
		if key, byteCount := [2]string{operation.Org, operation.Id}, int64(operation.Acl.SizeVT()); byteCount > maxEmbeddedACLBytes {
			sizes[key] = max(sizes[key], byteCount)
		}
	}
	if len(sizes) == 0 {
		return func() {}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.records == nil {
		p.records = map[uint64]aclSizes{}
	}
	revision := p.revision.Add(1)
	p.records[revision] = sizes
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.records, revision)
	}
}

func (p *PendingACLs) listRecords() []aclSizes {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.records))
}
