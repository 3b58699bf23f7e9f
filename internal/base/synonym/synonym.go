// Package synonym validates and encodes an organization's synonyms.
package synonym

import (
	"crypto/sha256"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// The limits of an organization's synonyms.
const (
	MaxEncodedBytes = 256 << 10
	MaxSetSize      = 32
	MaxEntryBytes   = 128
	// maxSourceBytes leaves room for indentation and escapes.
	maxSourceBytes = 4 * MaxEncodedBytes
)

// Sets lists sets of equivalent entries. An entry is a word or a phrase.
type Sets [][]string

// UnmarshalJSONFrom refuses a value that is too long to be valid before it decodes any entry.
func (s *Sets) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	if err != nil {
		return err
	} else if len(value) > maxSourceBytes {
		return apierror.New(apierror.TooLarge, "sets has %d bytes, the limit is %d (256 KiB) as compact JSON", len(value), MaxEncodedBytes)
	} else if json.Unmarshal(value, (*[][]string)(s)) != nil {
		return apierror.New(apierror.InvalidRequest, `sets must be an array of arrays of strings, such as [["sso", "single sign on"]]`)
	}
	return nil
}

// Encode validates s, and returns it as compact JSON. Its error is an *apierror.Error.
func (s Sets) Encode() ([]byte, error) {
	if s == nil {
		return nil, apierror.New(apierror.InvalidRequest, "sets is required: it replaces all synonyms, and [] removes them")
	}
	for i, set := range s {
		if len(set) < 2 || len(set) > MaxSetSize {
			return nil, apierror.New(apierror.InvalidRequest, "sets[%d] has %d entries, expected 2 to %d", i, len(set), MaxSetSize)
		}
		for j, entry := range set {
			if strings.TrimSpace(entry) == "" {
				return nil, apierror.New(apierror.InvalidRequest, "sets[%d][%d] is blank, expected a word or a phrase", i, j)
			} else if len(entry) > MaxEntryBytes {
				return nil, apierror.New(apierror.TooLarge, "sets[%d][%d] has %d bytes, the limit is %d", i, j, len(entry), MaxEntryBytes)
			}
		}
	}
	encoded, err := json.Marshal(s)
	if err != nil {
		return nil, apierror.New(apierror.InvalidRequest, "sets: %v", err)
	} else if len(encoded) > MaxEncodedBytes {
		return nil, apierror.New(apierror.TooLarge, "sets has %d bytes as compact JSON, the limit is %d (256 KiB)", len(encoded), MaxEncodedBytes)
	}
	return encoded, nil
}

// DecodeSets is the inverse of Sets.Encode. No bytes are no sets.
func DecodeSets(encoded []byte) (Sets, error) {
	sets := Sets{}
	if len(encoded) == 0 {
		return sets, nil
	}
	err := json.Unmarshal(encoded, &sets)
	return sets, err
}

// Value is one version of an organization's synonyms.
type Value struct {
	Version int64
	Encoded []byte

	digestOnce sync.Once
	digest     [sha256.Size]byte
}

// GetDigest identifies Encoded among the values of all organizations.
func (v *Value) GetDigest() [sha256.Size]byte {
	v.digestOnce.Do(func() { v.digest = sha256.Sum256(v.Encoded) })
	return v.digest
}
