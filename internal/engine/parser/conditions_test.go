package parser

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

type anyAttribute struct{}

func (anyAttribute) HasAttribute(name string) bool { return name != "error" }

func parseAtVersion(t *testing.T, text string, queryVersion uint32) *Query {
	scheme, err := analysis.ParseScheme([]byte(analysis.InitialSchemeJSON))
	require.NoError(t, err)
	return ParseRequest(scheme, &pb.SearchRequest{Query: text, QueryVersion: queryVersion}, Environment{Attributes: anyAttribute{}})
}

// listMatchingValues returns those values of the attribute v that pass the conditions of text and filterJSON.
func listMatchingValues(t *testing.T, text, filterJSON string, queryVersion uint32) (string, error) {
	filter, err := parseAtVersion(t, text, queryVersion).ParseFilter([]byte(filterJSON), time.Date(2022, 1, 2, 0, 0, 0, 0, time.UTC), nil)
	if err != nil {
		return "", err
	}
	var matches []string
	for _, value := range []string{`2020`, `2021`, `2022`, `"2020-12-31T23:59:59Z"`, `"2021"`, `"2021-01-01"`, `"2021-03-31T23:00:00-02:00"`, `"2099-01-01T00:00:00Z"`, `"unknown"`} {
		encoded, err := attribute.Encode([]byte(`{"v":` + value + `}`))
		require.NoError(t, err)
		if filter.MatchesEncoded(encoded) {
			matches = append(matches, value[:min(len(value), 11)])
		}
	}
	return strings.Join(matches, " "), nil
}

func TestYearOrMonthAsABoundIsItsWholePeriod(t *testing.T) {
	for text, expected := range map[string]string{
		"v>=2021":            `2021 2022 "2021" "2021-01-01 "2021-03-31 "2099-01-01`,
		"v>2021":             `2022 "2099-01-01`,
		"v<2021":             `2020 "2020-12-31`,
		"v:<=2021":           `2020 2021 "2020-12-31 "2021" "2021-01-01 "2021-03-31`,
		"-v<=2021":           `2022 "2099-01-01 "unknown"`,
		"v>=2021 v<2022":     `2021 "2021" "2021-01-01 "2021-03-31`,
		"v>=2021-04":         `"2021-03-31 "2099-01-01`,
		"v>2021-01":          `"2021-03-31 "2099-01-01`,
		"v<=2021-01":         `"2020-12-31 "2021" "2021-01-01`,
		"v<2021-01":          `"2020-12-31`,
		"v>=1000":            `2020 2021 2022`,
		"v>now-1d":           `"2099-01-01`,
		"v<2021-01-01T00:01": `"2020-12-31 "2021" "2021-01-01`,
		`v<"yesterday"`:      `"2021" "unknown"`,
	} {
		actual, err := listMatchingValues(t, text, "", 3)
		require.NoError(t, err, text)
		assert.Equal(t, expected, actual, text)
	}
}

func TestBoundThatIsNoNumberOrTimeIsRefused(t *testing.T) {
	for _, value := range []string{"yesterday", "4hours", "7d", "2021-02-30", "2021-13", "2021-3-1", "2021/03/01", "01.03.2021", "2021-03-01T25:00", "2021-03-01T", "1,000", "*", "(1 OR x)"} {
		_, err := listMatchingValues(t, "vpn v<"+value, "", 3)
		assert.ErrorContains(t, err, "expected a number, a date", value)
	}
	_, err := listMatchingValues(t, "error<max", "", 3)
	require.NoError(t, err)
}

func TestTextBoundOfAFilterMatchesNoTimestamp(t *testing.T) {
	for filter, expected := range map[string]string{
		`{"v": {"lt": "yesterday"}}`:                       `"2021" "unknown"`,
		`{"or": [{"v": {"gt": "01/02/2021", "lt": "3"}}]}`: `"2021"`,
		`{"v": {"gte": "2021", "lt": "2021-02"}}`:          `"2021" "2021-01-01`,
		`{"v": {"gte": "2021-04-01T01"}}`:                  `"2021-03-31 "2099-01-01`,
	} {
		actual, err := listMatchingValues(t, "vpn", filter, 3)
		require.NoError(t, err)
		assert.Equal(t, expected, actual, filter)
	}
}

func TestConditionsKeepTheLookupByID(t *testing.T) {
	for text, expected := range map[string]string{
		"48213 status:open": "48213", "status:open #48213*": "48213", `"ticket:9" -status:closed`: "ticket:9", "faq-vpn AND NOT status:closed": "faq-vpn",
		"(status:new OR status:open) 17 tags:(a b)": "17", `“#17” created>2021`: "17", "error:17 status:open": "error:17",
		"vpn priority:3": "", "status:open-1": "", "48213 vpn status:open": "", "NOT 48213 status:open": "", "-faq-vpn status:open": "", "title:17 status:open": "",
		"17 error:x status:open": "", `"17 18" status:open`: "", "status:open 17 AND": "",
	} {
		assert.Equal(t, expected, parseAtVersion(t, text, 3).DocumentID, text)
	}
}

func TestVersion2KeepsItsBoundsAndIDs(t *testing.T) {
	require.Empty(t, parseAtVersion(t, "48213 status:open", 2).DocumentID)
	for _, test := range [][3]string{{"v>=2021", "", "2021 2022"}, {"v>3a v<x", "", `"unknown"`}, {"v>2090", `{"v": {"lt": "x"}}`, ""}, {"vpn", `{"or": [{"v": {"gt": "209", "lt": "a"}}]}`, `"2099-01-01`}} {
		actual, err := listMatchingValues(t, test[0], test[1], 2)
		require.NoError(t, err)
		assert.Equal(t, test[2], actual, test)
	}
}
