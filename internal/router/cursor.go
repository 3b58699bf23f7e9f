package router

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// cursorVersion must rise whenever the bits of a score or the terms of a query change.
	cursorVersion  = 2
	cursorMACBytes = aes.BlockSize
)

var (
	cursorEncoding   = base64.RawURLEncoding.Strict()
	errInvalidCursor = newInvalidError("cursor is not the next_cursor of a page of this query and sort in this organization")
)

// cursor is where a search continues. It holds no permissions: those are checked on every page.
type cursor struct {
	generationID uint64
	// statistics are those of the first page, so that every page ranks by the same scores.
	statistics *pb.Statistics
	after      *pb.SearchAfter
}

// cursorCodec authenticates and encrypts cursors, whose statistics count documents that the user
// may not read. The construction is SIV, with the MAC as the initialization vector:
//
//	base64url(version | MAC | AES-CTR(pb.SearchRequest with the cursor's fields))
//
// The MAC also covers the organization and the query, because the statistics are theirs. All routers
// of a cluster derive the same keys.
type cursorCodec struct {
	macKey []byte
	block  cipher.Block
}

// newCursorCodec takes two independent keys of 32 bytes.
func newCursorCodec(macKey, encryptionKey []byte) cursorCodec {
	block, err := aes.NewCipher(encryptionKey)
	if err != nil {
		panic(err)
	}
	return cursorCodec{macKey, block}
}

func (c cursorCodec) computeMAC(org, query string, fields []byte) []byte {
	mac := hmac.New(sha256.New, c.macKey)
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{cursorVersion}, uint64(len(org))), uint64(len(query)))
	mac.Write(append(append(header, org...), query...))
	mac.Write(fields)
	return mac.Sum(nil)[:cursorMACBytes]
}

func (c cursorCodec) encodeCursor(org, query string, next cursor) (string, error) {
	fields, err := (&pb.SearchRequest{GenerationId: next.generationID, Statistics: next.statistics, After: next.after}).MarshalVT()
	if err != nil {
		return "", err
	}
	mac := c.computeMAC(org, query, fields)
	cipher.NewCTR(c.block, mac).XORKeyStream(fields, fields)
	return cursorEncoding.EncodeToString(slices.Concat([]byte{cursorVersion}, mac, fields)), nil
}

func (c cursorCodec) decodeCursor(org, query, text string) (cursor, error) {
	data, err := cursorEncoding.DecodeString(text)
	if err != nil || len(data) <= cursorMACBytes || data[0] == 0 || data[0] > cursorVersion {
		return cursor{}, errInvalidCursor
	} else if data[0] < cursorVersion {
		return cursor{}, apierror.New(apierror.GenerationGone, "cursor is from an earlier version: start again at the first page")
	}
	mac, fields := data[1:1+cursorMACBytes], data[1+cursorMACBytes:]
	cipher.NewCTR(c.block, mac).XORKeyStream(fields, fields)
	var decoded pb.SearchRequest
	if !hmac.Equal(mac, c.computeMAC(org, query, fields)) || decoded.UnmarshalVT(fields) != nil {
		return cursor{}, errInvalidCursor
	}
	return cursor{decoded.GenerationId, decoded.Statistics, decoded.After}, nil
}
