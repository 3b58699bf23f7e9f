// Package attribute encodes the attributes of a document and matches them against filters.
//
// The encoding is canonical, so equal JSON values have equal bytes, and scalars of one type compare
// bytewise in value order. docs/development/formats/attributes.md has the layout.
package attribute

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

const (
	// MaxEncodedBytes limits the encoded attributes of one document, which replicas keep in memory.
	MaxEncodedBytes = 64 << 10
	// MaxNameBytes limits an attribute name.
	MaxNameBytes = 256
)

// The first byte of an encoded value. Numbers have adjacent tags in value order.
const (
	tagNull byte = iota + 1
	tagFalse
	tagTrue
	tagNegative
	tagZero
	tagPositive
	tagString
	tagArray
)

var errMalformed = errors.New("stored attributes are malformed")

// Encode returns the encoding of a JSON object of scalars and arrays of scalars. Empty input, null
// and {} all encode as nil. Errors are *apierror.Error.
func Encode(json []byte) ([]byte, error) { return parseDocument(json, "attributes", Read) }

// parseDocument calls read on the only value in json. Empty input gives the zero Result.
func parseDocument[Result any](json []byte, field string, read func(*jsontext.Decoder) (Result, error)) (Result, error) {
	var zero Result
	if len(json) == 0 {
		return zero, nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(json))
	result, err := read(decoder)
	if err == nil {
		if _, err = decoder.ReadToken(); err == io.EOF {
			return result, nil
		}
		err = errors.New("data follows the JSON value")
	}
	if _, ok := errors.AsType[*apierror.Error](err); !ok {
		err = apierror.New(apierror.InvalidRequest, "%s: %v", field, err)
	}
	return zero, err
}

// Read is Encode for the next value of decoder. It stops at the size limit, so its memory is
// bounded. Syntax errors are those of decoder.
func Read(decoder *jsontext.Decoder) ([]byte, error) {
	type member struct {
		name    string
		encoded []byte
	}
	var members []member
	totalBytes := 0
	err := readMembers(decoder, "attributes", func(name string) error {
		var value []byte
		var err error
		if decoder.PeekKind() == '[' {
			value = []byte{tagArray}
			err = readElements(decoder, "attributes", name, func(element []byte) bool {
				value = appendField(value, element)
				return len(value) <= MaxEncodedBytes
			})
		} else {
			value, err = readScalar(decoder, "attributes", name)
		}
		if err != nil {
			return err
		}
		encoded := appendField(appendField(make([]byte, 0, len(name)+len(value)+4), []byte(name)), value)
		if totalBytes += len(encoded); totalBytes > MaxEncodedBytes {
			return apierror.New(apierror.TooLarge, "attributes exceed the limit of %d encoded bytes", MaxEncodedBytes)
		}
		members = append(members, member{name, encoded})
		return nil
	})
	if err != nil || len(members) == 0 {
		return nil, err
	}
	slices.SortFunc(members, func(a, b member) int { return strings.Compare(a.name, b.name) })
	encoded := make([]byte, 0, totalBytes)
	for _, member := range members {
		encoded = append(encoded, member.encoded...)
	}
	return encoded, nil
}

// readMembers reads an object or null. readValue must consume the value of the named member.
func readMembers(decoder *jsontext.Decoder, field string, readValue func(name string) error) error {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	}
	if token.Kind() != '{' {
		return apierror.New(apierror.InvalidRequest, "%s must be an object", field)
	}
	for {
		if token, err = decoder.ReadToken(); err != nil || token.Kind() == '}' {
			return err
		}
		name := token.String()
		if name == "" {
			return apierror.New(apierror.InvalidRequest, "%s has an empty name, expected 1 to %d bytes", field, MaxNameBytes)
		}
		if len(name) > MaxNameBytes {
			return apierror.New(apierror.TooLarge, "%s has a name of %d bytes, the limit is %d", field, len(name), MaxNameBytes)
		}
		if err := readValue(name); err != nil {
			return err
		}
	}
}

// readElements reads an array of scalars. It stops, inside the array, when accept returns false.
func readElements(decoder *jsontext.Decoder, field, name string, accept func(element []byte) bool) error {
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	for decoder.PeekKind() != ']' {
		element, err := readScalar(decoder, field, name)
		if err != nil || !accept(element) {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

func readScalar(decoder *jsontext.Decoder, field, name string) ([]byte, error) {
	if kind := decoder.PeekKind(); kind == '{' || kind == '[' {
		return nil, apierror.New(apierror.InvalidRequest, "%s.%s has a nested object or array, expected a scalar", field, name)
	}
	value, err := decoder.ReadValue()
	if err != nil {
		return nil, err
	}
	switch value.Kind() {
	case 'n':
		return []byte{tagNull}, nil
	case 'f':
		return []byte{tagFalse}, nil
	case 't':
		return []byte{tagTrue}, nil
	case '"':
		return jsontext.AppendUnquote(append(make([]byte, 0, len(value)), tagString), value)
	}
	encoded, err := encodeNumber(value)
	if err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "%s.%s: %v", field, name, err)
	}
	return encoded, nil
}

// appendField appends content after its length.
func appendField(encoded, content []byte) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(content))), content...)
}

// cutField is the inverse of appendField. No valid field is empty; malformed input gives nil, nil.
func cutField(encoded []byte) (content, rest []byte) {
	length, start := binary.Uvarint(encoded)
	if start <= 0 || length == 0 || length > uint64(len(encoded)-start) {
		return nil, nil
	}
	return encoded[start : start+int(length)], encoded[start+int(length):]
}

// AppendJSON appends the JSON object that encoded stands for, with its names in bytewise order.
func AppendJSON(json, encoded []byte) ([]byte, error) {
	json = append(json, '{')
	for len(encoded) > 0 {
		var name, value []byte
		var err error
		name, encoded = cutField(encoded)
		value, encoded = cutField(encoded)
		if json, err = jsontext.AppendQuote(json, name); err != nil {
			return nil, errMalformed
		}
		json = append(json, ':')
		if len(value) > 0 && value[0] == tagArray {
			json, err = appendArrayJSON(json, value[1:])
		} else {
			json, err = appendScalarJSON(json, value)
		}
		if err != nil {
			return nil, errMalformed
		}
		if len(encoded) > 0 {
			json = append(json, ',')
		}
	}
	return append(json, '}'), nil
}

func appendArrayJSON(json, elements []byte) ([]byte, error) {
	json = append(json, '[')
	for len(elements) > 0 {
		var element []byte
		var err error
		element, elements = cutField(elements)
		if json, err = appendScalarJSON(json, element); err != nil {
			return nil, err
		}
		if len(elements) > 0 {
			json = append(json, ',')
		}
	}
	return append(json, ']'), nil
}

func appendScalarJSON(json, value []byte) ([]byte, error) {
	if len(value) == 0 {
		return nil, errMalformed
	}
	switch value[0] {
	case tagNull:
		return append(json, "null"...), nil
	case tagFalse:
		return append(json, "false"...), nil
	case tagTrue:
		return append(json, "true"...), nil
	case tagZero:
		return append(json, '0'), nil
	case tagNegative, tagPositive:
		return appendNumberJSON(json, value)
	case tagString:
		return jsontext.AppendQuote(json, value[1:])
	}
	return nil, errMalformed
}
