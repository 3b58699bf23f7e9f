package transfer

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// columnWords are the words of the usual column names of helpdesk exports, in English, German, French, Spanish and Japanese.
const columnWords = `
	id uid uuid guid identifier key pk slug ref reference number num nr code
	ticket case issue incident request article document doc record item page post message
	name title subject topic heading headline summary body content text description detail note comment remark question answer reply resolution solution
	internal external private public short long full work
	status state priority category type tag label language url link date time created updated modified closed at by
	author owner assignee requester reporter agent customer contact account company organization team group user email visibility permission
	nummer kennung fall vorgang titel thema betreff inhalt beschreibung notiz kommentar bemerkung intern interne interner
	numéro identifiant référence titre sujet objet contenu texte commentaire remarque
	número numero identificador caso título titulo asunto tema contenido texto descripción descripcion nota comentario interna interno
	番号 チケット 件名 タイトル 本文 内容 説明 メモ コメント 社内`

var (
	usualColumnName = regexp.MustCompile(`^((` + strings.Join(strings.Fields(columnWords), "|") + `)s?)+(no)?$`)
	wordSeparators  = strings.NewReplacer(" ", "", "_", "", "-", "", ".", "", "#", "")
	// idColumnName matches names such as kb_id and ThreadNumber, but no slug with hyphens.
	idColumnName = regexp.MustCompile(`^\s*(\pL[\pL_. ]*((?i:[_. ](id|uuid|key|number|no\.?|#))|\p{Ll}(Id|ID|Number))|[#№]|No\.|Unnamed: \d+)\s*$`)
	// proseCell matches a sentence, markup, an address, several paragraphs, or five words.
	proseCell = regexp.MustCompile(`\S\s.*\pL{2}[.!?]\s*$|[。！？<@]|://|\n\s*\n|(\S+\s+){4}\S`)
	// addressCell matches a URL or an email address.
	addressCell = regexp.MustCompile(`://|\w@\w`)
)

func normalizeColumnName(cell string) string {
	return wordSeparators.Replace(strings.ToLower(strings.TrimSpace(cell)))
}

// isColumnName reports whether cell is a name that a header may have, consists of columnWords, or names an ID.
func (o *SourceOptions) isColumnName(cell string) bool {
	return o.isListedName(cell) || idColumnName.MatchString(cell)
}

func (o *SourceOptions) isListedName(cell string) bool {
	name := o.renameColumn(cell)
	return name != strings.TrimSpace(cell) || isFieldColumn(strings.ToLower(name)) || usualColumnName.MatchString(normalizeColumnName(cell))
}

// isHeader reports whether cells are the header of a further export. The result does not depend on earlier rows.
func (s *csvSource) isHeader(cells []string) bool {
	options := s.layout.options
	if options.areMostlyColumnNames(cells) && (slices.ContainsFunc(cells, options.isIDColumn) || s.layout.hasNameAsPrincipal(cells)) {
		return true
	} else if len(cells) <= s.rows.idIndex {
		return false
	}
	// A data frame leaves the column of its index unnamed.
	id := cells[s.rows.idIndex]
	if !isBlank(id) && !options.isColumnName(id) {
		return false
	}
	// Attribute values such as Question and Closed are column names too, so the title and the body decide.
	textIndexes := slices.Concat(s.layout.indexesByField[columnTitle], s.layout.indexesByField[columnBody])
	hasNameAsText := options.hasColumnName(cells, textIndexes)
	mayBeSlug := !options.isListedName(id) && len(strings.Fields(id)) <= 1
	if len(textIndexes) > 0 && !hasNameAsText && mayBeSlug {
		return false
	}
	countsByName, valueCount := map[string]int{}, 0
	for index, cell := range cells {
		mayBeProse := !options.isIDColumn(id) && (!hasNameAsText || slices.Contains(textIndexes, index))
		switch {
		case isBlank(cell):
		case options.isColumnName(cell):
			countsByName[normalizeColumnName(cell)]++
		case principalList.MatchString(cell), mayBeProse && proseCell.MatchString(cell), !options.isIDColumn(id) && addressCell.MatchString(cell):
			return false
		default:
			valueCount++
		}
	}
	// An ID that another cell repeats is the slug of a title.
	return options.isIDColumn(id) || countsByName[normalizeColumnName(id)] <= 1 && len(countsByName) > max(valueCount, 1)
}

// hasNameAsPrincipal reports whether an ACL cell is a column name, which no valid row has.
func (l *rowLayout) hasNameAsPrincipal(cells []string) bool {
	return l.options.hasColumnName(cells, slices.Concat(l.indexesByField[columnAllow], l.indexesByField[columnDeny]))
}

func (o *SourceOptions) hasColumnName(cells []string, indexes []int) bool {
	return slices.ContainsFunc(indexes, func(index int) bool { return index < len(cells) && o.isColumnName(cells[index]) })
}

func (s *csvSource) isHeaderWithOtherDelimiter(candidate row) bool {
	if len(candidate.cells) >= max(2, s.layout.columnCount) {
		return false
	}
	options := *s.layout.options
	options.Delimiter = 0
	header, delimiter := parseHeader(bytes.TrimLeft(candidate.text, endOfFileMark+byteOrderMark), &options)
	return len(header) > 1 && delimiter != s.rows.delimiter
}
