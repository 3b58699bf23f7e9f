package cut

import (
	"encoding/base64"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// section is the cursors of one attempt for consecutive key ranges that together hold whole organizations.
type section []*pb.CutCursor

func isAtEnd(cursor *pb.CutCursor) bool { return cursor.ReadTimestamp >= cursor.MarkerClock }

func (s section) getKeys() keyspace.Range {
	return keyspace.Range{First: keyspace.DecodeRange(s[0].Range).First, Last: keyspace.DecodeRange(s[len(s)-1].Range).Last}
}

func (s section) checkCoverage(keys keyspace.Range) error {
	var ranges []keyspace.Range
	for _, part := range s {
		ranges = append(ranges, keyspace.DecodeRange(part.Range))
	}
	if !keys.HasWholeOrgs() || !keys.IsCoveredBy(ranges) || slices.ContainsFunc(s, func(part *pb.CutCursor) bool { return part.AttemptId != s[0].AttemptId }) {
		return apierror.New(apierror.InvalidRequest, "cursors must have the latest cursor of every part of one section, in their original order")
	}
	return nil
}

// iterateIndependentSections yields the smallest sections of which s consists.
func (s section) iterateIndependentSections(yield func(section) bool) {
	for start, end := 0, 1; end <= len(s); end++ {
		if s[start:end].getKeys().HasWholeOrgs() {
			if !yield(s[start:end]) {
				return
			}
			start = end
		}
	}
}

func (s section) encode() (encoded api.CutSection) {
	for _, part := range s {
		encoded.Cursors = append(encoded.Cursors, encodeCursor(part))
	}
	return encoded
}

// encodeCursor prepends a checksum, since an altered cursor could silently skip registers.
func encodeCursor(cursor *pb.CutCursor) string {
	// The generated encoder never fails.
	data, _ := cursor.MarshalVT()
	return formatID(xxh3.Hash(data)) + "." + base64.RawURLEncoding.EncodeToString(data)
}

// decodeCursor refuses a cursor that reaches beyond org, for which the request is authorized. Any token can forge a checksum.
func decodeCursor(text, org string) (*pb.CutCursor, error) {
	checksum, encoded, _ := strings.Cut(text, ".")
	cursor := &pb.CutCursor{}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || checksum != formatID(xxh3.Hash(data)) || cursor.UnmarshalVT(data) != nil || cursor.AttemptId == 0 {
		return nil, apierror.New(apierror.InvalidRequest, "cursor is %.40q, expected one that a request to /v1/cuts returned", text)
	}
	if keys := keyspace.DecodeRange(cursor.Range); cursor.Org != org || !keys.Contains(keys.First) || keyspace.GetScopeRange(org).Intersect(keys) != keys {
		return nil, apierror.New(apierror.InvalidRequest, "org is %q, expected that of the request that began the cut", org)
	}
	return cursor, nil
}

func decodeSection(cursors []string, org string) (parts section, err error) {
	if len(cursors) == 0 {
		return nil, apierror.New(apierror.InvalidRequest, "cursors is empty, expected those of one section")
	}
	parts = make(section, len(cursors))
	for index, text := range cursors {
		if parts[index], err = decodeCursor(text, org); err != nil {
			return nil, err
		}
	}
	return parts, parts.checkCoverage(parts.getKeys())
}
