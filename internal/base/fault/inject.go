//go:build faults

package fault

// InjectBug activates bug in this process, for a test that runs no other in parallel.
func InjectBug(bug Bug) (restorePlan func()) {
	previous := GetState().plan.Load().planFile
	setPlan(planFile{Plan: Plan{Bugs: []Bug{bug}}})
	return func() { setPlan(previous) }
}
