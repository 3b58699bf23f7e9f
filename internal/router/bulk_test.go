package router

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/ingest"
)

const unrelatedInvalidLine = `{"org":"other"}` + "\n"

func formatBulkLine(op string, version int) string {
	return fmt.Sprintf(`{"op":%q,"org":"o","id":"d","version":%d}`+"\n", op, version)
}

func TestBulkOfSeveralWindowsKeepsOrderAndLineNumbers(t *testing.T) {
	t.Parallel()
	var lastVersion int64
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		for _, operation := range request.Operations {
			if operation.Version <= lastVersion {
				t.Errorf("line %d arrived after line %d", operation.Version, lastVersion)
			}
			lastVersion = operation.Version
		}
		return acknowledgeWrite(request), nil
	}})
	var body strings.Builder
	const repeatCount = maxWindowLines + 1
	for i := range repeatCount {
		body.WriteString(" \n[]\n" + formatBulkLine("delete", 3*i+3))
	}
	if window, _ := cutWindow([]byte(body.String())); countLines(window) != maxWindowLines {
		t.Errorf("the first window has %d lines, expected %d", countLines(window), maxWindowLines)
	}
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(body.String()))
	if err != nil || len(reply.Items) != 2*repeatCount || !reply.Errors {
		t.Fatalf("error is %v, expected %d items with errors", err, 2*repeatCount)
	}
	for i := range repeatCount {
		invalid, valid := reply.Items[2*i], reply.Items[2*i+1]
		if invalid.Line != 3*i+2 || !strings.Contains(invalid.Detail, "JSON object") ||
			valid.Line != 3*i+3 || valid.Version != int64(valid.Line) {
			t.Fatalf("items of repetition %d are %+v and %+v", i, invalid, valid)
		}
	}
}

func TestErasureFollowsAllWindows(t *testing.T) {
	t.Parallel()
	var lastKind pb.OperationKind
	node := &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if request.Operations[0].Kind != kindEraseOrg && lastKind == kindEraseOrg {
			t.Error("a delete followed an erasure")
		}
		lastKind = request.Operations[0].Kind
		return acknowledgeWrite(request), nil
	}}
	const erasure = `{"op":"erase_org","org":"o","version":1}` + "\n"
	body := strings.Repeat("[]\n", maxWindowLines-1) + erasure + formatBulkLine("delete", 1) + erasure
	reply, err := startFixture(t, node).client.WriteBulkLines(t.Context(), []byte(body))
	require.NoError(t, err)
	if actual, expected := summarizeItems(reply.Items[maxWindowLines-2:]), "49999:400 50000:200 50001:200 50002:200"; actual != expected {
		t.Errorf("items = %s, expected %s", actual, expected)
	}
}

func TestRefusalExtendsToLaterWindows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if request.Operations[0].Version == 1 {
			return refuseAllButPermissions(request)
		}
		return acknowledgeWrite(request), nil
	}})
	body := strings.Repeat(unrelatedInvalidLine, maxWindowLines-1) + formatBulkLine("put", 1) +
		formatBulkLine("put", 2) + formatBulkLine("delete", 3) + formatBulkLine("put", 4)
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(body))
	require.NoError(t, err)
	const expected = "50000:429 50001:429 50002:200 50003:429"
	if actual := summarizeItems(reply.Items[maxWindowLines-1:]); actual != expected {
		t.Errorf("items = %s, expected %s", actual, expected)
	}
}

func TestRequestWhosePermissionChangesWereNotReadCountsInItsOwnClass(t *testing.T) {
	f := startFixtureWithoutClass(t, classBulk)
	for _, expectedCount := range []float64{0, 1} {
		f.expectProblem("POST /v1/bulk", strings.NewReader(formatBulkLine("put", 1)), http.StatusTooManyRequests, "no capacity")
		var metric dto.Metric
		require.NoError(t, f.server.metrics.failures.WithLabelValues(string(classRefusedEdit), "429").Write(&metric))
		require.Equal(t, expectedCount, metric.Counter.GetValue())
		f.server.limiters[classRefusedEdit] = f.server.limiters[classBulk]
	}
}

func TestEditDeadlineGrowsWithTheBulkBody(t *testing.T) {
	startTime := time.Unix(0, 0)
	for bodyBytes, expected := range map[int]time.Duration{0: 30 * time.Second, 64 << 20: 158 * time.Second} {
		require.Equal(t, expected, getBulkTimeouts(startTime, bodyBytes).EditDeadline.Sub(startTime))
	}
}

func TestBulkRequestRefusesItsLinesAfterItsTimeout(t *testing.T) {
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil }})
	for _, test := range []struct {
		elapsed   time.Duration
		bodyBytes int
		expected  string
	}{
		{minBulkTimeout + time.Second, 1 << 10, "1:429 2:200"},
		{minBulkTimeout + permissionGracePeriod + time.Second, 1 << 10, "1:429 2:429"},
		{minBulkTimeout + permissionGracePeriod + time.Second, maxBulkBodyBytes, "1:200 2:200"},
	} {
		items := []bulkItem{
			{Line: ingest.Line{Number: 1, Operation: &pb.Operation{Kind: kindPut, Org: "o", Id: "d", Version: 1}}},
			{Line: ingest.Line{Number: 2, Operation: &pb.Operation{Kind: kindDelete, Org: "o", Id: "e", Version: 1}}},
		}
		f.server.writer.StartBulk(getBulkTimeouts(time.Now().Add(-test.elapsed), test.bodyBytes)).WriteLines(t.Context(), []*ingest.Line{&items[0].Line, &items[1].Line})
		require.Equal(t, test.expected, summarizeItems([]client.BulkItem{items[0].formatOutcome(), items[1].formatOutcome()}), "%+v", test)
	}
}
