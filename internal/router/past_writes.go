package router

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// This file converts what a line of the feed tells of the earlier writes of its register.

const discardedHashBytes = 8

type pastWriteList []api.PastWrite

// UnmarshalJSONFrom stops at the limit, so that a large body cannot become a far larger slice.
func (l *pastWriteList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return cmp.Or(err, errWrongType)
	}
	for decoder.PeekKind() != ']' {
		var past api.PastWrite
		if err := json.UnmarshalDecode(decoder, &past); err != nil {
			return err
		}
		if *l = append(*l, past); len(*l) > document.MaxPastWrites {
			return newInvalidError("%s exceeds the limit of %d past writes", formatField(decoder.StackPointer()), document.MaxPastWrites)
		}
	}
	_, err := decoder.ReadToken()
	return err
}

// buildPastWrites validates the list named field, of a write of kind and version.
func (l pastWriteList) buildPastWrites(field string, kind pb.OperationKind, version int64) (built []*pb.PastWrite, _ error) {
	for i, past := range l {
		minVersion := cmp.Or(past.MinVersion, past.Version)
		switch {
		case isReset(kind) || kind == kindEraseOrg:
			return nil, newInvalidError("unknown field %q for op %s", field, operationNames[kind])
		case minVersion < 1 || minVersion > past.Version || past.Version > version:
			return nil, newInvalidError("%s.%d has the versions %d to %d, expected ascending versions from 1 to %d", field, i, minVersion, past.Version, version)
		case past.IsAttributeUpdate && (past.IsRemoval || !isEdit(kind) && kind != kindDelete):
			return nil, newInvalidError("%s.%d has is_attribute_update %t and is_removal %t, which op %s does not allow",
				field, i, past.IsAttributeUpdate, past.IsRemoval, operationNames[kind])
		}
		built = append(built, &pb.PastWrite{Version: past.Version, MinVersion: minVersion, IsRemoval: past.IsRemoval, IsAttributeUpdate: past.IsAttributeUpdate})
	}
	return built, nil
}

func (l *lineJSON) setPastWrites(operation *pb.Operation) error {
	if l.ACLPastWrites != nil && l.ACL == nil {
		return newInvalidError("acl_past_writes requires acl")
	}
	var err, aclErr error
	operation.PastWrites, err = l.PastWrites.buildPastWrites("past_writes", operation.Kind, int64(l.Version))
	operation.AclPastWrites, aclErr = l.ACLPastWrites.buildPastWrites("acl_past_writes", kindSetACL, operation.Acl.GetVersion())
	return cmp.Or(err, aclErr)
}

func formatPastWrites(pastWrites []*pb.PastWrite) (formatted pastWriteList) {
	for _, past := range pastWrites {
		element := api.PastWrite{Version: past.Version, IsRemoval: past.IsRemoval, IsAttributeUpdate: past.IsAttributeUpdate}
		if past.MinVersion != past.Version {
			element.MinVersion = past.MinVersion
		}
		formatted = append(formatted, element)
	}
	return formatted
}

// decodeHashes is for the discarded_hashes of the repair named field.
func decodeHashes(field, encoded string) (hashes []uint64, _ error) {
	decoded, err := hex.DecodeString(encoded)
	if err != nil || len(decoded)%discardedHashBytes != 0 || len(decoded) > discardedHashBytes*document.MaxDiscardedHashes {
		return nil, newInvalidError("%s.discarded_hashes is %.40q, expected up to %d hashes of %d hexadecimal digits",
			field, encoded, document.MaxDiscardedHashes, 2*discardedHashBytes)
	}
	for hash := range slices.Chunk(decoded, discardedHashBytes) {
		hashes = append(hashes, binary.BigEndian.Uint64(hash))
	}
	return hashes, nil
}

func encodeHashes(hashes []uint64) string {
	var encoded []byte
	for _, hash := range hashes {
		encoded = binary.BigEndian.AppendUint64(encoded, hash)
	}
	return hex.EncodeToString(encoded)
}
