//go:build faults

package fault

// PlantBug activates bug in this process, for a test that runs no other in parallel.
func PlantBug(bug Bug) (restorePlan func()) {
	previous := currentPlan.Load().planFile
	setPlan(planFile{Plan: Plan{Bugs: []Bug{bug}}})
	return func() { setPlan(previous) }
}
