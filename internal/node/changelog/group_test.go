package changelog

import "testing"

// The RPC server recovers the panic of a handler, and Raft panics halfway through a change.
func TestRecoveredPanicStopsHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	process := c.nodes[nodeA].process.Load()
	process.isFailureExpected.Store(true)
	group, _ := c.findReplica(nodeA, 1)
	func() {
		defer func() { _ = recover() }()
		group.update(func() { raftLogger{}.Panic("an invariant is violated") })
	}()
	if group.update(func() {}) {
		t.Fatal("the replica runs after a panic, expected it to be stopped")
	}
	c.waitUntil("the host reports a fatal error", func() bool { return len(process.failures) > 0 })
}
