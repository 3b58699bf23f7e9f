package router

import (
	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const maxPassageCount = 20

// setTextOptions sets the fields of query that correct typos and select passages.
func setTextOptions(query *pb.SearchRequest, body *api.SearchRequest) error {
	if body.Typos != "" && body.Typos != api.TyposAuto && body.Typos != api.TyposOff {
		return newInvalidError("typos is %.40q, expected auto or off", body.Typos)
	} else if body.Passages < 0 || body.Passages > maxPassageCount {
		return newInvalidError("passages is %d, expected 0 to %d", body.Passages, maxPassageCount)
	}
	query.CorrectsTypos, query.PassageCount = body.Typos == api.TyposAuto, uint32(body.Passages)
	return nil
}

func formatPassages(passages []*pb.Passage) []api.Passage {
	formatted := make([]api.Passage, len(passages))
	for i, passage := range passages {
		formatted[i] = api.Passage{Section: passage.Section, Text: passage.Text, Start: int(passage.Start), End: int(passage.End), Score: passage.Score}
	}
	return formatted
}
