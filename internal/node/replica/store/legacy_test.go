package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// drawLegacyOperation returns a write, attribute update, repair, reset or replayed change.
func drawLegacyOperation(random *rand.Rand, step int64) *pb.Operation {
	target := testRegister{random.IntN(3), "org", fmt.Sprint(step/200, random.IntN(2))}
	operation, repair := target.newWrite(1+random.Int64N(12)), &pb.Repair{Count: 1 + random.Int64N(1+step%200/20), MaxVersion: random.Int64N(12)}
	switch random.IntN(8) {
	case 0, 1, 2:
		return target.newRepair(1+random.Int64N(8), 9+random.Int64N(4))
	case 3:
		operation = newAttributeUpdate(target.org, target.id, 1+random.Int64N(12))
		operation.Content.Attributes = fmt.Append(nil, operation.Version+random.Int64N(2))
	case 4:
		kind := pb.OperationKind_OPERATION_KIND_RESET_CONTENT + pb.OperationKind(target.kind)
		operation = &pb.Operation{Kind: kind, Org: target.org, Id: target.id, Principal: operation.Principal, Version: repair.Count}
	case 5:
		if operation.Content != nil {
			operation.Acl, operation.AclRepair = testRegister{kind: 1}.newWrite(1+random.Int64N(12)).Acl, repair
		}
	}
	if random.IntN(3) == 0 {
		operation.FeedTimestamp = 1 + random.Uint64N(30_000)
	}
	if random.IntN(4) == 0 {
		operation.Repair = repair
	}
	return operation
}

// The expected digest is what commit 6ac343d, the last one with record format version 1, computes for the same records.
func TestLegacyRecordsKeepTheirOutcomes(t *testing.T) {
	require.Equal(t, "clock=25204 digest=d50f38f016ec02708c54ddc7e1a57146", digestRecords(t, 5, func(random *rand.Rand, step int64) (uint32, *pb.Operation) {
		return uint32(min(step%400/100, 1)), drawLegacyOperation(random, step)
	}))
}
