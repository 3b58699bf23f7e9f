package bench

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The kinds of step that only a script has.
const (
	stepTraffic StepKind = "traffic"
	stepImpair  StepKind = "impair"
	stepDrop    StepKind = "drop"
	stepWait    StepKind = "wait"
	stepRecover StepKind = "recover"
	stepCancel  StepKind = "cancel"
	stepEnd     StepKind = "end"
)

// scriptStep is one line of a script.
type scriptStep struct {
	line       string
	kind       StepKind
	generation string
	coreCount  int
	duration   time.Duration
	impairment impairment
}

// parseScriptStep returns a step without a kind for a line that is empty or a comment.
func parseScriptStep(line string) (step scriptStep, err error) {
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Fields(line)
	if len(fields) == 0 {
		return step, nil
	}
	step.line, step.kind = strings.Join(fields, " "), StepKind(fields[0])
	switch kind, arguments := step.kind, fields[1:]; {
	case len(arguments) == 0 && (kind == stepRecover || kind == stepCancel || kind == stepEnd):
	case len(arguments) == 1 && (kind == StepBuild || kind == StepCutover || kind == StepRollback || kind == stepDrop):
		step.generation = arguments[0]
	case len(arguments) == 1 && kind == stepTraffic:
		if step.coreCount, err = strconv.Atoi(arguments[0]); err == nil && step.coreCount < 0 {
			err = errors.New("the core count is negative")
		}
	case len(arguments) == 2 && kind == stepImpair && impairmentsByName[arguments[1]] != nil:
		step.impairment = impairmentsByName[arguments[1]]
		fallthrough
	case len(arguments) >= 1 && kind == stepWait, len(arguments) >= 2 && kind == StepFault:
		if step.duration, err = time.ParseDuration(arguments[0]); err == nil && step.duration <= 0 {
			err = errors.New("the duration is not positive")
		}
	default:
		err = errors.New("unknown step or impairment, or wrong number of arguments")
	}
	if err != nil {
		return step, fmt.Errorf("step %q: %w", step.line, err)
	}
	return step, nil
}
