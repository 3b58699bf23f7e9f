package shedding

import (
	"bufio"
	"bytes"
	"net/http"
)

// maxRequestBytes bounds a request, with its headers, that a Shedder refuses by itself.
const maxRequestBytes = 16 << 10

// IsPlainRequest reports whether request has a small body of known length, and its connection stays usable after an ordinary response.
func IsPlainRequest(request *http.Request) bool {
	return request.Proto == "HTTP/1.1" && request.Method != http.MethodHead && !request.Close && len(request.Header["Expect"]) == 0 &&
		request.ContentLength >= 0 && request.ContentLength < maxRequestBytes
}

// requestParser uses the parser of http.Server, so the two cannot disagree about where a request ends.
type requestParser struct {
	input    bytes.Reader
	buffered bufio.Reader
}

// parseRequest returns nil unless data is exactly one plain request.
func (p *requestParser) parseRequest(data []byte) *http.Request {
	p.input.Reset(data)
	p.buffered.Reset(&p.input)
	request, err := http.ReadRequest(&p.buffered)
	if err != nil || !IsPlainRequest(request) || request.ContentLength != int64(p.buffered.Buffered()+p.input.Len()) {
		return nil
	}
	return request
}
