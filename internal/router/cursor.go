package router

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"github.com/genswitch/genswitch/internal/pb"
)

const (
	cursorVersion  = 1
	cursorMACBytes = 16
)

var (
	cursorEncoding   = base64.RawURLEncoding.Strict()
	errInvalidCursor = newInvalidError("cursor is not the next_cursor of a page of this query in this organization")
)

// cursor is where a search continues. It holds no permissions: those are checked on every page.
type cursor struct {
	generationID uint64
	// statistics are those of the first page, so that every page ranks by the same scores.
	statistics *pb.Statistics
	after      *pb.SearchAfter
}

// cursorKey authenticates cursors. All routers of a cluster derive the same one. The text is:
//
//	base64url(version | pb.SearchRequest with the cursor's fields | MAC)
//
// The MAC also covers the organization and the query, because the statistics are theirs.
type cursorKey []byte

func (k cursorKey) computeMAC(org, query string, payload []byte) []byte {
	mac := hmac.New(sha256.New, k)
	header := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(org))), uint64(len(query)))
	mac.Write(append(append(header, org...), query...))
	mac.Write(payload)
	return mac.Sum(nil)[:cursorMACBytes]
}

func (k cursorKey) encodeCursor(org, query string, c cursor) (string, error) {
	fields, err := (&pb.SearchRequest{GenerationId: c.generationID, Statistics: c.statistics, After: c.after}).MarshalVT()
	if err != nil {
		return "", err
	}
	payload := append([]byte{cursorVersion}, fields...)
	return cursorEncoding.EncodeToString(append(payload, k.computeMAC(org, query, payload)...)), nil
}

func (k cursorKey) decodeCursor(org, query, text string) (cursor, error) {
	data, err := cursorEncoding.DecodeString(text)
	if err != nil || len(data) <= cursorMACBytes || data[0] != cursorVersion {
		return cursor{}, errInvalidCursor
	}
	payload, mac := data[:len(data)-cursorMACBytes], data[len(data)-cursorMACBytes:]
	var fields pb.SearchRequest
	if !hmac.Equal(mac, k.computeMAC(org, query, payload)) || fields.UnmarshalVT(payload[1:]) != nil {
		return cursor{}, errInvalidCursor
	}
	return cursor{fields.GenerationId, fields.Statistics, fields.After}, nil
}
