package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

const (
	buildPollInterval = 100 * time.Millisecond
	// buildLogInterval separates progress lines when the output is not a terminal.
	buildLogInterval = 2 * time.Second
	progressBarWidth = 20
)

// waitUntilReady polls generation until it is ready or active, and shows its progress on standard error.
// cutover is nil unless one follows.
func waitUntilReady(ctx context.Context, call clientCall, generation *client.Generation, cutover *plannedCutover) (*client.Generation, error) {
	display := newBuildDisplay(call.command.ErrOrStderr())
	defer display.endLine()
	for {
		if generation.Paused {
			return nil, &exitError{exitRefused, fmt.Errorf("generation %s is paused: run \"genswitch generation resume %[1]s\" first", generation.Name)}
		}
		display.showProgress(generation, time.Now())
		if generation.State == client.StateReady || generation.State == client.StateActive {
			return generation, nil
		}
		if !ctxtime.TrySleep(ctx, client.GetPollInterval(generation, buildPollInterval)) {
			return nil, fmt.Errorf("stopped waiting (%w); the build of %s continues, and the same command reattaches to it", ctx.Err(), generation.Name)
		}
		// A build takes hours, and the wait outlasts an unavailable cluster.
		latest, err := pollGeneration(ctx, call, generation.Name, cutover)
		switch {
		case err == nil && latest.ID != generation.ID:
			return nil, newSuccessorError(generation, latest)
		case err == nil:
			generation = latest
		case client.HasCode(err, client.CodeEpochConflict):
			return nil, fmt.Errorf("the cutover to %s is canceled, which does not stop its build: %w", generation.Name, err)
		case !client.IsOutcomeUnknown(err):
			return nil, err
		case ctx.Err() == nil:
			display.endLine()
			call.command.PrintErrln("Retrying:", err)
		}
	}
}

func newSuccessorError(dropped, successor *client.Generation) error {
	return &exitError{exitRefused, fmt.Errorf("generation %s with the ID %d was dropped, and its name now belongs to the ID %d", dropped.Name, dropped.ID, successor.ID)}
}

// buildDisplay redraws one line for each state on a terminal, and logs a line now and then elsewhere.
type buildDisplay struct {
	output io.Writer
	// columnCount is 0 unless output is a terminal.
	columnCount int
	isLineOpen  bool

	firstTime, lastTime time.Time
	firstBytes          uint64
	lastState           string
}

func newBuildDisplay(output io.Writer) *buildDisplay {
	display := &buildDisplay{output: output}
	if file, isFile := output.(*os.File); isFile {
		// The size is an error, and 0, for anything but a terminal.
		display.columnCount, _, _ = term.GetSize(int(file.Fd()))
	}
	return display
}

func (d *buildDisplay) showProgress(generation *client.Generation, now time.Time) {
	if d.firstTime.IsZero() {
		d.firstTime, d.firstBytes = now, generation.Progress.BytesDone
	}
	d.showLine(d.formatProgress(generation, now), generation.State, now)
}

// showLine logs text at once if state has changed.
func (d *buildDisplay) showLine(text, state string, now time.Time) {
	line := []rune(text)
	switch {
	case d.columnCount > 0:
		// A wrapped line could not be redrawn.
		_, _ = fmt.Fprintf(d.output, "\r%s\x1b[K", string(line[:min(len(line), d.columnCount-1)]))
		d.isLineOpen = true
	case state != d.lastState || now.Sub(d.lastTime) >= buildLogInterval:
		_, _ = fmt.Fprintln(d.output, string(line))
		d.lastTime, d.lastState = now, state
	}
}

func (d *buildDisplay) endLine() {
	if d.isLineOpen {
		_, _ = fmt.Fprintln(d.output)
		d.isLineOpen = false
	}
}

func (d *buildDisplay) formatProgress(generation *client.Generation, now time.Time) string {
	progress := generation.Progress
	if generation.State != client.StateBuilding {
		line := fmt.Sprintf("%s 100%%  %d documents, %s, lag %s", formatBar(1), progress.DocumentsTotal,
			strings.ReplaceAll(generation.State, "_", " "), formatSeconds(generation.LagSeconds))
		if progress.BytesShared > 0 {
			line += fmt.Sprintf(", %d%% shared", 100*progress.BytesShared/max(progress.BytesTotal, 1))
		}
		return line
	}
	share := min(float64(progress.BytesDone)/float64(max(progress.BytesTotal, 1)), 1)
	line := fmt.Sprintf("%s %3d%%  %d/%d documents", formatBar(share), int(100*share), progress.DocumentsDone, progress.DocumentsTotal)
	if progress.BytesDone > d.firstBytes {
		line += fmt.Sprintf(", %.1f MB/s", float64(progress.BytesDone-d.firstBytes)/1e6/now.Sub(d.firstTime).Seconds())
	}
	if progress.ETASeconds > 0 {
		line += fmt.Sprintf(", %s left", time.Duration(progress.ETASeconds+1)*time.Second)
	}
	return line
}

func formatBar(share float64) string {
	filledCount := int(share * progressBarWidth)
	return "[" + strings.Repeat("#", filledCount) + strings.Repeat("-", progressBarWidth-filledCount) + "]"
}
