package client

import (
	"encoding/json"
	"net/http"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// encodeOptions give the output of encoding/json, except that invalid UTF-8 is an error. Replacing it with U+FFFD
// would make different identifiers equal. A slice of a named uint8 type is an array, not a base64 string.
var encodeOptions = jsonv2.JoinOptions(
	jsonv1.DefaultOptionsV1(),
	jsonv1.ReportErrorsWithLegacySemantics(false),
	jsonv1.FormatBytesWithLegacySemantics(false),
	jsontext.AllowInvalidUTF8(false),
	jsontext.EscapeForHTML(false),
	jsonv2.WithMarshalers(jsonv2.JoinMarshalers(
		jsonv2.MarshalFunc(func(number json.Number) ([]byte, error) { return json.Marshal(number) }),
		// In a filter, a nil slice means none of the values, but null would match a null attribute.
		jsonv2.MarshalToFunc(func(encoder *jsontext.Encoder, filter map[string]any) error {
			type conditions map[string]any
			return jsonv2.MarshalEncode(encoder, conditions(filter), jsonv2.FormatNilSliceAsNull(false))
		}),
		// Raw JSON is sent unaltered, and the router decides which fields may hold half of a surrogate pair.
		jsonv2.MarshalToFunc(func(encoder *jsontext.Encoder, raw json.RawMessage) error {
			return jsonv2.MarshalEncode(encoder, jsontext.Value(raw), jsontext.AllowInvalidUTF8(true))
		}),
	)),
)

// encodeLine returns value as one line of JSON. Its error has CodeInvalidRequest, as a router's would.
func encodeLine(value any) ([]byte, error) {
	line, err := jsonv2.Marshal(value, encodeOptions)
	if err != nil {
		return nil, &Error{Status: http.StatusBadRequest, Code: CodeInvalidRequest, Detail: "encode request: " + err.Error()}
	}
	return append(line, '\n'), nil
}
