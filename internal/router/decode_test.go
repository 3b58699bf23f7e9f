package router

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/withholding"
)

func measureAllocatedBytes(run func()) uint64 {
	var start, end runtime.MemStats
	runtime.ReadMemStats(&start)
	run()
	runtime.ReadMemStats(&end)
	return end.TotalAlloc - start.TotalAlloc
}

func TestMillionsOfJSONItemsAreRefusedInBoundedMemory(t *testing.T) {
	const itemCount, maxBytes = 3_000_000, 200 << 20
	var members []byte
	for i := range itemCount {
		members = fmt.Appendf(members, `"%x":1,`, i)
	}
	object, emptyStrings := "{"+string(members)+`"last":1}`, "["+strings.Repeat(`"",`, itemCount)+`""]`
	formatLine := func(name, value string) []byte {
		return []byte(`{"op":"put","org":"acme","id":"t-1","version":1,"title":"\ud800","` + name + `":` + value + "}")
	}
	attributes, unknown := formatLine("attributes", object), formatLine("unknown", object)
	ranges := []byte(`{"query":"","range_facets":{"created":{"ranges":[` + strings.Repeat("{},", itemCount) + "{}]}}}")
	cursors, backupLine := []byte(`{"cursors":`+emptyStrings+"}"), []byte(`{"op":"set_acl","org":"acme","id":"t-1","version":1,"allow":`+emptyStrings+"}")
	for name, decode := range map[string]func(){
		"hash":  func() { require.EqualValues(t, document.InvalidContentHash, document.HashEditJSON(attributes)) },
		"scope": func() { require.Equal(t, "t-1", withholding.DecodeName(withholding.ReadNames(unknown).ID)) },
		"bulk line": func() {
			_, err := parseLine(attributes)
			require.Error(t, err)
		},
		"ranges": func() {
			require.ErrorContains(t, decodeJSON(ranges, &searchRequestJSON{}), "262144 members and elements")
		},
		"cursors": func() {
			require.ErrorContains(t, decodeJSON(cursors, &api.AdvanceCutRequest{}), "262144 members and elements")
		},
		"backup line": func() {
			_, err := backup.ParseLine(backupLine)
			require.ErrorContains(t, err, "262144 members and elements")
		},
	} {
		require.Less(t, measureAllocatedBytes(decode), uint64(maxBytes), name)
	}
	_, err := parseLine([]byte(`{"op":"put","org":"acme","id":"t-1","version":1,"attributes":` + object + "}"))
	require.True(t, apierror.HasCode(err, apierror.TooLarge), "error=%v", err)
}

func TestSearchesAreChargedForTheirDecodedBodies(t *testing.T) {
	limiter, body := newLimiters()[classQuery], []byte(`{"filter":{"id":[`+strings.Repeat("1,", 130_000)+"1]}}")
	var err error
	admittedCount := -1
	for ; err == nil && admittedCount < 100; admittedCount++ {
		x := &exchange{class: classQuery, body: body}
		if x.ticket, err = limiter.Acquire(t.Context(), "acme", int64(len(body))); err == nil {
			err = x.reserveDecodedBody()
		}
	}
	require.True(t, apierror.HasCode(err, apierror.Overloaded), "error=%v", err)
	require.InDelta(t, 12, admittedCount, 4)
}
