package query

import (
	"context"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// A pb.HomeCopy has at most maxCopiedMemberships, and an answer at most maxMembershipChanges.
const maxCopiedMemberships, maxMembershipChanges = 50_000, 1000

// scoreHome answers for the home partition c.views[index], which resolves the user itself. The answer is empty unless the search can use a table.
func (w *worker) scoreHome(index int, request *pb.ScoreRequest, limits rankLimits) (*pb.SearchResponse, error) {
	v, org := &w.views[index], w.request.Org
	if err := v.checkKey(keyspace.GetHomeKey(org)); err != nil {
		return nil, err
	} else if token := w.reads[index].MinTimestamp; token != 0 {
		return nil, apierror.New(apierror.InvalidRequest, "min_timestamp is %d, expected 0 for the partition that resolves the user", token)
	}
	if isUsable, err := w.canScoreFromTable(v, request); !isUsable {
		return &pb.SearchResponse{}, err
	}
	principals, err := w.resolvePrincipals(v.Catalog, w.request.User)
	if err != nil {
		return nil, err
	}
	answer, err := w.scorePartition(v, principals, limits)
	if answer.Principals, w.statistics = principals, answer.Statistics; request.CopyTimestamp != 0 {
		answer.MembershipChanges = v.replica.ListMembershipChanges(org, keyspace.Timestamp(request.CopyTimestamp), maxMembershipChanges)
	}
	return answer, err
}

// canScoreFromTable reports whether the request has a cursor, or v has a table and would choose the generation, the statistics and the words that it has guessed.
func (w *worker) canScoreFromTable(v *view, request *pb.ScoreRequest) (bool, error) {
	table := v.findTable(w.request.Org)
	if w.request.After != nil || table == nil || !request.IsGuess {
		return w.request.After != nil || table != nil, nil
	}
	unguessed := w.request.CloneVT()
	unguessed.GenerationId, unguessed.Statistics = 0, nil
	if chosen, _ := v.selectGeneration(unguessed, 0); chosen != v.generation && !fault.IsInjected(fault.TrustGuessedGeneration) {
		return false, nil
	} else if err := w.acquireSlot(v.generation, v.getEnvironment()); err != nil {
		return false, err
	}
	environment := v.getEnvironment()
	environment.Thesauri = w.thesauri
	query := parser.ParseRequest(v.generation.GetScheme(w.request.Org), unguessed, environment)
	expected := search.EncodeTableStatistics(query.Plan, table, w.request.ListsTerms)
	expected.Expansion = query.GetExpansion()
	return expected.EqualVT(w.request.Statistics) && slices.EqualFunc(query.ListCorrectableWords(), request.Words, (*pb.Correction).EqualVT), nil
}

// CopyHome implements pb.QueryServer.
func (s *Server) CopyHome(ctx context.Context, request *pb.CopyHomeRequest) (*pb.HomeCopy, error) {
	copied := &pb.HomeCopy{}
	_, err := s.serveCall(ctx, request.Search, []*pb.PartitionRead{{PartitionId: request.PartitionId}}, false, func(c *call) error {
		if err := c.pinViews(0); err != nil {
			return err
		}
		v := &c.views[0]
		if err := v.checkKey(keyspace.GetHomeKey(c.request.Org)); err != nil {
			return err
		}
		table := v.findTable(c.request.Org)
		if table == nil {
			return nil
		}
		if entries, isListed := v.Catalog.ListMemberships(maxCopiedMemberships); isListed {
			copied.Table, copied.RecencyTime, copied.Memberships = table, v.recencyTime, &pb.MembershipList{Entries: entries, Timestamp: uint64(v.Clock)}
			if v.Catalog.Synonyms != nil {
				copied.Synonyms = v.Catalog.Synonyms.Encoded
			}
		}
		return c.chargeCandidates(copied.SizeVT())
	})
	return copied, err
}
