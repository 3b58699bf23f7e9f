package attribute

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

func mustEncode(t testing.TB, json string) []byte {
	t.Helper()
	encoded, err := Encode([]byte(json))
	if err != nil {
		t.Fatalf("Encode(%s): %v", json, err)
	}
	return encoded
}

func TestEqualValuesHaveOneEncoding(t *testing.T) {
	// The first spelling of each value is the one that AppendJSON produces.
	for _, spellings := range [][]string{
		{`{}`, ``, `null`, ` { } `},
		{`{"a":1,"b":"é"}`, `{"b":"\u00e9","\u0061":1.0}`, `{"a":10e-1,"b":"é"}`, `{"a":0.01E+2,"b":"é"}`},
		{`{"a":0}`, `{"a":-0}`, `{"a":0.0e99999999999999}`},
		{`{"a":[true,false,null,"",-1.5],"b":[]}`},
		{`{"a":9007199254740993}`, `{"a":9007199254740993.0}`},
		{`{"a":-18446744073709551616}`},
		{`{"a":123456789012345678901234567890}`},
		{`{"a":0.000001,"b":1e-7,"c":1.7976931348623157e308,"d":5e-324,"e":1200}`},
	} {
		expected := mustEncode(t, spellings[0])
		for _, spelling := range spellings {
			if actual := mustEncode(t, spelling); !bytes.Equal(actual, expected) {
				t.Errorf("%s encodes as %x, %s as %x", spelling, actual, spellings[0], expected)
			}
		}
		if actual, err := AppendJSON(nil, expected); err != nil || string(actual) != spellings[0] {
			t.Errorf("AppendJSON = %s, %v, expected %s", actual, err, spellings[0])
		}
	}
}

func TestEncodingIsStable(t *testing.T) {
	const expected = "0161" + "020778" + "0162" + "0b08" + "04060145" + "20" + "04" + "04febbcf"
	if actual := fmt.Sprintf("%x", mustEncode(t, `{"b":[10,-2],"a":"x"}`)); actual != expected {
		t.Errorf("encoding = %s, expected %s", actual, expected)
	}
}

func TestInvalidInputIsRejected(t *testing.T) {
	encode := func(json []byte) error { _, err := Encode(json); return err }
	parseFilter := func(json []byte) error { _, err := ParseFilter(json, time.Now()); return err }
	for _, test := range []struct {
		parse func([]byte) error
		json  string
		code  apierror.Code
	}{
		{encode, `[]`, apierror.InvalidRequest},
		{encode, `{"a":{"b":1}}`, apierror.InvalidRequest},
		{encode, `{"a":[[1]]}`, apierror.InvalidRequest},
		{encode, `{"a":[1,`, apierror.InvalidRequest},
		{encode, `{"a":1,"a":1}`, apierror.InvalidRequest},
		{encode, `{"":1}`, apierror.InvalidRequest},
		{encode, `{"a":1e309}`, apierror.InvalidRequest},
		{encode, `{"a":1e99999999999999999999}`, apierror.InvalidRequest},
		{encode, "{\"a\":\"\xff\"}", apierror.InvalidRequest},
		{encode, `{} {}`, apierror.InvalidRequest},
		{encode, `{"` + strings.Repeat("n", MaxNameBytes+1) + `":1}`, apierror.TooLarge},
		{encode, `{"a":[` + strings.Repeat("1,", MaxEncodedBytes) + `1]}`, apierror.TooLarge},
		{parseFilter, `{"a":{}}`, apierror.InvalidRequest},
		{parseFilter, `{"a":{"eq":1}}`, apierror.InvalidRequest},
		{parseFilter, `{"a":{"gt":true}}`, apierror.InvalidRequest},
		{parseFilter, `{"a":{"gt":1,"lt":"z"}}`, apierror.InvalidRequest},
		{parseFilter, `{"a":[{"gt":1}]}`, apierror.InvalidRequest},
		{parseFilter, `{"a":"` + strings.Repeat("v", MaxFilterBytes) + `"}`, apierror.TooLarge},
	} {
		if err := test.parse([]byte(test.json)); !apierror.HasCode(err, test.code) {
			t.Errorf("%.60s: error = %v, expected %s", test.json, err, test.code)
		}
	}
}

