package search

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// conditionOperators has a character of every operator.
const conditionOperators = ":<>"

var (
	// conditionPattern captures the name and the operator of status:open, created>2022-01-01 and created:>2022-01-01.
	conditionPattern = regexp.MustCompile(`^([\pL\pM\pN_.-]+)(?::?([<>]=?)|:)`)
	boundNames       = map[string]string{">": "gt", ">=": "gte", "<": "lt", "<=": "lte"}
)

// attributeCondition is an item that tests an attribute.
type attributeCondition struct {
	name, value string
	// operator is a key of boundNames, or empty for equality.
	operator string
	isQuoted bool
}

// MayHaveCondition returns false only if no attribute can change the meaning of the query of request.
func MayHaveCondition(request *pb.SearchRequest) bool {
	return !request.IsPlain && strings.ContainsAny(request.Query, conditionOperators)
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

// setCondition makes the word or the phrase of i, or each one in its group, the value of a copy of condition.
func (i *queryItem) setCondition(condition attributeCondition) {
	for index := range i.members {
		if member := &i.members[index]; !member.isPlainWord() || !isKeyword(member.text) {
			member.setCondition(condition)
		}
	}
	if i.isGroup {
		return
	}
	if condition.value, condition.isQuoted = i.text, i.isQuoted; !i.isQuoted {
		condition.value = cmp.Or(strings.TrimRight(i.text, ",;"), i.text, "*")
	}
	i.condition, i.text, i.isPrefix = &condition, "", false
}

// buildValue returns the condition of a filter that c stands for. A date stands for its whole day.
func (c *attributeCondition) buildValue() any {
	literal := jsontext.Value(c.value)
	isNumber := literal.Kind() == '0' && literal.IsValid()
	day, err := time.Parse(time.DateOnly, c.value)
	nextDay, isDate := day.AddDate(0, 0, 1).Format(time.DateOnly), err == nil && day.Year() < 9999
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

// buildFilter returns the filter of e, whose leaves are all conditions, or its negation.
func (e *expression) buildFilter(isNegated bool) map[string]any {
	if isNegated = isNegated != e.isNegated; e.operator == noOperator {
		value := e.item.condition.buildValue()
		if isNegated {
			value = map[string]any{"not": value}
		}
		return map[string]any{e.item.condition.name: value}
	}
	members := make([]any, len(e.operands))
	for i, operand := range e.operands {
		members[i] = operand.buildFilter(isNegated)
	}
	if (e.operator == orOperator) != isNegated {
		return map[string]any{"or": members}
	}
	return map[string]any{"and": members}
}

// extractConditions moves the conditions of e to q.conditions, and returns the rest of e, or nil.
func (q *Query) extractConditions(e *expression) *expression {
	var condition *attributeCondition
	hasText := false
	e.visitLeaves(false, func(leaf *expression, _ bool) {
		if leaf.item.condition == nil {
			hasText = true
		} else {
			condition = leaf.item.condition
		}
	})
	switch {
	case condition == nil:
		return e
	case !hasText:
		q.conditions = append(q.conditions, e.buildFilter(false))
		return nil
	case e.isNegated || e.operator == orOperator:
		q.err = apierror.New(apierror.InvalidRequest, "query has the attribute %.80q in an OR or a negated group with words: "+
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

// ExtendFilter returns the JSON of a filter that requires both filter, which may be empty, and the conditions of q.
// It returns an *apierror.Error if q has no meaning.
func (q *Query) ExtendFilter(filter []byte) ([]byte, error) {
	members := slices.Clip(q.conditions)
	if q.err != nil {
		return nil, q.err
	} else if len(members) == 0 {
		return filter, nil
	} else if len(filter) > 0 {
		members = append(members, jsontext.Value(filter))
	}
	if len(members) == 1 {
		return json.Marshal(members[0], json.Deterministic(true))
	}
	return json.Marshal(map[string]any{"and": members}, json.Deterministic(true))
}
