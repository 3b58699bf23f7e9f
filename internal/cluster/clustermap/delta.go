package clustermap

import (
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// listElement is a member of one of the two lists that grow with the cluster.
type listElement[ID, Element any] interface {
	GetId() ID
	EqualVT(Element) bool
}

// ComputeDelta returns the changes from base to next. The result shares memory with next.
func ComputeDelta(base, next *pb.ClusterMap) *pb.MapDelta {
	delta := &pb.MapDelta{BaseVersion: base.Version, BaseNonce: base.Nonce, Values: &pb.ClusterMap{}}
	visitPlainFields(func(field protoreflect.FieldDescriptor) {
		before, after := base.ProtoReflect(), next.ProtoReflect()
		if before.Has(field) != after.Has(field) || !before.Get(field).Equal(after.Get(field)) {
			delta.ChangedFields = append(delta.ChangedFields, uint32(field.Number()))
			copyField(delta.Values, next, field)
		}
	})
	delta.NodeRuns, delta.Values.Nodes = computeRuns(base.Nodes, next.Nodes)
	delta.PartitionRuns, delta.Values.Partitions = computeRuns(base.Partitions, next.Partitions)
	return delta
}

// ApplyDelta returns the map that delta leads to from base. The result shares memory with both.
func ApplyDelta(base *pb.ClusterMap, delta *pb.MapDelta) (next *pb.ClusterMap, err error) {
	if base == nil || base.Version != delta.BaseVersion || base.Nonce != delta.BaseNonce {
		return nil, fmt.Errorf("the delta is for version %d with nonce %x, not for version %d with nonce %x",
			delta.BaseVersion, delta.BaseNonce, base.GetVersion(), base.GetNonce())
	}
	isChanged := map[protoreflect.FieldNumber]bool{}
	for _, number := range delta.ChangedFields {
		isChanged[protoreflect.FieldNumber(number)] = true
	}
	next = &pb.ClusterMap{}
	visitPlainFields(func(field protoreflect.FieldDescriptor) {
		if isChanged[field.Number()] {
			copyField(next, delta.Values, field)
		} else {
			copyField(next, base, field)
		}
	})
	if next.Nodes, err = applyRuns(base.Nodes, delta.Values.GetNodes(), delta.NodeRuns); err != nil {
		return nil, err
	}
	next.Partitions, err = applyRuns(base.Partitions, delta.Values.GetPartitions(), delta.PartitionRuns)
	return next, err
}

// visitPlainFields visits the fields that a delta replaces whole. Reflection includes every field that
// is added later.
func visitPlainFields(visit func(protoreflect.FieldDescriptor)) {
	fields := (*pb.ClusterMap)(nil).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Name() != "nodes" && field.Name() != "partitions" {
			visit(field)
		}
	}
}

func copyField(target, source *pb.ClusterMap, field protoreflect.FieldDescriptor) {
	if source.ProtoReflect().Has(field) {
		target.ProtoReflect().Set(field, source.ProtoReflect().Get(field))
	}
}

// computeRuns describes next as runs of base, and the literals that base lacks.
func computeRuns[ID comparable, Element listElement[ID, Element]](base, next []Element) (runs []*pb.ListRun, literals []Element) {
	baseIndexes := make(map[ID]uint32, len(base))
	for i, element := range base {
		baseIndexes[element.GetId()] = uint32(i)
	}
	var run *pb.ListRun
	for _, element := range next {
		index, isInBase := baseIndexes[element.GetId()]
		isInBase = isInBase && base[index].EqualVT(element)
		if run == nil || run.BaseCount > 0 && (!isInBase || index != run.BaseIndex+run.BaseCount) {
			run = &pb.ListRun{}
			runs = append(runs, run)
		}
		if isInBase {
			run.BaseIndex, run.BaseCount = index-run.BaseCount, run.BaseCount+1
		} else {
			run.LiteralCount, literals = run.LiteralCount+1, append(literals, element)
		}
	}
	return runs, literals
}

func applyRuns[Element any](base, literals []Element, runs []*pb.ListRun) ([]Element, error) {
	next := make([]Element, 0, len(base)+len(literals))
	for _, run := range runs {
		end := int(run.BaseIndex) + int(run.BaseCount)
		if int(run.LiteralCount) > len(literals) || end > len(base) {
			return nil, fmt.Errorf("the run {%v} exceeds %d literals or a base of %d elements", run, len(literals), len(base))
		}
		next = append(append(next, literals[:run.LiteralCount]...), base[run.BaseIndex:end]...)
		literals = literals[run.LiteralCount:]
	}
	return next, nil
}
