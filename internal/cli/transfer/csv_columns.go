package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/identifier"
)

const (
	columnID          = "id"
	columnOrg         = "org"
	columnVersion     = "version"
	columnTitle       = "title"
	columnBody        = "body"
	columnContentType = "content_type"
	columnAllow       = "allow"
	columnDeny        = "deny"
	columnACLVersion  = "acl_version"
	columnAttributes  = "attributes"
	ignoredColumn     = "-"
	attributePrefix   = columnAttributes + "."
)

var (
	fieldColumns = []string{columnID, columnOrg, columnVersion, columnTitle, columnBody, columnAllow, columnDeny, columnACLVersion, columnAttributes, columnContentType}
	// totalLabel matches the first cell of a row of sums.
	totalLabel = regexp.MustCompile(`(?i)^((grand |sub)?totals?|sum):?$`)
)

type attributeColumn struct {
	name, valueType string
}

// rowLayout converts the rows under one header.
type rowLayout struct {
	options   *SourceOptions
	delimiter rune
	// indexesByField has several indexes only for a list, the body and a section.
	indexesByField map[string][]int
	attributes     []attributeColumn
	sectionNames   []string
	// unnamedIndexes are the columns with an empty name, whose cells must be empty too.
	unnamedIndexes []int
	// columnCount excludes unnamed columns at the end.
	columnCount int
	// fieldCount is that of the first row with a valid shape, or 0.
	fieldCount int
	numbers    numberParser
}

func (o *SourceOptions) renameColumn(name string) string {
	name = strings.TrimSpace(name)
	for original, replacement := range o.Columns {
		if strings.EqualFold(strings.TrimSpace(original), name) {
			return replacement
		}
	}
	return name
}

func (o *SourceOptions) isIDColumn(name string) bool {
	return strings.EqualFold(o.renameColumn(name), columnID)
}

func isFieldColumn(field string) bool {
	return slices.Contains(fieldColumns, field) || strings.HasPrefix(field, attributePrefix) || strings.HasPrefix(field, sectionPrefix)
}

// areMostlyColumnNames reports whether the distinct fields that cells name outnumber the non-blank cells that name none.
func (o *SourceOptions) areMostlyColumnNames(cells []string) bool {
	knownFields, unknownCount := map[string]bool{}, 0
	for _, cell := range cells {
		switch field := strings.ToLower(o.renameColumn(cell)); {
		case isFieldColumn(field):
			knownFields[field] = true
		case field != "" && field != ignoredColumn:
			unknownCount++
		}
	}
	return len(knownFields) > unknownCount
}

func newRowLayout(header []string, delimiter rune, options *SourceOptions) (*rowLayout, error) {
	layout := &rowLayout{options: options, delimiter: delimiter, indexesByField: map[string][]int{}}
	layout.numbers = numberParser{
		delimiter: delimiter, isUnquoted: options.Unquoted, ambiguousByMark: map[byte]error{},
		decimalSeparator: options.DecimalSeparator, isDeclared: options.DecimalSeparator != 0,
	}
	for index, original := range header {
		name := options.renameColumn(original)
		field := strings.ToLower(name)
		canRepeat := field == columnAllow || field == columnDeny || field == columnBody
		switch {
		case name == "":
			layout.unnamedIndexes = append(layout.unnamedIndexes, index)
			continue
		case name == ignoredColumn:
			layout.columnCount = index + 1
			continue
		case strings.HasPrefix(field, attributePrefix):
			var column attributeColumn
			column.name, column.valueType, _ = strings.Cut(name[len(attributePrefix):], ":")
			column.valueType = cmp.Or(strings.ToLower(column.valueType), "string")
			if column.name == "" || !slices.Contains([]string{"string", "number", "boolean", "list"}, column.valueType) {
				return nil, fmt.Errorf("column %.80q: expected attributes.NAME, optionally followed by :string, :number, :boolean or :list", name)
			}
			field, canRepeat = attributePrefix+column.name, column.valueType == "list" && slices.Contains(layout.attributes, column)
			if !canRepeat {
				layout.attributes = append(layout.attributes, column)
			}
		case strings.HasPrefix(field, sectionPrefix):
			var err error
			if field, err = layout.addSectionColumn(name); err != nil {
				return nil, err
			}
			canRepeat = true
		case !slices.Contains(fieldColumns, field):
			return nil, fmt.Errorf("column %.80q is unknown; pass --column %.80q to ignore it, or map it likewise to attributes.NAME, sections.NAME or one of %s",
				name, strings.TrimSpace(original)+"="+ignoredColumn, strings.Join(fieldColumns, ", "))
		}
		previous := layout.indexesByField[field]
		if len(previous) > 0 && !canRepeat {
			return nil, fmt.Errorf("columns %d and %d are both %.80q; rename or remove one, or join them as attributes.NAME:list", previous[0]+1, index+1, field)
		}
		layout.indexesByField[field], layout.columnCount = append(previous, index), index+1
	}
	if _, hasOrg := layout.indexesByField[columnOrg]; !hasOrg && options.Org == "" {
		return nil, errors.New("the header has no org column; add one, or pass --org")
	}
	return layout, nil
}

