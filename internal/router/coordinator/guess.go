package coordinator

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Guesser predicts what the home partition will decide. Safety does not depend on it.
type Guesser interface {
	// GuessSearch returns query with a generation and statistics, the principals of its user and pb.ScoreRequest.Words, or nil. It does not modify query.
	GuessSearch(query *pb.SearchRequest) (*pb.SearchRequest, *pb.Principals, []*pb.Correction)
	// GetTimestamp returns pb.ScoreRequest.CopyTimestamp.
	GetTimestamp() uint64
	// RecordHomeAnswer takes the answer to a request with that timestamp.
	RecordHomeAnswer(*pb.SearchResponse)
}

// scoreWithGuess asks all partitions at once. home is nil without a guess, or with a wrong generation or wrong statistics.
// areOthersValid means that the others have answered too, with principals that were current from the start of the search until the home partition answered.
func (s *Search) scoreWithGuess() (home *pb.SearchResponse, areOthersValid bool, _ error) {
	if s.Guesser == nil {
		return nil, false, nil
	}
	guessed, principals, words := s.Guesser.GuessSearch(s.query)
	if guessed == nil {
		return nil, false, nil
	}
	request := s.buildScoreRequest(s.parts, principals, nil)
	request.Words, s.words = words, words
	if request.Search, request.IsGuess, s.ExtraRound = guessed, true, ExtraGuess; s.isRanked() {
		request.MinScore = new(0.0)
		s.limitHitCounts(request.Partitions)
	}
	home, others, err := s.requestHome(request)
	if slices.ContainsFunc(guessErrorCodes, func(code apierror.Code) bool { return apierror.HasCode(err, code) }) {
		return nil, false, nil
	} else if home == nil || err != nil {
		return nil, false, err
	}
	// Later memberships could meet an ACL that had been replaced before them.
	if current := home.Principals; (current.MembershipTimestamp > s.parts[0].startToken.getTimestamp(home.HistoryId) ||
		!slices.Equal(current.Names, principals.Names) || !slices.Equal(current.DenyOnlyNames, principals.DenyOnlyNames)) && !fault.IsInjected(fault.TrustGuessedUser) {
		return home, false, nil
	}
	s.ExtraRound = NoExtraRound
	for i := 0; i < len(others) && err == nil; i++ {
		err = s.acceptScores(s.parts[i+1], others[i])
	}
	return home, true, err
}

// guessErrorCodes may result from a wrong guess, and must not reveal what other principals can read.
var guessErrorCodes = []apierror.Code{apierror.GenerationGone, apierror.GenerationNotReady, apierror.InvalidRequest, apierror.TooLarge}
