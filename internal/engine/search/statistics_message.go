package search

import "github.com/genswitch/genswitch/internal/base/pb"

// Encode returns s as a message, which shares its slices.
func (s Statistics) Encode() *pb.Statistics {
	return &pb.Statistics{
		DocumentCount: s.DocumentCount, TitleTokenCount: s.TitleTokenCount, TitleFrequencies: s.TitleFrequencies,
		ChunkCount: s.ChunkCount, ChunkTokenCount: s.ChunkTokenCount, ChunkFrequencies: s.ChunkFrequencies,
	}
}

// DecodeStatistics reverses Statistics.Encode.
func DecodeStatistics(s *pb.Statistics) Statistics {
	return Statistics{
		DocumentCount: s.DocumentCount, TitleTokenCount: s.TitleTokenCount, TitleFrequencies: s.TitleFrequencies,
		ChunkCount: s.ChunkCount, ChunkTokenCount: s.ChunkTokenCount, ChunkFrequencies: s.ChunkFrequencies,
	}
}
