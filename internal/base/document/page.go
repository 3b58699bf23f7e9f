package document

import "github.com/genswitch/genswitch/internal/base/apierror"

// MaxPageBytes limits the titles, attributes and facets of one page. With its IDs and snippets, it fits in one message between processes.
const MaxPageBytes = 60 << 20

// CheckPageBytes returns TooLarge if byteCount exceeds MaxPageBytes.
func CheckPageBytes(byteCount int64) error {
	if byteCount > MaxPageBytes {
		return apierror.New(apierror.TooLarge, "the hits exceed the limit of %d bytes (60 MiB) for a page: use a lower limit", MaxPageBytes)
	}
	return nil
}
