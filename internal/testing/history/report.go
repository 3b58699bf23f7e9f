package history

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// Rule names one promise.
type Rule string

// The rules that CheckFile checks.
const (
	RuleNoLostWrite       Rule = "no_lost_write"
	RuleNoRefusedWrite    Rule = "no_refused_write"
	RuleFreshComplete     Rule = "fresh_complete"
	RuleNoOlderVersion    Rule = "no_older_version"
	RuleNoDeletedDocument Rule = "no_deleted_document"
	RuleNoLeak            Rule = "no_leak"
	RuleHitMatchesVersion Rule = "hit_matches_version"
	RuleOneGeneration     Rule = "one_generation"
	RuleGate              Rule = "gate"
	RuleNoEarlierRoute    Rule = "no_earlier_route"
	RuleRollbackTime      Rule = "rollback_time"
	RuleVisibility        Rule = "visibility"
)

var promises = []RuleReport{
	{Rule: RuleNoLostWrite, Promise: "No acknowledged write is lost"},
	{Rule: RuleNoRefusedWrite, Promise: "No refused or unsent write shows"},
	{Rule: RuleFreshComplete, Promise: "Fresh answers are complete"},
	{Rule: RuleNoOlderVersion, Promise: "No older version after a newer one"},
	{Rule: RuleNoDeletedDocument, Promise: "No deleted document comes back"},
	{Rule: RuleNoLeak, Promise: "No hit that the user could not read"},
	{Rule: RuleHitMatchesVersion, Promise: "Text and attributes belong to the version"},
	{Rule: RuleOneGeneration, Promise: "One generation's matches and scores per answer"},
	{Rule: RuleGate, Promise: "No cutover before the gate"},
	{Rule: RuleNoEarlierRoute, Promise: "No earlier route after a switch"},
	{Rule: RuleRollbackTime, Promise: "Rollback within 30 s"},
	{Rule: RuleVisibility, Promise: "Every live generation shows a write within 5 s"},
}

// RuleReport is the verdict on one rule.
type RuleReport struct {
	Rule    Rule   `json:"rule"`
	Promise string `json:"promise"`
	// CheckCount counts the occasions on which the rule could have been violated.
	CheckCount     int64 `json:"check_count"`
	ViolationCount int64 `json:"violation_count"`
	// Examples explain the earliest violations.
	Examples []string `json:"examples,omitempty"`
}

// Coverage says how many of the corpus's documents a feed or a GET without a user has read.
type Coverage struct {
	DocumentCount int `json:"documents"`
	ReadBackCount int `json:"read_back"`
}

// Report is the verdict on a history.
type Report struct {
	Rules    []RuleReport   `json:"rules"`
	Coverage Coverage       `json:"coverage"`
	Figures  Figures        `json:"figures"`
	Phases   []PhaseFigures `json:"phases,omitempty"`
	Seconds  []Second       `json:"seconds,omitempty"`

	// samples are sorted by time.
	samples []sample
}

// GetRule returns the verdict on rule.
func (r *Report) GetRule(rule Rule) RuleReport {
	for _, report := range r.Rules {
		if report.Rule == rule {
			return report
		}
	}
	return RuleReport{Rule: rule}
}

// GetViolationCount returns the number of violations of all rules.
func (r *Report) GetViolationCount() int64 {
	var count int64
	for _, report := range r.Rules {
		count += report.ViolationCount
	}
	return count
}

// GetUnexercisedRules returns the rules that the history gave no occasion to check.
func (r *Report) GetUnexercisedRules() []Rule {
	var rules []Rule
	for _, report := range r.Rules {
		if report.CheckCount == 0 {
			rules = append(rules, report.Rule)
		}
	}
	return rules
}

// WriteText writes a table of the rules, followed by the explanations of violations.
func (r *Report) WriteText(w io.Writer) error {
	text := "Promise\tRule\tChecks\tViolations\n"
	for _, report := range r.Rules {
		text += fmt.Sprintf("%s\t%s\t%d\t%d\n", report.Promise, report.Rule, report.CheckCount, report.ViolationCount)
	}
	if r.Coverage.ReadBackCount < r.Coverage.DocumentCount {
		text += fmt.Sprintf("The audit is a sample: it read back %d of %d documents.\n", r.Coverage.ReadBackCount, r.Coverage.DocumentCount)
	}
	for _, report := range r.Rules {
		if len(report.Examples) > 0 {
			text += fmt.Sprintf("\nFirst violations of %s:\n  %s\n", report.Rule, strings.Join(report.Examples, "\n  "))
		}
	}
	return writeTable(w, text)
}

func writeTable(w io.Writer, text string) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}

const maxExamples = 5

type example struct {
	time Time
	text string
}

type ruleTally struct {
	checkCount, violationCount int64
	examples                   []example
}

func (t *ruleTally) addExamples(examples ...example) {
	t.examples = append(t.examples, examples...)
	slices.SortFunc(t.examples, func(a, b example) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.text, b.text))
	})
	t.examples = t.examples[:min(len(t.examples), maxExamples)]
}

// tally counts checks and violations. It is not safe for concurrent use.
type tally map[Rule]*ruleTally

func newTally() tally {
	t := tally{}
	for _, promise := range promises {
		t[promise.Rule] = &ruleTally{}
	}
	return t
}

func (t tally) mergeTally(other tally) {
	for rule, counts := range other {
		t[rule].checkCount += counts.checkCount
		t[rule].violationCount += counts.violationCount
		t[rule].addExamples(counts.examples...)
	}
}

func (t tally) buildRuleReports() []RuleReport {
	reports := slices.Clone(promises)
	for i := range reports {
		counts := t[reports[i].Rule]
		reports[i].CheckCount, reports[i].ViolationCount = counts.checkCount, counts.violationCount
		for _, example := range counts.examples {
			reports[i].Examples = append(reports[i].Examples, example.text)
		}
	}
	return reports
}

// subject is a call under examination.
type subject struct {
	*Call
	tally        tally
	describeCall func() string
}

// checkRule counts one check of rule and returns holds. It calls explain only for a violation.
func (s subject) checkRule(rule Rule, holds bool, explain func() string) bool {
	counts := s.tally[rule]
	counts.checkCount++
	if !holds {
		counts.violationCount++
		if len(counts.examples) < maxExamples || s.End <= counts.examples[maxExamples-1].time {
			counts.addExamples(example{s.End, fmt.Sprintf("%s (%s): %s", s.describeCall(), s.formatInterval(), explain())})
		}
	}
	return holds
}
