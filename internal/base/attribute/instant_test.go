package attribute

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func encodeValue(t testing.TB, valueJSON string) []byte {
	encoded, err := Encode([]byte(`{"t":` + valueJSON + `}`))
	require.NoError(t, err)
	return encoded
}

func TestTimestampsCompareAndSortAsInstants(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateInstant := func() (time.Time, string) {
		unit := []time.Duration{1, 50 * time.Millisecond, 10 * time.Second, 30 * time.Minute, 12 * time.Hour}[random.IntN(5)]
		instant := time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(random.IntN(7)-3) * unit)
		return instant, `"` + instant.In(time.FixedZone("", 900*random.IntN(2)*(random.IntN(100)-48))).Format(time.RFC3339Nano) + `"`
	}
	for range 3000 {
		left, leftJSON := generateInstant()
		right, rightJSON := generateInstant()
		expectedOrder := left.Compare(right)
		for format, isExpected := range map[string]bool{
			`%s`: expectedOrder == 0, `[%s]`: expectedOrder == 0, `{"lt":%s}`: expectedOrder < 0, `{"not":{"lte":%s}}`: expectedOrder > 0,
		} {
			filter, err := ParseFilter(fmt.Appendf(nil, `{"t":`+format+`}`, rightJSON), time.Time{})
			require.NoError(t, err)
			require.Equal(t, isExpected, matchFilter(t, filter, encodeValue(t, leftJSON)), "%s %s %s", leftJSON, format, rightJSON)
		}
		for sign, order := range map[int]*SortOrder{1: {}, -1: {IsDescending: true}} {
			buildKey := func(valueJSON string) []byte {
				return bytes.Clone(order.BuildKey(findValue(encodeValue(t, valueJSON), "t")))
			}
			leftKey, rightKey := buildKey(leftJSON), buildKey(rightJSON)
			require.Equal(t, sign*expectedOrder, bytes.Compare(leftKey, rightKey), "%s %s", leftJSON, rightJSON)
			require.Equal(t, min(string(leftKey), string(rightKey)), string(buildKey("["+leftJSON+","+rightJSON+"]")))
		}
	}
}

func TestAllSpellingsOfAnInstantAreEqual(t *testing.T) {
	for _, spellings := range [][]string{
		{"2024-03-01", "2024-03-01T00:00:00Z", "2024-03-01T00:00:00", "2024-03-01T00:00", "2024-03-01 00:00:00.000", "2024-02-29 16:00:00 -0800"},
		{
			"2024-03-01T08:30:00Z", "2024-03-01T08:30Z", "2024-03-01 08:30", "2024-03-01 08:30:00 UTC", "2024-03-01 08:30:00+00:00",
			"2024-03-01 09:30:00+01", "2024-03-01T14:00:00.000+0530", "2024-03-01T09:30+01:00",
		},
	} {
		for _, bound := range spellings {
			filter, err := ParseFilter(fmt.Appendf(nil, `{"t":{"gte":%q,"lte":%[1]q,"all":[%[1]q]}}`, bound), time.Time{})
			require.NoError(t, err)
			for _, value := range spellings {
				require.True(t, matchFilter(t, filter, encodeValue(t, `"`+value+`"`)), "bound %s, value %s", bound, value)
			}
		}
	}
}

func TestTextThatStartsLikeATimestampIsNotNormalized(t *testing.T) {
	for _, text := range []string{
		"2024-03-01 09:00-12:00", "2024-03-01 09:00 AM", "2024-03-01 09:00:00 CET", "2024-03-01_09:00", "2024-03-01T09:00:", "2024-03-01T09:00:000",
		"2024-03-01T09:00:00.", "2024-03-01T09:00:00 ", "2024-03-01T09:00:00+", "2024-13-01T09:00:00+01",
	} {
		scalar := append([]byte{tagString}, text...)
		require.Equal(t, text, string(normalizeScalar(scalar, new(instantBuffer))[1:]))
	}
}

