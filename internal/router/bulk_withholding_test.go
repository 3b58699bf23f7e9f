package router

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// answerWithheldLines answers as a partition in which every withheld operation revokes access.
func answerWithheldLines(request *pb.WriteRequest) (*pb.WriteResponse, error) {
	reply := acknowledgeWrite(request)
	for i, operation := range request.Operations {
		if operation.IsWithheld || operation.RequiresStoredValue {
			reply.Results[i] = &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_WITHHELD, IsClosed: true}
		}
	}
	return reply, nil
}

func TestScopeOfAnInvalidLineSelectsTheWithheldLines(t *testing.T) {
	t.Parallel()
	f := startFixture(t, &fakeNode{onWrite: answerWithheldLines})
	later := formatBulkLine("put", 2) + `{"op":"put","org":"o","id":"e","version":2}
{"op":"put","org":"o","id":"d","version":3,"acl":{"version":3}}
{"op":"put","org":"other","id":"d","version":2}
` + formatBulkLine("delete", 4)
	const (
		document, documents = "2:424 3:200 4:424 5:200 6:200", "2:424 3:424 4:424 5:200 6:200"
		org, request        = "2:424 3:424 4:424 5:200 6:200", "2:424 3:424 4:424 5:424 6:200"
	)
	for invalid, expected := range map[string]string{
		`{"op":"put","org":"o","id":"d","version":8.0}`:            document,
		`{"group":42,"id":"d","op":"put","org":"o","version":1}`:   document,
		`{"op":"await_text","org":"o","id":"d","version":null}`:    document,
		`{"op":"put","org":"o","id":"d","body":"a "b"}`:            document,
		`{"op":"put","org":"o","id":17,"version":1}`:               documents,
		`{"op":"put","org":"o","id":"\ud800","version":1}`:         documents,
		`{"op":"put","org":"o","body":NaN,"id":"d"}`:               documents,
		`{"op":"put","org":"o","id":"x","id":"d","version":1}`:     documents,
		`{"op":"PUT","org":"o","id":"d","version":1}`:              org,
		`{"op":"remove_member","org":"o","group":"g","version":1}`: org,
		`{"op":"put","id":"d","version":1}`:                        request,
		`{"op":"put","org":"x","id":"d"}{"op":"put","org":"o"}`:    request,
		`[]`: request,
		`{"op":"set_synonyms","org":"o","sets":7}`: "2:200 3:200 4:200 5:200 6:200",
	} {
		reply, err := f.client.WriteBulkLines(t.Context(), []byte(invalid+"\n"+later))
		require.NoError(t, err)
		require.Equal(t, "1:400 "+expected, summarizeItems(reply.Items), invalid)
	}
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(formatBulkLine("put", 0)+strings.Repeat(unrelatedInvalidLine, maxWindowLines)+formatBulkLine("set_acl", 2)))
	require.NoError(t, err)
	last := reply.Items[len(reply.Items)-1]
	require.Equal(t, []any{client.CodeWithheld, true}, []any{last.Code, last.Closed}, "a line of the next window")
}

func TestAwaitTextTakesANullVersionForAnAbsentOne(t *testing.T) {
	operation, err := parseLine([]byte(`{"op":"await_text","org":"o","id":"d","version":null,"awaited_attributes_version":8}`))
	require.NoError(t, err)
	require.EqualValues(t, 8, operation.AwaitedAttributesVersion)
}

func TestRequestGets503IfAWithheldRevocationIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, &fakeNode{onWrite: func(*pb.WriteRequest) (*pb.WriteResponse, error) {
		return nil, apierror.New(apierror.Overloaded, "the disk is full")
	}})
	f.expectProblem("POST /v1/bulk", strings.NewReader(formatBulkLine("put", 0)+formatBulkLine("set_acl", 2)), http.StatusServiceUnavailable, "repeat the whole request")
}

func TestSenderThatPredatesWithholdingIsRefusedBeforeAnyWrite(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		t.Errorf("the router wrote %v", request)
		return acknowledgeWrite(request), nil
	}})
	for _, fields := range []string{`"refused":true`, `"version":2,"refused_edits":[{"version":2,"content_hash":"1","line_hash":"7"}]`} {
		body := formatBulkLine("put", 1) + `{"op":"set_acl","org":"o","id":"d",` + fields + "}"
		f.expectProblem("POST /v1/bulk", strings.NewReader(body), http.StatusBadRequest, api.WithholdingHeader)
	}

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+"/v1/bulk", strings.NewReader(formatBulkLine("put", 1)))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.token)
	response, err := (&http.Transport{DisableCompression: true, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode, "the earlier Go client")
}

func TestWithheldEditsHaveGrantAwaits(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: answerWithheldLines})
	body := formatBulkLine("put", 0) + formatBulkLine("put", 2) +
		`{"op":"set_acl","org":"o","id":"d","version":2,"refused_edits":[{"version":2,"content_hash":"1"}]}
{"op":"add_member","org":"o","group":"g","principal":"user:","version":1}
{"op":"put","org":"o","id":"e","version":1}
{"op":"put","org":"","id":"e","version":1}
{"op":"put","org":"other","id":"cut-\ud83d","version":1}
{"op":"put","org":"other","id":"e","version":1}`
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(body+"\n"+`{"op":"set_attributes","org":"o","id":"d","version":3,"epoch":1,"attributes":{}}`))
	require.NoError(t, err)
	require.Equal(t, "1:400 2:424 3:424 4:400 5:424 6:400 7:400 8:424 9:424", summarizeItems(reply.Items))
	require.Equal(t, []*client.AwaitedEdit{{Version: 2}, nil, {AwaitedAttributesVersion: 3, Epoch: 1}},
		[]*client.AwaitedEdit{reply.Items[1].GrantAwaits, reply.Items[2].GrantAwaits, reply.Items[8].GrantAwaits})
}

func TestAwaitedVersionsOfAChangeOfContentPrecedeIt(t *testing.T) {
	var written []string
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		reply := acknowledgeWrite(request)
		for i, o := range request.Operations {
			if written = append(written, fmt.Sprint(operationNames[o.Kind], " ", o.Version, o.AwaitedVersion, o.AwaitedAttributesVersion)); o.Version == 99 {
				reply.Results[i] = &pb.WriteResult{Outcome: pb.Outcome_OUTCOME_FENCED}
			}
		}
		return reply, nil
	}})
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(`{"op":"put","org":"o","id":"d","version":2,"awaited_version":9}
{"op":"set_attributes","org":"o","id":"d","version":3,"attributes":{},"awaited_attributes_version":8}
{"op":"delete","org":"o","id":"d","version":4,"awaited_version":99}
{"op":"put","org":"o","id":"d","version":5,"exact_text":true}`))
	require.NoError(t, err)
	require.Equal(t, "1:200 2:200 3:409 4:400", summarizeItems(reply.Items))
	require.Equal(t, []string{"await_text 9 0 0", "put 2 0 0", "await_text 0 0 8", "set_attributes 3 0 0", "await_text 99 0 0", "delete 4 0 0"}, written)
}
