package queryfile

import (
	"fmt"
	"strconv"
	"strings"
)

// AddQrels sets the judgments of queries. A line of text is "QUERY ITERATION DOCUMENT GRADE" as in TREC, or
// "QUERY DOCUMENT GRADE" as in BEIR. The first can be a header, and those of other queries are ignored.
func AddQrels(queries []Query, text string) error {
	queryByID := map[string]*Query{}
	for i := range queries {
		query := &queries[i]
		if queryByID[query.ID] != nil {
			return fmt.Errorf("two queries have the ID %q", query.ID)
		}
		query.Judgments, queryByID[query.ID] = map[string]int{}, query
	}
	isFirst := true
	for lineNumber, line := range iterateLines(text) {
		// Between tabs, a document ID can have spaces.
		fields := strings.FieldsFunc(line, func(r rune) bool { return r == '\t' })
		if len(fields) < 3 {
			fields = strings.Fields(line)
		}
		grade, err := strconv.Atoi(strings.TrimSpace(fields[len(fields)-1]))
		isHeader := isFirst && !strings.ContainsAny(line, "0123456789")
		if isFirst = false; isHeader {
			continue
		} else if err != nil || len(fields) < 3 || len(fields) > 4 {
			return fmt.Errorf("line %d is %.80q, expected a query ID, an optional iteration, a document ID and an integer grade", lineNumber, line)
		}
		if query, id := queryByID[strings.TrimSpace(fields[0])], strings.TrimSpace(fields[len(fields)-2]); query != nil {
			if earlierGrade, exists := query.Judgments[id]; exists && earlierGrade != grade {
				return fmt.Errorf("line %d gives document %q the grade %d for query %q, and an earlier line %d", lineNumber, id, grade, query.ID, earlierGrade)
			}
			query.Judgments[id] = grade
		}
	}
	return nil
}