func TestNumbersCompareAsRationals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawLiteral := func() string {
		integer := []uint64{0, 1, 10, 1 << 53, 1<<63 - 2}[random.IntN(5)] + random.Uint64N(3)
		return fmt.Sprint([]string{"", "-"}[random.IntN(2)], integer,
			[]string{"", "", ".0", ".5", ".05", ".500001"}[random.IntN(6)], []string{"", "", "e1", "E-1", "e+30"}[random.IntN(5)])
	}
	for range 20000 {
		a, b := drawLiteral(), drawLiteral()
		exactA, _ := new(big.Rat).SetString(a)
		exactB, _ := new(big.Rat).SetString(b)
		encodedA, _ := encodeNumber([]byte(a))
		encodedB, _ := encodeNumber([]byte(b))
		if actual, expected := bytes.Compare(encodedA, encodedB), exactA.Cmp(exactB); actual != expected {
			t.Fatalf("order of %s and %s = %d, expected %d", a, b, actual, expected)
		}
		printed, _ := appendScalarJSON(nil, encodedA)
		if parsed, ok := new(big.Rat).SetString(string(printed)); !ok || parsed.Cmp(exactA) != 0 {
			t.Fatalf("%s is printed as %s", a, printed)
		}
	}
}

const ticketJSON = `{"status":"open","tags":["vpn","mac"],"updated":9007199254740993,"sizes":[1,10],"urgent":true,"owner":null}`

func TestFilterMatches(t *testing.T) {
	encoded := mustEncode(t, ticketJSON)
	for json, expected := range map[string]bool{
		`{}`:                                     true,
		`{"status":"open","urgent":true}`:        true,
		`{"status":"open","urgent":1}`:           false,
		`{"status":["pending","open"]}`:          true,
		`{"status":[]}`:                          false,
		`{"tags":"mac"}`:                         true,
		`{"tags":["linux","vpn"]}`:               true,
		`{"owner":null}`:                         true,
		`{"absent":null}`:                        false,
		`{"zone":{"gte":0}}`:                     false,
		`{"updated":9007199254740992}`:           false,
		`{"updated":{"gt":9007199254740992.0}}`:  true,
		`{"updated":{"lt":9007199254740993}}`:    false,
		`{"updated":{"lte":9007199254740993}}`:   true,
		`{"sizes":{"gt":1,"lt":10}}`:             false,
		`{"sizes":{"gte":1.5,"lte":1e1}}`:        true,
		`{"status":{"gte":"open","lt":"opens"}}`: true,
		`{"status":{"gt":0}}`:                    false,
		`{"urgent":{"lt":5}}`:                    false,
	} {
		filter, err := ParseFilter([]byte(json), time.Now())
		if err != nil || matchFilter(t, filter, encoded) != expected {
			t.Errorf("filter %s: error %v, expected a match: %t", json, err, expected)
		}
	}
}

func FuzzEncode(f *testing.F) {
	f.Add([]byte(ticketJSON))
	f.Add(mustEncode(f, ticketJSON))
	f.Add([]byte(`{"a":-1.5e-9,"b":{"gt":1}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Arbitrary bytes as stored attributes must not cause a panic.
		_, _ = AppendJSON(nil, data)
		filter, _ := ParseFilter(data, time.Now())
		matchFilter(t, filter, data)
		encoded, err := Encode(data)
		if err != nil {
			return
		}
		json, err := AppendJSON(nil, encoded)
		if err != nil || !bytes.Equal(mustEncode(t, string(json)), encoded) {
			t.Fatalf("%s does not survive a round trip: %s, %v", data, json, err)
		}
	})
}

func BenchmarkFilterMatches(b *testing.B) {
	encoded := mustEncode(b, ticketJSON)
	filter, _ := ParseFilter([]byte(`{"status":["open","pending"],"updated":{"gte":1767225600}}`), time.Now())
	dictionary := new(Dictionary)
	packed := dictionary.AppendPacked(nil, encoded)
	packedFilter := dictionary.NewPackedFilter(filter)
	b.ReportAllocs()
	for b.Loop() {
		packedFilter.Matches(packed)
	}
}
