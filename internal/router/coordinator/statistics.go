package coordinator

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// CollectStatistics runs the first round. It returns the generation and the principals that the home partition names,
// with the statistics of all partitions in that generation. A wrong guessedGenerationID costs a second round.
func (s *Search) CollectStatistics(guessedGenerationID uint64) (*pb.PartitionStatistics, error) {
	parts := s.parts
	if s.query.Statistics != nil {
		// A cursor has fixed the generation and the statistics.
		parts = parts[:1]
	}
	answers, err := s.requestStatistics(parts, &pb.StatisticsRequest{Search: s.query, GuessedGenerationId: guessedGenerationID})
	if err != nil {
		return nil, err
	}
	home, others := answers[0], answers[1:]
	s.generationID, s.generationUUID = home.GenerationId, home.GenerationUuid
	if err := parts[0].checkPrincipals(home.Principals); err != nil {
		return nil, err
	}
	for _, answer := range others {
		if answer.GenerationId != home.GenerationId {
			named := s.query.CloneVT()
			named.GenerationId = home.GenerationId
			if others, err = s.requestStatistics(parts[1:], &pb.StatisticsRequest{Search: named}); err != nil {
				return nil, err
			}
			break
		}
	}
	home.Statistics = cmp.Or(home.Statistics, &pb.Statistics{})
	for i, answer := range others {
		home.Stale = home.Stale || answer.Stale
		err := cmp.Or(s.checkGeneration(parts[1+i], answer.GenerationId, answer.GenerationUuid), addStatistics(home.Statistics, answer.Statistics))
		if err != nil {
			return nil, err
		}
	}
	return home, nil
}

func (s *Search) requestStatistics(parts []*part, request *pb.StatisticsRequest) ([]*pb.PartitionStatistics, error) {
	request.Partitions = s.listReads(parts)
	answers, err := s.cluster.CollectStatistics(request)
	for i := 0; i < len(parts) && err == nil; i++ {
		parts[i].hasNoMatch = answers[i].HasNoMatch
		err = s.acceptAnswer(parts[i], answers[i].Range, answers[i].Timestamp)
	}
	return answers, err
}

func addStatistics(sum, part *pb.Statistics) error {
	titleFrequencies, chunkFrequencies := part.GetTitleFrequencies(), part.GetChunkFrequencies()
	if termCount := len(sum.ChunkFrequencies); len(titleFrequencies) != len(sum.TitleFrequencies) || len(chunkFrequencies) != termCount {
		return apierror.New(apierror.Unavailable, "partitions analyzed the query into %d and %d terms", termCount, len(chunkFrequencies))
	}
	sum.DocumentCount += part.GetDocumentCount()
	sum.TitleTokenCount += part.GetTitleTokenCount()
	sum.ChunkCount += part.GetChunkCount()
	sum.ChunkTokenCount += part.GetChunkTokenCount()
	for i, frequency := range titleFrequencies {
		sum.TitleFrequencies[i] += frequency
	}
	for i, frequency := range chunkFrequencies {
		sum.ChunkFrequencies[i] += frequency
	}
	return nil
}
