package parser

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// conditionOperators has a character of every operator.
	conditionOperators = ":<>"
	// valueSeparators have no effect after a value.
	valueSeparators = ",;"
	// afterLastDay is above every timestamp. The first day of the year 10000 would be below them, since filters compare bytes.
	afterLastDay = "9999-12-32"
	// A bound from minYear to maxYear is both a number and a year.
	minYear, maxYear = 1900, 2199
)

var (
	// conditionPattern captures the name and the operator of status:open, created>2022-01-01 and created:>2022-01-01.
	conditionPattern = regexp.MustCompile(`^([\pL\pM\pN_.-]+)(?::?([<>]=?)|:)`)
	boundNames       = map[string]string{">": "gt", ">=": "gte", "<": "lt", "<=": "lte"}
)

// attributeCondition is an item that tests an attribute.
type attributeCondition struct {
	name, value string
	// operator is a key of boundNames, or empty for equality.
	operator           string
	isQuoted, isPrefix bool
}

// MayHaveCondition returns false only if no attribute can change the meaning of the query of request.
func MayHaveCondition(request *pb.SearchRequest) bool {
	return !request.IsPlain && strings.ContainsAny(request.Query, conditionOperators)
}

// IsListing reports whether the query of request has only "*", keywords, and conditions on the attributes of expansion.
func IsListing(request *pb.SearchRequest, expansion *pb.Expansion) bool {
	var isWord func(queryItem) bool
	isWord = func(item queryItem) bool {
		if item.isGroup {
			return item.condition == nil && slices.ContainsFunc(item.members, isWord)
		}
		return item.condition == nil && (!item.isPrefix || item.text != "") && (!item.isPlainWord() || item.isLiteral || !isKeyword(item.text))
	}
	items := splitQuery(request.Query, request.IsPlain, &expander{fixed: expansion})
	// A keyword at the end is a word.
	return len(items) > 0 && !items[len(items)-1].isPlainWord() && !slices.ContainsFunc(items, isWord)
}

// HasRelativeTime reports whether text may have a condition such as created>now-7d.
func HasRelativeTime(text string) bool {
	return strings.ContainsAny(text, "<>") && strings.Contains(text, "now")
}

// cutConditionName removes the name of an attribute and its operator from the start of text. It returns a condition without
// a value, or nil and text. hasForm is true even if the name is no attribute.
func (s *itemScanner) cutConditionName(text string) (_ *attributeCondition, rest string, hasForm bool) {
	if word, _ := cutBefore(text, isItemDelimiter); !strings.ContainsAny(word, conditionOperators) {
		return nil, text, false
	}
	match := conditionPattern.FindStringSubmatch(text)
	if match == nil || strings.HasPrefix(text[len(match[1]):], "://") {
		return nil, text, false
	}
	if rest, hasForm = cutOperator(text, match[0], unicode.IsSpace); !hasForm || !s.isAttribute(match[1]) {
		return nil, text, hasForm
	}
	return &attributeCondition{name: match[1], operator: match[2]}, rest, true
}

// setCondition makes the word or the phrase of i the value of a copy of condition.
func (i *queryItem) setCondition(condition attributeCondition) {
	if condition.value, condition.isQuoted = i.text, i.isQuoted; !i.isQuoted {
		condition.value = cmp.Or(strings.TrimRight(i.text, valueSeparators), i.text, "*")
	}
	condition.isPrefix = i.text != "" && (i.isPrefix || !i.isQuoted && strings.HasSuffix(condition.value, "*"))
	i.condition, i.text, i.isPrefix = &condition, "", false
}

// buildValue returns the condition of a filter that c stands for. A date stands for its whole day.
func (c *attributeCondition) buildValue() any {
	literal := jsontext.Value(c.value)
	isNumber := literal.Kind() == '0' && literal.IsValid()
	day, err := time.Parse(time.DateOnly, c.value)
	nextDay, isDate := day.AddDate(0, 0, 1).Format(time.DateOnly), err == nil
	if len(nextDay) > len(time.DateOnly) {
		nextDay = afterLastDay
	}
	switch {
	case isDate && c.operator == "":
		return map[string]any{"gte": c.value, "lt": nextDay}
	case isDate && c.operator == ">":
		return map[string]any{"gte": nextDay}
	case isDate && c.operator == "<=":
		return map[string]any{"lt": nextDay}
	case c.operator != "" && isNumber && !c.isQuoted:
		return map[string]any{boundNames[c.operator]: literal}
	case c.operator != "":
		return map[string]any{boundNames[c.operator]: c.value}
	case c.value == "*" && !c.isQuoted:
		return map[string]any{"exists": true}
	case isNumber && !strings.ContainsAny(c.value, "eE") || c.value == "true" || c.value == "false":
		return []any{c.value, literal}
	default:
		return c.value
	}
}

// listValues returns the values of which e, or its negation, requires one. It returns nil for any other expression.
func (e *expression) listValues(isNegated bool) []any {
	if e.operator != noOperator || e.isNegated != isNegated {
		return nil
	}
	switch value := e.item.condition.buildValue().(type) {
	case string:
		return []any{value}
	case []any:
		return value
	default:
		return nil
	}
}

func buildAttributeFilter(name string, value any, isNegated bool) map[string]any {
	if isNegated {
		value = map[string]any{"not": value}
	}
	return map[string]any{name: value}
}

