package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// An ACL whose lists exceed maxEmbeddedACLBytes is detached: the lists have a row of their own, and the document holds a
// reference with their digest. Registers are decided on references, so no operation reads or rewrites lists that it does not bring.
const maxEmbeddedACLBytes = 4 << 10

// ErrACLNotFound means that a detached ACL was replaced after its document was read.
var ErrACLNotFound = errors.New("the ACL has been replaced")

func isDetached(acl *pb.ACL) bool { return len(acl.GetListsDigest()) > 0 }

// detachedACL is a reference and the value of its row. It is zero for an ACL that stays embedded.
type detachedACL struct {
	reference *pb.ACL
	lists     []byte
}

func detachACL(acl *pb.ACL) (detachedACL, error) {
	lists := document.CopyLists(acl, 0)
	if lists.SizeVT() <= maxEmbeddedACLBytes {
		return detachedACL{}, nil
	}
	encoded, err := lists.MarshalVT()
	digest := sha256.Sum256(encoded)
	return detachedACL{&pb.ACL{Version: acl.Version, ListsDigest: digest[:], ListsBytes: uint32(len(encoded))}, encoded}, err
}

func encodeACLKey(documentKey []byte, digest string) []byte {
	return slices.Concat([]byte{tableACLs}, documentKey[1:], []byte(digest))
}

// listACLDigests returns those of the current ACL and of a superseded one that a record before version 4 has kept, or "" for each that is not detached.
func (d Document) listACLDigests() [2]string {
	return [2]string{string(d.Acl.GetListsDigest()), string(d.AclHistory.GetDirectValue().GetAcl().GetListsDigest())}
}

// GetACLBytes estimates the size of the result of ReadACL.
func (d Document) GetACLBytes() int { return d.Acl.SizeVT() + int(d.Acl.GetListsBytes()) }

// ReadACL returns the ACL of document with its lists.
func (r Reader) ReadACL(document Document) (*pb.ACL, error) {
	if !isDetached(document.Acl) {
		return document.Acl, nil
	}
	acl := &pb.ACL{Version: document.Acl.Version}
	found, err := r.readMessage(encodeACLKey(document.encodeKey(), string(document.Acl.ListsDigest)), aclDecoder{acl})
	switch {
	case found || err != nil:
		return acl, err
	case r.source == r.store.source:
		return nil, ErrACLNotFound
	default:
		return nil, fmt.Errorf("%w: the ACL of document %q has no row", ErrCorrupt, document.ID)
	}
}

// aclDecoder copies all names in one allocation.
type aclDecoder struct{ *pb.ACL }

func (d aclDecoder) UnmarshalVT(value []byte) error { return d.UnmarshalVTUnsafe(bytes.Clone(value)) }

// batchACLs is what a Batch knows of detached ACLs.
type batchACLs struct {
	// lastLists is the row of the last ACL in incoming.
	lastLists []byte
	// incoming maps a digest to the ACL of an operation.
	incoming map[string]*pb.ACL
	// snapshot precedes the batch. It is nil unless the batch deletes a row.
	snapshot *Snapshot
}

// getIncomingACL returns the ACL that operation writes or installs, or nil.
func getIncomingACL(operation *pb.Operation) *pb.ACL {
	return cmp.Or(operation.Acl, operation.State.GetAcl().GetAcl())
}

// detachIncoming returns operation, or a copy that has a reference in place of large lists.
func (a *batchACLs) detachIncoming(operation *pb.Operation) (*pb.Operation, error) {
	acl := getIncomingACL(operation)
	detached, err := detachACL(acl)
	if detached.reference == nil || err != nil {
		return operation, err
	}
	if a.incoming == nil {
		a.incoming = map[string]*pb.ACL{}
	}
	a.incoming[string(detached.reference.ListsDigest)], a.lastLists = acl, detached.lists
	if operation = operation.CloneVT(); operation.Acl != nil {
		operation.Acl = detached.reference
	} else {
		operation.State.Acl.Acl = detached.reference
	}
	return operation, nil
}

// moveACLRows writes and deletes the rows of a document's lists, given two results of listACLDigests. Only the current operation can bring new lists.
func (b *Batch) moveACLRows(documentKey []byte, previous, current [2]string) (err error) {
	for i := range previous {
		if current[i] != "" && !slices.Contains(previous[:], current[i]) {
			err = errors.Join(err, b.batch.Set(encodeACLKey(documentKey, current[i]), b.acls.lastLists, nil))
		}
		if previous[i] != "" && !slices.Contains(current[:], previous[i]) {
			if b.acls.snapshot == nil {
				b.acls.snapshot = b.store.NewSnapshot(b.partition)
			}
			err = errors.Join(err, b.batch.Delete(encodeACLKey(documentKey, previous[i]), nil))
		}
	}
	return err
}

// CompleteUpdate returns an update of the committed batch with the lists of its ACL, unless it has KeepsACL or is not
// live. Those of all Updates together may not fit into memory.
func (b *Batch) CompleteUpdate(update Update) (Update, error) {
	stored := update.Document
	if !isDetached(stored.GetAcl()) || update.KeepsACL || !stored.IsLive() {
		return update, nil
	}
	reader := b.store.Reader
	if b.acls.snapshot != nil {
		reader = b.acls.snapshot.Reader
	}
	lists := b.acls.incoming[string(stored.Acl.ListsDigest)]
	if lists == nil {
		var err error
		// After an erasure later in the batch, the row may be purged already. Without lists, nobody reads the document.
		if lists, err = reader.ReadACL(stored); err != nil && !b.store.IsErased(stored.Org, stored.Key) {
			return update, err
		}
	}
	update.Document.StoredDocument = stored.CloneVT()
	update.Document.Acl = document.CopyLists(lists, stored.Acl.Version)
	return update, nil
}

