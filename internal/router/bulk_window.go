package router

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/s2"
)

// maxWindowLines is the number of lines of a request that are parsed and written at a time. A parsed line can take
// hundreds of times the memory of its text.
const maxWindowLines = 50_000

// cutWindow splits body after maxWindowLines non-blank lines. rest is nil if window is all of body.
func cutWindow(body []byte) (window, rest []byte) {
	var offset, lineCount int
	for line := range bytes.Lines(body) {
		if !isBlank(line) {
			if lineCount++; lineCount > maxWindowLines {
				return body[:offset], body[offset:]
			}
		}
		offset += len(line)
	}
	return body, nil
}

// bulkItemList holds the outcomes of all windows.
type bulkItemList struct {
	// earlierWindows is a compressed sequence of JSON values, with null for each of erasures.
	earlierWindows bytes.Buffer
	lastWindow     []bulkItem
	// erasures are written after all windows.
	erasures []*bulkItem
}

// compressWindow moves lastWindow to earlierWindows.
func (l *bulkItemList) compressWindow() (err error) {
	if len(l.lastWindow) == 0 {
		return nil
	}
	compressor := s2.NewWriter(&l.earlierWindows, s2.WriterConcurrency(1))
	encoder := jsontext.NewEncoder(compressor, encodeOptions)
	for i := 0; err == nil && i < len(l.lastWindow); i++ {
		if item := &l.lastWindow[i]; item.isPendingErasure() {
			err = encoder.WriteToken(jsontext.Null)
		} else {
			err = json.MarshalEncode(encoder, new(item.formatOutcome()))
		}
	}
	l.lastWindow = nil
	return cmp.Or(err, compressor.Close())
}

func (l *bulkItemList) encodeEarlierWindows(encoder *jsontext.Encoder, encodeErasure func() error) error {
	if l.earlierWindows.Len() == 0 {
		return nil
	}
	decoder := jsontext.NewDecoder(s2.NewReader(bytes.NewReader(l.earlierWindows.Bytes())), encodeOptions)
	for {
		value, err := decoder.ReadValue()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case value.Kind() == 'n':
			err = encodeErasure()
		case err == nil:
			err = encoder.WriteValue(value)
		}
		if err != nil {
			return err
		}
	}
}

// MarshalJSONTo writes an element for each line.
func (l *bulkItemList) MarshalJSONTo(encoder *jsontext.Encoder) error {
	var erasureCount int
	encodeErasure := func() error {
		erasureCount++
		return json.MarshalEncode(encoder, new(l.erasures[erasureCount-1].formatOutcome()))
	}
	err := cmp.Or(encoder.WriteToken(jsontext.BeginArray), l.encodeEarlierWindows(encoder, encodeErasure))
	for i := 0; err == nil && i < len(l.lastWindow); i++ {
		if item := &l.lastWindow[i]; item.isPendingErasure() {
			err = encodeErasure()
		} else {
			err = json.MarshalEncode(encoder, new(item.formatOutcome()))
		}
	}
	return cmp.Or(err, encoder.WriteToken(jsontext.EndArray))
}
