package router

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

type sortJSON struct {
	Attribute string    `json:"attribute"`
	Order     *string   `json:"order"`
	Then      *sortJSON `json:"then"`
}

// buildSort returns nil, the order by score, if s is nil. field is the path of s in the request.
func (s *sortJSON) buildSort(field string) (*pb.Sort, error) {
	if s == nil {
		return nil, nil
	}
	order := *cmp.Or(s.Order, new("asc"))
	if order != "asc" && order != "desc" {
		return nil, newInvalidError("%s.order is %.40q, expected asc or desc", field, order)
	} else if s.Then != nil && s.Then.Then != nil {
		return nil, newInvalidError("%s.then has another then, but a sort has at most two attributes", field)
	}
	then, err := s.Then.buildSort(field + ".then")
	return &pb.Sort{Attribute: s.Attribute, Descending: order == "desc", Then: then}, cmp.Or(identifier.Validate(field+".attribute", s.Attribute), err)
}
