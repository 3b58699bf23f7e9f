package query

import (
	"cmp"
	"errors"
	"math"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/listing"
)

// filterExpansion is the memory of a parsed filter of short values, in multiples of its text.
const filterExpansion = 48

func (w *worker) collectStatistics(v *view, request *pb.StatisticsRequest, limits rankLimits) (*pb.PartitionStatistics, error) {
	answer, candidates := &pb.PartitionStatistics{}, request.Candidates
	w.limitAttributeNames(v, request.Principals, limits.maxWriteTimestamp)
	if v.generation != nil && w.request.Statistics == nil && candidates == nil {
		lookup, err := w.startLookup(v)
		if err != nil {
			return nil, v.reportIndexError(w.request.Org, err)
		}
		statistics, err := w.findPartialStatistics(v, lookup)
		if err != nil {
			return nil, v.reportIndexError(w.request.Org, err)
		}
		// Only the next round reports awaiting documents and invalid conditions, and that must not depend on unreadable words.
		answer.Statistics, answer.HasNoMatch = w.statistics, !search.CanMatch(w.query.Plan, statistics) && v.Catalog.GetAwaitingCount() == 0 &&
			!v.Catalog.HasHadSections() && !v.mayHaveDocumentID(w.request.Org, w.query) && !parser.MayHaveCondition(w.request)
	}
	if answer.Range = v.Keys.Encode(); v.generation == nil {
		return answer, nil
	}
	var err error
	if v.isHome(w.request.Org) {
		answer.HistoryId = v.HistoryID
		if answer.Principals, err = w.resolvePrincipals(v.Catalog, w.request.User); err != nil {
			return nil, err
		}
	}
	settings := v.generation.GetSettings()
	answer.GenerationId, answer.GenerationUuid, answer.GenerationName, answer.Stale = settings.Id, settings.Uuid, settings.Name, v.IsStale
	answer.LagMilliseconds = uint64(v.Lag.Milliseconds())
	// The view can be later than Clock. A replica at Clock would apply its memberships to earlier ACLs.
	answer.Timestamp = max(uint64(v.Clock), answer.Principals.GetMembershipTimestamp())
	answer.Corrections, err = w.listCorrections(v, candidates, answer.Principals)
	return answer, err
}

func (w *worker) startLookup(v *view) (*search.Lookup, error) {
	if err := w.acquireSlot(v.generation, v.getEnvironment()); err != nil {
		return nil, err
	} else if v.attributes != nil && v.attributes.err != nil {
		return nil, v.attributes.err
	}
	if err := w.chargeLookup(v.Index.EstimateLookupBytes(w.query.Plan) + filterExpansion*int64(len(w.request.Filter))); err != nil {
		return nil, err
	}
	lookup := v.Index.NewLookup(w.query.Plan)
	lookup.Checkpoint, lookup.StartHelper = w.yieldIfDue, w.startScanHelper
	v.setRecencySource(lookup, w.query)
	return lookup, nil
}

// searchPartition answers a query of the home partition alone.
func (w *worker) searchPartition(v *view, answer *pb.SearchResponse) error {
	w.limitAttributeNames(v, nil, 0)
	if w.request.CorrectsTypos {
		if err := w.correctTypos(v); err != nil {
			return err
		}
	}
	if err := w.rankDocuments(v, func() *catalog.Subject { return v.Catalog.ResolveUser(w.request.User) }, rankLimits{maxAttributeBytes: math.MaxInt}, answer); err != nil {
		return err
	}
	references := make([]*pb.TextReference, len(answer.Hits))
	for i, hit := range answer.Hits {
		references[i], hit.Reference = hit.Reference, nil
	}
	texts, err := w.readTexts(v.Documents.GetOrg(w.request.Org), references)
	for i, text := range texts {
		answer.Hits[i].Text = text
	}
	return err
}

// rankLimits are what a partition may omit from its answer, as in pb.ScoreRequest and pb.PartitionRead.
type rankLimits struct {
	minScore                                 float64
	maxWriteTimestamp, minRejectionTimestamp uint64
	maxAttributeBytes, maxHitCount           int
}

