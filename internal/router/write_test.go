package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

var errNodeOverloaded = apierror.New(apierror.Overloaded, "node is overloaded")

func refuseAllButPermissions(request *pb.WriteRequest) (*pb.WriteResponse, error) {
	if slices.ContainsFunc(request.Operations, document.IsEdit) {
		return nil, errNodeOverloaded
	}
	return acknowledgeWrite(request), nil
}

func summarizeItems(items []client.BulkItem) string {
	var parts []string
	for _, item := range items {
		parts = append(parts, fmt.Sprintf("%d:%d", item.Line, item.Status))
	}
	return strings.Join(parts, " ")
}

// The first attempt may have been applied before an erasure or a repair made the second one fail.
func TestRetryAfterUnknownOutcomeIsNeverRefused(t *testing.T) {
	node := &fakeNode{}
	f := startFixture(t, node)
	for outcome, refusalStatus := range map[pb.Outcome]int{pb.Outcome_OUTCOME_ORG_ERASED: 410, pb.Outcome_OUTCOME_VERSION_CONFLICT: 409} {
		for firstCode, expectedStatus := range map[apierror.Code]int{apierror.Unavailable: 503, apierror.NotLeader: refusalStatus} {
			attemptCount := 0
			node.runLocked(func() {
				node.onWrite = func(*pb.WriteRequest) (*pb.WriteResponse, error) {
					if attemptCount++; attemptCount%2 == 1 {
						return nil, apierror.New(firstCode, "first attempt")
					}
					return &pb.WriteResponse{Results: []*pb.WriteResult{{Outcome: outcome}}}, nil
				}
			})
			f.expectProblem("PUT /v1/orgs/o/documents/d", strings.NewReader(`{"version":1}`), expectedStatus, "")
			result, err := f.client.WriteBulkLines(t.Context(), []byte(`{"op":"put","org":"o","id":"d","version":1}`))
			if require.NoError(t, err); result.Items[0].Status != expectedStatus {
				t.Errorf("%s after %s: item = %+v, expected status %d", outcome, firstCode, result.Items[0], expectedStatus)
			}
		}
	}
}

func TestBulkReportsEachLine(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		reply := acknowledgeWrite(request)
		for i, operation := range request.Operations {
			if operation.Id == "conflict" {
				reply.Results[i].Outcome = pb.Outcome_OUTCOME_VERSION_CONFLICT
			}
		}
		return reply, nil
	}})
	result, err := f.client.WriteBulkLines(t.Context(), []byte("\uFEFF"+strings.Join([]string{
		`{"op":"put","org":"o","id":"a","version":1,"body":"text"}`,
		` `,
		`{"op":"put","org":"o","id":"a","version":1`,
		`{"op":"put","org":"o","id":"a","version":1,"deny":["everyone"]}`,
		`{"op":"put","org":"o","id":"conflict","version":1}`,
		``,
		`{"op":"","org":"o","id":"a","version":1}`,
		`{"op":"delete","org":"o","id":"` + strings.Repeat("x", 257) + `","version":1}`,
		`{"op":"set_acl","org":"o","id":"a","version":"4","allow":["everyone"]}`,
		`{"op":"add_member","org":"o","group":"g","version":1}`,
		`{"op":"remove_member","org":"o","group":"g","principal":"user:u","version":1}`,
	}, "\r\n")))
	require.NoError(t, err)
	const expected = "1:200 3:400 4:400 5:409 7:400 8:413 9:200 10:400 11:200"
	if actual := summarizeItems(result.Items); actual != expected || !result.Errors || result.Items[6].Version != 4 {
		t.Errorf("items = %s, expected %s: %+v", actual, expected, result)
	}
	if _, text := f.sendRequest("POST /v1/bulk", nil); text != `{"errors":false,"superseded_acl_count":0,"superseded_membership_count":0,"items":[]}` {
		t.Errorf("empty bulk = %s", text)
	}
}

func TestBulkKeepsTheOrderOfEachDocument(t *testing.T) {
	lastVersions := map[string]int64{}
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		reply := acknowledgeWrite(request)
		for i, operation := range request.Operations {
			if version := reply.Results[i].Version; version < lastVersions[operation.Id] {
				t.Errorf("document %s: line %d arrived after line %d", operation.Id, version, lastVersions[operation.Id])
			}
			lastVersions[operation.Id] = reply.Results[i].Version
			if !request.IsBulk || len(request.Operations) > 250 {
				t.Errorf("record with is_bulk=%t has %d operations", request.IsBulk, len(request.Operations))
			}
		}
		return reply, nil
	}})
	random := rand.New(rand.NewPCG(1, 2))
	operations := make([]client.Operation, 20000)
	for i := range operations {
		op := []string{client.OpPut, client.OpDelete, client.OpSetACL}[random.IntN(3)]
		operations[i] = client.Operation{Op: op, Org: splitOrg, ID: fmt.Sprint(random.IntN(2000)), Version: int64(i + 1)}
	}
	result, err := f.client.WriteBulk(t.Context(), operations)
	require.NoError(t, err)
	for i, item := range result.Items {
		if item.Version != int64(i+1) {
			t.Fatalf("item %d = %+v", i, item)
		}
	}
}

func TestOverloadedBulkStillRevokes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, &fakeNode{onWrite: refuseAllButPermissions})
	result, err := f.client.WriteBulk(t.Context(), []client.Operation{
		{Op: client.OpPut, Org: "o", ID: "a", Version: 1},
		{Op: client.OpSetACL, Org: "o", ID: "a", Version: 1},
		{Op: client.OpDelete, Org: "o", ID: "b", Version: 1},
	})
	require.NoError(t, err)
	if actual, expected := summarizeItems(result.Items), "1:429 2:200 3:200"; actual != expected {
		t.Errorf("items = %s, expected %s", actual, expected)
	}
}

