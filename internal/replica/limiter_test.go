package replica

import (
	"context"
	"testing"

	"github.com/genswitch/genswitch/internal/apierror"
	"github.com/genswitch/genswitch/internal/store/storetest"
)

func TestOneOrgCannotTakeEverySlot(t *testing.T) {
	limiter := newQueryLimiter(2)
	var releases []func()
	for _, org := range []string{"flood", "flood", "quiet"} {
		release, err := limiter.acquireSlot(t.Context(), org)
		storetest.Check(t, err)
		releases = append(releases, release)
	}
	releases[2]()
	if _, err := limiter.acquireSlot(t.Context(), "flood"); !apierror.HasCode(err, apierror.Overloaded) {
		t.Fatalf("third query of one organization: error = %v, expected overloaded", err)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := limiter.acquireSlot(canceled, "flood"); err == nil {
		t.Fatal("a canceled query got a slot")
	}
	go releases[0]()
	release, err := limiter.acquireSlot(t.Context(), "flood")
	storetest.Check(t, err)
	release()
	releases[1]()
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.runningCount != 0 || len(limiter.orgs) != 0 || len(limiter.waiting) != 0 {
		t.Fatalf("idle limiter has %d running, %d organizations and %d waiting", limiter.runningCount, len(limiter.orgs), len(limiter.waiting))
	}
}
