package workload

import (
	"math/rand/v2"
	"strconv"

	"github.com/genswitch/genswitch/internal/corpus"
	"github.com/genswitch/genswitch/internal/history"
)

// Every organization has the same structure, scaled by its size:
//
//   - Administrators are in "admins", which every ACL allows.
//   - Agents are in several teams, teams are in departments, and departments are in "staff", which
//     forms a cycle with "employees". Some agents are in "contractors", which some ACLs deny.
//   - Each end user is named by the ACLs of ticketsPerEndUser documents. In every second
//     organization, end users also read public articles.
const (
	adminCount         = 2
	ticketsPerEndUser  = 5
	teamsPerDepartment = 4
	// teamSlotsPerAgent is the number of teams that an agent joins and leaves; half at any time.
	teamSlotsPerAgent = 16
	contractorStride  = 4

	adminsGroup      = "admins"
	staffGroup       = "staff"
	employeesGroup   = "employees"
	contractorsGroup = "contractors"

	userPrefix  = "user:"
	groupPrefix = "group:"
	everyone    = "everyone"
)

func getAdminName(number int) string      { return "admin-" + strconv.Itoa(number) }
func getAgentName(number int) string      { return "agent-" + strconv.Itoa(number) }
func getTeamName(number int) string       { return "team-" + strconv.Itoa(number) }
func getDepartmentName(number int) string { return "department-" + strconv.Itoa(number) }

// orgLayout is the immutable shape of one organization.
type orgLayout struct {
	corpus.Org
	index                 history.OrgIndex
	teamCount, agentCount int
}

func newOrgLayout(index history.OrgIndex, org corpus.Org) orgLayout {
	return orgLayout{
		Org:        org,
		index:      index,
		teamCount:  min(max(org.DocumentCount/100, 2), 64),
		agentCount: min(max(org.DocumentCount/100, 3), 400),
	}
}

func (o *orgLayout) drawDocument(random *rand.Rand) history.DocumentIndex {
	return history.DocumentIndex(o.FirstDocument + random.IntN(o.DocumentCount))
}

// getRequester returns the end user who filed document.
func (o *orgLayout) getRequester(document history.DocumentIndex) string {
	return "customer-" + strconv.Itoa((int(document)-o.FirstDocument)/ticketsPerEndUser)
}

// getTeamAgent returns an agent who has a membership slot in team. There are no fewer agents than teams.
func (o *orgLayout) getTeamAgent(team int) string { return getAgentName(team) }

// membershipSlot is a membership that traffic adds and removes.
type membershipSlot struct {
	group, principal string
	// witness is a user whose access can depend on the slot. An empty one marks a slot that never changes.
	witness   string
	version   int64
	isPresent bool
}

// buildMemberships returns the organization's slots in their state after the load.
func (o *orgLayout) buildMemberships() []membershipSlot {
	var slots []membershipSlot
	addSlot := func(group, principal, witness string, isPresent bool) {
		slots = append(slots, membershipSlot{group, principal, witness, initialVersion, isPresent})
	}
	for admin := range adminCount {
		addSlot(adminsGroup, userPrefix+getAdminName(admin), "", true)
	}
	addSlot(employeesGroup, groupPrefix+staffGroup, getAgentName(0), true)
	addSlot(staffGroup, groupPrefix+employeesGroup, getAgentName(0), true)
	for team := range o.teamCount {
		department := getDepartmentName(team / teamsPerDepartment)
		addSlot(department, groupPrefix+getTeamName(team), o.getTeamAgent(team), true)
		if team%teamsPerDepartment == 0 {
			addSlot(staffGroup, groupPrefix+department, o.getTeamAgent(team), true)
		}
	}
	for agent := range o.agentCount {
		name := getAgentName(agent)
		for slot := range min(teamSlotsPerAgent, o.teamCount) {
			addSlot(getTeamName((agent+slot)%o.teamCount), userPrefix+name, name, slot%2 == 0)
		}
		if agent%contractorStride == contractorStride-2 {
			addSlot(contractorsGroup, userPrefix+name, name, true)
		}
	}
	return slots
}

// aclPlan is one version of a document's ACL, before it is spelled out.
type aclPlan struct {
	version int64
	team    int
	// audience is the principal that the ACL allows besides administrators and the requester.
	audience                                        string
	allowsRequester, deniesContractors, deniesAgent bool
}

// planACL is a function of its arguments, so that a version always has the same ACL.
func (o *orgLayout) planACL(seed uint64, document history.DocumentIndex, version int64) aclPlan {
	random := rand.New(rand.NewPCG(seed+uint64(version), uint64(document)))
	plan := aclPlan{
		version:           version,
		team:              random.IntN(o.teamCount),
		allowsRequester:   version == initialVersion || drawChance(random, 0.6),
		deniesContractors: drawChance(random, 0.15),
		deniesAgent:       drawChance(random, 0.05),
	}
	switch percentile := random.IntN(100); {
	case percentile < 10 && o.index%2 == 0:
		plan.audience = everyone
	case percentile < 20:
		plan.audience = groupPrefix + employeesGroup
	case percentile < 40:
		plan.audience = groupPrefix + getDepartmentName(plan.team/teamsPerDepartment)
	default:
		plan.audience = groupPrefix + getTeamName(plan.team)
	}
	return plan
}

func (o *orgLayout) buildACL(document history.DocumentIndex, plan aclPlan) *history.ACL {
	acl := &history.ACL{Version: plan.version, Allow: []string{groupPrefix + adminsGroup, plan.audience}}
	if plan.allowsRequester {
		acl.Allow = append(acl.Allow, userPrefix+o.getRequester(document))
	}
	if plan.deniesContractors {
		acl.Deny = append(acl.Deny, groupPrefix+contractorsGroup)
	}
	if plan.deniesAgent {
		acl.Deny = append(acl.Deny, userPrefix+o.getTeamAgent(plan.team))
	}
	return acl
}

// dependsOnGroup reports whether membership in group can decide who passes the ACL.
func (p aclPlan) dependsOnGroup(group string) bool {
	switch group {
	case contractorsGroup:
		return p.deniesContractors
	case staffGroup:
		return p.audience == groupPrefix+employeesGroup
	default:
		return p.audience == groupPrefix+group
	}
}
