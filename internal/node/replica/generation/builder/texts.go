package builder

import (
	"bufio"
	"unsafe"

	"github.com/genswitch/genswitch/internal/base/frame"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// TextSource passes texts to addText, grouped by organization. addText must not retain a text.
type TextSource func(addText func(org string, text Text) error) error

// ReadStoredTexts returns the source of those of texts that are readable in the store's files.
func ReadStoredTexts(texts *pb.TextList, orgs []*pb.OrgTexts) TextSource {
	return func(addText func(string, Text) error) error {
		return store.ReadListedTexts(texts, func(index int, key store.TextKey, id, text []byte) error {
			for index >= int(orgs[0].EndIndex) {
				orgs = orgs[1:]
			}
			return addText(orgs[0].Org, Text{unsafe.String(unsafe.SliceData(id), len(id)), key.Key.DocumentHash, uint64(key.Timestamp), text})
		})
	}
}

// WriteTexts writes what ReadTexts reads, and flushes output.
func WriteTexts(output *bufio.Writer, texts TextSource) error {
	if err := writeDocuments(output, texts); err != nil {
		return err
	}
	if err := frame.WriteMessage(output, &pb.BuilderCommand{}); err != nil {
		return err
	}
	return output.Flush()
}

func writeDocuments(output *bufio.Writer, texts TextSource) error {
	var command pb.BuilderCommand
	return texts(func(org string, text Text) error {
		command.Org, command.Id, command.KeyHash = org, text.ID, text.KeyHash
		command.TextTimestamp, command.Text = text.Timestamp, text.Encoded
		return frame.WriteMessage(output, &command)
	})
}

// ReadTexts returns the source of the texts that WriteTexts has written to input.
func ReadTexts(input *frame.Reader) TextSource {
	return func(addText func(string, Text) error) error {
		for buffer := []byte{}; ; {
			command := pb.BuilderCommand{Text: buffer[:0]}
			if err := input.ReadMessage(&command); err != nil || command.TextTimestamp == 0 {
				return err
			}
			if err := addText(command.Org, Text{command.Id, command.KeyHash, command.TextTimestamp, command.Text}); err != nil {
				return err
			}
			buffer = command.Text
		}
	}
}
