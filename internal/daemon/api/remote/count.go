package remote

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxFields bounds the fields and list elements of a response, at any depth. An empty element
// takes two bytes to send and hundreds to hold, so they are counted before any is decoded.
const maxFields = 1 << 15

var errTooMany = errors.New("it has too many fields and elements")

func unmarshal(data []byte, message proto.Message) error {
	if countFields(data, message.ProtoReflect().Descriptor(), 0) > maxFields {
		return errTooMany
	}
	return proto.Unmarshal(data, message)
}

// countFields adds those of a message to a count. No response's type holds itself, so it does not go deep.
func countFields(data []byte, of protoreflect.MessageDescriptor, count int) int {
	for ; len(data) > 0 && count <= maxFields; count++ {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break // decoding fails here too
		}
		if field := of.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			count = countFields(inner, field.Message(), count)
		}
		data = data[size:]
	}
	return count
}
