package router

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/identifier"
	"github.com/genswitch/genswitch/internal/base/pb"
)

type sortJSON struct {
	Attribute string  `json:"attribute"`
	Order     *string `json:"order"`
}

// buildSort returns nil, the order by score, if s is nil.
func (s *sortJSON) buildSort() (*pb.Sort, error) {
	if s == nil {
		return nil, nil
	}
	order := *cmp.Or(s.Order, new("asc"))
	if order != "asc" && order != "desc" {
		return nil, newInvalidError("sort.order is %.40q, expected asc or desc", order)
	}
	return &pb.Sort{Attribute: s.Attribute, Descending: order == "desc"}, identifier.Validate("sort.attribute", s.Attribute)
}
