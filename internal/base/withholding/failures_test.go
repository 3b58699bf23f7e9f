package withholding

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newDocumentFailure(org, id string, number int) Failure {
	return Failure{Scope{Org: org, IsDocument: true, ID: id}, int64(number)}
}

func TestLineFollowsOnlyEarlierFailures(t *testing.T) {
	var failures Failures
	failures.AddFailure(Failure{Scope{Org: "o"}, 9})
	failures.AddFailure(newDocumentFailure("o", "e", 7))
	failures.AddFailure(newDocumentFailure("o", "d", 5))
	failures.AddFailure(newDocumentFailure("o", "f", 10))
	for line, expectedNumber := range map[Line]int64{
		{DocumentLine, "o", "d", 5}: 0, {DocumentLine, "o", "d", 6}: 5, {DocumentLine, "o", "e", 6}: 0,
		{MembershipLine, "o", "g", 4}: 0, {MembershipLine, "o", "g", 8}: 5, {MembershipLine, "o", "g", 11}: 9, {DocumentLine, "o", "x", 11}: 9,
		{IndependentLine, "o", "d", 11}: 0, {MembershipLine, "other", "g", 11}: 0,
	} {
		failure, isFound := failures.FindFailure(line)
		require.True(t, isFound == (expectedNumber != 0) && (!isFound || failure.Number == expectedNumber), "%+v follows %+v", line, failure)
	}
	require.Equal(t, []Failure{newDocumentFailure("o", "d", 5), newDocumentFailure("o", "e", 7)}, failures.ListFailures(8))
}

func TestScopesWidenInBoundedMemory(t *testing.T) {
	const lineCount = 3 * maxScopeCount
	for _, orgCount := range []int{2, lineCount} {
		var failures Failures
		for number := 1; number <= lineCount; number++ {
			failures.AddFailure(newDocumentFailure(fmt.Sprint(number%orgCount), fmt.Sprint(number), number))
		}
		require.LessOrEqual(t, len(failures.numbers), maxScopeCount+min(orgCount, maxScopeCount+1))
		for number := 1; number <= lineCount; number += 997 {
			_, isFound := failures.FindFailure(Line{DocumentLine, fmt.Sprint(number % orgCount), fmt.Sprint(number), int64(number + 1)})
			require.True(t, isFound, "line %d of %d organizations", number, orgCount)
		}
		_, isFound := failures.FindFailure(Line{DocumentLine, "other", "d", lineCount + 1})
		require.Equal(t, orgCount == lineCount, isFound)
	}
}
