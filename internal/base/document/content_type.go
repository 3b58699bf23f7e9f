package document

import (
	"mime"
	"slices"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
)

// ContentType is the format that a put has declared for its body. Its values are stored.
type ContentType uint8

// The values of ContentType.
const (
	Undeclared ContentType = iota
	PlainText
	HTML
)

var contentTypeNames = [...]string{PlainText: api.ContentTypePlain, HTML: api.ContentTypeHTML}

// MarshalText returns the media type, or nothing for Undeclared.
func (t ContentType) MarshalText() ([]byte, error) { return []byte(contentTypeNames[t]), nil }

// UnmarshalText ignores parameters such as charset, since JSON has already decoded the text.
func (t *ContentType) UnmarshalText(text []byte) error {
	name, _, _ := mime.ParseMediaType(string(text))
	index := slices.Index(contentTypeNames[:], name)
	if index <= 0 {
		return apierror.New(apierror.InvalidRequest, "content_type is %.40q, expected %s or %s", text, api.ContentTypePlain, api.ContentTypeHTML)
	}
	*t = ContentType(index)
	return nil
}
