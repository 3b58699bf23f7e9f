package history

import "testing"

func TestRolloutRules(t *testing.T) {
	// Probes query the first organization.
	own, other := Stage{Orgs: []string{testSource.GetOrgs()[0].Name}}, Stage{Orgs: []string{testSource.GetOrgs()[1].Name}}
	both := Stage{Orgs: []string{own.Orgs[0], other.Orgs[0]}}
	newRoute := func(epoch uint64, stage Stage) *Route {
		return &Route{Active: "g1", Epoch: epoch, Rollout: &Rollout{"g2", stage}}
	}
	newStage := func(call Call, stage Stage, ifEpoch uint64, route *Route) Record {
		return newAdmin(call, AdminCutover, route, func(a *Admin) { a.Stage, a.IfEpoch = &stage, &ifEpoch })
	}
	moveOwn, moveOther := newStage(newCall(20, 22), own, 1, newRoute(2, own)), newStage(newCall(20, 22), other, 1, newRoute(2, other))
	newPinnedRoute := func(epoch uint64, stage Stage) *Route {
		route := newRoute(epoch, stage)
		route.Pins = map[string]string{own.Orgs[0]: "g1"}
		return route
	}
	newOwnRollback := func(route *Route) Record {
		return newAdmin(newCall(30, 31), AdminRollback, route, func(a *Admin) { a.Stage, a.IfEpoch = &own, new(uint64(2)) })
	}
	moveBoth, pinOwn, most := newStage(newCall(20, 22), both, 1, newRoute(2, both)), newOwnRollback(newPinnedRoute(3, other)), Stage{Percent: 99.99}
	mostAndOther := Stage{Percent: most.Percent, Orgs: other.Orgs}
	fromG1, fromG2 := newProbe(newCall(40, 41), 1), newProbe(newCall(40, 41), 1, answerFromG2)
	runRuleCases(t, listRecords(initialPut, newCreate(newCall(3, 4), false)), []ruleCase{
		{"moved organization uses the earlier route", RuleNoEarlierRoute, listRecords(moveOwn), listRecords(fromG2), listRecords(fromG1)},
		{"organization moves without a stage", RuleGate, listRecords(moveOther), listRecords(fromG1), listRecords(fromG2)},
		{"stage with an unknown outcome", RuleGate, listRecords(fromG2),
			listRecords(newStage(newUnknownCall(20, 22), own, 1, nil)), listRecords(newStage(newUnknownCall(20, 22), other, 1, nil))},
		{"organization stays after a rollback", RuleNoEarlierRoute,
			listRecords(moveOwn, newAdmin(newCall(30, 31), AdminRollback, &Route{Active: "g1", Epoch: 3})), listRecords(fromG1), listRecords(fromG2)},
		{"rollback keeps the rollout", RuleNoEarlierRoute, listRecords(moveOwn),
			listRecords(newAdmin(newCall(30, 31), AdminRollback, &Route{Active: "g1", Epoch: 3})),
			listRecords(newAdmin(newCall(30, 31), AdminRollback, newRoute(3, own)))},
		{"later stage moves an organization back", RuleNoEarlierRoute, listRecords(moveOwn),
			listRecords(newStage(newCall(30, 31), other, 2, newRoute(3, both))), listRecords(newStage(newCall(30, 31), other, 2, newRoute(3, other)))},
		{"stage moves every organization", RuleNoEarlierRoute, listRecords(moveOwn),
			listRecords(newStage(newCall(30, 31), other, 2, newRoute(3, both))),
			listRecords(newStage(newCall(30, 31), other, 2, &Route{Active: "g2", Epoch: 3}))},
		{"pinned organization uses the earlier route", RuleNoEarlierRoute, listRecords(moveBoth, pinOwn), listRecords(fromG1), listRecords(fromG2)},
		{"partial rollback moves another organization", RuleNoEarlierRoute, listRecords(moveBoth), listRecords(pinOwn), listRecords(newOwnRollback(newPinnedRoute(3, Stage{})))},
		{"partial rollback does not pin", RuleNoEarlierRoute, listRecords(moveBoth), listRecords(pinOwn), listRecords(newOwnRollback(newRoute(3, other)))},
		{"percentage moves a pinned organization", RuleNoEarlierRoute, listRecords(moveBoth, pinOwn),
			listRecords(newStage(newCall(35, 36), most, 3, newPinnedRoute(4, mostAndOther))), listRecords(newStage(newCall(35, 36), most, 3, newRoute(4, mostAndOther)))},
		{"route lookup loses the rollout", RuleNoEarlierRoute, listRecords(moveOwn),
			listRecords(newAdmin(newCall(30, 31), AdminGetRoute, newRoute(2, own))),
			listRecords(newAdmin(newCall(30, 31), AdminGetRoute, &Route{Active: "g1", Epoch: 2}))},
		{"old write is missing after a stage", RuleGate, listRecords(moveOwn, newFault(0, 100)),
			listRecords(newPut(newCall(18, 19), 2, nil), newProbe(newCall(23, 24), 0, answerFromG2, markStale)),
			listRecords(newProbe(newCall(23, 24), 0, answerFromG2, markStale))},
	})
}
