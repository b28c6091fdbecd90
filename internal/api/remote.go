package api

import (
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// NewTransport returns a transport that speaks HTTP/2, with or without TLS, so
// that all calls to a node share one connection, and that notices a dead one.
func NewTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols: &protocols, DisableCompression: true, IdleConnTimeout: 2 * time.Minute,
		DialContext: (&net.Dialer{KeepAlive: -1}).DialContext, // the pings do that work
		HTTP2:       &http.HTTP2Config{SendPingTimeout: 30 * time.Second, PingTimeout: 10 * time.Second},
	}
}

// Remote is one node, seen from a client. It checks only that answers decode.
// A refusal comes back as an error that wraps its reason.
type Remote struct {
	transport http.RoundTripper
	url       string
}

// NewRemote returns the node at a base URL. It connects when first used.
func NewRemote(transport http.RoundTripper, url string) Remote {
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	return Remote{transport, strings.TrimRight(url, "/")}
}

// service makes the calls of all Remotes, each of which puts itself in the call's
// context. One for each would take 5 KB, and a client deals with every member of its section.
var service = pb.NewNodeServiceClient(direct{}, "http://remote",
	connect.WithReadMaxBytes(maxResponse), connect.WithAcceptCompression("gzip", nil, nil))

func (r Remote) in(ctx context.Context) context.Context { return context.WithValue(ctx, direct{}, r) }

// direct sends a request to the Remote in its context. It follows no
// redirects, by which a node could aim its clients at a third party.
type direct struct{}

func (direct) Do(request *http.Request) (*http.Response, error) {
	remote, aimed := request.Context().Value(direct{}).(Remote), *request
	to, err := url.ParseRequestURI(remote.url + request.URL.Path)
	if err != nil {
		return nil, errors.Join(err, request.Body.Close())
	}
	aimed.URL, aimed.Host = to, to.Host
	return remote.transport.RoundTrip(&aimed)
}

// Ping makes a round trip that costs the node nothing.
func (r Remote) Ping(ctx context.Context) (call.Pace, error) {
	response, err := service.Ping(r.in(ctx), &pb.PingRequest{})
	return call.Pace{Lingers: response.GetLingers(), Reach: time.Duration(response.GetReachMs()) * time.Millisecond}, reasonOf(err)
}

// Network returns the network to which the node says it belongs.
func (r Remote) Network(ctx context.Context) (*chain.Network, error) {
	response, err := service.Network(r.in(ctx), &pb.NetworkRequest{})
	if err != nil {
		return nil, reasonOf(err)
	}
	return chain.ParseNetwork([]byte(response.GetFile()))
}

// Send yields the events of a call.Send, and then an error, which is io.EOF if the node ended the call well.
func (r Remote) Send(ctx context.Context, request call.Send) iter.Seq2[call.Event, error] {
	return events(r.in(ctx), service.Send, &pb.SendRequest{Messages: encodeAll(request.Messages), Known: wire.Encode(&request.Known)}, decodeSendResponse)
}

// Receipt makes a call.Receipt.
func (r Remote) Receipt(ctx context.Context, request call.Receipt) (call.Delivered, error) {
	response, err := service.Receipt(r.in(ctx), &pb.ReceiptRequest{
		Stream: wire.Encode(&request.Stream), Number: request.Number, Known: wire.Encode(&request.Known), Pass: wire.Encode(&request.Pass),
	})
	if err != nil {
		return call.Delivered{}, reasonOf(err)
	}
	d := new(decoder)
	delivered := decodeDelivered(d, response.GetDelivered())
	return delivered, d.err
}

// Read is like Send, for a call.Read.
func (r Remote) Read(ctx context.Context, request call.Read) iter.Seq2[call.Event, error] {
	encoded := &pb.ReadRequest{Pass: wire.Encode(&request.Pass), Seen: wire.Encode(&request.Seen), Salvage: request.Salvage}
	return events(r.in(ctx), service.Read, encoded, decodeReadResponse)
}

func events[Q, R any](ctx context.Context, open func(context.Context, *Q) (*connect.ServerStreamForClient[R], error),
	request *Q, convert func(*decoder, *R) call.Event,
) iter.Seq2[call.Event, error] {
	return func(yield func(call.Event, error) bool) {
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()
		stream, err := open(ctx, request)
		if err != nil {
			yield(nil, reasonOf(err))
			return
		}
		defer stream.Close()
		defer hangUp() // first, or Close might wait for the node
		for d := new(decoder); stream.Receive(); {
			if event := convert(d, stream.Msg()); !yield(event, d.err) || d.err != nil {
				return
			}
		}
		if err = stream.Err(); err == nil {
			err = io.EOF
		}
		yield(nil, reasonOf(err))
	}
}

// Acknowledge makes a call.Acknowledge, or several if there are very many.
func (r Remote) Acknowledge(ctx context.Context, acks []mail.Ack) error {
	for chunk := range slices.Chunk(acks, maxAcks) {
		if _, err := service.Acknowledge(r.in(ctx), &pb.AcknowledgeRequest{Acks: encodeAll(chunk)}); err != nil {
			return reasonOf(err)
		}
	}
	return nil
}

// Prove makes a call.Prove.
func (r Remote) Prove(ctx context.Context, request call.Prove) (call.Proved, error) {
	response, err := service.Prove(r.in(ctx), &pb.ProveRequest{
		Address: request.Address[:], Known: wire.Encode(&request.Known), Checkpoint: request.Checkpoint, Start: request.Start, Table: request.Table,
	})
	if err != nil {
		return call.Proved{}, reasonOf(err)
	}
	d := new(decoder)
	proved := call.Proved{
		Key: decode[chain.Ref](d, response.GetKey()), Proof: decode[chain.Proof](d, response.GetProof()),
		Census: decodeOptional[chain.Census](d, response.GetCensus()),
	}
	return proved, d.err
}

// Status makes a call.Inspect.
func (r Remote) Status(ctx context.Context) (call.Status, error) {
	response, err := service.Status(r.in(ctx), &pb.StatusRequest{})
	if err != nil {
		return call.Status{}, reasonOf(err)
	}
	d := new(decoder)
	status := decodeStatus(d, response)
	return status, d.err
}

// History makes a call.History.
func (r Remote) History(ctx context.Context, key chain.Ref) (call.Steps, error) {
	response, err := service.History(r.in(ctx), &pb.HistoryRequest{Key: wire.Encode(&key)})
	if err != nil {
		return call.Steps{}, reasonOf(err)
	}
	d := new(decoder)
	steps := call.Steps{Key: decode[chain.Key](d, response.GetKey()), Steps: decodeAll[chain.Step](d, response.GetSteps())}
	return steps, d.err
}

// Revive makes a call.Revive.
func (r Remote) Revive(ctx context.Context, checkpoint chain.Checkpoint) error {
	_, err := service.Revive(r.in(ctx), &pb.ReviveRequest{Checkpoint: wire.Encode(&checkpoint)})
	return reasonOf(err)
}
