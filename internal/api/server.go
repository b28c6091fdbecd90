package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// maxAcks bounds the signatures that one request can have a node check.
const maxAcks = 1024

type server struct{ backend Backend }

// relay makes a call, unless decoding it failed, and hands each event to emit.
func (s server) relay(ctx context.Context, d *decoder, request call.Request, emit func(call.Event) error) error {
	if d.err != nil {
		return refuse(d.err)
	}
	if err := awaitTurn(ctx); err != nil {
		return err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c := s.backend.Call(ctx, request)
	for {
		event, last, err := c.Next()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			return refuse(fmt.Errorf("%w: %w", mail.ErrUnavailable, err))
		}
		if refused, ok := event.(call.Refused); ok {
			return refuse(refused.Reason)
		}
		if err := emit(event); err != nil || last {
			return err
		}
		if _, ok := event.(call.Mail); !ok {
			continue
		}
		if err := awaitTurn(ctx); err != nil {
			return err
		}
		c.Tell(call.More{})
	}
}

// answer makes a call that has one event.
func answer[E call.Event](ctx context.Context, s server, d *decoder, request call.Request) (result E, err error) {
	err = s.relay(ctx, d, request, func(event call.Event) error {
		var ok bool
		if result, ok = event.(E); !ok {
			return unexpected(event)
		}
		return nil
	})
	return result, err
}

func unexpected(event call.Event) error {
	return connect.NewError(connect.CodeInternal, fmt.Errorf("the node answered with %T", event))
}

func (s server) Ping(context.Context, *pb.PingRequest) (*pb.PingResponse, error) {
	pace := s.backend.Pace()
	return &pb.PingResponse{Lingers: pace.Lingers, ReachMs: uint32(pace.Reach.Milliseconds())}, nil
}

func (s server) Network(context.Context, *pb.NetworkRequest) (*pb.NetworkResponse, error) {
	n := s.backend.Network()
	return &pb.NetworkResponse{Name: n.Name, Id: n.ID.String(), File: string(n.File())}, nil
}

func (s server) Send(ctx context.Context, r *pb.SendRequest, stream *connect.ServerStream[pb.SendResponse]) error {
	d := new(decoder)
	request := call.Send{Messages: decodeMessages(d, r.GetMessages()), Known: decodeOrZero[chain.Known](d, r.GetKnown())}
	return s.relay(ctx, d, request, func(event call.Event) error {
		switch e := event.(type) {
		case call.Accepted:
			return stream.Send(&pb.SendResponse{Stage: &pb.SendResponse_Accepted{Accepted: encodeAttested(&e.Attestation)}})
		case call.Delivered:
			return stream.Send(&pb.SendResponse{Stage: &pb.SendResponse_Delivered{Delivered: encodeDelivered(&e)}})
		}
		return unexpected(event)
	})
}

func (s server) Receipt(ctx context.Context, r *pb.ReceiptRequest) (*pb.ReceiptResponse, error) {
	d := new(decoder)
	delivered, err := answer[call.Delivered](ctx, s, d, call.Receipt{
		Stream: decode[mail.Stream](d, r.GetStream()), Number: r.GetNumber(),
		Known: decodeOrZero[chain.Known](d, r.GetKnown()), Pass: decode[mail.Pass](d, r.GetPass()),
	})
	if err != nil {
		return nil, err
	}
	return &pb.ReceiptResponse{Delivered: encodeDelivered(&delivered)}, nil
}

func (s server) Read(ctx context.Context, r *pb.ReadRequest, stream *connect.ServerStream[pb.ReadResponse]) error {
	d := new(decoder)
	request := call.Read{Pass: decode[mail.Pass](d, r.GetPass()), Seen: decodeOrZero[call.Seen](d, r.GetSeen()), Salvage: r.GetSalvage()}
	return s.relay(ctx, d, request, func(event call.Event) error {
		switch e := event.(type) {
		case call.Mail:
			return stream.Send(encodeMail(e))
		case call.CaughtUp:
			return stream.Send(encodeCaughtUp(e))
		case call.Holders:
			return stream.Send(encodeHolders(e))
		}
		return unexpected(event)
	})
}

func (s server) Acknowledge(ctx context.Context, r *pb.AcknowledgeRequest) (*pb.AcknowledgeResponse, error) {
	d := new(decoder)
	if n := len(r.GetAcks()); n == 0 || n > maxAcks {
		d.fail(fmt.Errorf("%w: want from 1 to %d acknowledgements", wire.ErrMalformed, maxAcks))
	}
	if _, err := answer[call.Done](ctx, s, d, call.Acknowledge{Acks: decodeAll[mail.Ack](d, r.GetAcks())}); err != nil {
		return nil, err
	}
	return &pb.AcknowledgeResponse{}, nil
}

func (s server) Prove(ctx context.Context, r *pb.ProveRequest) (*pb.ProveResponse, error) {
	d := new(decoder)
	proved, err := answer[call.Proved](ctx, s, d, call.Prove{
		Address: decode[address.Address](d, r.GetAddress()), Known: decodeOrZero[chain.Known](d, r.GetKnown()), Checkpoint: r.GetCheckpoint(),
		Start: r.GetStart(), Table: r.GetTable(),
	})
	if err != nil {
		return nil, err
	}
	return &pb.ProveResponse{
		Key: wire.Encode(&proved.Key), Proof: wire.Encode(&proved.Proof), Census: encodeOptional(proved.Census),
		Section: describeSection(proved.Key, proved.Census),
	}, nil
}

func (s server) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	status, err := answer[call.Status](ctx, s, new(decoder), call.Inspect{})
	if err != nil {
		return nil, err
	}
	return encodeStatus(&status), nil
}

func (s server) History(ctx context.Context, r *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	d := new(decoder)
	steps, err := answer[call.Steps](ctx, s, d, call.History{Key: decodeOrZero[chain.Ref](d, r.GetKey())})
	if err != nil {
		return nil, err
	}
	return &pb.HistoryResponse{Key: wire.Encode(&steps.Key), Steps: encodeAll(steps.Steps)}, nil
}

func (s server) Revive(ctx context.Context, r *pb.ReviveRequest) (*pb.ReviveResponse, error) {
	d := new(decoder)
	if _, err := answer[call.Done](ctx, s, d, call.Revive{Checkpoint: decode[chain.Checkpoint](d, r.GetCheckpoint())}); err != nil {
		return nil, err
	}
	return &pb.ReviveResponse{}, nil
}
