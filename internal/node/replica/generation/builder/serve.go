package builder

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"slices"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const pipeBufferBytes = 256 << 10

// A merge above maxMergeBytesBesideBuilder takes the memory of the builder, which may have used all that the worker is allowed.
const maxMergeBytesBesideBuilder = 16 << 20

// server is the state of a worker process.
type server struct {
	scheme  string
	builder *Builder
	// org is the organization of the documents in builder, or "" if there are none.
	org string
	// output is the file that gets each finished segment.
	output       *segment.FileWriter
	returnedFile *bytes.Buffer
	mergeInput   []byte
	// yield lets other processes run.
	yield func()
}

// Serve is the main loop of a worker process. It returns nil at the end of input.
func Serve(input io.Reader, output io.Writer, priority Priority) error {
	reader, replies := frame.NewReader(bufio.NewReaderSize(input, pipeBufferBytes)), bufio.NewWriter(output)
	s := server{yield: func() {}}
	if priority == IdlePriority {
		s.yield = newCoreYielder()
	}
	for {
		var command pb.BuilderCommand
		if err := reader.ReadMessage(&command); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.applyCommand(&command); err != nil {
			return err
		}
		var reply pb.BuilderReply
		var err error
		switch {
		case len(command.MergeOptions) > 0:
			reply.Merged, err = s.mergeSegments(&command)
		case command.ReturnsFile:
			reply.File, err = s.takeReturnedFile()
		case command.OutputPath != "":
			texts := ReadStoredTexts(command.Texts, command.Orgs)
			if command.Texts == nil {
				texts = ReadTexts(reader)
			}
			err = writeFile(command.OutputPath, func(file io.Writer) error { return s.buildUnit(texts, command.MaxMemoryBytes, file) })
		default:
			continue
		}
		if err != nil {
			reply.Error = err.Error()
		}
		if err := errors.Join(frame.WriteMessage(replies, &reply), replies.Flush()); err != nil {
			return err
		}
	}
}

func (s *server) applyCommand(command *pb.BuilderCommand) error {
	if len(command.Scheme) > 0 {
		s.returnedFile = new(bytes.Buffer)
		s.output = segment.NewFileWriter(s.returnedFile)
	}
	if len(command.Scheme) > 0 && string(command.Scheme) != s.scheme {
		scheme, err := analysis.ParseScheme(command.Scheme)
		if err != nil {
			return err
		}
		s.scheme, s.builder = string(command.Scheme), New(scheme)
		s.builder.SetStepHook(s.yield)
	}
	if command.MergeInputBytes > maxMergeBytesBesideBuilder && s.builder != nil {
		s.scheme, s.builder = "", nil
		debug.FreeOSMemory()
	}
	if len(command.MergeInput) > 0 {
		s.mergeInput = append(slices.Grow(s.mergeInput, max(0, int(command.MergeInputBytes)-len(s.mergeInput))), command.MergeInput...)
	}
	if command.TextTimestamp == 0 {
		return nil
	}
	return s.addText(command.Org, Text{command.Id, command.KeyHash, command.TextTimestamp, command.Text})
}

// buildUnit writes each segment as soon as it is finished, because those of a unit can be ten times as large as its text.
func (s *server) buildUnit(texts TextSource, maxMemoryBytes int64, file io.Writer) error {
	s.output = segment.NewFileWriter(file)
	err := texts(func(org string, text Text) error {
		// Only a unit may have several segments of one organization. A round's task is one segment.
		if s.builder.IsFull(maxMemoryBytes) {
			if err := s.finishSegment(); err != nil {
				return err
			}
		}
		return s.addText(org, text)
	})
	return cmp.Or(err, s.finishSegment(), s.output.Finish())
}

func (s *server) addText(org string, text Text) error {
	if org != s.org {
		if err := s.finishSegment(); err != nil {
			return err
		}
		s.org = org
	}
	s.yield()
	return s.builder.AddText(text)
}

func (s *server) finishSegment() error {
	if s.org == "" {
		return nil
	}
	entry := segment.Entry{Org: s.org, Segment: s.builder.FinishInPlace()}
	s.org = ""
	return s.output.WriteEntry(entry)
}

func (s *server) takeReturnedFile() ([]byte, error) {
	err, file := cmp.Or(s.finishSegment(), s.output.Finish()), s.returnedFile
	s.output, s.returnedFile = nil, nil
	return file.Bytes(), err
}

// writeFile does not sync: the node does, while the worker starts its next file. It never opens an existing
// file, because a restarted node may have given path to another writer before this worker is gone.
func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
