package parser

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/synonym"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// Environment is the state of one partition from which a query gets its pb.Expansion.
type Environment struct {
	// Synonyms, Thesauri and Attributes may be nil.
	Synonyms   *synonym.Value
	Thesauri   *ThesaurusCache
	Attributes interface{ HasAttribute(name string) bool }
	// RecencyTime is that of pb.Expansion.
	RecencyTime int64
}

var emptyExpansion = &pb.Expansion{}

// expander answers the parser's questions from a fixed expansion or else from an Environment, and records what applies.
type expander struct {
	fixed          *pb.Expansion
	environment    Environment
	attributeScope []string
	// recorded is nil while it is empty.
	recorded *pb.Expansion
	// hasTestedName means that the query has an item that another partition may read differently.
	hasTestedName bool
	// renewsSynonyms means that the synonyms of environment, if it has any, replace those of fixed, which is a copy.
	renewsSynonyms bool
}

func (x *expander) getRecorded() *pb.Expansion {
	if x.recorded == nil {
		x.recorded = &pb.Expansion{}
	}
	return x.recorded
}

func (x *expander) isInScope(name string) bool {
	return len(x.attributeScope) == 0 || slices.Contains(x.attributeScope, name)
}

func (x *expander) isAttribute(name string) bool {
	if !x.isInScope(name) {
		return false
	}
	index, isKnown := slices.BinarySearch(cmp.Or(x.fixed, x.recorded).GetAttributeNames(), name)
	if isKnown || x.environment.Attributes == nil {
		return isKnown
	}
	if x.hasTestedName = true; !x.environment.Attributes.HasAttribute(name) {
		return false
	}
	if x.fixed != nil {
		x.fixed = x.fixed.CloneVT()
		x.recorded = x.fixed
	}
	x.getRecorded().AttributeNames = slices.Insert(x.getRecorded().AttributeNames, index, name)
	return true
}

// ParseRequest parses the query of request, with its syntax, operator and minimum number of words. environment applies
// as far as request does not fix the expansion.
func ParseRequest(scheme *analysis.Scheme, request *pb.SearchRequest, environment Environment) *Query {
	if request.Statistics != nil {
		return parseRequest(scheme, request, expander{fixed: cmp.Or(request.Statistics.Expansion, emptyExpansion)})
	}
	return parseRequest(scheme, request, expander{fixed: request.Expansion, environment: environment})
}

// ApplyCorrections returns q, which is from request, with corrections.
func (q *Query) ApplyCorrections(request *pb.SearchRequest, corrections []*pb.Correction) *Query {
	if len(corrections) == 0 {
		return q
	}
	expansion := cmp.Or(q.GetExpansion(), emptyExpansion).CloneVT()
	SetCorrections(expansion, corrections)
	environment := Environment{Synonyms: q.expander.environment.Synonyms, Thesauri: q.expander.environment.Thesauri}
	return parseRequest(q.Scheme, request, expander{fixed: expansion, environment: environment})
}

// SetCorrections adds corrections to expansion. Their suggestions can have synonyms that it lacks.
func SetCorrections(expansion *pb.Expansion, corrections []*pb.Correction) {
	expansion.Corrections = corrections
	expansion.RenewsSynonyms = len(corrections) > 0
}

func parseRequest(scheme *analysis.Scheme, request *pb.SearchRequest, x expander) *Query {
	x.attributeScope = request.AttributeScope
	if x.renewsSynonyms = x.fixed.GetRenewsSynonyms(); x.renewsSynonyms {
		x.fixed = x.fixed.CloneVT()
		x.fixed.RenewsSynonyms = false
	}
	q := &Query{Plan: &queryplan.Plan{Scheme: scheme}, text: request.Query, expander: x, correctsTypos: request.CorrectsTypos}
	q.isVersion2 = request.QueryVersion == 2
	q.compileText(request.IsPlain, request.MatchAny)
	q.RequireWords(int(request.MinMatchingWords))
	return q
}

// GetExpansion returns the expansion of q, which may be nil if it is empty. The caller must not modify it.
func (q *Query) GetExpansion() *pb.Expansion {
	if expansion := cmp.Or(q.expander.fixed, q.expander.recorded); expansion.SizeVT() > 0 {
		return expansion
	}
	return nil
}

// IsValidIn reports whether parsing the request of q in environment would certainly give q again.
func (q *Query) IsValidIn(environment Environment) bool {
	x := &q.expander
	return !x.hasTestedName && (x.fixed != nil && !x.renewsSynonyms || x.environment.Synonyms == environment.Synonyms) &&
		(x.fixed != nil || x.environment.RecencyTime == environment.RecencyTime)
}
