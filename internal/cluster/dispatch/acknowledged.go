package dispatch

import (
	"cmp"
	"context"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

// RecordAcknowledged makes all later calls to the partition of entry require that, or a later one. It ignores nil.
func (d *Dispatcher) RecordAcknowledged(entry *pb.AcknowledgedEntry) {
	for id := keyspace.PartitionID(entry.GetPartitionId()); entry != nil; {
		known, isKnown := d.acknowledged.LoadOrStore(id, entry)
		previous := known.(*pb.AcknowledgedEntry)
		isLater := cmp.Or(cmp.Compare(entry.RecoveryNumber, previous.RecoveryNumber), cmp.Compare(entry.Index, previous.Index)) > 0
		if !isKnown || !isLater || d.acknowledged.CompareAndSwap(id, previous, entry) {
			return
		}
	}
}

// requireAcknowledged returns the context for a call to the partitions getID(0) to getID(count-1).
func (d *Dispatcher) requireAcknowledged(ctx context.Context, count int, getID func(int) keyspace.PartitionID) context.Context {
	var entries []*pb.AcknowledgedEntry
	for i := range count {
		if entry, isKnown := d.acknowledged.Load(getID(i)); isKnown {
			entries = append(entries, entry.(*pb.AcknowledgedEntry))
		}
	}
	return transport.WithAcknowledged(ctx, entries)
}