// rankDocuments fills answer, except for its texts and its read token. It calls getSubject once it has a slot.
func (w *worker) rankDocuments(v *view, getSubject func() *catalog.Subject, limits rankLimits, answer *pb.SearchResponse) error {
	lookup, err := w.startLookup(v)
	if err != nil {
		return err
	}
	request, settings := w.request, v.generation.GetSettings()
	answer.Range, answer.GenerationId, answer.GenerationName = v.Keys.Encode(), settings.Id, settings.Name
	answer.Stale, answer.AclTimestamp, answer.MinScore = v.IsStale, uint64(v.Catalog.ACLRevision), limits.minScore
	answer.LagMilliseconds = uint64(v.Lag.Milliseconds())
	// One more hit than the limit tells whether another page follows.
	options := search.Options{Limit: min(int(request.Limit)+1, cmp.Or(limits.maxHitCount, math.MaxInt)), MinScore: limits.minScore}
	if request.Statistics != nil {
		options.Statistics = search.DecodeStatistics(request.Statistics)
	} else if options.Statistics, err = w.findStatistics(v, lookup); err == nil {
		answer.Statistics = w.statistics
	}
	if err != nil {
		return err
	}
	if options.Pinned, err = w.findPinnedDocument(v, &options.Statistics); err != nil {
		return err
	}
	subject := getSubject()
	answer.OmitsAwaitingDocuments = v.Catalog.HasAwaitingDocument(subject)
	now, err := attribute.GetFilterTime(request)
	if err != nil {
		return err
	}
	findValues, err := w.applyFields(v, lookup, &options.Statistics)
	if err != nil {
		return convertStatisticsError(err)
	}
	filter, err := w.query.ParseFilter(request.Filter, now, findValues)
	if err != nil {
		return err
	} else if fault.IsInjected(fault.IgnoreFilters) {
		filter = nil
	}
	listed := &listing.Search{
		Request: request, Filter: filter, Lookup: lookup, Documents: v.Catalog, Subject: subject, IsIndexStale: v.IsStale,
		MaxWriteTimestamp: keyspace.Timestamp(limits.maxWriteTimestamp), MinRejectionTimestamp: keyspace.Timestamp(limits.minRejectionTimestamp), Columns: w.columns,
		LookUpReplacedText: func(write catalog.Write) *search.Lookup { return w.lookUpReplacedText(v, write) },
	}
	// Counted statistics and corrections depend on every document, and no search proposes a document by the replaced value of a field.
	if !w.tracksWrites || cmp.Or(request.Statistics, answer.Statistics).TableId == 0 || request.CorrectsTypos || len(w.query.Fields) > 0 ||
		!listed.TrackWritesAfter(v.confirmedTimestamp, &options) {
		v.dependOnAllWrites()
	}
	hits, err := listed.FindHits(w.ctx, options, answer)
	v.replica.AddDependency(listed.LastDependency)
	if err == nil && request.CountTotal {
		err = w.chargePage((&pb.SearchResponse{Facets: answer.Facets, RangeCounts: answer.RangeCounts, GroupSample: answer.GroupSample}).SizeVT())
	}
	if err != nil {
		return convertStatisticsError(err)
	}
	if len(hits) > int(request.Limit) {
		hits, answer.HasMore = hits[:request.Limit], true
	}
	if answer.Hits, err = v.convertHits(hits); err == nil {
		err = w.chargeCandidates(document.MeasureSortKeys(answer.Hits))
	}
	for i, attributeBytes := 0, 0; i < len(hits) && len(request.Attributes) > 0 && err == nil; i++ {
		if hit := answer.Hits[i]; attributeBytes > limits.maxAttributeBytes {
			hit.Reference.AttributesTimestamp = hit.WriteTimestamp
		} else {
			hit.Attributes, err = w.selectAttributes(v.Catalog.GetDocument(catalog.Ordinal(hits[i].Ordinal)))
			attributeBytes += len(hit.Attributes)
		}
	}
	return err
}

func convertStatisticsError(err error) error {
	if errors.Is(err, search.ErrStatisticsMismatch) {
		return apierror.New(apierror.InvalidRequest, "cursor does not belong to this query: %v", err)
	}
	return err
}

// selectAttributes returns the requested attributes of a hit's document, and counts them toward the page.
func (w *worker) selectAttributes(hit catalog.Document) ([]byte, error) {
	attributes := attribute.SelectNames(hit.GetAttributes(), w.request.Attributes)
	return attributes, w.chargePage(len(attributes))
}

// convertHits returns hits that refer to exactly the texts that the view names.
func (v *view) convertHits(hits []search.Hit) ([]*pb.Hit, error) {
	converted, values, texts := make([]*pb.Hit, len(hits)), make([]pb.Hit, len(hits)), make([]pb.TextReference, len(hits))
	for i, hit := range hits {
		entry := v.Catalog.GetDocument(catalog.Ordinal(hit.Ordinal))
		if keyspace.HashName(hit.ID) != entry.DocumentHash {
			return nil, newIDMismatchError(v.Index, hit.Ordinal)
		}
		texts[i] = pb.TextReference{
			DocumentHash: entry.DocumentHash, Timestamp: uint64(entry.TextTimestamp), MatchStart: hit.ChunkStart, MatchEnd: hit.ChunkEnd,
			SectionNumber: uint32(hit.SectionNumber), ReadableSections: uint32(hit.ReadableSections),
		}
		values[i] = pb.Hit{Id: hit.ID, Version: entry.Version, Score: hit.Score, SortKey: hit.SortKey, Group: hit.Group, Reference: &texts[i]}
		converted[i], values[i].WriteTimestamp = &values[i], uint64(entry.WriteTimestamp)
	}
	return converted, nil
}

// newIDMismatchError reports the segment whose ID for ordinal differs from the catalog's.
func newIDMismatchError(index *search.View, ordinal search.Ordinal) error {
	for indexed := range index.GetDocuments() {
		if indexed.Ordinal == ordinal {
			return &segment.CorruptionError{Segment: indexed.Segment, Detail: "a document ID does not have the hash that the catalog lists"}
		}
	}
	return apierror.New(apierror.ReplicaNotReady, "the segment of ordinal %d is unreadable", ordinal)
}
