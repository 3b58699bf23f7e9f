package router

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// cursorVersion must rise whenever the bits of a score or the terms of a query change.
	cursorVersion  = 5
	cursorMACBytes = aes.BlockSize
)

var (
	cursorEncoding   = base64.RawURLEncoding.Strict()
	errInvalidCursor = newInvalidError("cursor is not the next_cursor of a page of this query and sort in this organization")
)

// cursor is where a search continues. It holds no permissions: those are checked on every page.
type cursor struct {
	cursorOrigin
	generationID uint64
	// statistics are those of the first page, so that every page ranks by the same scores.
	statistics *pb.Statistics
	after      *pb.SearchAfter
	// filterTime is that of the first page, so that every page has the same bounds.
	filterTime int64
}

// cursorOrigin describes the search that returned a cursor.
type cursorOrigin struct {
	// ClusterID is the cluster within which the generation ID has a meaning.
	ClusterID uint64
	// IsGenerationNamed means that a request named the generation, which the route may never have chosen.
	IsGenerationNamed bool
	// SnapshotTimestamp distinguishes the generation from one that got its ID after a restore of the disks.
	SnapshotTimestamp uint64
}

// cursorCodec authenticates and encrypts cursors, whose statistics count documents that the user
// may not read. The construction is SIV, with the MAC as the initialization vector:
//
//	base64url(version | MAC | AES-CTR(cursorOrigin | pb.SearchRequest with the cursor's fields))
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
	origin, originErr := binary.Append(nil, binary.LittleEndian, next.cursorOrigin)
	request, requestErr := (&pb.SearchRequest{GenerationId: next.generationID, Statistics: next.statistics, After: next.after, FilterTime: next.filterTime}).MarshalVT()
	if err := errors.Join(originErr, requestErr); err != nil {
		return "", err
	}
	fields := slices.Concat(origin, request)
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
	if !hmac.Equal(mac, c.computeMAC(org, query, fields)) {
		return cursor{}, errInvalidCursor
	}
	var origin cursorOrigin
	var decoded pb.SearchRequest
	if originBytes, err := binary.Decode(fields, binary.LittleEndian, &origin); err != nil || decoded.UnmarshalVT(fields[originBytes:]) != nil {
		return cursor{}, errInvalidCursor
	}
	return cursor{origin, decoded.GenerationId, decoded.Statistics, decoded.After, decoded.FilterTime}, nil
}

// applyCursor makes query continue at the cursor in text, unless that is empty. It reports whether this request or that of an
// earlier page named the generation.
func (s *server) applyCursor(ctx context.Context, query *pb.SearchRequest, text string) (isGenerationNamed bool, _ error) {
	if isGenerationNamed = query.GenerationName != ""; text == "" {
		return isGenerationNamed, nil
	}
	position, err := s.cursors.decodeCursor(query.Org, formatCursorScope(query), text)
	if err != nil {
		return false, err
	}
	current, err := s.waitForMap(ctx)
	if err != nil {
		return false, err
	}
	if position.ClusterID != current.Encoded.ClusterId {
		return false, apierror.New(apierror.GenerationGone, "cursor is from another cluster, as before a restore: start again at the first page")
	}
	if actual := s.getSnapshotTimestamp(position.generationID); actual != position.SnapshotTimestamp && min(actual, position.SnapshotTimestamp) != 0 {
		return false, apierror.New(apierror.GenerationGone, "cursor is from a generation that the restored disks lack: start again at the first page")
	}
	query.GenerationId, query.Statistics, query.After = position.generationID, position.statistics, position.after
	if query.FilterTime != 0 {
		query.FilterTime = cmp.Or(position.filterTime, query.FilterTime)
	}
	return isGenerationNamed || position.IsGenerationNamed, nil
}

// getSnapshotTimestamp returns 0 for the first generation, and for one that the router's map lacks.
func (s *server) getSnapshotTimestamp(generationID uint64) uint64 {
	for _, generation := range s.watcher.GetMap().Configuration.GetGenerations() {
		if generation.Id == generationID {
			return generation.SnapshotTimestamp
		}
	}
	return 0
}
