package bench

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	maxWarningExampleBytes = 600
	// unstructuredMessage stands for the lines that are no log records, such as those of a panic.
	unstructuredMessage = "unstructured output"
)

var logRecordPattern = regexp.MustCompile(`\blevel=(\w+) msg=("(?:[^"\\]|\\.)*"|\S+)`)

// numberPattern matches the IDs and terms that Raft puts into its messages.
var numberPattern = regexp.MustCompile(`\b[0-9a-f]*[0-9][0-9a-f]*\b`)

// Warning counts the log records above the level INFO that have one message.
type Warning struct {
	Message      string `json:"message"`
	Count        int    `json:"count"`
	MachineCount int    `json:"machine_count"`
	// Example is the first such record of ExampleMachine, which has the most.
	Example        string `json:"example"`
	ExampleMachine string `json:"example_machine,omitempty"`
}

func readWarnings(paths []string) ([]Warning, error) {
	warnings := map[string]Warning{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			message := unstructuredMessage
			if match := logRecordPattern.FindStringSubmatch(line); match != nil {
				if match[1] == "INFO" || match[1] == "DEBUG" {
					continue
				}
				message = match[1] + " " + numberPattern.ReplaceAllString(match[2], "N")
			}
			example := cmp.Or(warnings[message].Example, strings.TrimSpace(line[:min(len(line), maxWarningExampleBytes)]))
			warnings[message] = Warning{Message: message, Count: warnings[message].Count + 1, MachineCount: 1, Example: example}
		}
	}
	return slices.Collect(maps.Values(warnings)), nil
}

// mergeWarnings sums those of all machines. The most frequent comes first.
func mergeWarnings(warnings []Warning) (merged []Warning) {
	sortByCount := func(list []Warning) {
		slices.SortFunc(list, func(a, b Warning) int { return cmp.Or(b.Count-a.Count, strings.Compare(a.Message, b.Message)) })
	}
	sortByCount(warnings)
	for _, warning := range warnings {
		if index := slices.IndexFunc(merged, func(other Warning) bool { return other.Message == warning.Message }); index >= 0 {
			merged[index].Count += warning.Count
			merged[index].MachineCount++
		} else {
			merged = append(merged, warning)
		}
	}
	sortByCount(merged)
	return merged
}

func formatWarnings(warnings []Warning) (text string) {
	for _, warning := range warnings {
		text += fmt.Sprintf("%d times on %d machines, most on %s: %s\n", warning.Count, warning.MachineCount, warning.ExampleMachine, warning.Example)
	}
	return text
}
