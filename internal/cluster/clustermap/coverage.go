package clustermap

import (
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// CheckRange accepts an answer only if it covered the range that the map assigns to its partition.
// Those ranges tile the key space, so accepted answers cover an organization exactly once.
func (p *Partition) CheckRange(covered *pb.KeyRange) error {
	if actual := keyspace.DecodeRange(covered); actual != p.Range {
		return apierror.New(apierror.WrongRange, "partition %d covered the range %s, expected %s", p.ID, actual, p.Range)
	}
	return nil
}
