package router

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// textFields may hold half of an escaped surrogate pair, which a source system leaves when it truncates UTF-16 text.
// Identifiers and principals may not: two different ones would become equal.
var textFields = []string{"title", "body", "sections", "attributes", "filter", "query", "text"}

// replaceLoneSurrogates returns the JSON object data with U+FFFD for each lone surrogate in its textFields, or nil
// unless that makes it valid. The same holds for the bulk line in its member "write".
func replaceLoneSurrogates(data []byte) jsontext.Value { return replaceInTextFields(data, true) }

// hasPrincipals reports whether the value of "sections" may be that of an ACL.
func hasPrincipals(sections jsontext.Value) bool {
	return json.Unmarshal(sections, new(map[string]string), jsontext.AllowInvalidUTF8(true)) != nil
}

func replaceInTextFields(data []byte, mayHaveLine bool) (repaired jsontext.Value) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowInvalidUTF8(true))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' || !utf8.Valid(data) {
		return nil
	}
	copiedOffset := 0
	for decoder.PeekKind() == '"' {
		name, err := decoder.ReadToken()
		if err != nil {
			return nil
		}
		isText, isLine, isSections := slices.Contains(textFields, name.String()), mayHaveLine && name.String() == "write", name.String() == "sections"
		value, err := decoder.ReadValue()
		if err != nil {
			return nil
		} else if !isText && !isLine || isSections && hasPrincipals(value) {
			continue
		}
		endOffset := int(decoder.InputOffset())
		repaired = append(repaired, data[copiedOffset:endOffset-len(value)]...)
		if isLine {
			repaired = append(repaired, replaceInTextFields(value, false)...)
		} else if repaired, err = jsontext.AppendFormat(repaired, value, jsontext.AllowInvalidUTF8(true)); err != nil {
			return nil
		}
		copiedOffset = endOffset
	}
	if repaired = append(repaired, data[copiedOffset:]...); !repaired.IsValid() {
		return nil
	}
	return repaired
}
