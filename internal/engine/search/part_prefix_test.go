package search

import "testing"

func TestStemOfAPairNeedsItsLastPart(t *testing.T) {
	for _, test := range []struct{ query, matchingBody, otherBody string }{
		{"file_se*", "fileServer", "the files are gone"}, {"user-ser*", "userService", "all users"},
		{"get_file_se*", "getFileSet", "getFiles"}, {"retry_policies*", "retryPolicy", "retry"},
	} {
		checkMatch(t, getPreset(t, "technical"), test.query, test.matchingBody, true)
		checkMatch(t, getPreset(t, "technical"), test.query, test.otherBody, false)
	}
}

func TestPrefixMayEndWithAPartSeparator(t *testing.T) {
	for tokenizer, bodiesByQuery := range map[string]map[string]string{
		"unicode":    {"RETRY_*": "MAX_RETRY_COUNT", "user_*": "getUserId", "_user_*": "get_user_id"},
		"whitespace": {"lang.*": "java.lang.NullPointerException", "chrono::*": "std::chrono::seconds"},
	} {
		scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"`+tokenizer+`","filters":["identifier_parts","lowercase"]}}`)
		for query, body := range bodiesByQuery {
			checkMatch(t, scheme, query, body, true)
			checkMatch(t, scheme, query, "retrying username language chronology", false)
		}
	}
}

func TestPrefixMatchesAPairThatHasOnlyAStem(t *testing.T) {
	scheme := mustParseScheme(t, `{"analyzer":{"tokenizer":"unicode","filters":["identifier_parts","lowercase","stop_english","stem_english"]}}`)
	for query, body := range map[string]string{
		"Items.orde*": "orderItems.order_item", "companies_by*": "get_companies_by_company", "UserInThe*": "isUserInTheGroup", "TheUserInThe*": "isTheUserInTheGroup",
	} {
		checkMatch(t, scheme, query, body, true)
		checkMatch(t, scheme, query, "get_companies isTheUserInGroup", false)
	}
}
