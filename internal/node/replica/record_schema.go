package replica

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// messageSchema lists the fields of a message type. Checking an encoding against it touches far less memory than reflection does.
type messageSchema struct {
	name protoreflect.Name
	// fields is indexed by field number. It has nil for an unknown field, and scalarSchema for one that is no message.
	fields []*messageSchema
}

var scalarSchema = &messageSchema{}

var getRecordSchema = sync.OnceValue(func() *messageSchema {
	return buildSchema((&pb.Record{}).ProtoReflect().Descriptor(), map[protoreflect.FullName]*messageSchema{})
})

func buildSchema(message protoreflect.MessageDescriptor, built map[protoreflect.FullName]*messageSchema) *messageSchema {
	if message == nil {
		return scalarSchema
	} else if schema := built[message.FullName()]; schema != nil {
		return schema
	}
	schema := &messageSchema{name: message.Name()}
	built[message.FullName()] = schema
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		for len(schema.fields) <= int(field.Number()) {
			schema.fields = append(schema.fields, nil)
		}
		schema.fields[field.Number()] = buildSchema(field.Message(), built)
	}
	return schema
}

// rejectUnknownFields checks the output of MarshalVT, and every message within it.
func (s *messageSchema) rejectUnknownFields(encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		if int(number) >= len(s.fields) || s.fields[number] == nil {
			return apierror.New(apierror.InvalidRequest, "field %d of %s is unknown to this node's release", number, s.name)
		}
		encoded = encoded[tagBytes:]
		if field := s.fields[number]; field != scalarSchema {
			nested, _ := protowire.ConsumeBytes(encoded)
			if err := field.rejectUnknownFields(nested); err != nil {
				return err
			}
		}
		encoded = encoded[protowire.ConsumeFieldValue(number, wireType, encoded):]
	}
	return nil
}
