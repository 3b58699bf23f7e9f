package transfer

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// numberSyntaxes has the numbers with each decimal separator. The other one, a space or an apostrophe may separate thousands.
var numberSyntaxes = map[byte]*regexp.Regexp{
	'.': regexp.MustCompile(`^[-+]?(0|[1-9]\d*|[1-9]\d{0,2}([,'’\p{Zs}]\d{3})+)(\.\d+)?([eE][-+]?\d+)?$`),
	',': regexp.MustCompile(`^[-+]?(0|[1-9]\d*|[1-9]\d{0,2}([.'’\p{Zs}]\d{3})+)(,\d+)?([eE][-+]?\d+)?$`),
}

// numberParser reads the number cells of one file, which all have the same decimal separator.
type numberParser struct {
	delimiter  rune
	isUnquoted bool
	// decimalSeparator is 0 until the options declare it, or a number such as 12,5 has only one reading.
	decimalSeparator byte
	isDeclared       bool
	// ambiguousByMark has the error for the first number like 1.234, and for the first like 1,234.
	ambiguousByMark map[byte]error
}

// normalizeNumber returns cell as a JSON number, or "" if it is no number with decimalSeparator.
func normalizeNumber(cell string, decimalSeparator byte) string {
	if !numberSyntaxes[decimalSeparator].MatchString(cell) {
		return ""
	}
	return strings.Map(func(character rune) rune {
		if character == rune(decimalSeparator) {
			return '.'
		} else if !strings.ContainsRune("0123456789eE+-", character) {
			return -1
		}
		return character
	}, strings.TrimPrefix(cell, "+"))
}

// parseNumber returns a provisional value unless the decimal separator is declared.
func (p *numberParser) parseNumber(lineNumber int64, field, cell string) (jsontext.Value, error) {
	if p.isDeclared {
		if number := normalizeNumber(cell, p.decimalSeparator); number != "" {
			return jsontext.Value(number), nil
		}
	}
	withPoint, withComma, separator := normalizeNumber(cell, '.'), normalizeNumber(cell, ','), byte(0)
	switch {
	case withPoint == "" && withComma == "":
		return nil, fmt.Errorf("%s is %.40q, expected an empty cell or a number such as -1234.5, with no unit", field, cell)
	case withPoint == "":
		separator = ','
	case withComma == "":
		separator = '.'
	case withPoint != withComma:
		if mark := cell[strings.IndexAny(cell, ".,")]; p.ambiguousByMark[mark] == nil {
			p.ambiguousByMark[mark] = newLineError(lineNumber, fmt.Errorf(
				"%s is %q, which is ambiguous; pass --decimal-separator . to read it as %s, or --decimal-separator , to read it as %s", field, cell, withPoint, withComma))
		}
	}
	if p.decimalSeparator = cmp.Or(p.decimalSeparator, separator); separator != 0 && separator != p.decimalSeparator {
		return nil, fmt.Errorf("%s is %.40q, but an earlier number or --decimal-separator has the decimal separator %q; use one for all numbers", field, cell, p.decimalSeparator)
	}
	return jsontext.Value(cmp.Or(withPoint, withComma)), nil
}

// resolveDecimalSeparator is called after the last row. It fails if the file does not show how to read a number such as 1.234.
func (p *numberParser) resolveDecimalSeparator() (byte, error) {
	// Spreadsheets write semicolons where the comma is the decimal separator, and tabs in every locale.
	mayUseComma := p.delimiter == ';' || p.delimiter == '\t' && !p.isUnquoted
	switch {
	case p.isDeclared, p.decimalSeparator == '.', p.decimalSeparator == ',' && mayUseComma:
		return p.decimalSeparator, nil
	case p.decimalSeparator == 0 && !mayUseComma:
		return '.', p.ambiguousByMark[',']
	}
	return cmp.Or(p.decimalSeparator, '.'), cmp.Or(p.ambiguousByMark['.'], p.ambiguousByMark[','])
}
