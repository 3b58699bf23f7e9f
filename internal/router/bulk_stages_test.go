package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
)

// accessModel holds the ACLs and memberships of one organization.
type accessModel struct {
	acls map[string]*pb.ACL
	// memberships is keyed by group and principal.
	memberships map[[2]string]bool
}

func newAccessModel() *accessModel {
	return &accessModel{
		map[string]*pb.ACL{"plain": {Allow: []string{"group:a"}}, "denying": {Allow: []string{"everyone"}, Deny: []string{"group:b"}}},
		map[[2]string]bool{{"group:b", "user:eve"}: true, {"group:a", "user:ann"}: true},
	}
}

func (m *accessModel) applyOperation(operation *pb.Operation) {
	if isMembership(operation.Kind) {
		m.memberships[[2]string{"group:" + operation.Id, operation.Principal}] = operation.Kind == kindAddMember
	} else if operation.Acl != nil {
		m.acls[operation.Id] = operation.Acl
	}
}

type readAccess struct {
	user, id   string
	aclVersion int64
}

// listAccess assumes that only group:c is nested in others.
func (m *accessModel) listAccess() (access []readAccess) {
	for _, user := range []string{"user:ann", "user:eve"} {
		isHeld := func(principal string) bool {
			return principal == "everyone" || m.memberships[[2]string{principal, user}] || m.memberships[[2]string{principal, "group:c"}] && m.memberships[[2]string{"group:c", user}]
		}
		for id, acl := range m.acls {
			if slices.ContainsFunc(acl.Allow, isHeld) && !slices.ContainsFunc(acl.Deny, isHeld) {
				access = append(access, readAccess{user, id, acl.Version})
			}
		}
	}
	return access
}

func (m *accessModel) compareACLs(request *pb.FindRevokingPutsRequest) (*pb.FindRevokingPutsResponse, error) {
	reply := &pb.FindRevokingPutsResponse{}
	for index, write := range request.Puts {
		stored := m.acls[write.Id]
		if !request.FindsNonGranting || (stored == nil) == (write.Acl == nil) &&
			(write.Acl.GetAllow() == nil || slices.Equal(write.Acl.Allow, stored.Allow)) && (stored.GetDeny() == nil || slices.Equal(write.Acl.Deny, stored.Deny)) {
			reply.Indexes = append(reply.Indexes, uint32(index))
		}
	}
	return reply, nil
}

// formatReplayedLines takes lines such as "put ID [ALLOW [DENY]]", "set_acl ID ALLOW [DENY]" and "add_member GROUP PRINCIPAL".
func formatReplayedLines(lines ...string) string {
	var body strings.Builder
	for index, line := range lines {
		fields := strings.Fields(line)
		fmt.Fprintf(&body, `{"op":%q,"org":"o","position":%q,"version":%d,`, fields[0], replayedPosition, index+1)
		lists := ""
		for i, principal := range fields[2:] {
			lists += fmt.Sprintf(",%q:[%q]", []string{"allow", "deny"}[i], principal)
		}
		switch {
		case strings.HasSuffix(fields[0], "_member"):
			fmt.Fprintf(&body, `"group":%q,"principal":%q}`+"\n", fields[1], fields[2])
		case fields[0] == "put" && lists != "":
			fmt.Fprintf(&body, `"id":%q,"acl":{"version":%d%s}}`+"\n", fields[1], index+1, lists)
		default:
			fmt.Fprintf(&body, `"id":%q%s}`+"\n", fields[1], lists)
		}
	}
	return body.String()
}

