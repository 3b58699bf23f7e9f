package attribute

import (
	"strings"
	"testing"
	"time"
)

func TestNotExistsAndAll(t *testing.T) {
	documents := []string{`{}`, `{"a":1,"z":1}`, `{"t":null}`, `{"t":[]}`, `{"t":"x"}`, `{"a":1,"t":["x","y"]}`, `{"t":[3,"y"],"z":1}`}
	for filterJSON, expected := range map[string]string{
		`{"or":[{"t":"x"},{"z":1}]}`:         "0100111",
		`{"a":1,"or": [ {"t":"x"},{"t":3}]}`: "0000010",
		`{"or":[{"t":"x"},{}]}`:              "1111111",
		`{"or":["x"]}`:                       "0000000",
		`{"and":[{"or":[{"a":1},{"t":3}]},{"or":[{"z":1},{"t":null}]}]}`: "0100001",
		`{"t":{"not":"x"}}`:                      "1111001",
		`{"t":{"not":["x","y"]}}`:                "1111000",
		`{"t":{"not":null}}`:                     "1101111",
		`{"t":{"not":{"gte":2}}}`:                "1111110",
		`{"t":{"not":{"all":["x","y"]}}}`:        "1111101",
		`{"t":{"exists":true}}`:                  "0000111",
		`{"t":{"exists":false}}`:                 "1111000",
		`{"t":{"all":["y","x","x"]}}`:            "0000010",
		`{"t":{"gte":2,"lt":null}}`:              "0000001",
		`{"t":{"all":null,"exists":true}}`:       "0000111",
		`{"t":{"all":[]}}`:                       "1111111",
		`{"t":{"all":["x"],"not":"y"}}`:          "0000100",
		`{"a":{"not":1},"m":{"not":1},"z":1}`:    "0000001",
		`{"t":{"exists":false},"z":{"not":1.0}}`: "1011000",
	} {
		filter, err := ParseFilter([]byte(filterJSON), time.Now())
		if err != nil {
			t.Fatal(err)
		}
		for i, document := range documents {
			if encoded, _ := Encode([]byte(document)); matchFilter(t, filter, encoded) != (expected[i] == '1') {
				t.Errorf("%s on %s: expected %c", filterJSON, document, expected[i])
			}
		}
	}
	for filterJSON, expected := range map[string]string{
		`{"t":{"not":{"not":1}}}`: "cannot be nested", `{"t":{"not":{}}}`: "filter.t.not is an empty object",
		`{"t":{"exists":1}}`: "true or false", `{"t":{"all":"x"}}`: "must be an array", `{"t":{"all":[[1]]}}`: "nested",
		`{"or":[{},1]}`: "or[1] is not an object", `{"or":[{"t":{}}]}`: "empty object", `{"or":[` + strings.Repeat("{},", 100) + `{}]}`: "more than 100",
		`{"t":{"below":null}}`: "unknown field", `{"t":{"exists":null}}`: "empty object",
	} {
		if _, err := ParseFilter([]byte(filterJSON), time.Now()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s has the error %v, expected %q", filterJSON, err, expected)
		}
	}
}

// A token's scope is checked against the names, and a cursor keeps the time of a relative filter.
func TestNestedFiltersCountForNamesAndRelativeTimes(t *testing.T) {
	filter, err := ParseFilter([]byte(`{"a":1,"or":[{"and":[{"secret":{"gte":"now-1d"}}]}]}`), time.Now())
	if names := strings.Join(filter.ListNames(), " "); err != nil || names != "a secret" || !filter.IsRelative() {
		t.Errorf("names are %q, IsRelative is %t, and the error is %v", names, filter.IsRelative(), err)
	}
}