// The catalog's work depends on the number of names, which a reference does not state. Short names cost
// maxNameWorkFactor times their bytes, and the largest number of names costs maxNameWorkBytes.
const (
	maxNameWorkFactor = 16
	maxNameWorkBytes  = 2 << 20
)

func (s *Store) mayUseDetachedACL(operation *pb.Operation) bool {
	_, hasDetachedACL := s.detachedACLOrgs.Load(keyspace.HashName(operation.Org))
	return hasDetachedACL || operation.Acl.SizeVT() > maxEmbeddedACLBytes
}

// loadDetachedACLOrgs reads one key of each organization.
func (s *Store) loadDetachedACLOrgs() error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tableACLs}, UpperBound: []byte{tableACLs + 1}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		orgHash := decodeKeyPrefix(iterator.Key()).OrgHash
		s.detachedACLOrgs.Store(orgHash, nil)
		isValid = orgHash < math.MaxUint64 && iterator.SeekGE(appendKeyPrefix(nil, tableACLs, keyspace.Key{OrgHash: orgHash + 1}))
	}
	return iterator.Close()
}

// MeasureACLWork estimates, in bytes of text, the work on detached lists that the first operationCount of operations
// cause by reviving, deleting or hiding documents, or by changing the names of their sections. It ends with the operation that reaches maxBytes.
func (s *Store) MeasureACLWork(operations []*pb.Operation, maxBytes int64) (operationCount int, byteCount int64, err error) {
	// A record that has left these is in the iterator.
	pendingRecords := s.PendingACLs.listRecords()
	if len(pendingRecords) == 0 && !slices.ContainsFunc(operations, s.mayUseDetachedACL) {
		return len(operations), 0, nil
	}
	iterator, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return 0, 0, err
	}
	// An operation may be superseded, so these are upper bounds: every change of kind counts, with the largest ACL so far.
	type documentEstimate struct {
		isLive, hasExactText bool
		listsBytes           int64
		sectionNames         string
	}
	estimates := map[[2]string]documentEstimate{}
	for ; operationCount < len(operations) && byteCount < maxBytes && err == nil; operationCount++ {
		operation := operations[operationCount]
		isPut, incomingBytes := operation.Kind == pb.OperationKind_OPERATION_KIND_PUT, int64(operation.Acl.SizeVT())
		setsLiveness := isPut || operation.Kind == pb.OperationKind_OPERATION_KIND_DELETE
		mayHide := MayHideDocument(operation)
		if !setsLiveness && !mayHide && incomingBytes <= maxEmbeddedACLBytes {
			continue
		}
		key := [2]string{operation.Org, operation.Id}
		estimate, isKnown := estimates[key]
		if !isKnown {
			document := Document{keyspace.GetOperationKey(operation), operation.Org, operation.Id, &pb.StoredDocument{}}
			err = seekMessage(iterator, document.encodeKey(), inPlaceDocument{document.StoredDocument})
			estimate = documentEstimate{document.IsLive() && !document.IsHidden(), document.Bounds.GetExactTextVersion() != 0, int64(document.Acl.GetListsBytes()), strings.Join(document.SectionNames, " ")}
			for _, sizes := range pendingRecords {
				estimate.listsBytes = max(estimate.listsBytes, sizes[key])
			}
		}
		estimate.hasExactText = estimate.hasExactText || operation.ExactText
		sectionNames := strings.Join(document.ListSectionNames(operation.Content.GetText()), " ")
		if mayHide || isPut && (operation.Acl == nil && estimate.hasExactText || sectionNames != estimate.sectionNames) || setsLiveness && estimate.isLive != isPut {
			estimate.isLive, estimate.sectionNames = isPut, sectionNames
			byteCount += min(estimate.listsBytes*maxNameWorkFactor, max(estimate.listsBytes, maxNameWorkBytes))
		}
		if incomingBytes > maxEmbeddedACLBytes {
			estimate.listsBytes = max(estimate.listsBytes, incomingBytes)
		}
		estimates[key] = estimate
	}
	return operationCount, byteCount, errors.Join(err, iterator.Close())
}

// detachACLs converts the documents of keys from a format version that embeds every ACL. It can be repeated after a crash.
func (s *Store) detachACLs(keys keyspace.Range) error {
	return s.scanSpan(getRangeSpan(tableDocuments, keys), func(key, value []byte) error {
		if len(value) <= maxEmbeddedACLBytes {
			return nil
		}
		stored := &pb.StoredDocument{}
		if err := decodeMessage(value, inPlaceDocument{stored}); err != nil {
			return err
		}
		detached, err := detachACL(stored.Acl)
		if stored.Acl = detached.reference; err != nil || stored.Acl == nil {
			return err
		}
		batch := s.db.NewBatch()
		if err = errors.Join(batch.Set(encodeACLKey(key, string(stored.Acl.ListsDigest)), detached.lists, nil), setMessage(batch, key, stored)); err == nil {
			err = s.commitBatch(batch)
		}
		return errors.Join(err, batch.Close())
	})
}

// MayHideDocument reports whether an operation can make its document unreadable by other means than a delete or its lists.
func MayHideDocument(operation *pb.Operation) bool {
	return operation.Kind == pb.OperationKind_OPERATION_KIND_AWAIT_TEXT || operation.AwaitedVersion != 0 || operation.AwaitedAttributesVersion != 0 ||
		len(operation.RefusedEdits) > 0 || operation.IsInvalid || operation.IsWithheld
}
