//go:build simulator

package builder

import (
	"bufio"
	"io"
	"math/rand/v2"
	"time"
)

// maxSimulatedTaskDuration bounds the virtual time for which a worker computes before each reply.
const maxSimulatedTaskDuration = 40 * time.Millisecond

// SimulateWorkers makes each later worker a goroutine.
func SimulateWorkers() {
	startSimulatedWorker = func() *Worker {
		commandReader, commandWriter := io.Pipe()
		replyReader, replyWriter := io.Pipe()
		go func() {
			err := Serve(commandReader, delayedWriter{replyWriter}, NormalPriority)
			_, _ = commandReader.CloseWithError(err), replyWriter.CloseWithError(err) // They never fail.
		}()
		return &Worker{
			sendKill: func() error { return nil }, commands: bufio.NewWriter(commandWriter), replies: replyReader,
			pipes: [2]io.Closer{commandWriter, replyReader}, reapProcess: func() {}, priority: NormalPriority, startTime: time.Now(),
		}
	}
}

type delayedWriter struct{ io.Writer }

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(rand.N(maxSimulatedTaskDuration))
	return w.Writer.Write(data)
}
