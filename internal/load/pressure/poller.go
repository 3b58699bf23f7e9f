package pressure

import (
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
)

// bytesPerPoll take a copy about 0.2 ms.
const bytesPerPoll = 256 << 10

// NewYieldingWriter returns a writer that lets requests run after every bytesPerPoll. The Go scheduler polls the network only if
// no goroutine can run, or after 10 ms. Copies with full sockets can always run, so requests would wait for all of them.
func NewYieldingWriter(output io.Writer) io.Writer { return &yieldingWriter{output: output} }

type yieldingWriter struct {
	output io.Writer
	// byteCount has been written since the last poll.
	byteCount int
}

func (w *yieldingWriter) Write(data []byte) (int, error) {
	if w.byteCount >= bytesPerPoll {
		w.byteCount = 0
		if err := yieldToPoller(); err != nil {
			return 0, err
		}
	}
	w.byteCount += len(data)
	return w.output.Write(data)
}

// AddSpareProcessors raises GOMAXPROCS above GetCoreCount. Go polls the network only with an idle processor, or after 10 ms. Searches
// hold at most one more than there are cores, so the kernel runs the threads of all other work beside them, and before them if
// those have slept.
func AddSpareProcessors() {
	coreCount := GetCoreCount()
	runtime.GOMAXPROCS(coreCount + 1 + max(1, coreCount/4))
}

// yieldToPoller lets the runtime poll the network. With an idle processor it only wakes that one. A wait for its poll would take
// as long as the wake-up of a core, which is milliseconds on a busy host.
func yieldToPoller() error {
	if countActiveGoroutines() < runtime.GOMAXPROCS(0) {
		runtime.Gosched()
		return nil
	}
	return pollPipe.waitForPoll()
}

var pollPipe selfPipe

// selfPipe resumes one goroutine with each poll of the network. runtime.Gosched and timers would resume it before the poll.
type selfPipe struct {
	// mutex is held during a wait, and guards the files, which are nil before the first.
	mutex          sync.Mutex
	reader, writer *os.File
}

func (p *selfPipe) waitForPoll() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reader == nil {
		if p.reader, p.writer, err = os.Pipe(); err != nil {
			return err
		}
	}
	reader, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	var signal [1]byte
	isSignaled := false
	// It fails only for a closed file. A result of false parks the goroutine until a poll finds the pipe readable.
	_ = reader.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			_, err = syscall.Read(int(descriptor), signal[:])
			return true
		}
		_, err = p.writer.Write(signal[:])
		isSignaled = true
		return err != nil
	})
	return err
}