func TestRefusalAfterUnknownOutcomeIsUnavailable(t *testing.T) {
	attempted := map[string]bool{}
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if id := request.Operations[0].Id; !attempted[id] {
			attempted[id] = true
			return nil, apierror.New(apierror.Unavailable, "leadership was lost")
		}
		return nil, errNodeOverloaded
	}})
	f.expectProblem("PUT /v1/orgs/o/documents/a", strings.NewReader(`{"version":1}`), 503, "")
	result, err := f.client.WriteBulk(t.Context(), []client.Operation{{Op: client.OpPut, Org: "o", ID: "b", Version: 1}})
	if err != nil || result.Items[0].Code != client.CodeUnavailable {
		t.Errorf("bulk = %+v, %v, expected unavailable", result, err)
	}
}

func TestCongestedBulkClassRefusesOnlyPuts(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil }})
	for _, org := range []string{"a", "o"} {
		_, err := f.server.limiters[classEdit].Acquire(t.Context(), org, 45<<20)
		require.NoError(t, err)
	}
	const put, revocation = `{"op":"put","org":"o","id":"a","version":1}` + "\n", `{"org":"o","op":"set_acl","id":"b","version":1}` + "\n"
	longRevocation := `{"allow":[` + strings.Repeat(`"user:a",`, 9000) + `"user:b"],"id":"b","op":"set_acl","org":"o","version":1}` + "\n"
	for lines, expected := range map[string]string{
		revocation + revocation: "1:200 2:200",
		revocation + put:        "1:200 2:429",
		put + revocation:        "1:429 2:200",
		longRevocation + put:    "1:200 2:429",
	} {
		result, err := f.client.WriteBulkLines(t.Context(), []byte(lines))
		require.NoError(t, err)
		if actual := summarizeItems(result.Items); actual != expected {
			t.Errorf("%.80s: items = %s, expected %s", lines, actual, expected)
		}
	}
	f.expectProblem("POST /v1/bulk", strings.NewReader(put+put), 429, "bulk")
}

func FuzzParseLine(f *testing.F) {
	f.Add([]byte(`{"op":"put","org":"o","id":"a","version":"7","title":"t","body":"b","attributes":{"a":[1.0]},"acl":{"version":1,"deny":["user:u"]}}`))
	f.Add([]byte(`{"op":"set_acl","org":"o","id":"a","version":1,"allow":["everyone"]}`))
	f.Add([]byte(`{"op":"put","org":"o","id":"a","version":7,"epoch":1,"acl":{"version":1,"epoch":2,"exact_text":true}}`))
	f.Add([]byte(`{"op":"set_acl","org":"o","id":"a","version":1,"epoch":1,"awaited_version":2,"awaited_attributes_version":3,"exact_text":true}`))
	f.Add([]byte(`{"op":"await_text","org":"o","id":"a","awaited_attributes_version":3}`))
	f.Add([]byte(`{"op":"delete","org":"o","id":"a","version":1}`))
	f.Add([]byte(`{"op":"add_member","org":"o","group":"g","principal":"group:h","version":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		operation, err := parseLine(data)
		if err != nil {
			if status, _ := classifyError(err); !slices.Contains([]int{400, 413}, status) {
				t.Fatalf("status = %d for %v", status, err)
			}
			return
		}
		line, err := formatLine(operation)
		require.NoError(t, err)
		encoded, err := json.Marshal(line, encodeOptions)
		require.NoError(t, err)
		if again, err := parseLine(encoded); err != nil || !again.EqualVT(operation) {
			t.Fatalf("%s is formatted as %s, which parses as %v, %v", data, encoded, again, err)
		}
	})
}

func TestRepeatedRecordCountsOnlyLinesThatLostToOtherWrites(t *testing.T) {
	var attemptCount int
	f := startFixture(t, &fakeNode{partitionCount: 1, onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if attemptCount++; attemptCount == 1 {
			return nil, apierror.New(apierror.Unavailable, "the leader has crashed")
		}
		// Every register has version 2.
		reply := acknowledgeWrite(request)
		for i, result := range reply.Results {
			result.Outcome = map[int64]pb.Outcome{1: pb.Outcome_OUTCOME_SUPERSEDED, 2: pb.Outcome_OUTCOME_DUPLICATE}[result.Version]
			result.Version = 2
			if request.Operations[i].Kind == kindPut {
				result.AclOutcome = result.Outcome
			}
		}
		return reply, nil
	}})
	var lines []byte
	for id, versions := range map[string][]int{"ascending": {1, 2}, "descending": {2, 1}} {
		for _, version := range versions {
			lines = fmt.Appendf(lines, `{"op":"set_acl","org":"o","id":%q,"version":%d}
				{"op":"add_member","org":"o","group":%[1]q,"principal":"user:u","version":%d}`+"\n", id, version)
		}
	}
	for _, expectedCount := range []int{1, 2} {
		result, err := f.client.WriteBulkLines(t.Context(), lines)
		require.NoError(t, err)
		require.Equal(t, [2]int{expectedCount, expectedCount}, [2]int{result.SupersededACLCount, result.SupersededMembershipCount})
		var recounted client.BulkResponse
		for _, item := range result.Items {
			recounted.CountItem(client.OpSetACL, item)
		}
		require.Equal(t, 2*expectedCount, recounted.SupersededACLCount, "a client that counts the items itself")
	}
}
