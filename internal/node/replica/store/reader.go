package store

import (
	"bytes"
	"errors"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Reader reads from the store, a snapshot or an uncommitted batch.
type Reader struct {
	source pebble.Reader
	store  *Store
}

type message interface{ UnmarshalVT([]byte) error }

func decodeMessage(value []byte, output message) error {
	if err := output.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: decode %T: %w", ErrCorrupt, output, err)
	}
	return nil
}

// readValue passes the value of key to consume, which must not retain it.
func (r Reader) readValue(key []byte, consume func(value []byte) error) (found bool, err error) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(consume(value), closer.Close())
}

// readMessage leaves output unchanged if key is absent.
func (r Reader) readMessage(key []byte, output message) (found bool, err error) {
	return r.readValue(key, func(value []byte) error { return decodeMessage(value, output) })
}

// errStopScan ends scanSpan without an error.
var errStopScan = errors.New("stop scan")

// scanSpan passes each pair of span to visit, which must not retain it.
func (r Reader) scanSpan(span pebble.KeyRange, visit func(key, value []byte) error) error {
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	return errors.Join(visitPairs(iterator, visit), iterator.Close())
}

func visitPairs(iterator *pebble.Iterator, visit func(key, value []byte) error) (err error) {
	for iterator.First(); err == nil && iterator.Valid(); iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// GetPartition returns a partition's state, which is zero for a new one, and its configuration,
// which is nil until the partition is initialized.
func (r Reader) GetPartition(partition keyspace.PartitionID) (*pb.StoredPartition, *pb.Configuration, error) {
	state, configuration := &pb.StoredPartition{}, &pb.Configuration{}
	if _, err := r.readMessage(encodePartitionKey(tablePartitions, partition), state); err != nil {
		return nil, nil, err
	}
	found, err := r.readMessage(encodePartitionKey(tableConfiguration, partition), configuration)
	if !found {
		configuration = nil
	}
	return state, configuration, err
}

// GetDocument returns a document's registers, which are zero if it was never written or is erased. Only ReadACL
// returns the lists of every ACL.
func (s *Store) GetDocument(org, id string) (Document, error) {
	document, err := s.readDocument(org, id)
	if s.IsErased(org, document.Key) {
		document.Reset()
	}
	return document, err
}

func (r Reader) readDocument(org, id string) (Document, error) {
	document := Document{keyspace.GetDocumentKey(org, id), org, id, &pb.StoredDocument{}}
	_, err := r.readMessage(document.encodeKey(), document.StoredDocument)
	return document, err
}

func (d Document) encodeKey() []byte { return encodeRegisterKey(tableDocuments, d.Key, d.Org, d.ID) }

// GetMembership returns a membership, which is zero if it was never written. It ignores erasures.
func (r Reader) GetMembership(org, group, principal string) (Membership, error) {
	membership := Membership{org, group, principal, &pb.StoredMembership{}}
	_, err := r.readMessage(membership.encodeKey(), membership.StoredMembership)
	return membership, err
}

func (m Membership) encodeKey() []byte {
	return encodeRegisterKey(tableMemberships, keyspace.GetHomeKey(m.Org), m.Org, m.Group, m.Principal)
}

// BuildPut returns the put that reproduces a live document and its current ACL. It omits a closed ACL.
func (r Reader) BuildPut(document Document) (put *pb.Operation, err error) {
	put = &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_PUT, Org: document.Org, Id: document.ID, Version: document.Version}
	if put.Content, err = r.readContent(document); err == nil && !document.IsACLClosed() {
		put.Acl, err = r.ReadACL(document)
	}
	return put, err
}

// readContent returns the content of a live document.
func (r Reader) readContent(document Document) (*pb.Content, error) {
	content := &pb.Content{TextBytes: document.TextBytes, TextDigest: document.TextDigest, Attributes: document.Attributes}
	return content, r.ReadText(document.GetTextKey(), func(_, text []byte) error {
		content.Text = bytes.Clone(text)
		return nil
	})
}

// GetPutBytes estimates the size of the result of BuildPut, as if its text did not compress.
func (d Document) GetPutBytes() int {
	return int(d.TextBytes) + d.GetACLBytes() + max(len(d.Attributes), len(d.GetVisibleAttributes()))
}

// ScanDocuments visits every document of keys in key order, tombstones included. visit must not
// retain StoredDocument, whose buffers are reused.
func (r Reader) ScanDocuments(keys keyspace.Range, visit func(Document) error) error {
	return r.scanRegisters(tableDocuments, keys, r.newDocumentDecoder(false, visit))
}

// ScanDocumentsInPlace is ScanDocuments without allocations. Of a document, visit may retain only Org:
// its other strings point into a block of the store.
func (r Reader) ScanDocumentsInPlace(keys keyspace.Range, visit func(Document) error) error {
	return r.scanRegisters(tableDocuments, keys, r.newDocumentDecoder(true, visit))
}

// inPlaceDocument is decoded without copying its strings and bytes.
type inPlaceDocument struct{ *pb.StoredDocument }

func (d inPlaceDocument) UnmarshalVT(value []byte) error { return d.UnmarshalVTUnsafe(value) }

func (r Reader) newDocumentDecoder(isInPlace bool, visit func(Document) error) func(key, value []byte) error {
	var orgName string
	stored, acl := &pb.StoredDocument{}, &pb.ACL{}
	var histories [2]pb.RegisterHistory
	var output message = stored
	if isInPlace {
		output = inPlaceDocument{stored}
	}
	return func(key, value []byte) error {
		var org, id []byte
		*acl = pb.ACL{Allow: acl.Allow[:0], Deny: acl.Deny[:0]}
		for i := range histories {
			histories[i] = pb.RegisterHistory{PastWrites: histories[i].PastWrites[:0], Writes: histories[i].Writes[:0]}
		}
		*stored = pb.StoredDocument{
			TextDigest: stored.TextDigest[:0], Attributes: stored.Attributes[:0], Acl: acl, ContentHistory: &histories[0], AclHistory: &histories[1],
		}
		if err := errors.Join(decodeRegisterKey(key, &org, &id), decodeMessage(value, output)); err != nil {
			return err
		}
		if orgName != string(org) {
			orgName = string(org)
		}
		document := Document{decodeKeyPrefix(key), orgName, unsafe.String(unsafe.SliceData(id), len(id)), stored}
		if !isInPlace {
			document.ID = string(id)
		}
		var err error
		if stored.Acl, err = r.ReadACL(document); err != nil {
			return err
		}
		return visit(document)
	}
}

// ScanMemberships visits every membership register of keys, removed ones included.
func (r Reader) ScanMemberships(keys keyspace.Range, visit func(Membership)) error {
	return r.scanRegisters(tableMemberships, keys, newMembershipDecoder(func(membership Membership) error {
		visit(membership)
		return nil
	}))
}

func newMembershipDecoder(visit func(Membership) error) func(key, value []byte) error {
	return func(key, value []byte) error {
		var org, group, principal []byte
		stored := &pb.StoredMembership{}
		if err := errors.Join(decodeRegisterKey(key, &org, &group, &principal), decodeMessage(value, stored)); err != nil {
			return err
		}
		return visit(Membership{string(org), string(group), string(principal), stored})
	}
}