// buildFilter returns the filter of e, whose leaves are all conditions, or its negation. The alternative values of one attribute
// become one list, as do its excluded ones, since a filter has few members.
func (q *Query) buildFilter(e *expression, isNegated bool) any {
	if isNegated = isNegated != e.isNegated; e.operator == noOperator && e.item.condition.operator != "" && !q.isVersion2 {
		return q.buildBoundFilter(e.item.condition, isNegated)
	} else if e.operator == noOperator {
		return buildAttributeFilter(e.item.condition.name, e.item.condition.buildValue(), isNegated)
	}
	matchesAny := (e.operator == orOperator) != isNegated
	var members []any
	valuesByName := map[string][]any{}
	for _, operand := range e.operands {
		if values := operand.listValues(isNegated == matchesAny); values != nil {
			valuesByName[operand.item.condition.name] = append(valuesByName[operand.item.condition.name], values...)
		} else {
			members = append(members, q.buildFilter(operand, isNegated))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(valuesByName)) {
		members = append(members, buildAttributeFilter(name, valuesByName[name], !matchesAny))
	}
	return joinMembers(members, matchesAny)
}

// buildBoundFilter is buildFilter for a condition with an operator. A month or a year stands for all its days, and a year also for its number.
func (q *Query) buildBoundFilter(c *attributeCondition, isNegated bool) any {
	plain, literal := buildAttributeFilter(c.name, c.buildValue(), isNegated), jsontext.Value(c.value)
	start, err := time.Parse("2006-01"[:min(len(c.value), len("2006-01"))], c.value)
	isYear := len(c.value) == len("2006") && err == nil && start.Year() >= minYear && start.Year() <= maxYear
	isMonth := len(c.value) == len("2006-01") && err == nil && start.Year() > 0
	if c.isQuoted || !isYear && !isMonth {
		if !c.isQuoted && !attribute.IsTime(c.value) && (literal.Kind() != '0' || !literal.IsValid()) {
			q.Err = apierror.New(apierror.InvalidRequest, "query has the bound %.80q for the attribute %.80q, expected a number, a date such as 2022-01-31, "+
				"a time such as now-7d, or a text in quotes", c.value, c.name)
		}
		return plain
	}
	lastMonth := start.AddDate(0, -1, 0)
	if c.operator == ">" || c.operator == "<=" {
		if lastMonth = start; isYear {
			lastMonth = start.AddDate(0, 11, 0)
		}
	}
	// Day 32 is above the timestamps of its month, and below the text of the next month or year.
	period := buildAttributeFilter(c.name, map[string]any{boundNames[c.operator]: lastMonth.Format("2006-01") + "-32"}, isNegated)
	if isMonth {
		return period
	}
	return joinMembers([]any{plain, period}, !isNegated)
}

func joinMembers(members []any, matchesAny bool) any {
	switch {
	case len(members) == 1:
		return members[0]
	case matchesAny:
		return map[string]any{"or": members}
	default:
		return map[string]any{"and": members}
	}
}

// extractConditions moves the conditions of e to q.conditions, and returns the rest of e, or nil.
func (q *Query) extractConditions(e *expression) *expression {
	var condition *attributeCondition
	hasText := false
	e.visitLeaves(false, func(leaf *expression, _ bool) {
		if leaf.item.condition == nil {
			hasText = true
		} else {
			if condition = leaf.item.condition; condition.isPrefix && condition.operator == "" && q.HasField(condition.name) {
				condition.value = strings.TrimRight(condition.value, "*") + "*"
			}
		}
	})
	switch {
	case condition == nil:
		return e
	case !hasText:
		q.conditions = append(q.conditions, q.buildFilter(e, false))
		return nil
	case e.isNegated || e.operator == orOperator:
		q.Err = apierror.New(apierror.InvalidRequest, "query has the attribute %.80q in an OR or a negated group with words: "+
			"conditions combine so only with each other, and quotes search for the text", condition.name)
		return nil
	}
	for i, operand := range e.operands {
		e.operands[i] = q.extractConditions(operand)
	}
	rest := joinOperands(e.operator, slices.DeleteFunc(e.operands, func(operand *expression) bool { return operand == nil }))
	if rest != nil && e.operator == andOperator {
		rest.isJoinedToCondition = true
	}
	return rest
}

// ParseFilter returns a filter that requires both filterJSON, which is valid or empty, and the conditions of q. Each has the limits
// of a filter to itself. The result is nil if there is neither. It returns an *apierror.Error if q has no meaning.
// findValues extends the conditions of q on fields, and may be nil if it has no fields.
func (q *Query) ParseFilter(filterJSON []byte, now time.Time, findValues attribute.ValueFinder) (*attribute.Filter, error) {
	filter, err := q.joinFilter(filterJSON, now, findValues)
	if q.isVersion2 {
		filter.UseVersion2Bounds()
	}
	return filter, err
}

func (q *Query) joinFilter(filterJSON []byte, now time.Time, findValues attribute.ValueFinder) (*attribute.Filter, error) {
	filter, err := attribute.ParseFilter(filterJSON, now)
	if err := cmp.Or(q.Err, err); err != nil || len(q.conditions) == 0 {
		return filter, err
	}
	encoded, err := json.Marshal(joinMembers(q.conditions, false), json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	conditions, err := attribute.ParseFilter(encoded, now)
	if err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "query has an invalid condition: %s", strings.TrimPrefix(apierror.Convert(err).Detail, "filter."))
	}
	if len(q.Fields) > 0 {
		err = conditions.AddEqualValues(findValues)
	}
	return attribute.JoinFilters(conditions, filter), err
}
