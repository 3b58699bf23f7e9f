package store

import (
	"encoding/binary"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// maxScannedPositions bounds the work of one ReadChanges call whose filter matches little.
const maxScannedPositions = 100_000

// skippedPositionsPerChange times the request's Limit bounds the entries of relatives that one ReadChanges call skips.
// Otherwise, a child that owns few shared entries would scan all of them for each page of the feed.
const skippedPositionsPerChange = 64

// GetRequestedKeys returns the keys whose changes request selects.
func GetRequestedKeys(request *pb.ReadChangesRequest) keyspace.Range {
	if request.Range != nil {
		return keyspace.DecodeRange(request.Range)
	}
	return keyspace.GetScopeRange(request.Org)
}

// ReadChanges returns the registers of the snapshot's partition that changed in the requested
// interval, in position order.
func (s *Snapshot) ReadChanges(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	state, _, err := s.GetPartition(s.partition)
	if err != nil {
		return nil, err
	}
	response := &pb.ReadChangesResponse{Range: state.Range, Clock: state.Clock}
	keys := keyspace.DecodeRange(state.Range)
	response.ErasedOrg, err = s.findErasedContinuation(keys.First, request.FirstTimestamp)
	if err != nil || request.Limit == 0 {
		return response, err
	}
	response.ScannedTimestamp = min(state.Clock, request.LastTimestamp)
	erasedOrgs, requestedKeys := map[string]bool{}, GetRequestedKeys(request)
	buildOperation := s.buildChange
	if request.ReturnsStates {
		buildOperation = s.buildState
	}
	var scannedCount, skippedCount, replyBytes int
	err = s.scanPositions(s.partition, state, keyspace.Timestamp(request.FirstTimestamp), func(key, registerKey []byte) error {
		timestamp := binary.BigEndian.Uint64(key[len(key)-8:])
		if timestamp > request.LastTimestamp {
			return errStopScan
		}
		if !keys.Contains(decodeKeyPrefix(registerKey)) {
			if skippedCount++; skippedCount < skippedPositionsPerChange*int(request.Limit) {
				return nil
			}
			response.ScannedTimestamp = min(response.ScannedTimestamp, timestamp)
			return errStopScan
		}
		var org []byte
		if err := decodeRegisterKey(registerKey, &org); err != nil {
			return err
		}
		isSelected := requestedKeys.Contains(decodeKeyPrefix(registerKey)) && (request.Org == "" || request.Org == string(org))
		if isSelected && registerKey[0] != tableErasures {
			isErased, found := erasedOrgs[string(org)]
			if !found {
				if isErased, err = s.hasErasure(string(org), keys); err != nil {
					return err
				}
				erasedOrgs[string(org)] = isErased
			}
			isSelected = !isErased
		}
		if isSelected {
			operation, err := buildOperation(registerKey, timestamp, func(byteCount int) error {
				if request.DefersLargeChange && byteCount > int(request.MaxBytes) {
					response.ScannedTimestamp, response.HasDeferredChange = timestamp-1, true
					return errStopScan
				} else if s.ReserveBytes == nil {
					return nil
				}
				return s.ReserveBytes(replyBytes + byteCount)
			})
			if err != nil {
				return err
			}
			if operation != nil {
				response.Changes = append(response.Changes, &pb.Change{Timestamp: timestamp, Operation: operation, AncestorId: uint32(FindAncestor(state.Ancestors, timestamp))})
				replyBytes += operation.SizeVT()
			}
		}
		if scannedCount++; scannedCount == maxScannedPositions || len(response.Changes) == int(request.Limit) || replyBytes > int(request.MaxBytes) {
			response.ScannedTimestamp = timestamp
			return errStopScan
		}
		return nil
	})
	return response, err
}
