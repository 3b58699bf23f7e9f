package changelog

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.SetMinParallelism(4)
	goleak.VerifyTestMain(m)
}
