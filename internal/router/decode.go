package router

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/jsonitems"
)

const (
	maxPageLimit   = 1000
	jsonWhitespace = " \t\r\n"
)

var decodeOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(permissionUnmarshalers))

// decodeJSON rejects unknown and repeated fields, names in another case, invalid UTF-8 and trailing
// data. The error is an *apierror.Error that names the field.
func decodeJSON(data []byte, target any) error {
	prefix, isTruncated := jsonitems.Truncate(data)
	if !isTruncated {
		return decodeUnlimitedJSON(data, target)
	}
	// The prefix may already exceed the limit of a field, whose error is more specific.
	if typed, ok := errors.AsType[*apierror.Error](json.Unmarshal(prefix, target, decodeOptions)); ok {
		return typed
	}
	return apierror.New(apierror.InvalidRequest, "the request exceeds the limit of %d members and elements", jsonitems.MaxCount)
}

// decodeUnlimitedJSON is decodeJSON for any number of members and elements.
func decodeUnlimitedJSON(data []byte, target any) error {
	err := json.Unmarshal(data, target, decodeOptions)
	if err == nil {
		return nil
	}
	if typed, ok := errors.AsType[*apierror.Error](err); ok {
		return typed
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if repaired := replaceLoneSurrogates(data); repaired != nil && !bytes.Equal(repaired, data) {
			reflect.ValueOf(target).Elem().SetZero()
			return decodeUnlimitedJSON(repaired, target)
		}
		return newInvalidError("%s: invalid JSON at byte %d: %.200s", formatField(syntax.JSONPointer), syntax.ByteOffset, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return newInvalidError("invalid JSON: %.200s", err)
	case errors.Is(err, json.ErrUnknownName):
		return newUnknownFieldError(formatField(semantic.JSONPointer))
	default:
		return newInvalidError("%s must be %s", formatField(semantic.JSONPointer), describeType(semantic.GoType))
	}
}

// decodeOptionalJSON is decodeJSON for a body that may be empty.
func decodeOptionalJSON(data []byte, target any) error {
	if isBlank(data) {
		return nil
	}
	return decodeJSON(data, target)
}

func newUnknownFieldError(field string) error { return newInvalidError("unknown field %q", field) }

func formatField(pointer jsontext.Pointer) string {
	if pointer == "" {
		return "the request"
	}
	return fmt.Sprintf("%.300s", strings.Join(slices.Collect(pointer.Tokens()), "."))
}

func describeType(goType reflect.Type) string {
	switch {
	case goType == nil:
		return "valid JSON"
	case goType == reflect.TypeFor[version]() || goType == reflect.TypeFor[versionOrZero]():
		return versionDescription
	case goType == reflect.TypeFor[principalList]():
		return "an array of strings"
	case goType.Kind() == reflect.String:
		return "a string"
	case goType.Kind() == reflect.Bool:
		return "true or false"
	case goType.Kind() == reflect.Slice:
		return "an array"
	case goType.Kind() == reflect.Struct || goType.Kind() == reflect.Map:
		return "a JSON object"
	case goType.Kind() == reflect.Uint64:
		return "a non-negative integer"
	default:
		return "an integer"
	}
}

// version is the version of a register. It is 0 only if the field is absent.
type version int64

var versionDescription = "an integer from 1 to " + strconv.FormatInt(math.MaxInt64, 10)

func parseVersion(text string) (version, bool) {
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, false
	}
	return version(value), value > 0
}

var errWrongType = errors.New("wrong JSON type")

// UnmarshalJSONFrom accepts a JSON integer or a decimal string. null counts as absent.
func (v *version) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	}
	return v.setToken(token)
}

func (v *version) setToken(token jsontext.Token) error {
	var ok bool
	if *v, ok = parseVersion(token.String()); !ok {
		return errWrongType
	}
	return nil
}

// versionOrZero is a version for which 0 and null stand for none.
type versionOrZero version

// UnmarshalJSONFrom accepts a JSON integer or a decimal string.
func (v *versionOrZero) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() == 'n' || token.String() == "0" {
		return err
	}
	return (*version)(v).setToken(token)
}

func requireVersion(field string, value version) error {
	if value == 0 {
		return newInvalidError("%s is required, and must be %s", field, versionDescription)
	}
	return nil
}

// principalList is an allow or deny list.
type principalList []string

// UnmarshalJSONFrom stops at the limit, so that a large body cannot become a far larger slice.
func (l *principalList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	} else if token.Kind() != '[' {
		return errWrongType
	}
	for {
		if token, err = decoder.ReadToken(); err != nil || token.Kind() == ']' {
			return err
		}
		if token.Kind() != '"' {
			return newInvalidError("%s must be a string", formatField(decoder.StackPointer()))
		}
		if *l = append(*l, token.String()); len(*l) > identifier.MaxACLPrincipals {
			return document.ErrTooManyPrincipals
		}
	}
}

func validateLimit(limit int64) error {
	if limit < 1 || limit > maxPageLimit {
		return newInvalidError("limit must be an integer from 1 to %d", maxPageLimit)
	}
	return nil
}

// getValue returns the value of an optional field, or the zero value if it is absent.
func getValue[Value any](field *Value) (value Value) {
	if field != nil {
		value = *field
	}
	return value
}
