package builder

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

const (
	mergeChunkBytes = pipeBufferBytes / 2
	// entryOverheadBytes exceeds what a segment file needs for one entry, apart from its name and its segment.
	entryOverheadBytes = 64
)

// mergeInputWriter sends what is written to it as the input of a merge.
type mergeInputWriter struct {
	commands   *bufio.Writer
	totalBytes int
}

func (w mergeInputWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, mergeChunkBytes) {
		if err := frame.WriteMessage(w.commands, &pb.BuilderCommand{MergeInput: chunk, MergeInputBytes: uint32(w.totalBytes)}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// MergeToFile is segment.Merge, except that the merged segment becomes the only entry of a segment
// file, which is not synced. After an error or the end of ctx, the worker can only be stopped.
func (w *Worker) MergeToFile(ctx context.Context, org string, inputs []segment.MergeInput, path string) (numbers [][]uint32, err error) {
	defer context.AfterFunc(ctx, w.killProcess)()
	writer, end := mergeInputWriter{commands: w.commands}, &pb.BuilderCommand{OutputPath: path}
	var entries []segment.Entry
	for _, input := range inputs {
		scorer, err := json.Marshal(input.Scorer)
		if err != nil {
			return nil, err
		}
		entries = append(entries, segment.Entry{Org: org, Segment: input.Segment})
		end.MergeOptions = append(end.MergeOptions,
			&pb.MergeInputOptions{Deleted: input.Deleted, AudienceKeys: input.AudienceKeys, Scorer: scorer})
		writer.totalBytes += input.Segment.GetSize() + len(org) + entryOverheadBytes
	}
	if err := segment.WriteFile(writer, entries); err != nil {
		return nil, err
	}
	reply, err := w.sendLastCommand(ctx, end)
	for _, merged := range reply.GetMerged() {
		numbers = append(numbers, merged.Numbers)
	}
	return numbers, err
}

// mergeSegments is the worker's part of MergeToFile.
func (s *server) mergeSegments(end *pb.BuilderCommand) (merged []*pb.DocumentNumbers, err error) {
	entries, err := segment.ParseFile(s.mergeInput)
	if s.mergeInput = nil; err != nil {
		return nil, err
	}
	if len(entries) != len(end.MergeOptions) {
		return nil, fmt.Errorf("the merge has %d inputs and options for %d", len(entries), len(end.MergeOptions))
	}
	inputs := make([]segment.MergeInput, len(entries))
	for i, entry := range entries {
		options := end.MergeOptions[i]
		inputs[i] = segment.MergeInput{
			Segment: entry.Segment, Deleted: options.Deleted, AudienceKeys: options.AudienceKeys,
		}
		if err := json.Unmarshal(options.Scorer, &inputs[i].Scorer); err != nil {
			return nil, err
		}
	}
	output, numbers, err := segment.Merge(inputs)
	if err != nil {
		return nil, err
	}
	for _, inputNumbers := range numbers {
		merged = append(merged, &pb.DocumentNumbers{Numbers: inputNumbers})
	}
	return merged, writeFile(end.OutputPath, func(file io.Writer) error {
		return segment.WriteFile(file, []segment.Entry{{Org: entries[0].Org, Segment: output}})
	})
}
