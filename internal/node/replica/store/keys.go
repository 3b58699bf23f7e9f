package store

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// The first byte of a key names its table. docs/development/formats/store.md gives the layouts. Registers and
// texts are ordered by keyspace.Key and not by partition, so a split moves none of them.
const (
	tableACLs          = 'a'
	tableConfiguration = 'c'
	tableDocuments     = 'd'
	tableErasures      = 'e'
	tableStatistics    = 'f'
	tableGarbage       = 'g'
	tableStagedLines   = 'i'
	tableCutMarkers    = 'k'
	tableMemberships   = 'm'
	tablePositions     = 'p'
	tableResets        = 'r'
	tablePartitions    = 's'
	tableTexts         = 't'
	tableFormat        = 'v'
	tableUpgrade       = 'w'
	tablePurges        = 'x'
	tableSyncCount     = 'y'
	tableScrub         = 'z'
)

// keyPrefixBytes is the length of a table byte and a keyspace.Key.
const keyPrefixBytes = 17

// TextKey identifies one immutable text.
type TextKey struct {
	Key       keyspace.Key
	Timestamp keyspace.Timestamp
}

func appendKeyPrefix(output []byte, table byte, key keyspace.Key) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(output, table), key.OrgHash), key.DocumentHash)
}

func decodeKeyPrefix(encoded []byte) keyspace.Key {
	return keyspace.Key{OrgHash: binary.BigEndian.Uint64(encoded[1:]), DocumentHash: binary.BigEndian.Uint64(encoded[9:])}
}

func appendName(output []byte, name string) []byte {
	return append(binary.BigEndian.AppendUint16(output, uint16(len(name))), name...)
}

// cutName splits the output of appendName from what follows it.
func cutName(encoded []byte) (name, rest []byte, err error) {
	if len(encoded) >= 2 {
		if end := 2 + int(binary.BigEndian.Uint16(encoded)); end <= len(encoded) {
			return encoded[2:end], encoded[end:], nil
		}
	}
	return nil, nil, fmt.Errorf("%w: truncated name in %d bytes", ErrCorrupt, len(encoded))
}

func encodeRegisterKey(table byte, key keyspace.Key, names ...string) []byte {
	encoded := appendKeyPrefix(make([]byte, 0, 64), table, key)
	for _, name := range names {
		encoded = appendName(encoded, name)
	}
	return encoded
}

// decodeRegisterKey fills names with subslices of encoded.
func decodeRegisterKey(encoded []byte, names ...*[]byte) (err error) {
	rest := encoded[min(len(encoded), keyPrefixBytes):]
	for _, name := range names {
		if *name, rest, err = cutName(rest); err != nil {
			return err
		}
	}
	return nil
}

func (k TextKey) encode(table byte) []byte {
	return k.appendEncoded(make([]byte, 0, keyPrefixBytes+8), table)
}

func (k TextKey) appendEncoded(output []byte, table byte) []byte {
	return binary.BigEndian.AppendUint64(appendKeyPrefix(output, table, k.Key), uint64(k.Timestamp))
}

func decodeTextKey(encoded []byte) (TextKey, error) {
	if len(encoded) != keyPrefixBytes+8 {
		return TextKey{}, fmt.Errorf("%w: text key of %d bytes", ErrCorrupt, len(encoded))
	}
	return TextKey{decodeKeyPrefix(encoded), keyspace.Timestamp(binary.BigEndian.Uint64(encoded[keyPrefixBytes:]))}, nil
}

func encodePartitionKey(table byte, partition keyspace.PartitionID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), table), uint32(partition))
}

func encodePositionKey(partition keyspace.PartitionID, timestamp keyspace.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(encodePartitionKey(tablePositions, partition), uint64(timestamp))
}

func getRangeSpan(table byte, keys keyspace.Range) pebble.KeyRange {
	span := pebble.KeyRange{Start: appendKeyPrefix(nil, table, keys.First), End: []byte{table + 1}}
	if keys.Last != keyspace.FullRange.Last {
		span.End = appendKeyPrefix(nil, table, keys.Last.GetNext())
	}
	return span
}

// getDataSpans returns, in key order, all of a partition except its state, configuration and positions.
func getDataSpans(keys keyspace.Range) []pebble.KeyRange {
	return []pebble.KeyRange{
		getRangeSpan(tableACLs, keys), getRangeSpan(tableDocuments, keys), getRangeSpan(tableErasures, keys), getRangeSpan(tableStatistics, keys),
		getRangeSpan(tableGarbage, keys),
		getRangeSpan(tableStagedLines, keys), getRangeSpan(tableMemberships, keys), getRangeSpan(tableResets, keys), getRangeSpan(tableTexts, keys),
	}
}
