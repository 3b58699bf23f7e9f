package document

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/jsonitems"
)

// These values of pb.RefusedEdit.ContentHash are no result of HashContent.
const (
	// UnreadContentHash stands for content that the router had no memory to read.
	UnreadContentHash = iota
	// InvalidContentHash stands for content that equals no stored one.
	InvalidContentHash
	// AnyContentHash stands for the edit that will correct the conflict of two refused edits with the preceding version.
	AnyContentHash
)

// HashContent identifies the content of a put, or that of an attribute update if textDigest is empty. Fences and backups store the result.
func HashContent(textDigest, attributes []byte) uint64 {
	return max(xxh3.HashSeed(attributes, xxh3.Hash(textDigest)), AnyContentHash+1)
}

// HashEditJSON is HashContent for the bulk line of an edit, or the body of a put. It ignores the other members, even invalid ones,
// unless they exceed jsonitems.MaxCount.
func HashEditJSON(text []byte) uint64 { return hashEditJSON(text, false) }

// HashAttributesJSON is HashEditJSON for an attribute update with the attributes of text, which may be a put.
func HashAttributesJSON(text []byte) uint64 { return hashEditJSON(text, true) }

func hashEditJSON(text []byte, omitsText bool) uint64 {
	if _, isTruncated := jsonitems.Truncate(text); isTruncated {
		return InvalidContentHash
	}
	var edit struct {
		Op          string         `json:"op"`
		Title       string         `json:"title"`
		Body        string         `json:"body"`
		Sections    *SectionsJSON  `json:"sections"`
		ContentType ContentType    `json:"content_type"`
		Attributes  jsontext.Value `json:"attributes"`
	}
	// Like the router, this option replaces a lone surrogate by U+FFFD.
	options := jsontext.AllowInvalidUTF8(true)
	var attributes attribute.Encoded
	err := json.Unmarshal(text, &edit, options)
	if err == nil && len(edit.Attributes) > 0 && edit.Attributes.Kind() != 'n' {
		if err = edit.Attributes.Format(options); err == nil {
			err = json.Unmarshal(edit.Attributes, &attributes)
		}
	}
	sections, sectionsErr := edit.Sections.GetTexts()
	if err != nil || sectionsErr != nil {
		return InvalidContentHash
	}
	if omitsText || edit.Op == "set_attributes" {
		return HashContent(nil, attributes)
	}
	return HashContent(DigestText([]byte(edit.Title), []byte(edit.Body), edit.ContentType, sections...), attributes)
}
