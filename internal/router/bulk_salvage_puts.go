package router

import (
	"bytes"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/admission"
)

// maxCandidateBytes of lines are checked at a time.
const maxCandidateBytes = 1 << 20

// revokingLineFilter collects the revoking puts of a refused body in revokingLines. It takes a ticket only
// for a line that has an ACL or is long, and ignores the rest of the body once it lacks capacity or time.
type revokingLineFilter struct {
	server *server
	body   *remainingBody

	ticket        *admission.Ticket
	reservedBytes int
	deadline      time.Time
	isStopped     bool

	lineNumber int
	// buffer has the lines of candidates, and from lineStart the present one.
	buffer     []byte
	lineStart  int
	candidates []candidateLine
	puts       []*pb.Operation
	keptBytes  int
}

type candidateLine struct{ number, start, end int }

func mentionsACL(text []byte) bool { return bytes.Contains(text, []byte(`"acl"`)) }

// addText takes the next part of a line.
func (f *revokingLineFilter) addText(text []byte, isLineEnd bool) {
	if f.isStopped || isLineEnd && len(f.buffer) == f.lineStart && !mentionsACL(text) {
		return
	}
	if f.reserveBytes(len(f.buffer)+len(text)) != nil || time.Now().After(f.deadline) || f.keptBytes >= maxRevokingBytes {
		f.checkCandidates()
		f.stopChecking()
		return
	}
	if f.buffer = append(f.buffer, text...); !isLineEnd {
		return
	}
	if put := parsePutACL(f.buffer[f.lineStart:]); put != nil && f.body.authorizeLine(put) == nil {
		f.candidates, f.puts = append(f.candidates, candidateLine{f.lineNumber, f.lineStart, len(f.buffer)}), append(f.puts, put)
		f.lineStart = len(f.buffer)
	}
	if f.buffer = f.buffer[:f.lineStart]; f.lineStart >= maxCandidateBytes {
		f.checkCandidates()
	}
}

// parsePutACL returns a put without its content, or nil unless line is one with an ACL.
func parsePutACL(line []byte) *pb.Operation {
	var put struct {
		Op  string  `json:"op"`
		Org string  `json:"org"`
		ID  string  `json:"id"`
		ACL aclJSON `json:"acl"`
	}
	if !mentionsACL(line) || json.Unmarshal(bytes.TrimPrefix(line, byteOrderMark), &put, jsontext.AllowInvalidUTF8(true)) != nil || put.Op != operationNames[kindPut] {
		return nil
	}
	acl, err := put.ACL.buildACL("")
	if err != nil {
		return nil
	}
	return &pb.Operation{Kind: kindPut, Org: put.Org, Id: put.ID, Acl: acl}
}

func (f *revokingLineFilter) acquireTicket() (err error) {
	x := f.body.exchange
	f.ticket, err = f.server.acquireSecondTicket(x, classRevokingBulk, 0)
	f.deadline, x.revokingLines = time.Now().Add(revocationCheckTimeout), map[int][]byte{}
	f.body.renewDeadline()
	return err
}

func (f *revokingLineFilter) reserveBytes(bufferBytes int) (err error) {
	if f.ticket == nil {
		if err := f.acquireTicket(); err != nil {
			return err
		}
	}
	if bufferBytes > f.reservedBytes {
		err, f.reservedBytes = f.ticket.ReserveBytes(bulkExpansion*int64(bufferBytes-f.reservedBytes)), bufferBytes
	}
	return err
}

func (f *revokingLineFilter) checkCandidates() {
	if len(f.puts) == 0 {
		return
	}
	f.body.renewDeadline()
	for i, isRevoking := range f.server.findRevokingPuts(f.body.request.Context(), f.puts) {
		if line := f.candidates[i]; isRevoking && f.keptBytes < maxRevokingBytes {
			f.body.revokingLines[line.number] = bytes.Clone(bytes.TrimPrefix(f.buffer[line.start:line.end], byteOrderMark))
			f.keptBytes += line.end - line.start
		}
	}
	f.buffer, f.lineStart, f.candidates, f.puts = f.buffer[:0], 0, nil, nil
}

func (f *revokingLineFilter) stopChecking() {
	if f.ticket != nil {
		f.ticket.Release()
	}
	f.ticket, f.buffer, f.isStopped = nil, nil, true
}
