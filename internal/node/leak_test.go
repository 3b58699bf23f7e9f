package node

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.SetMinParallelism(6)
	goleak.VerifyTestMain(m)
}
