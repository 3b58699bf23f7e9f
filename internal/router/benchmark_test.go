package router

import (
	"bytes"
	standardjson "encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// BenchmarkBulkLine compares the strict decoder with encoding/json, and with the whole cost of a line.
func BenchmarkBulkLine(b *testing.B) {
	const lineCount = 1000
	source := corpus.NewSynthetic(corpus.Config{Seed: 1, DocumentCount: lineCount, OrgCount: 1, MeanBytes: 6700})
	var lines [][]byte
	byteCount := 0
	for i := range lineCount {
		generated := source.GetDocument(i, 0)
		line, err := standardjson.Marshal(client.Operation{Op: client.OpPut, Org: generated.Org, ID: generated.ID, Version: 1, Title: generated.Title,
			Body: generated.Body, Attributes: client.Attributes{"status": "open", "updated": i}, ACL: &client.ACL{Version: 1, Allow: []string{"group:agents"}}})
		require.NoError(b, err)
		lines, byteCount = append(lines, line), byteCount+len(line)
	}
	for name, process := range map[string]func([]byte) error{
		"decode_standard": func(line []byte) error {
			decoder := standardjson.NewDecoder(bytes.NewReader(line))
			decoder.DisallowUnknownFields()
			return decoder.Decode(&client.Operation{})
		},
		"decode": func(line []byte) error { return decodeJSON(line, &lineJSON{}) },
		"decode_and_compress": func(line []byte) error {
			_, err := parseLine(line)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(byteCount))
			for b.Loop() {
				for _, line := range lines {
					if err := process(line); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
