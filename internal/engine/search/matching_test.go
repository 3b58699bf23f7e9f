package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

func getPreset(t testing.TB, name string) *analysis.Scheme {
	for _, preset := range analysis.Presets {
		if preset.Name == name {
			return mustParseScheme(t, preset.SchemeJSON)
		}
	}
	t.Fatalf("no preset is named %q", name)
	return nil
}

// checkMatch checks ranking, counting, highlighting and the exclusion of a word or phrase in one body.
func checkMatch(t *testing.T, scheme *analysis.Scheme, text, body string, isExpected bool) {
	t.Helper()
	view := buildIndex(scheme, reference.Document{ID: "d", Title: "ticket", Body: body}).GetView()
	for text, isExpected := range map[string]bool{text: isExpected, "ticket -" + text: !isExpected} {
		query := parseTestQuery(scheme, text, false)
		lookup := view.NewLookup(query.Plan)
		statistics, err := lookup.CollectStatistics()
		require.NoError(t, err)
		hits, count, err := findHitsAndCount(t, lookup, Options{Statistics: statistics, Limit: 1})
		require.NoError(t, err)
		if len(hits) != count || (count == 1) != isExpected {
			t.Errorf("%v: query=%+q, body=%+q: %d hits, count=%d, expected a match: %t", scheme.Analyzer, text, body, len(hits), count, isExpected)
		} else if isExpected {
			checkSnippet(t, query, hits[0], body)
		}
	}
}

func TestSpellingsOfAnIdentifierFindEachOther(t *testing.T) {
	schemes := []*analysis.Scheme{getPreset(t, "technical")}
	for _, tokenizer := range []string{"simple", "unicode", "whitespace"} {
		schemes = append(schemes, mustParseScheme(t, fmt.Sprintf(`{"analyzer":{"tokenizer":%q,"filters":["identifier_parts","lowercase"]}}`, tokenizer)))
	}
	for _, spellings := range [][]string{
		{"userId", "user_id", "USER_ID", "user id"},
		{"getUserId", "get_user_id", "getUser_id", "get-userId", "get user id"},
		{"base64Encode", "base64_encode", "base_64_encode", "base64 encode"},
		{"getS3Bucket", "get_s3_bucket", "get s3 bucket"},
		{"user.getUserId()", "user.get_user_id"},
		{"client.getS3BucketAcl2Name", "client.get_s3_bucket_acl2_name", "client get s3 bucket acl2 name"},
		{"tlsV1_2", "tls_v1_2"},
	} {
		for _, scheme := range schemes {
			for _, query := range spellings {
				for _, text := range spellings {
					checkMatch(t, scheme, `"`+query+`"`, "the call of "+text+" fails", true)
					if !strings.Contains(query, " ") {
						checkMatch(t, scheme, query+"*", "the call of "+text+" fails", true)
					}
				}
			}
		}
	}
}