func TestDateConditions(t *testing.T) {
	now := time.Date(2024, 3, 31, 12, 0, 0, 0, time.UTC)
	for _, test := range []struct {
		condition, value string
		isExpected       bool
	}{
		{`{"lt":"now-7d"}`, "2099-01-01", false},
		{`{"lt":"now-7d"}`, "2024-03-24", true},
		{`{"gte":"now-7d"}`, "2024-03-24T13:00:00+01:00", true},
		{`{"gte":"now-1w"}`, "2024-03-24T13:59:59+02:00", false},
		{`{"gte":"now-7d"}`, "unknown", false},
		{`{"gte":"now-1M","lte":"now-1M"}`, "2024-02-29T12:00:00Z", true},
		{`{"gt":"now","lte":"now+90m"}`, "2024-03-31 13:30:00z", true},
		{`{"not":{"lt":"now+1y"}}`, "2025-03-31t12:00:00.000Z", true},
		{`{"gte":"2024-03-01"}`, "2024-03-01T00:30:00+01:00", false},
		{`{"gte":"2024-03-01T01:00:00+01:00"}`, "2024-03-01", true},
		{`{"gte":"2024-03","lt":"2024-04"}`, "2024-03-09T10:00:00", true},
		{`{"gt":"2016-12-31T23:59:59.9Z","lt":"2017-01-01"}`, "2016-12-31T15:59:60-08:00", true},
		{`{"gt":"9999-12-31T23:59:59Z"}`, "9999-12-31T23:59:59-05:00", true},
		{`{"gte":"nowak"}`, "nowicki", true},
		{`"now"`, "now", true},
	} {
		filter, err := ParseFilter([]byte(`{"t":`+test.condition+`}`), now)
		require.NoError(t, err)
		require.Equal(t, test.isExpected, matchFilter(t, filter, encodeValue(t, `"`+test.value+`"`)), test)
	}
	for filterJSON, expected := range map[string]string{
		`{"t":{"lt":"now-7days"}}`: "as in now-7d", `{"t":{"lt":"now - 7d"}}`: "as in now-7d", `{"t":{"lt":"NOW/DAY"}}`: "as in now-7d",
		`{"t":{"lt":" now-7d"}}`: "as in now-7d", `{"t":{"lt":"now−7d"}}`: "as in now-7d", `{"t":{"lt":"now 7d"}}`: "as in now-7d",
		`{"t":{"lt":"now-999999999w"}}`: "outside the years", `{"$or":[{"status":"open"},{"ticket":1}]}`: `write {"or": [`,
	} {
		_, err := ParseFilter([]byte(filterJSON), now)
		require.ErrorContains(t, err, expected)
	}
}

func TestBoundsFollowTheTimeZone(t *testing.T) {
	// It is 00:30 on Monday, April 1 in Berlin, where the day before had 23 hours, and 15:30 on Sunday in Los Angeles.
	request := &pb.SearchRequest{FilterTime: time.Date(2024, 3, 31, 22, 30, 0, 0, time.UTC).UnixMilli()}
	for _, test := range []struct{ timeZone, condition, first, last string }{
		{"", `{"gte":"now/d","lte":"now/d"}`, "2024-03-31T00:00:00Z", "2024-03-31T23:59:59Z"},
		{"Europe/Berlin", `{"gte":"now-1d/d","lt":"now/d"}`, "2024-03-31T00:00:00+01:00", "2024-03-31T23:59:59+02:00"},
		{"Europe/Berlin", `{"gt":"now-1w/w","lte":"now/w"}`, "2024-04-01T00:00:00+02:00", "2024-04-07T23:59:59+02:00"},
		{"Europe/Berlin", `{"gte":"now-1d","lte":"now"}`, "2024-03-31T00:30:00+01:00", "2024-04-01T00:30:00+02:00"},
		{"America/Los_Angeles", `{"gte":"now-1M/M","lt":"now/M"}`, "2024-02-01T00:00:00-08:00", "2024-02-29T23:59:59-08:00"},
		{"+05:45", `{"gte":"now/y","lte":"now-90m/h"}`, "2024-01-01T00:00:00+05:45", "2024-04-01T02:59:59+05:45"},
		{"America/Los_Angeles", `{"gte":"2024-03-10","lt":"2024-03-11"}`, "2024-03-10T00:00:00-08:00", "2024-03-10T23:59:59-07:00"},
		{"America/Los_Angeles", `{"gte":"2024-03-10 09:00","lte":"2024-03-11T09:00:00Z"}`, "2024-03-10T09:00:00-07:00", "2024-03-11T09:00:00Z"},
		{"America/Los_Angeles", `{"gt":"2024-01-32","lte":"2024-02-32"}`, "2024-02-01T00:00:00-08:00", "2024-02-29T23:59:59-08:00"},
		// That day began at 01:00.
		{"America/Sao_Paulo", `{"gte":"2018-11-04","lte":"2018-11-04T12:00:00.5"}`, "2018-11-04T01:00:00-02:00", "2018-11-04T12:00:00.5-02:00"},
	} {
		request.TimeZone = test.timeZone
		now, err := GetFilterTime(request)
		require.NoError(t, err)
		filter, err := ParseFilter([]byte(`{"t":`+test.condition+`}`), now)
		require.NoError(t, err)
		for text, step := range map[string]time.Duration{test.first: -time.Second, test.last: time.Second} {
			instant, err := time.Parse(time.RFC3339, text)
			require.NoError(t, err)
			require.True(t, matchFilter(t, filter, encodeValue(t, `"`+text+`"`)), "%s in %v", text, test)
			require.False(t, matchFilter(t, filter, encodeValue(t, `"`+instant.Add(step).Format(time.RFC3339Nano)+`"`)), "beyond %s in %v", text, test)
		}
	}
	_, err := GetFilterTime(&pb.SearchRequest{TimeZone: "Berlin"})
	require.ErrorContains(t, err, `time_zone is "Berlin"`)
}

func BenchmarkTimestampSortKey(b *testing.B) {
	for _, value := range []string{"pending", "2024-03-24T13:00:00Z", "2024-03-24T13:00:00.125+01:00"} {
		b.Run(value, func(b *testing.B) {
			encoded, order := findValue(encodeValue(b, `"`+value+`"`), "t"), SortOrder{}
			for b.Loop() {
				order.BuildKey(encoded)
			}
		})
	}
}
