package router

import (
	"cmp"
	"context"
	"fmt"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// fakeSearch is a request as one partition of a fakeNode sees it.
type fakeSearch struct {
	*pb.SearchRequest
	principals *pb.Principals
	minScore   float64
}

func (n *fakeNode) Search(_ context.Context, r *pb.SearchRequest) (*pb.SearchResponse, error) {
	return runScript(n, &n.onSearch, &fakeSearch{SearchRequest: r})
}

func (n *fakeNode) CollectStatistics(_ context.Context, r *pb.StatisticsRequest) (*pb.StatisticsResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reply := &pb.StatisticsResponse{}
	for _, read := range r.Partitions {
		request := r.Search.CloneVT()
		request.PartitionId = read.PartitionId
		answer, err := n.onStatistics(&fakeSearch{SearchRequest: request})
		if err != nil {
			return nil, err
		}
		answer.Timestamp = n.onRead(read)
		if read.PartitionId != 1 && cmp.Or(request.GenerationId, r.GuessedGenerationId) != answer.GenerationId {
			answer = &pb.PartitionStatistics{Range: answer.Range}
		}
		reply.Answers = append(reply.Answers, answer)
	}
	return reply, nil
}

func (n *fakeNode) Score(_ context.Context, r *pb.ScoreRequest) (*pb.ScoreResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reply := &pb.ScoreResponse{}
	for _, read := range r.Partitions {
		request, timestamp := r.Search.CloneVT(), n.onRead(read)
		request.PartitionId = read.PartitionId
		answer, err := n.onSearch(&fakeSearch{request, r.Principals, r.GetMinScore()})
		if err != nil {
			return nil, err
		}
		answer.Timestamp, answer.MinScore = timestamp, r.GetMinScore()
		reply.Answers = append(reply.Answers, answer)
	}
	return reply, nil
}

// FetchTexts makes a title from each text reference.
func (n *fakeNode) FetchTexts(_ context.Context, r *pb.FetchTextsRequest) (*pb.FetchTextsResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reply := &pb.FetchTextsResponse{}
	for _, read := range r.Partitions {
		answer := &pb.PartitionTexts{}
		for _, reference := range read.References {
			answer.Texts = append(answer.Texts, &pb.HitText{Title: fmt.Sprintf("%d-%d", reference.GetTimestamp(), read.PartitionId)})
		}
		if read.User != "" {
			resolved, err := n.onResolveUser(&pb.ResolveUserRequest{User: read.User})
			if err != nil {
				return nil, err
			}
			answer.Principals = resolved.Principals
		}
		n.fetchedCount += len(answer.Texts)
		reply.Answers = append(reply.Answers, answer)
	}
	return reply, nil
}
