package builder

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"

	"github.com/genswitch/genswitch/internal/frame"
	"github.com/genswitch/genswitch/internal/pb"
)

// workerVariable marks a process as a worker, and holds its Priority.
const workerVariable = "GENSWITCH_BUILD_WORKER"

// Priority is the scheduling policy of a worker.
type Priority string

// Priorities of a worker.
const (
	IdlePriority   Priority = "idle"
	NormalPriority Priority = "normal"
)

// RunIfWorker serves and exits if StartWorker started this process. Any program that starts
// workers must call it first, because a worker is the same executable.
func RunIfWorker() {
	priority := Priority(os.Getenv(workerVariable))
	if priority == "" {
		return
	}
	if priority == IdlePriority {
		if err := setIdlePriority(); err != nil {
			fmt.Fprintln(os.Stderr, "build worker keeps its normal priority:", err)
		}
	}
	// The heap is mostly reused buffers, which the default of 100 would double.
	debug.SetGCPercent(50)
	requestHugePages()
	if err := Serve(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "build worker failed:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// Worker is a running worker process. It ends when it is stopped or its parent dies.
type Worker struct {
	process  *exec.Cmd
	commands *bufio.Writer
	replies  *frame.Reader
}

// StartWorker starts a worker process.
func StartWorker(priority Priority) (*Worker, error) {
	process := exec.Command(getExecutable())
	process.Args = []string{"genswitch-build-worker"}
	process.Env = append(os.Environ(), workerVariable+"="+string(priority), "GOMAXPROCS=1")
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, process.Start()); err != nil {
		return nil, fmt.Errorf("start a build worker: %w", err)
	}
	growPipe(input)
	return &Worker{process, bufio.NewWriterSize(input, pipeBufferBytes), frame.NewReader(output)}, nil
}

// BuildFile writes a segment file, without syncing it, of the texts that produce passes to addText,
// grouped by organization. After an error or the end of ctx, the worker can only be stopped.
func (w *Worker) BuildFile(ctx context.Context, scheme []byte, path string, produce func(addText func(org string, text Text) error) error) error {
	defer context.AfterFunc(ctx, w.killProcess)()
	if err := frame.WriteMessage(w.commands, &pb.BuilderCommand{Scheme: scheme}); err != nil {
		return err
	}
	var command pb.BuilderCommand
	err := produce(func(org string, text Text) error {
		command.Org, command.Id, command.KeyHash, command.TextTimestamp, command.Text = org, text.ID, text.KeyHash, text.Timestamp, text.Encoded
		return frame.WriteMessage(w.commands, &command)
	})
	if err != nil {
		return err
	}
	if err := errors.Join(frame.WriteMessage(w.commands, &pb.BuilderCommand{OutputPath: path}), w.commands.Flush()); err != nil {
		return err
	}
	var reply pb.BuilderReply
	if err := w.replies.ReadMessage(&reply); errors.Is(err, io.EOF) {
		return errors.New("the build worker exited")
	} else if err != nil {
		return err
	}
	if reply.Error != "" {
		return errors.New(reply.Error)
	}
	return ctx.Err()
}

func (w *Worker) killProcess() { _ = w.process.Process.Kill() } // It fails only if the process has ended.

// Stop kills the worker. It does not wait, because a starved process is slow to exit.
func (w *Worker) Stop() {
	w.killProcess()
	go func() { _ = w.process.Wait() }() // The error is the signal.
}
