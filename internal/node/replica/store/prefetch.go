package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// minPrefetchCount is the number of documents from which one iterator costs less than separate reads.
const minPrefetchCount = 8

// PrefetchDocuments reads the documents of operations, which the batch is about to apply, in key order
// through one iterator. Pebble's Get opens an iterator for each level every time, and ignores the
// last level's Bloom filters, so it reads a block for each document that does not exist.
func (b *Batch) PrefetchDocuments(operations []*pb.Operation) error {
	if len(operations) < minPrefetchCount {
		return nil
	}
	keys := make([]string, 0, len(operations))
	for _, o := range operations {
		if o.Principal == "" {
			keys = append(keys, string(encodeRegisterKey(tableDocuments, keyspace.GetDocumentKey(o.Org, o.Id), o.Org, o.Id)))
		}
	}
	slices.Sort(keys)
	iterator, err := b.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	b.prefetched = make(map[string]*pb.StoredDocument, len(keys))
	for _, key := range keys {
		stored := &pb.StoredDocument{}
		if err = seekMessage(iterator, []byte(key), stored); err != nil {
			break
		}
		b.prefetched[key] = stored
	}
	return errors.Join(err, iterator.Close())
}

// seekMessage is Reader.readMessage through iterator.
func seekMessage(iterator *pebble.Iterator, key []byte, output message) error {
	// The comparer's prefix is the whole key.
	if !iterator.SeekPrefixGE(key) {
		return iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return decodeMessage(value, output)
}

// takeDocument returns a document and its key. It uses a prefetched one only once, since the batch may then change it.
func (b *Batch) takeDocument(org, id string) (document Document, key []byte, err error) {
	document = Document{Key: keyspace.GetDocumentKey(org, id), Org: org, ID: id}
	key = document.encodeKey()
	if document.StoredDocument = b.prefetched[string(key)]; document.StoredDocument != nil {
		delete(b.prefetched, string(key))
		return document, key, nil
	}
	document.StoredDocument = &pb.StoredDocument{}
	// The cache lacks the batch's own writes.
	if b.batch.Empty() {
		if row := b.store.documentRows.getRow(key); row != nil {
			return document, key, decodeMessage(row, inPlaceDocument{document.StoredDocument})
		}
	}
	_, err = b.readValue(key, func(row []byte) error {
		return decodeMessage(bytes.Clone(row), inPlaceDocument{document.StoredDocument})
	})
	return document, key, err
}
