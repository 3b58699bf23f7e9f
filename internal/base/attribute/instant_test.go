package attribute

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
