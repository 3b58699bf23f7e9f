//go:build faults

package replica

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/fault"
)

func TestInjectedScoringViewIsFound(t *testing.T) {
	defer fault.InjectBug(fault.ScoreIndexedView)()
	if findWrongScoringView(t, 0) == nil {
		t.Errorf("the property holds with the defect %s", fault.ScoreIndexedView)
	}
}