// getCell returns the cell of field verbatim, or "" if there is no such column.
func (l *rowLayout) getCell(cells []string, field string) string {
	if indexes, exists := l.indexesByField[field]; exists {
		return cells[indexes[0]]
	}
	return ""
}

func (l *rowLayout) getTrimmedCell(cells []string, field string) string {
	return strings.TrimSpace(l.getCell(cells, field))
}

// joinTextCells makes a paragraph of each cell of field that is not blank, if there are several such columns.
func (l *rowLayout) joinTextCells(cells []string, field string) string {
	indexes := l.indexesByField[field]
	if len(indexes) <= 1 {
		return l.getCell(cells, field)
	}
	var paragraphs []string
	for _, index := range indexes {
		if !isBlank(cells[index]) {
			paragraphs = append(paragraphs, cells[index])
		}
	}
	return strings.Join(paragraphs, "\n\n")
}

func (l *rowLayout) hasACLColumn() bool {
	return len(l.indexesByField[columnAllow])+len(l.indexesByField[columnDeny]) > 0
}

func (l *rowLayout) checkShape(cells []string) error {
	if len(cells) < l.columnCount {
		return fmt.Errorf("the row has %d fields, expected %d; write a delimiter for each empty field, and quote fields that hold line breaks", len(cells), l.columnCount)
	}
	for index, cell := range cells {
		// Even an empty field beyond the header's can result from a delimiter in an earlier field.
		if isUnnamed := slices.Contains(l.unnamedIndexes, index); isUnnamed && !isBlank(cell) || !isUnnamed && index >= l.columnCount {
			return fmt.Errorf("field %d is %.40q but has no column name; name the column, or quote fields that hold %q", index+1, cell, l.delimiter)
		}
	}
	// Under unnamed columns at the end of the header, only this shows an unquoted delimiter.
	if l.fieldCount = cmp.Or(l.fieldCount, len(cells)); len(cells) != l.fieldCount {
		return fmt.Errorf("the row has %d fields, but the first has %d; quote fields that hold %q, or end all rows alike", len(cells), l.fieldCount, l.delimiter)
	}
	return nil
}

func (l *rowLayout) parseRow(next row) (*client.Operation, error) {
	cells := next.cells
	if err := l.checkShape(cells); err != nil {
		return nil, err
	}
	put := &client.Operation{Op: client.OpPut, ID: l.getTrimmedCell(cells, columnID), Title: l.getCell(cells, columnTitle), Body: l.joinTextCells(cells, columnBody)}
	put.ContentType = l.getTrimmedCell(cells, columnContentType)
	for _, field := range []string{columnID, columnOrg} {
		if err := checkIdentifier(l.getTrimmedCell(cells, field)); err != nil {
			return nil, fmt.Errorf("%s: %w, or import NDJSON", field, err)
		}
	}
	if isBlank(put.Title) && isBlank(put.Body) && totalLabel.MatchString(put.ID) {
		return nil, fmt.Errorf("id is %q and there is no title or body, as in a row of sums; delete the row, or give it a title", put.ID)
	} else if isCaption(cells, l.columnCount) {
		return nil, fmt.Errorf("the row has only the caption %.80q; delete it, or fill another cell", cells[0])
	}
	var orgErr, versionErr, aclErr, attributesErr error
	put.Org, orgErr = l.options.resolveOrg(l.getTrimmedCell(cells, columnOrg))
	put.Version, versionErr = l.parseVersion(cells, columnVersion, l.options.Version)
	texts, sectionACLs, sectionsErr := l.parseSections(cells)
	put.Sections.Texts = texts
	put.ACL, aclErr = l.parseACL(cells, put.Version, sectionACLs)
	if put.Attributes, attributesErr = l.parseAttributes(next); len(put.Attributes) == 0 {
		put.Attributes = nil
	}
	return put, cmp.Or(orgErr, identifier.Validate(columnOrg, put.Org), identifier.Validate(columnID, put.ID), versionErr, aclErr, sectionsErr, attributesErr)
}

