package parser

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// getClauseRank orders exclusions last.
func getClauseRank(c *queryplan.Clause) int {
	if c.IsExcluded {
		return 1
	}
	return 0
}

// needsScoredTerm reports whether c has the given value only for documents with a scored term or prefix. value must be
// the one that favors a match of the query.
func needsScoredTerm(c *queryplan.Clause, value bool) bool {
	isAnyTrue := value != c.IsExcluded
	for _, conjunction := range c.Conjunctions {
		// A true conjunction needs a term if one member does, and a false one if all do.
		if !slices.ContainsFunc(conjunction, func(member queryplan.Clause) bool { return needsScoredTerm(&member, isAnyTrue) == isAnyTrue }) {
			return !isAnyTrue
		}
	}
	return isAnyTrue
}

// addAlternative makes c, which is not excluded yet, hold where all of conjunction do.
func addAlternative(c *queryplan.Clause, conjunction ...queryplan.Clause) {
	switch only := &conjunction[0]; {
	case len(conjunction) > 1 || only.IsExcluded:
		c.Conjunctions = append(c.Conjunctions, slices.Clone(conjunction))
	case c.Alternatives == nil && c.Conjunctions == nil:
		c.Alternatives, c.Conjunctions = slices.Clip(only.Alternatives), slices.Clip(only.Conjunctions)
	default:
		c.Alternatives, c.Conjunctions = append(c.Alternatives, only.Alternatives...), append(c.Conjunctions, only.Conjunctions...)
	}
}

// compileClause returns a clause that holds where e does. matchAny selects the operator "or" for the lists in e.
func compileClause(e *expression, matchAny bool) (result queryplan.Clause) {
	switch e.operator {
	case noOperator:
		result.Alternatives = e.alternatives
	case orOperator:
		for _, operand := range e.operands {
			addAlternative(&result, compileClause(operand, matchAny))
		}
	default:
		conjunction, _ := compileList(e.operands, matchAny && e.operator == listOperator, matchAny)
		addAlternative(&result, conjunction...)
	}
	result.IsExcluded = e.isNegated
	return result
}

// compileList returns clauses that must all hold. If hasOptionalWords, the operands that are not required are words,
// of which a match needs one unless a required operand has something to find.
func compileList(operands []*expression, hasOptionalWords, matchAny bool) (clauses, words []queryplan.Clause) {
	needsWord := hasOptionalWords
	for _, operand := range operands {
		next := compileClause(operand, matchAny)
		switch {
		case operand.isOptional:
			continue
		case hasOptionalWords && !operand.isRequired():
			words = append(words, next)
			continue
		case !next.IsExcluded && len(next.Alternatives) == 0 && len(next.Conjunctions) == 1:
			clauses = append(clauses, next.Conjunctions[0]...)
		default:
			clauses = append(clauses, next)
		}
		needsWord = needsWord && !operand.hasIncludedLeaf()
	}
	clauses, words = removeDuplicates(clauses), removeDuplicates(words)
	if needsWord && len(words) > 0 {
		var anyWord queryplan.Clause
		for _, word := range words {
			addAlternative(&anyWord, word)
		}
		clauses = slices.Insert(clauses, 0, anyWord)
	}
	return clauses, words
}

func removeDuplicates(clauses []queryplan.Clause) []queryplan.Clause {
	if len(clauses) < 2 {
		return clauses
	}
	isSeen, key := map[string]bool{}, make([]byte, 0, 64)
	return slices.DeleteFunc(clauses, func(c queryplan.Clause) bool {
		if len(c.Conjunctions) > 0 {
			return false
		}
		key = strconv.AppendBool(key[:0], c.IsExcluded)
		for i := range c.Alternatives {
			key = appendSequenceKey(&c.Alternatives[i], key)
		}
		isDuplicate := isSeen[string(key)]
		isSeen[string(key)] = true
		return isDuplicate
	})
}

// appendSequenceKey appends bytes that are equal for equal sequences of one query.
func appendSequenceKey(s *queryplan.Sequence, key []byte) []byte {
	key = appendVarints(strconv.AppendBool(key, s.IsTitleOnly), s.Prefix, int(s.LastOffset), len(s.Tokens), len(s.Parts))
	for _, part := range s.Parts {
		key = appendVarints(key, part.Term, part.Pair)
	}
	for _, token := range s.Tokens {
		key = appendVarints(key, token.Term, int(token.Offset))
	}
	return key
}

func appendVarints(buffer []byte, values ...int) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, int64(value))
	}
	return buffer
}
