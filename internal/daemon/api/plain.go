package api

import (
	"context"
	"io"
	"iter"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/daemon/api/remote"
)

// Remote is one node, seen from a client.
type Remote = remote.Node

// NewRemote returns the node at a base URL, to which it makes Connect's plain calls, as operators' tools do.
func NewRemote(transport http.RoundTripper, url string) Remote {
	return remote.New(plain{transport}, url)
}

// plain carries each call as a request of its own.
type plain struct{ transport http.RoundTripper }

// Do follows no redirects, by which a node could aim its clients at a third party.
func (p plain) Do(request *http.Request) (*http.Response, error) {
	return p.transport.RoundTrip(request)
}

func (p plain) Call(ctx context.Context, url, method string, request []byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		client := connect.NewClient[[]byte, []byte](p, url+Path+method,
			connect.WithCodec(encoded{}), connect.WithReadMaxBytes(maxResponse), connect.WithAcceptCompression("gzip", nil, nil))
		if !describe(method).IsStreamingServer() {
			if response, err := client.CallUnary(ctx, connect.NewRequest(&request)); err != nil {
				yield(nil, reasonOf(err))
			} else if yield(*response.Msg, nil) {
				yield(nil, io.EOF)
			}
			return
		}
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()
		stream, err := client.CallServerStream(ctx, connect.NewRequest(&request))
		if err != nil {
			yield(nil, reasonOf(err))
			return
		}
		defer stream.Close()
		defer hangUp() // first, or Close might wait for the node
		for stream.Receive() {
			if !yield(*stream.Msg(), nil) {
				return
			}
		}
		if err = stream.Err(); err == nil {
			err = io.EOF
		}
		yield(nil, reasonOf(err))
	}
}

// describe returns nil if there is no such method.
func describe(method string) protoreflect.MethodDescriptor {
	return service().Methods().ByName(protoreflect.Name(method))
}

func service() protoreflect.ServiceDescriptor {
	return pb.File_lanternet_v1_node_proto.Services().ByName("NodeService")
}

// encoded is the codec of messages that are protobuf already.
type encoded struct{}

func (encoded) Name() string                        { return "proto" }
func (encoded) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (encoded) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = append([]byte(nil), data...) // Connect reuses the buffer
	return nil
}
