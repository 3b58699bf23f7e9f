package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/blockcache"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/listing"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	seed        = 1
	batchBytes  = 16 << 20
	workerCount = 4
	// columnCacheBytes is that of a node with 8 cores.
	columnCacheBytes = 128 << 20
)

// partition is the first documents of the organization. A document's ordinal is its index, and its timestamp is 1 more.
type partition struct {
	scheme, queryScheme *analysis.Scheme
	source              corpus.Source
	layout              history.OrgLayout
	random              *rand.Rand
	textBytes           int // estimated from every 16th document
	index               *search.Index
	documents           *catalog.View
	columns             *listing.ColumnCache
}

func openPartition() (_ *partition, err error) {
	source := corpus.NewSynthetic(corpus.Config{Seed: seed, DocumentCount: *orgDocumentCount, OrgCount: 1, MeanBytes: *meanBytes})
	p := &partition{source: source, layout: history.NewOrgLayout(0, source.GetOrgs()[0]), random: rand.New(rand.NewPCG(seed, 0))}
	p.columns = listing.NewColumnCache(columnCacheBytes)
	if p.scheme, err = analysis.ParseScheme([]byte(*schemeJSON)); err != nil {
		return nil, err
	}
	if p.queryScheme, err = analysis.ParseScheme([]byte(cmp.Or(*querySchemeJSON, *schemeJSON))); err != nil {
		return nil, err
	}
	for i := 0; i < *documentCount; i += 16 {
		document := source.GetDocument(i, 0)
		p.textBytes += 16 * (len(document.Title) + len(document.Body))
	}
	return p, errors.Join(os.MkdirAll(*dataDirectory, 0o700), p.loadCatalog(), p.loadIndex())
}

func listOrdinals(start, end int) (ordinals []search.Ordinal) {
	for i := start; i < end; i++ {
		ordinals = append(ordinals, search.Ordinal(i))
	}
	return ordinals
}

func (p *partition) getBatchDocumentCount() int { return batchBytes * *documentCount / p.textBytes }

// loadIndex adds all documents, and then 9% of them again in three ever smaller segments, as edits leave them.
func (p *partition) loadIndex() error {
	ordinals := listOrdinals(0, *documentCount)
	parts := slices.Collect(slices.Chunk(slices.Clone(ordinals), *mergedBatchCount*p.getBatchDocumentCount()))
	p.random.Shuffle(len(ordinals), func(i, j int) { ordinals[i], ordinals[j] = ordinals[j], ordinals[i] })
	for _, perMille := range []int{80, 9, 1} {
		count := *documentCount * perMille / 1000
		parts, ordinals = append(parts, ordinals[:count]), ordinals[count:]
	}
	var group errgroup.Group
	group.SetLimit(workerCount)
	segments := make([]*segment.Segment, len(parts))
	for i, part := range parts {
		group.Go(func() error {
			p.sortByAudience(part)
			path, err := ensureFile(func() ([]byte, error) { return p.encodeSegment(part) }, "segment", *mergedBatchCount, *isOrdered, *isExtended, i)
			if err != nil {
				return err
			}
			_, entries, err := segment.LoadFile(blockcache.New(), path)
			if err == nil {
				segments[i] = entries[0].Segment
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	p.index = search.NewIndex()
	for i, s := range segments {
		p.index.Add(s, parts[i])
	}
	return nil
}

// sortByAudience gives ordinals the order that builds and merges do.
func (p *partition) sortByAudience(ordinals []search.Ordinal) {
	keys := map[search.Ordinal]uint32{}
	for i := 0; *isOrdered && i < len(ordinals); i++ {
		keys[ordinals[i]] = p.documents.GetAudienceKey(catalog.Ordinal(ordinals[i]))
	}
	slices.SortStableFunc(ordinals, func(left, right search.Ordinal) int { return cmp.Compare(keys[left], keys[right]) })
}

// ensureFile returns the path of a file with the result of compute, which depends only on the corpus, the scheme and parameters.
func ensureFile(compute func() ([]byte, error), kind string, parameters ...any) (string, error) {
	key := fmt.Sprintln(*schemeJSON, *orgDocumentCount, *documentCount, *meanBytes, parameters)
	path := filepath.Join(*dataDirectory, fmt.Sprintf("%016x.%s", xxh3.HashString(key), kind))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	content, err := compute()
	if err != nil {
		return "", err
	}
	return path, os.WriteFile(path, content, 0o600)
}

func (p *partition) buildSegment(builder *segment.Builder, ordinals []search.Ordinal) *segment.Segment {
	for _, ordinal := range ordinals {
		text := p.source.GetDocument(int(ordinal), 0)
		builder.Add(segment.Document{ID: text.ID, TextTimestamp: uint64(ordinal) + 1, Title: []byte(text.Title), Body: []byte(text.Body)})
	}
	return builder.Finish()
}

// encodeSegment returns a segment file with the merged batches of ordinals.
func (p *partition) encodeSegment(ordinals []search.Ordinal) (_ []byte, err error) {
	var inputs []segment.MergeInput
	builder := segment.NewBuilder(p.scheme)
	for batch := range slices.Chunk(ordinals, p.getBatchDocumentCount()) {
		inputs = append(inputs, segment.MergeInput{Segment: p.buildSegment(builder, batch), NeedsExtension: *isExtended})
	}
	merged := inputs[0].Segment
	if len(inputs) > 1 || *isExtended {
		if merged, _, err = segment.Merge(inputs); err != nil {
			return nil, err
		}
	}
	var content bytes.Buffer
	err = segment.WriteFile(&content, []segment.Entry{{Org: p.layout.Name, Segment: merged}})
	return content.Bytes(), err
}

func (p *partition) loadCatalog() error {
	documents, org := catalog.New(), p.layout.Name
	for _, slot := range p.layout.BuildMemberships() {
		if stored := (&pb.StoredMembership{Version: 1, Timestamp: 1}); slot.IsPresent {
			membership := store.Membership{Org: org, Group: slot.Group, Principal: slot.Principal, StoredMembership: stored}
			documents.ApplyUpdate(store.Update{Membership: membership})
		}
	}
	for i := range uint64(*documentCount) {
		attributesJSON, err := json.Marshal(workload.GetInitialAttributes(seed, history.DocumentIndex(i)))
		if err != nil {
			return err
		}
		acl := p.layout.BuildInitialPut(seed, history.DocumentIndex(i)).ACL
		stored := &pb.StoredDocument{TextTimestamp: i + 1, Acl: &pb.ACL{Version: 1, Allow: acl.Allow, Deny: acl.Deny}}
		if stored.Attributes, err = attribute.Encode(attributesJSON); err != nil {
			return err
		}
		document := store.Document{Key: keyspace.Key{DocumentHash: i}, Org: org, ID: p.source.GetID(int(i)), StoredDocument: stored}
		documents.ApplyUpdate(store.Update{Timestamp: keyspace.Timestamp(i + 1), Document: document})
	}
	p.documents = documents.GetView(org)
	return nil
}
