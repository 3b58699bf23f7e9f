package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"
)

// The kinds of step that only a script has.
const (
	stepTraffic StepKind = "traffic"
	stepImpair  StepKind = "impair"
	stepDrop    StepKind = "drop"
	stepServe   StepKind = "serve"
	stepSettle  StepKind = "settle"
	stepJob     StepKind = "job"
	stepWait    StepKind = "wait"
	stepRecover StepKind = "recover"
	stepSkip    StepKind = "skip"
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
	// share is that of the full load.
	share   float64
	timeout time.Duration
	// startTime counts from the start of the command.
	startTime time.Duration
}

// parseScriptStep returns a step without a kind for a line that is empty or a comment.
func parseScriptStep(line string) (step scriptStep, err error) {
	line, _, _ = strings.Cut(line, "#")
	fields := strings.Fields(line)
	if len(fields) == 0 {
		return step, nil
	}
	step.line = strings.Join(fields, " ")
	var startErr error
	if len(fields) > 2 && fields[0] == "at" {
		step.startTime, startErr = parsePositiveDuration(fields[1])
		fields = fields[2:]
	}
	step.kind = StepKind(fields[0])
	switch kind, arguments := step.kind, fields[1:]; {
	case len(arguments) == 0 && (kind == stepRecover || kind == stepSkip || kind == stepCancel || kind == stepEnd || kind == stepDrop):
	case len(arguments) == 1 && (kind == StepBuild || kind == StepCutover || kind == StepRollback || kind == stepDrop):
		step.generation = arguments[0]
	case len(arguments) == 1 && kind == stepTraffic:
		if step.coreCount, err = strconv.Atoi(arguments[0]); err == nil && step.coreCount < 0 {
			err = errors.New("the core count is negative")
		}
	case len(arguments) == 2 && kind == stepServe:
		if share, isValid := new(big.Rat).SetString(arguments[0]); isValid && share.Sign() > 0 {
			step.share, _ = share.Float64()
			step.duration, err = parsePositiveDuration(arguments[1])
		} else {
			err = errors.New("the share is not a positive number or fraction")
		}
	case len(arguments) == 3 && kind == stepJob:
		step.generation = arguments[0]
		if step.duration, err = parsePositiveDuration(arguments[1]); err == nil {
			step.timeout, err = parsePositiveDuration(arguments[2])
		}
	case len(arguments) == 2 && kind == stepImpair && impairmentsByName[arguments[1]] != nil:
		step.impairment = impairmentsByName[arguments[1]]
		fallthrough
	case len(arguments) >= 1 && kind == stepWait, len(arguments) >= 2 && kind == StepFault, len(arguments) == 1 && kind == stepSettle:
		step.duration, err = parsePositiveDuration(arguments[0])
	default:
		err = errors.New("unknown step or impairment, or wrong number of arguments")
	}
	if err = cmp.Or(startErr, err); err != nil {
		return step, fmt.Errorf("step %q: %w", step.line, err)
	}
	return step, nil
}

func parsePositiveDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err == nil && duration <= 0 {
		err = errors.New("the duration is not positive")
	}
	return duration, err
}

// CheckScript returns the errors of the invalid lines of script, so that they are found before a long load.
func CheckScript(script string) (err error) {
	for line := range strings.Lines(script) {
		_, lineErr := parseScriptStep(line)
		err = errors.Join(err, lineErr)
	}
	return err
}
