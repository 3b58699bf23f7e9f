package history

import (
	"math/rand/v2"
	"strconv"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// InitialVersion is the version of every register that the load writes.
const InitialVersion = 1

// Every organization has the same structure, scaled by its size:
//
//   - Administrators are in "admins", which every ACL allows.
//   - Agents are in several teams, teams are in departments, and departments are in "staff", which
//     forms a cycle with "employees". Some agents are in "contractors", which some ACLs deny.
//   - Each end user is named by the ACLs of ticketsPerEndUser documents. In every second
//     organization, end users also read public articles.
const (
	AdminCount         = 2
	ticketsPerEndUser  = 5
	teamsPerDepartment = 4
	// teamSlotsPerAgent is the number of teams that an agent joins and leaves; half at any time.
	teamSlotsPerAgent = 16
	contractorStride  = 4

	adminsGroup      = "admins"
	staffGroup       = "staff"
	employeesGroup   = "employees"
	contractorsGroup = "contractors"

	userPrefix = "user:"
	everyone   = "everyone"
)

// GetAdminName returns the user name of an administrator, from 0 to AdminCount-1.
func GetAdminName(number int) string { return "admin-" + strconv.Itoa(number) }

// GetAgentName returns the user name of an agent, from 0 to OrgLayout.AgentCount-1.
func GetAgentName(number int) string { return "agent-" + strconv.Itoa(number) }

func getTeamName(number int) string       { return "team-" + strconv.Itoa(number) }
func getDepartmentName(number int) string { return "department-" + strconv.Itoa(number) }

// OrgLayout is the immutable shape of one organization.
type OrgLayout struct {
	corpus.Org
	Index                 OrgIndex
	teamCount, AgentCount int
}

// NewOrgLayout returns the shape of the organization at index in the corpus.
func NewOrgLayout(index OrgIndex, org corpus.Org) OrgLayout {
	return OrgLayout{
		Org:        org,
		Index:      index,
		teamCount:  min(max(org.DocumentCount/100, 2), 64),
		AgentCount: min(max(org.DocumentCount/100, 3), 400),
	}
}

// DrawDocument draws uniformly.
func (o *OrgLayout) DrawDocument(random *rand.Rand) DocumentIndex {
	return DocumentIndex(o.FirstDocument + random.IntN(o.DocumentCount))
}

// GetRequester returns the end user who filed document.
func (o *OrgLayout) GetRequester(document DocumentIndex) string {
	return "customer-" + strconv.Itoa((int(document)-o.FirstDocument)/ticketsPerEndUser)
}

// GetTeamAgent returns an agent who has a membership slot in team. There are no fewer agents than teams.
func (o *OrgLayout) GetTeamAgent(team int) string { return GetAgentName(team) }

// MembershipSlot is a membership that traffic adds and removes.
type MembershipSlot struct {
	Group, Principal string
	// Witness is a user whose access can depend on the slot. An empty one marks a slot that never changes.
	Witness   string
	Version   int64
	IsPresent bool
}

// BuildMemberships returns the organization's slots in their state after the load.
func (o *OrgLayout) BuildMemberships() []MembershipSlot {
	var slots []MembershipSlot
	addSlot := func(group, principal, witness string, IsPresent bool) {
		slots = append(slots, MembershipSlot{group, principal, witness, InitialVersion, IsPresent})
	}
	for admin := range AdminCount {
		addSlot(adminsGroup, userPrefix+GetAdminName(admin), "", true)
	}
	addSlot(employeesGroup, groupPrefix+staffGroup, GetAgentName(0), true)
	addSlot(staffGroup, groupPrefix+employeesGroup, GetAgentName(0), true)
	for team := range o.teamCount {
		department := getDepartmentName(team / teamsPerDepartment)
		addSlot(department, groupPrefix+getTeamName(team), o.GetTeamAgent(team), true)
		if team%teamsPerDepartment == 0 {
			addSlot(staffGroup, groupPrefix+department, o.GetTeamAgent(team), true)
		}
	}
	for agent := range o.AgentCount {
		name := GetAgentName(agent)
		for slot := range min(teamSlotsPerAgent, o.teamCount) {
			addSlot(getTeamName((agent+slot)%o.teamCount), userPrefix+name, name, slot%2 == 0)
		}
		if agent%contractorStride == contractorStride-2 {
			addSlot(contractorsGroup, userPrefix+name, name, true)
		}
	}
	return slots
}

// ListGroups returns count groups: "staff", "employees", whole departments with their teams, and, if
// the organization has too few, groups that no ACL names. A member of all of them is in no other.
func (o *OrgLayout) ListGroups(count int) []string {
	groups := []string{staffGroup, employeesGroup}
	for team := range o.teamCount {
		if team%teamsPerDepartment == 0 {
			groups = append(groups, getDepartmentName(team/teamsPerDepartment))
		}
		groups = append(groups, getTeamName(team))
	}
	for len(groups) < count {
		groups = append(groups, "list-"+strconv.Itoa(len(groups)))
	}
	return groups[:count]
}

// ACLPlan is one version of a document's ACL, before it is spelled out.
type ACLPlan struct {
	version int64
	Team    int
	// audience is the principal that the ACL allows besides administrators and the requester.
	audience                                        string
	AllowsRequester, deniesContractors, deniesAgent bool
}

// PlanACL is a function of its arguments, so that a version always has the same ACL.
func (o *OrgLayout) PlanACL(seed uint64, document DocumentIndex, version int64) ACLPlan {
	random := rand.New(rand.NewPCG(seed+uint64(version), uint64(document)))
	plan := ACLPlan{
		version:           version,
		Team:              random.IntN(o.teamCount),
		AllowsRequester:   version == InitialVersion || random.Float64() < 0.6,
		deniesContractors: random.Float64() < 0.15,
		deniesAgent:       random.Float64() < 0.05,
	}
	switch percentile := random.IntN(100); {
	case percentile < 10 && o.Index%2 == 0:
		plan.audience = everyone
	case percentile < 20:
		plan.audience = groupPrefix + employeesGroup
	case percentile < 40:
		plan.audience = groupPrefix + getDepartmentName(plan.Team/teamsPerDepartment)
	default:
		plan.audience = groupPrefix + getTeamName(plan.Team)
	}
	return plan
}

// BuildACL spells out a plan.
func (o *OrgLayout) BuildACL(document DocumentIndex, plan ACLPlan) *ACL {
	acl := &ACL{Version: plan.version, Allow: []string{groupPrefix + adminsGroup, plan.audience}}
	if plan.AllowsRequester {
		acl.Allow = append(acl.Allow, userPrefix+o.GetRequester(document))
	}
	if plan.deniesContractors {
		acl.Deny = append(acl.Deny, groupPrefix+contractorsGroup)
	}
	if plan.deniesAgent {
		acl.Deny = append(acl.Deny, userPrefix+o.GetTeamAgent(plan.Team))
	}
	return acl
}

// DependsOnGroup reports whether membership in group can decide who passes the ACL.
func (p ACLPlan) DependsOnGroup(group string) bool {
	switch group {
	case contractorsGroup:
		return p.deniesContractors
	case staffGroup:
		return p.audience == groupPrefix+employeesGroup
	default:
		return p.audience == groupPrefix+group
	}
}

// StatusNames has the value of each Attributes.Status, and TagNames that of each bit of Attributes.Tags.
var (
	StatusNames = []string{"new", "open", "pending", "solved", "closed"}
	TagNames    = []string{"vpn", "billing", "login", "mobile", "outage", "refund", "hardware", "urgent"}
)

// SelectNames returns the names whose bits are set in mask.
func SelectNames(names []string, mask uint8) []string {
	selected := []string{}
	for bit, name := range names {
		if mask&(1<<bit) != 0 {
			selected = append(selected, name)
		}
	}
	return selected
}

// Updated lies within UpdatedSpan seconds from MinUpdated.
const (
	MinUpdated  = 1767225600
	UpdatedSpan = 365 * 24 * 3600
)

// DrawAttributes is a function of its arguments, so that a version always has the same attributes.
func DrawAttributes(seed uint64, document DocumentIndex, version int64) Attributes {
	random := rand.New(rand.NewPCG(^seed+uint64(version), uint64(document)))
	bits := random.Uint32()
	return Attributes{
		Status:  uint8(random.IntN(len(StatusNames))),
		Tags:    uint8(bits & (bits >> 8)),
		Updated: MinUpdated + random.Uint32N(UpdatedSpan),
	}
}

// BuildInitialPut returns the change that loads document, without the hashes of its text.
func (o *OrgLayout) BuildInitialPut(seed uint64, document DocumentIndex) Change {
	return Change{
		Op: client.OpPut, Document: document, Version: InitialVersion,
		Content: &Content{Attributes: DrawAttributes(seed, document, InitialVersion)},
		ACL:     o.BuildACL(document, o.PlanACL(seed, document, InitialVersion)),
	}
}
