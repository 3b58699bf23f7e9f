package bench

import (
	"fmt"
	"strings"
	"time"
)

// StepKind is what happens in a ScheduleStep.
type StepKind string

// The kinds of step. For StepFault, another program injects the fault.
const (
	StepFault    StepKind = "fault"
	StepBuild    StepKind = "build"
	StepCutover  StepKind = "cutover"
	StepRollback StepKind = "rollback"
)

// ScheduleStep is one line of a fault schedule. Times count from the start of the run.
type ScheduleStep struct {
	Kind  StepKind      `json:"kind"`
	Start time.Duration `json:"start_ns"`
	// End and Description belong to StepFault.
	End         time.Duration `json:"end_ns,omitempty"`
	Description string        `json:"description,omitempty"`
}

// ParseSchedule reads lines of the forms "START fault END DESCRIPTION" and "START build|cutover|rollback",
// in order of START. Times are durations such as 90s, and "#" starts a comment.
func ParseSchedule(text string) (steps []ScheduleStep, err error) {
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if strings.TrimSpace(line) == "" {
			continue
		}
		step, err := parseStep(strings.Fields(line))
		if err == nil && len(steps) > 0 && step.Start < steps[len(steps)-1].Start {
			err = fmt.Errorf("start %s is before that of the previous step", step.Start)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		steps = append(steps, step)
	}
	if len(steps) == 0 {
		return nil, fmt.Errorf("the schedule has no step")
	}
	return steps, nil
}

func parseStep(fields []string) (step ScheduleStep, err error) {
	if step.Start, err = time.ParseDuration(fields[0]); err != nil {
		return step, err
	}
	if len(fields) > 1 {
		step.Kind = StepKind(fields[1])
	}
	switch {
	case len(fields) == 2 && (step.Kind == StepBuild || step.Kind == StepCutover || step.Kind == StepRollback):
		return step, nil
	case len(fields) < 4 || step.Kind != StepFault:
		return step, fmt.Errorf("%q: expected \"fault END DESCRIPTION\", \"build\", \"cutover\" or \"rollback\"", strings.Join(fields[1:], " "))
	}
	step.Description = strings.Join(fields[3:], " ")
	if step.End, err = time.ParseDuration(fields[2]); err == nil && step.End <= step.Start {
		err = fmt.Errorf("end %s is not after start %s", step.End, step.Start)
	}
	return step, err
}