func (l *rowLayout) parseVersion(cells []string, field string, defaultVersion int64) (int64, error) {
	cell := l.getTrimmedCell(cells, field)
	if cell == "" {
		return defaultVersion, nil
	}
	version, err := strconv.ParseInt(trimZeroFraction(cell), 10, 64)
	if err != nil || version < 1 {
		return 0, fmt.Errorf("%s is %.40q, expected an integer from 1 to 2^63-1 in plain digits", field, cell)
	}
	return version, nil
}

// parseACL returns nil if neither the file nor the options say who may read the document. An empty
// allow cell means nobody.
func (l *rowLayout) parseACL(cells []string, contentVersion int64, sections map[string]client.SectionACL) (*client.ACL, error) {
	version, versionErr := l.parseVersion(cells, columnACLVersion, contentVersion)
	allow, allowErr := l.joinLists(cells, columnAllow, parsePrincipals)
	deny, denyErr := l.joinLists(cells, columnDeny, parsePrincipals)
	if _, hasAllow := l.indexesByField[columnAllow]; !hasAllow {
		if allow = l.options.Allow; len(allow)+len(deny)+len(sections) == 0 {
			return nil, cmp.Or(versionErr, denyErr)
		}
	}
	sections, sectionsErr := l.options.completeSectionACLs(sections)
	return &client.ACL{Version: version, Allow: allow, Deny: deny, Sections: sections}, cmp.Or(versionErr, allowErr, denyErr, sectionsErr)
}

// joinLists concatenates the lists in all columns of field.
func (l *rowLayout) joinLists(cells []string, field string, parse func(field, cell string) ([]string, error)) (items []string, err error) {
	for _, index := range l.indexesByField[field] {
		list, err := parse(field, strings.TrimSpace(cells[index]))
		if err != nil {
			return nil, err
		}
		items = append(items, list...)
	}
	return items, nil
}

func (l *rowLayout) parseAttributes(next row) (client.Attributes, error) {
	cells, attributes := next.cells, client.Attributes{}
	if cell := l.getTrimmedCell(cells, columnAttributes); cell != "" {
		var values map[string]jsontext.Value
		if json.Unmarshal([]byte(cell), &values) != nil {
			return nil, fmt.Errorf("attributes is %.80q, expected a JSON object", cell)
		}
		for name, value := range values {
			attributes[name] = value
		}
	}
	for _, column := range l.attributes {
		field := attributePrefix + column.name
		if !slices.ContainsFunc(l.indexesByField[field], func(index int) bool { return strings.TrimSpace(cells[index]) != "" }) {
			continue
		}
		if _, isDuplicate := attributes[column.name]; isDuplicate {
			return nil, fmt.Errorf("attribute %q is in its own column and in attributes; keep one", column.name)
		}
		value, err := l.parseAttribute(next, field, column.valueType)
		if err != nil {
			return nil, err
		}
		attributes[column.name] = value
	}
	return attributes, nil
}

func (l *rowLayout) parseAttribute(next row, field, valueType string) (any, error) {
	cell := l.getTrimmedCell(next.cells, field)
	switch valueType {
	case "list":
		return l.joinLists(next.cells, field, parseList)
	case "boolean":
		value, err := strconv.ParseBool(cell)
		if err != nil {
			return nil, fmt.Errorf("%s is %.40q, expected true, false, 1 or 0", field, cell)
		}
		return value, nil
	case "number":
		return l.numbers.parseNumber(next.lineNumber, field, cell)
	default:
		return cell, nil
	}
}
