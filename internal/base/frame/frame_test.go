package frame

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestMessagesRoundTripAndTruncationIsNotAnEnd(t *testing.T) {
	var stream bytes.Buffer
	output := bufio.NewWriterSize(&stream, 64)
	texts := []string{"", "short", strings.Repeat("longer than the buffer ", 20)}
	for _, text := range texts {
		if err := errors.Join(WriteMessage(output, &pb.BuilderReply{Error: text}), output.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	for cutBytes, expectedErr := range []error{io.EOF, io.ErrUnexpectedEOF} {
		reader := NewReader(bytes.NewReader(stream.Bytes()[:stream.Len()-cutBytes]))
		for _, expected := range texts[:len(texts)-cutBytes] {
			var message pb.BuilderReply
			if err := reader.ReadMessage(&message); err != nil || message.Error != expected {
				t.Fatalf("message = %q, error = %v, expected %q", message.Error, err, expected)
			}
		}
		if _, err := reader.Read(); !errors.Is(err, expectedErr) {
			t.Errorf("with %d bytes cut: error = %v, expected %v", cutBytes, err, expectedErr)
		}
	}
}

func TestOversizedFrameIsRefusedBeforeItIsRead(t *testing.T) {
	if _, err := NewReader(strings.NewReader("\xff\xff\xff\xff")).Read(); err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error = %v, expected the size limit", err)
	}
}
