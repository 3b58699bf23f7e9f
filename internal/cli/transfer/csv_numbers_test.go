package transfer

import (
	"strings"
	"testing"
)

func formatNumberColumn(delimiter, cells string) string {
	input := "id" + delimiter + "attributes.n:number\n"
	for cell := range strings.SplitSeq(cells, "/") {
		input += "1" + delimiter + `"` + cell + "\"\n"
	}
	return input
}

func formatNumberLines(numbers string) (lines []string) {
	for number := range strings.SplitSeq(numbers, "/") {
		lines = append(lines, formatPutLine("1", `"attributes":{"n":`+number+"}"))
	}
	return lines
}

func TestNumbersOfTheWholeFileDetermineTheDecimalSeparator(t *testing.T) {
	for _, test := range []struct{ delimiter, cells, expected string }{
		{",", "2.500/+7/1e3", "2.500/7/1e3"},
		{",", "3,000/1,234.5", "3000/1234.5"},
		{",", "1,234,567/3,000", "1234567/3000"},
		{",", "12,5/20", "12.5/20"},
		{";", "2.500/-1.234,5/0,125", "2500/-1234.5/0.125"},
		{";", "1\u00a0234,5/3 000/1,5E+3", "1234.5/3000/1.5E+3"},
		{";", "1'234.5/2.500", "1234.5/2.500"},
		{"\t", "2.500/0.25", "2.500/0.25"},
	} {
		requireLines(t, newImportOptions(t, FormatCSV), formatNumberColumn(test.delimiter, test.cells), formatNumberLines(test.expected)...)
	}
}

func TestAmbiguousNumberNamesTheFlagThatResolvesIt(t *testing.T) {
	for _, test := range []struct{ delimiter, cells, expectedWithComma string }{
		{";", "1.234/7", "1234/7"}, {"\t", "2.500", "2500"}, {",", "1,234", "1.234"}, {",", "+2.500/12,5", "2500/12.5"},
	} {
		options, input := newImportOptions(t, FormatCSV), formatNumberColumn(test.delimiter, test.cells)
		requireNothingImported(t, options, input, "--decimal-separator , to read it as "+strings.Split(test.expectedWithComma, "/")[0])
		options.DecimalSeparator = ','
		requireLines(t, options, input, formatNumberLines(test.expectedWithComma)...)
	}
}

func TestInvalidAndInconsistentNumbersAreRefused(t *testing.T) {
	options := newImportOptions(t, FormatCSV)
	requireRefusals(t, options, formatNumberColumn(",", "$3/1,23,4/007/NaN/1.2.3"), "expected an empty cell or a number", 2, 3, 4, 5, 6)
	requireRefusals(t, options, formatNumberColumn(";", "0.5/1,5"), "use one for all numbers", 3)
	options.DecimalSeparator = ','
	requireRefusals(t, options, formatNumberColumn(";", "0.5/1,5"), "use one for all numbers", 2)
}
