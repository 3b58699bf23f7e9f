package builder

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"unsafe"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const pipeBufferBytes = 256 << 10

// A merge above maxMergeBytesBesideBuilder takes the memory of the builder, which may have used all that the worker is allowed.
const maxMergeBytesBesideBuilder = 16 << 20

// server is the state of a worker process.
type server struct {
	scheme  string
	builder *Builder
	// org is the organization of the documents in builder, or "" if there are none.
	org          string
	entries      []segment.Entry
	returnedFile bytes.Buffer
	mergeInput   []byte
}

// Serve is the main loop of a worker process. It returns nil at the end of input.
func Serve(input io.Reader, output io.Writer) error {
	reader, replies := frame.NewReader(bufio.NewReaderSize(input, pipeBufferBytes)), bufio.NewWriter(output)
	var s server
	for {
		var command pb.BuilderCommand
		if err := reader.ReadMessage(&command); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if command.OutputPath == "" && !command.ReturnsFile {
			if err := s.applyCommand(&command); err != nil {
				return err
			}
			continue
		}
		var reply pb.BuilderReply
		var err error
		switch {
		case len(command.MergeOptions) > 0:
			reply.Merged, err = s.mergeSegments(&command)
		case command.ReturnsFile:
			s.returnedFile.Reset()
			err = segment.WriteFile(&s.returnedFile, s.takeEntries())
			reply.File = s.returnedFile.Bytes()
		default:
			err = writeFile(command.OutputPath, s.takeEntries())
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
	if len(command.Scheme) > 0 && string(command.Scheme) != s.scheme {
		scheme, err := analysis.ParseScheme(command.Scheme)
		if err != nil {
			return err
		}
		s.scheme, s.builder = string(command.Scheme), New(scheme)
	}
	if command.MergeInputBytes > maxMergeBytesBesideBuilder && s.builder != nil {
		s.scheme, s.builder = "", nil
		debug.FreeOSMemory()
	}
	if len(command.MergeInput) > 0 {
		s.mergeInput = append(slices.Grow(s.mergeInput, max(0, int(command.MergeInputBytes)-len(s.mergeInput))), command.MergeInput...)
	}
	if command.Texts != nil {
		orgs := command.Orgs
		return store.ReadListedTexts(command.Texts, func(index int, key store.TextKey, id, text []byte) error {
			for index >= int(orgs[0].EndIndex) {
				orgs = orgs[1:]
			}
			// Only a unit may have several segments of one organization. A round's task is one segment.
			if s.builder.IsFull(command.MaxMemoryBytes) {
				s.finishSegment()
			}
			borrowedID := unsafe.String(unsafe.SliceData(id), len(id)) // AddText does not retain it.
			return s.addText(orgs[0].Org, Text{borrowedID, key.Key.DocumentHash, uint64(key.Timestamp), text})
		})
	}
	if command.TextTimestamp == 0 {
		return nil
	}
	return s.addText(command.Org, Text{command.Id, command.KeyHash, command.TextTimestamp, command.Text})
}

func (s *server) addText(org string, text Text) error {
	if org != s.org {
		s.finishSegment()
		s.org = org
	}
	return s.builder.AddText(text)
}

func (s *server) finishSegment() {
	if s.org != "" {
		s.entries, s.org = append(s.entries, segment.Entry{Org: s.org, Segment: s.builder.Finish()}), ""
	}
}

func (s *server) takeEntries() (entries []segment.Entry) {
	s.finishSegment()
	entries, s.entries = s.entries, nil
	return entries
}

// writeFile does not sync: the node does, while the worker starts its next file. It never opens an existing
// file, because a restarted node may have given path to another writer before this worker is gone.
func writeFile(path string, entries []segment.Entry) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(segment.WriteFile(file, entries), file.Close())
}