func TestMembershipIsRefusedWithTheACLBeforeIt(t *testing.T) {
	t.Parallel()
	reassignment, addition := formatReplayedLines("put plain", "set_acl plain group:c"), formatReplayedLines("add_member a user:eve")
	for name, row := range map[string]struct {
		body string
		// expected has the statuses of the last lines.
		expected []int
	}{
		"addition":        {reassignment + addition, []int{429, 429, 429}},
		"later window":    {reassignment + strings.Repeat("1\n", maxWindowLines) + addition, []int{429}},
		"addition first":  {addition + reassignment, []int{200, 429, 429}},
		"other org":       {reassignment + strings.Replace(addition, `"o"`, `"other"`, 1), []int{200}},
		"direct addition": {reassignment + strings.Replace(addition, replayedPosition, "", 1), []int{200}},
		"direct ACL":      {strings.ReplaceAll(reassignment, replayedPosition, "") + addition, []int{429, 200, 200}},
		"new document":    {formatReplayedLines("put new", "set_acl new group:c") + addition, []int{429, 429, 200}},
		"lifted deny":     {formatReplayedLines("put denying", "set_acl denying group:c", "remove_member b user:eve"), []int{429, 429, 429}},
		"revocations": {
			reassignment + addition + formatReplayedLines("remove_member a user:ann", "delete denying", "set_acl plain group:a group:b"), []int{200, 200, 200},
		},
		"lines that rely on a denied member": {
			reassignment + addition + formatReplayedLines("set_acl new everyone group:a", "put denying everyone group:a"), []int{429, 429},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, &fakeNode{onWrite: refuseAllButPermissions, onFindRevokingPuts: newAccessModel().compareACLs})
			reply, err := f.client.WriteBulkLines(t.Context(), []byte(row.body))
			require.NoError(t, err)
			for i, item := range reply.Items[len(reply.Items)-len(row.expected):] {
				require.Equal(t, row.expected[i], item.Status, "line %d", item.Line)
			}
		})
	}
}

func TestAlternatingACLsAndMembersTakeTwoStages(t *testing.T) {
	t.Parallel()
	recordCount := 0
	node := &fakeNode{onFindRevokingPuts: newAccessModel().compareACLs, onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		recordCount++
		return acknowledgeWrite(request), nil
	}}
	body := formatReplayedLines(slices.Repeat([]string{"put plain", "set_acl plain group:c", "add_member a user:eve"}, 50)...)
	_, err := startFixture(t, node).client.WriteBulkLines(t.Context(), []byte(body))
	require.NoError(t, err)
	node.runLocked(func() { require.Equal(t, 2, recordCount) })
}

func TestReplayedLinesGrantOnlyAccessThatExisted(t *testing.T) {
	t.Parallel()
	for _, isRouterFull := range []bool{false, true} {
		var actual accessModel
		var actualAccess []readAccess
		node := &fakeNode{onFindRevokingPuts: actual.compareACLs, onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
			for _, operation := range request.Operations {
				previous := append(newAccessModel().listAccess(), actualAccess...)
				actual.applyOperation(operation)
				for _, access := range actual.listAccess() {
					// While all edits are refused, an earlier reader sees no new content.
					if !isRouterFull || !slices.ContainsFunc(previous, func(other readAccess) bool { return other.user == access.user && other.id == access.id }) {
						actualAccess = append(actualAccess, access)
					}
				}
			}
			return acknowledgeWrite(request), nil
		}}
		f, random := startFixture(t, node), rand.New(rand.NewPCG(1, 2))
		if isRouterFull {
			f.server.limiters[classBulk] = admission.NewLimiter(admission.Config{Refusal: "no capacity"})
		}
		chooseField := func(values ...string) string { return values[random.IntN(len(values))] + " " }
		for range 1000 {
			lines := []string{"delete unrelated"}
			for range 14 {
				id := chooseField("plain", "denying", "new")
				lines = append(lines, chooseField("put "+id, "set_acl "+id+chooseField("everyone", "group:a", "group:b")+chooseField("", "", "group:a", "group:b"),
					chooseField("add_member", "remove_member")+chooseField("a user:eve", "b user:eve", "c user:eve", "a user:ann", "b user:ann", "a group:c", "b group:c")))
			}
			body, expected := formatReplayedLines(lines...), newAccessModel()
			var expectedAccess []readAccess
			for line := range strings.Lines(body) {
				operation, err := parseLine([]byte(line))
				require.NoError(t, err)
				expected.applyOperation(operation)
				expectedAccess = append(expectedAccess, expected.listAccess()...)
			}
			node.runLocked(func() { actual, actualAccess = *newAccessModel(), nil })
			_, err := f.client.WriteBulkLines(t.Context(), []byte(body))
			require.NoError(t, err)
			node.runLocked(func() {
				if require.Subset(t, expectedAccess, actualAccess, strings.Join(lines, "\n")); !isRouterFull {
					require.ElementsMatch(t, expected.listAccess(), actual.listAccess(), body)
				}
			})
		}
	}
}
