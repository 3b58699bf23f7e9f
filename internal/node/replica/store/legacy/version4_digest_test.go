package legacy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// drawVersion4Operation returns a write, an awaited version or a step of a repair, with the fields for failed lines.
func drawVersion4Operation(random *rand.Rand, step int64) *pb.Operation {
	target := storetest.Register{Kind: random.IntN(3), Org: "org", ID: fmt.Sprint(step / 40)}
	drawVersion := func() int64 { return 1 + step%40/8 + random.Int64N(3) }
	drawACL := func() *pb.ACL {
		return &pb.ACL{Version: drawVersion(), Allow: drawElement(random, nil, []string{"user:a"}, []string{"user:a", "user:b"})}
	}
	operation := target.NewWrite(drawVersion())
	switch choice := random.IntN(8); {
	case choice == 0:
		return target.NewBegin(random.Uint64N(2), drawElement(random, 0, drawVersion(), drawVersion()))
	case choice == 1 && operation.Content == nil:
		operation.IsInvalid, operation.Version = true, drawElement(random, 0, operation.Version)
	case choice == 2 && target.Kind == storetest.ContentKind:
		operation = storetest.NewAttributeUpdate(target.Org, target.ID, drawVersion())
	case choice <= 4 && target.Kind == storetest.ContentKind:
		operation = storetest.NewAwaitText(target.Org, target.ID, drawElement(random, 0, drawVersion()))
		operation.DefersEdits = random.IntN(3) == 0
	case choice == 5 && target.Kind == storetest.ContentKind:
		operation = storetest.NewPut(target.Org, target.ID, drawVersion(), drawElement(random, "a", "b"), nil)
	}
	isACL, isAwait := operation.Acl != nil, operation.Kind == pb.OperationKind_OPERATION_KIND_AWAIT_TEXT
	if isACL || (operation.Kind == pb.OperationKind_OPERATION_KIND_PUT || operation.DefersEdits) && random.IntN(2) == 0 {
		operation.Acl, operation.ExactText, operation.ClosesAclOnConflict = drawACL(), random.IntN(4) == 0, random.IntN(2) == 0
	}
	if isACL {
		operation.AwaitedVersion = drawElement(random, 0, drawVersion())
	}
	for (isACL || isAwait) && random.IntN(2) == 0 {
		operation.RefusedEdits = append(operation.RefusedEdits, &pb.RefusedEdit{
			Version: drawVersion(), IsAttributeUpdate: random.IntN(3) == 0, LineHash: random.Uint64N(3),
			ContentHash: drawElement(random, 0, 1, 2, document.HashContent(document.DigestText(nil, []byte("a"), document.Undeclared), nil)),
		})
	}
	operation.Epoch, operation.PrecedesGrant = random.Uint64N(2), random.IntN(2) == 0
	return operation
}

// The expected digest is what commit 5489277e, the last one with record format version 4, computes for the same records.
func TestRecordsOfVersion4KeepTheirOutcomes(t *testing.T) {
	require.Equal(t, "clock=11000 digest=85ca93e4afed12a6b1b7429453e3ce9d", digestRecords(t, 8, func(random *rand.Rand, step int64) (uint32, *pb.Operation) {
		return 4, drawVersion4Operation(random, step)
	}))
}
