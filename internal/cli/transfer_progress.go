package cli

import (
	"fmt"
	"io"
	"time"
)

// transferDisplay shows the progress of an import or an export.
type transferDisplay struct{ *buildDisplay }

func newTransferDisplay(output io.Writer) transferDisplay {
	display := transferDisplay{newBuildDisplay(output)}
	display.firstTime, display.lastTime = time.Now(), time.Now()
	return display
}

// showProgress draws a bar unless totalBytes is 0.
func (d transferDisplay) showProgress(counts string, doneBytes, totalBytes int64) {
	now := time.Now()
	elapsed := now.Sub(d.firstTime)
	line := fmt.Sprintf("%s, %.1f MB/s", counts, float64(doneBytes)/1e6/elapsed.Seconds())
	if totalBytes > 0 && doneBytes > 0 {
		share := min(float64(doneBytes)/float64(totalBytes), 1)
		remaining := time.Duration(float64(elapsed) * (1 - share) / share)
		line = fmt.Sprintf("%s %3d%%  %s, %s left", formatBar(share), int(100*share), line, remaining.Round(time.Second))
	}
	d.showLine(line, "", now)
}
