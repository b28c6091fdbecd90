package api

import (
	"fmt"
	"reflect"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/api/pb"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// pointer is satisfied by *T if T has a canonical encoding.
type pointer[T any] interface {
	*T
	wire.Value
}

func encodeAll[T any, P pointer[T]](values []T) [][]byte {
	encoded := make([][]byte, len(values))
	for i := range values {
		encoded[i] = wire.Encode(P(&values[i]))
	}
	return encoded
}

func encodeOptional[T any, P pointer[T]](value *T) []byte {
	if value == nil {
		return nil
	}
	return wire.Encode(P(value))
}

// decoder keeps the first error of several decodings.
type decoder struct{ err error }

func (d *decoder) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

func decode[T any, P pointer[T]](d *decoder, data []byte) (value T) {
	if err := wire.Decode(data, P(&value)); err != nil {
		d.fail(fmt.Errorf("%T: %w", value, err))
	}
	return value
}

func decodeOptional[T any, P pointer[T]](d *decoder, data []byte) *T {
	if len(data) == 0 {
		return nil
	}
	return new(decode[T, P](d, data))
}

func decodeOrZero[T any, P pointer[T]](d *decoder, data []byte) (value T) {
	if len(data) == 0 {
		return value
	}
	return decode[T, P](d, data)
}

func decodeAll[T any, P pointer[T]](d *decoder, data [][]byte) (values []T) {
	for i := 0; i < len(data) && d.err == nil; i++ {
		values = append(values, decode[T, P](d, data[i]))
	}
	return values
}

// decodeMessages tells an oversized payload apart from other bytes that do not decode.
func decodeMessages(d *decoder, data [][]byte) []mail.Message {
	switch {
	case len(data) == 0:
		d.fail(fmt.Errorf("%w: there are no messages", wire.ErrMalformed))
	case len(data) > mail.Window:
		d.fail(mail.ErrWindowFull)
	}
	for _, encoded := range data {
		if len(encoded) > mail.MaxPayload && statedPayload(encoded) > mail.MaxPayload {
			d.fail(mail.ErrTooLarge)
		}
	}
	return decodeAll[mail.Message](d, data)
}

func statedPayload(message []byte) (length uint64) {
	_ = wire.Decode(message, wire.Func(func(c *wire.Coder) { // fails, since it reads only the head
		new(mail.Stream).Code(c)
		new(mail.Position).Code(c)
		c.Uint(&length)
	}))
	return length
}

func encodeAttested(a *mail.Attestation) *pb.Attested {
	return &pb.Attested{
		Attestation: wire.Encode(a),
		Number:      a.Position.Number, Key: a.Key.String(), Signers: uint32(a.Certificate.Signers.Len()),
	}
}

func encodeDelivered(e *call.Delivered) *pb.Attested {
	attested := encodeAttested(&e.Attestation)
	if !e.Proof.Empty() {
		attested.Proof = wire.Encode(&e.Proof)
	}
	for _, hop := range e.Path {
		attested.Path = append(attested.Path, &pb.Hop{Prefix: hop.Prefix.String(), Node: hop.Node[:], Took: durationpb.New(hop.Took)})
	}
	return attested
}

func decodeSendResponse(d *decoder, response *pb.SendResponse) call.Event {
	if accepted := response.GetAccepted(); accepted != nil {
		return call.Accepted{Attestation: decode[mail.Attestation](d, accepted.GetAttestation())}
	}
	return decodeDelivered(d, response.GetDelivered())
}

func decodeDelivered(d *decoder, attested *pb.Attested) call.Delivered {
	delivered := call.Delivered{
		Attestation: decode[mail.Attestation](d, attested.GetAttestation()),
		Proof:       decodeOrZero[chain.Proof](d, attested.GetProof()),
	}
	for _, hop := range attested.GetPath() {
		prefix, err := address.ParsePrefix(hop.GetPrefix())
		if err != nil {
			d.fail(fmt.Errorf("%w: a prefix on the path", wire.ErrMalformed))
		}
		delivered.Path = append(delivered.Path, call.Hop{
			Prefix: prefix, Node: decode[quorum.PublicKey](d, hop.GetNode()), Took: hop.GetTook().AsDuration(),
		})
	}
	return delivered
}

func encodeMail(e call.Mail) *pb.ReadResponse {
	response := &pb.ReadResponse{}
	for _, run := range e.Runs {
		encoded := &pb.Run{Messages: encodeAll(run.Messages), Later: encodeAll(run.Later), Ack: encodeOptional(run.Ack)}
		if run.Attestation.Claim != (mail.Claim{}) {
			encoded.Attestation = wire.Encode(&run.Attestation)
		}
		response.Runs = append(response.Runs, encoded)
	}
	return response
}

func encodeCaughtUp(e call.CaughtUp) *pb.ReadResponse {
	response := &pb.ReadResponse{CaughtUp: true}
	if e.Serving != (chain.Ref{}) {
		response.Serving = wire.Encode(&e.Serving)
	}
	return response
}

func encodeHolders(e call.Holders) *pb.ReadResponse {
	response := &pb.ReadResponse{}
	for _, api := range e.APIs {
		response.Holders = append(response.Holders, []byte(api))
	}
	return response
}

func decodeHolders(apis [][]byte) (e call.Holders) {
	for _, api := range apis[:min(len(apis), call.MaxHolders)] {
		if len(api) <= chain.MaxEndpoint {
			e.APIs = append(e.APIs, string(api))
		}
	}
	return e
}

func decodeReadResponse(d *decoder, response *pb.ReadResponse) call.Event {
	if response.GetCaughtUp() {
		return call.CaughtUp{Serving: decodeOrZero[chain.Ref](d, response.GetServing())}
	}
	if apis := response.GetHolders(); len(apis) > 0 {
		return decodeHolders(apis)
	}
	var e call.Mail
	for _, run := range response.GetRuns() {
		if d.err != nil {
			break
		}
		e.Runs = append(e.Runs, call.Run{
			Messages: decodeAll[mail.Message](d, run.GetMessages()), Later: decodeAll[quorum.Hash](d, run.GetLater()),
			Attestation: decodeOrZero[mail.Attestation](d, run.GetAttestation()), Ack: decodeOptional[mail.Ack](d, run.GetAck()),
		})
	}
	return e
}

func describeContact(contact chain.Contact) *pb.Contact {
	return &pb.Contact{Key: contact.Key.String(), Api: strings.ToValidUTF8(contact.API, "?")}
}

func describeSection(key chain.Ref, census *chain.Census) *pb.Section {
	section := &pb.Section{Prefix: key.Prefix.String(), Generation: key.Generation, Id: key.ID.String()}
	if census == nil {
		return section
	}
	for _, member := range census.Members {
		section.Members = append(section.Members, describeContact(member.Contact))
	}
	for _, reserve := range census.Reserves {
		section.Reserves = append(section.Reserves, describeContact(reserve.Contact))
	}
	return section
}

func encodeStatus(s *call.Status) *pb.StatusResponse {
	response := &pb.StatusResponse{
		Stage: string(s.Stage), Contact: describeContact(s.Node.Contact), Section: describeSection(s.Ref, &s.Census),
		Expiry: timestamppb.New(s.Expiry), Held: uint64(s.Held), OldestHeld: durationpb.New(s.OldestHeld), Lag: durationpb.New(s.Lag),
		Down: uint32(s.Down), StoredBytes: s.Bytes, Counters: map[string]uint64{},
		Node: wire.Encode(&s.Node), Key: wire.Encode(&s.Key), Ref: wire.Encode(&s.Ref), Census: wire.Encode(&s.Census),
		Neighbours: encodeAll(s.Neighbours), Renewal: encodeOptional(s.Renewal),
	}
	for _, fork := range s.Forks {
		response.Forks = append(response.Forks, wire.Encode(fork))
	}
	for field, value := range reflect.ValueOf(s.Counters).Fields() {
		response.Counters[field.Name] = value.Uint()
	}
	return response
}

func decodeStatus(d *decoder, response *pb.StatusResponse) call.Status {
	s := call.Status{
		Stage: call.Stage(response.GetStage()), Expiry: response.GetExpiry().AsTime(),
		Held: int(response.GetHeld()), OldestHeld: response.GetOldestHeld().AsDuration(), Bytes: response.GetStoredBytes(),
		Lag: response.GetLag().AsDuration(), Down: int(response.GetDown()),
		Node: decode[chain.Node](d, response.GetNode()), Key: decode[chain.Key](d, response.GetKey()),
		Ref: decode[chain.Ref](d, response.GetRef()), Census: decode[chain.Census](d, response.GetCensus()),
		Neighbours: decodeAll[chain.Ref](d, response.GetNeighbours()), Renewal: decodeOptional[chain.Ref](d, response.GetRenewal()),
	}
	for _, fork := range decodeAll[chain.Fork](d, response.GetForks()) {
		s.Forks = append(s.Forks, &fork)
	}
	for field, value := range reflect.ValueOf(&s.Counters).Elem().Fields() {
		value.SetUint(response.GetCounters()[field.Name])
	}
	return s
}
