// Package cursor encodes where a search continues, and validates that position for the next page.
package cursor

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// cursorVersion is that of the encoding. A change of scores, sort keys or terms needs a new Position.QueryVersion instead.
	cursorVersion  = 6
	cursorMACBytes = aes.BlockSize
)

var (
	cursorEncoding   = base64.RawURLEncoding.Strict()
	errInvalidCursor = apierror.New(apierror.InvalidRequest, "cursor is not the next_cursor of a page of this query, sort and group_by in this organization")
)

// Position is where a search continues. It holds no permissions: those are checked on every page.
type Position struct {
	Origin
	GenerationID uint64
	// Statistics are those of the first page, so that every page ranks by the same scores.
	Statistics *pb.Statistics
	After      *pb.SearchAfter
	// FilterTime is that of the first page, so that every page has the same bounds.
	FilterTime int64
	// QueryVersion is that of the first page, and 0 in a cursor of a release without query versions.
	QueryVersion uint32
}

// Origin describes the search that returned a cursor.
type Origin struct {
	// ClusterID is the cluster within which the generation ID has a meaning.
	ClusterID uint64
	// IsGenerationNamed means that a request named the generation, which the route may never have chosen.
	IsGenerationNamed bool
	// SnapshotTimestamp distinguishes the generation from one that got its ID after a restore of the disks.
	SnapshotTimestamp uint64
}

// Codec authenticates and encrypts cursors, whose statistics count documents that the user
// may not read. The construction is SIV, with the MAC as the initialization vector:
//
//	base64url(version | MAC | AES-CTR(Origin | pb.SearchRequest with the cursor's fields))
//
// The MAC also covers the organization and the query, because the statistics are theirs. All routers
// of a cluster derive the same keys.
type Codec struct {
	// macs holds keyed hash.Hash values.
	macs  *sync.Pool
	block cipher.Block
}

// NewCodec takes two independent keys of 32 bytes.
func NewCodec(macKey, encryptionKey []byte) Codec {
	block, err := aes.NewCipher(encryptionKey)
	if err != nil {
		panic(err)
	}
	return Codec{&sync.Pool{New: func() any { return hmac.New(sha256.New, macKey) }}, block}
}

func (c Codec) computeMAC(org, query string, fields []byte) []byte {
	mac := c.macs.Get().(hash.Hash)
	defer c.macs.Put(mac)
	mac.Reset()
	header := binary.AppendUvarint(binary.AppendUvarint([]byte{cursorVersion}, uint64(len(org))), uint64(len(query)))
	mac.Write(append(append(header, org...), query...))
	mac.Write(fields)
	return mac.Sum(nil)[:cursorMACBytes]
}

// EncodeCursor returns a cursor that is valid only for org and query.
func (c Codec) EncodeCursor(org, query string, next Position) (string, error) {
	origin, originErr := binary.Append(nil, binary.LittleEndian, next.Origin)
	request, requestErr := (&pb.SearchRequest{
		GenerationId: next.GenerationID, Statistics: next.Statistics, After: next.After, FilterTime: next.FilterTime, QueryVersion: next.QueryVersion,
	}).MarshalVT()
	if err := errors.Join(originErr, requestErr); err != nil {
		return "", err
	}
	fields := slices.Concat(origin, request)
	mac := c.computeMAC(org, query, fields)
	cipher.NewCTR(c.block, mac).XORKeyStream(fields, fields)
	return cursorEncoding.EncodeToString(slices.Concat([]byte{cursorVersion}, mac, fields)), nil
}

// DecodeCursor is the inverse of EncodeCursor. It returns GenerationGone for a cursor of an earlier version.
func (c Codec) DecodeCursor(org, query, text string) (Position, error) {
	data, err := cursorEncoding.DecodeString(text)
	if err != nil || len(data) <= cursorMACBytes || data[0] == 0 || data[0] > cursorVersion {
		return Position{}, errInvalidCursor
	} else if data[0] < cursorVersion {
		return Position{}, apierror.New(apierror.GenerationGone, "cursor is from an earlier version: start again at the first page")
	}
	mac, fields := data[1:1+cursorMACBytes], data[1+cursorMACBytes:]
	cipher.NewCTR(c.block, mac).XORKeyStream(fields, fields)
	if !hmac.Equal(mac, c.computeMAC(org, query, fields)) {
		return Position{}, errInvalidCursor
	}
	var origin Origin
	var decoded pb.SearchRequest
	if originBytes, err := binary.Decode(fields, binary.LittleEndian, &origin); err != nil || decoded.UnmarshalVT(fields[originBytes:]) != nil {
		return Position{}, errInvalidCursor
	}
	return Position{origin, decoded.GenerationId, decoded.Statistics, decoded.After, decoded.FilterTime, decoded.QueryVersion}, nil
}
