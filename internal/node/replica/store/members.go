package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxScannedMemberships bounds the work of one ListMembers call in a group whose members were mostly removed.
const maxScannedMemberships = 20_000

// ListMembers returns a page of a group's direct members, ordered by the length of the principal and then bytewise.
func (s *Store) ListMembers(request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	home, response := keyspace.GetHomeKey(request.Org), &pb.ListMembersResponse{}
	prefix := slices.Clip(encodeRegisterKey(tableMemberships, home, request.Org, request.Group))
	var scannedCount int
	span := pebble.KeyRange{Start: append(appendName(prefix, request.After), 0), End: append(prefix, 0xff)}
	err := s.scanSpan(span, func(key, value []byte) error {
		stored := &pb.StoredMembership{}
		principal, _, err := cutName(key[len(prefix):])
		if err = errors.Join(err, decodeMessage(value, stored)); err != nil {
			return err
		}
		if (Membership{StoredMembership: stored}).IsMember() {
			response.Members = append(response.Members, &pb.GroupMember{Principal: string(principal), Version: stored.Version})
		}
		if scannedCount++; scannedCount == maxScannedMemberships || len(response.Members) == int(request.Limit) {
			response.Next = string(principal)
			return errStopScan
		}
		return nil
	})
	// The scan of an erased organization has what the purge has not reached yet.
	if s.IsErased(request.Org, home) {
		response.Reset()
	}
	return response, err
}