func TestSpellingsMayHaveRemovedParts(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"words","filters":["identifier_parts","lowercase","stop_english"]}}`)
	for _, query := range []string{"isFoundByName", "is_found_by_name", "isFoundByNa*"} {
		for _, body := range []string{"isFoundByName", "is_found_by_name"} {
			checkMatch(t, scheme, query, body, true)
		}
		checkMatch(t, scheme, query, "found name", false)
	}
}

func TestSequenceSkipsNoPartOfAnIdentifier(t *testing.T) {
	for _, test := range []struct {
		query, body string
		isMatch     bool
	}{
		{`"v1 v2"`, "compare v4 v1 v3 v2", false}, {`"v1 v2"`, "compare v4 v1 v2", true}, {"v1", "v4 x1", false},
		{`"get user"`, "getName user", false}, {`"get user"`, "get myUsers", false}, {`"get user"`, "forceGet userName", true},
		{"getUser", "getName myUser", false}, {"get_us*", "getName user", false}, {"get_us*", "getName user, forceGet user", true},
		{"get_us*", "get myUser", false}, {"getUs*", "get myUser, get userName", true}, {"get_users*", "get userName", true},
		{`"user list"`, "usersToUser list", true}, {`"getuser list"`, "getUser list", true},
	} {
		checkMatch(t, getPreset(t, "technical"), test.query, test.body, test.isMatch)
	}
}

func TestSequenceDoesNotContinueFromAnotherOccurrenceOfAPart(t *testing.T) {
	for query, body := range map[string]string{
		"set.http.set": "httpSetHttp", "getUserId": "getUserNameByUserId", `"get user id"`: "get_users_by_user_id", "goGoGo": "goGo", "get_user_id_now*": "getUserByUserId now",
	} {
		checkMatch(t, getPreset(t, "technical"), query, body, false)
	}
}

func TestEveryRunOfRepeatedPartsIsFound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		var parts []string
		var body string
		for range 7 {
			part := []string{"User", "Users", "Set", "By", "Running"}[random.IntN(5)]
			parts, body = append(parts, part), body+part+[]string{"", "", "_", " "}[random.IntN(4)]
		}
		checkMatch(t, getPreset(t, "technical"), `"`+strings.Join(parts[random.IntN(3):5+random.IntN(3)], " ")+`"`, body, true)
	}
}

func TestPrefixDoesNotMatchItsFirstPartAlone(t *testing.T) {
	for _, test := range []struct{ query, matchingBody, otherBody string }{
		{"user_s*", "userStatus", "the user left"}, {"Model-S*", "Model-S5", "the model is wrong"}, {"policy_s*", "policySet", "policy"},
		{"settings_e*", "settingsEditor", "settings"}, {"get_user_s*", "getUserStatus", "getUser"}, {"user_names*", "userName", "user"},
	} {
		checkMatch(t, getPreset(t, "technical"), test.query, test.matchingBody, true)
		checkMatch(t, getPreset(t, "technical"), test.query, test.otherBody, false)
	}
}

func TestPresetsFindWhatSimpleFinds(t *testing.T) {
	for _, preset := range analysis.Presets {
		for query, body := range map[string]string{
			"I+*": "I+D", "C#*": "C#Developer", "x-\u0301*": "x-\u0301y", "\u0640*": "\u0640\u0628\u0627",
			"\u1112\u1161*": "\u1112\u1161\u11ab\u1100\u1173\u11af", "\u1112\u1161\u11ab\u1100*": "\u1112\u1161\u11ab\u1100\u1173\u11af",
			"мои*": "мои\u0306ка", "か*": "か\u3099め", "ខ្ញុំ\u200bទៅ": "ខ្ញុំ ទៅ", "\u26a0\ufe0f": "\u26a0\ufe0f overheating", "#\ufe0f\u20e3": "press #\ufe0f\u20e3",
		} {
			checkMatch(t, getPreset(t, preset.Name), query, body, true)
		}
	}
	for query, body := range map[string]string{"C#*": "cat", "C++*": "C", "мои": "мои\u0306", "\u26a0\ufe0f": "\u2764\ufe0f"} {
		checkMatch(t, getPreset(t, "multilingual"), query, body, false)
	}
}

func TestPunctuationMayFollowAPossessive(t *testing.T) {
	for _, query := range []string{"printer's?", "(printer’s),", "PRINTER'S…", "printerʼs"} {
		checkMatch(t, getPreset(t, "english"), query, "The printer is offline.", true)
	}
}

func TestLoneHyphenIsNoExclusion(t *testing.T) {
	scheme := getPreset(t, "simple")
	view := buildIndex(scheme, reference.Document{ID: "d", Body: "backup restore"}).GetView()
	for _, query := range []string{"backup - OR restore", "backup OR -\u00a0restore"} {
		require.Len(t, searchView(t, view, parser.ParseQuery(scheme, query, false), Options{Limit: 1}), 1, query)
	}
}

func TestMinWordCountOfOneIsTheDefaultAndStopWordsCount(t *testing.T) {
	scheme := getPreset(t, "english")
	view := buildIndex(scheme, reference.Document{ID: "reset", Body: "Reset the VPN token."},
		reference.Document{ID: "expired", Body: "The VPN token expired."}, reference.Document{ID: "laptop", Body: "Ask IT for a laptop."}).GetView()
	for _, test := range []struct {
		query                          string
		minWordCount, expectedHitCount int
	}{{`"vpn token" reset`, 1, 2}, {`"vpn token" reset`, 2, 1}, {"IT reset", 1, 2}, {"IT reset", 2, 0}, {"IT laptop", 2, 1}} {
		query := parser.ParseQuery(scheme, test.query, true)
		query.RequireWords(test.minWordCount)
		require.Len(t, searchView(t, view, query, Options{Limit: 3}), test.expectedHitCount, test)
	}
}

func TestPhraseWordIsHighlightedOnlyInThePhrase(t *testing.T) {
	longPhrase := "vpn" + strings.Repeat(" gateway", 100)
	for _, schemeJSON := range []string{analysis.InitialSchemeJSON, `{"analyzer":{"tokenizer":"words","strip_html":true}}`} {
		scheme := mustParseScheme(t, schemeJSON)
		for _, length := range []int{72, 500, 50_000} {
			divider := " " + strings.Repeat("=", length) + " "
			for _, word := range []string{"vpn", "token", "other"} {
				checkMatch(t, scheme, `"vpn token"`, "the vpn token of the vpn"+divider+word+" ends", true)
				checkMatch(t, scheme, `"vpn token"`, "see "+word+divider+"token of the vpn token", true)
			}
		}
		checkMatch(t, scheme, `"`+longPhrase+`"`, "the "+longPhrase+" ends", true)
		body := "vpn token " + longPhrase + " ends"
		query := parseTestQuery(scheme, `"vpn token" OR "`+longPhrase+` fails"`, false)
		checkSnippet(t, query, searchView(t, buildIndex(scheme, reference.Document{Body: body}).GetView(), query.Query, Options{Limit: 1})[0], body)
	}
}

func TestPresetsFindThePrefixesWithCombiningMarksThatSimpleFinds(t *testing.T) {
	letters := []rune("aeIu1-._'+éиب\u0640कか東ก\u1112\u1161\u11ab\u200d\u0301\u0306\u0308\u0345\u034f\u05b4\u064e\u093c\u093f\u0e48\u20dd\u3099")
	simple, random := getPreset(t, "simple"), rand.New(rand.NewPCG(1, 1))
	isFound := func(scheme *analysis.Scheme, text, body string) bool {
		view := buildIndex(scheme, reference.Document{ID: "d", Body: body}).GetView()
		return len(searchView(t, view, parser.ParseRequest(scheme, newRequest(text, false, false), parser.Environment{}), Options{Limit: 1})) > 0
	}
	for _, preset := range analysis.Presets[1:] {
		scheme, foundCount := getPreset(t, preset.Name), 0
		for range 300 {
			body := make([]rune, 1+random.IntN(5))
			for i := range body {
				body[i] = selectOne(random, letters...)
			}
			if text := string(body[:1+random.IntN(len(body))]) + "*"; isFound(simple, text, string(body)) {
				foundCount++
				require.True(t, isFound(scheme, text, string(body)), "%s: %+q does not find %+q", preset.Name, text, string(body))
			}
		}
		require.Greater(t, foundCount, 200)
	}
}
