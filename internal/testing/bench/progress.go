package bench

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

const (
	progressInterval = 2 * time.Second
	progressBarWidth = 20
)

// progressPrinter prints timestamped lines, which suit a log file as well as a terminal.
type progressPrinter struct {
	output    io.Writer
	startTime time.Time

	mutex  sync.Mutex
	status string // of the current step
	// formatUsage, if set, returns the end of each status line.
	formatUsage func() string
}

func (p *progressPrinter) setUsageFormatter(formatUsage func() string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.formatUsage = formatUsage
}

// printStep announces a step and clears the status of the previous one.
func (p *progressPrinter) printStep(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status = ""
	p.printLine(fmt.Sprintf(format, arguments...))
}

// printNote keeps the status of the current step.
func (p *progressPrinter) printNote(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.printLine("  " + text)
}

// setStatus sets the text that printStatus shows, after a bar of doneCount out of totalCount.
func (p *progressPrinter) setStatus(doneCount, totalCount uint64, text string) {
	filled := int(min(doneCount, totalCount) * progressBarWidth / max(totalCount, 1))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status = fmt.Sprintf("[%-*s] %s  ", progressBarWidth, strings.Repeat("#", filled), text)
}

// printStatus prints the status and then suffix, unless both are empty.
func (p *progressPrinter) printStatus(suffix string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if line := strings.TrimSpace(p.status + suffix); line != "" {
		if p.formatUsage != nil {
			line += p.formatUsage()
		}
		p.printLine("  " + line)
	}
}

func (p *progressPrinter) printLine(line string) {
	_, _ = fmt.Fprintf(p.output, "%6.1fs  %s\n", time.Since(p.startTime).Seconds(), line)
}

// callPeriodically calls action in another goroutine until stop, which waits for it to return.
func callPeriodically(interval time.Duration, action func()) (stop func()) {
	stopped := make(chan struct{})
	var worker sync.WaitGroup
	worker.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				action()
			case <-stopped:
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		worker.Wait()
	})
}
