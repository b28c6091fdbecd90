package api

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/lanternet/lanternet/mail"
)

// maxFields bounds the fields and list elements of a request. An empty element takes
// two bytes to send and twenty-four to hold, so they are counted before any is decoded.
const maxFields = 4 * mail.Window

// codec is one of Connect's usual ones, with that bound.
type codec struct {
	name      string
	count     func([]byte) int
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
}

var binaryCodec = codec{"proto", countFields, proto.Marshal, proto.Unmarshal}

func codecs() connect.HandlerOption {
	fromJSON := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	return connect.WithHandlerOptions(
		connect.WithCodec(binaryCodec),
		connect.WithCodec(codec{"json", countCommas, protojson.Marshal, fromJSON}),
		connect.WithCodec(codec{"json; charset=utf-8", countCommas, protojson.Marshal, fromJSON}))
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c codec) Unmarshal(data []byte, message any) error {
	if c.count(data) > maxFields {
		return fmt.Errorf("the request has more than %d fields and elements", maxFields)
	}
	return c.unmarshal(data, message.(proto.Message))
}

// countFields need not look inside them, since no request holds another message.
func countFields(data []byte) (count int) {
	for ; len(data) > 0 && count <= maxFields; count++ {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			break // decoding fails here too
		}
		data = data[size:]
	}
	return count
}

func countCommas(data []byte) int { return bytes.Count(data, []byte{','}) }
