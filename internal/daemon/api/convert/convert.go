// Package convert turns the calls and events of package call into the protobuf messages of the API, and back.
package convert

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/api/pb"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxRequest fits a whole window of messages, even as JSON.
	MaxRequest = 4 << 20
	// MaxResponse fits whatever one node may send another.
	MaxResponse = 8 << 20
	// MaxAcks bounds the signatures that one request can have a node check.
	MaxAcks = 1024
)

// pointer is satisfied by *T if T has a canonical encoding.
type pointer[T any] interface {
	*T
	wire.Value
}

// EncodeAll returns the canonical encoding of each value.
func EncodeAll[T any, P pointer[T]](values []T) [][]byte {
	encoded := make([][]byte, len(values))
	for i := range values {
		encoded[i] = wire.Encode(P(&values[i]))
	}
	return encoded
}

// EncodeOptional returns nil for nil.
func EncodeOptional[T any, P pointer[T]](value *T) []byte {
	if value == nil {
		return nil
	}
	return wire.Encode(P(value))
}

// Decoder keeps the first error of several decodings.
type Decoder struct{ Err error }

// Fail notes an error, unless there already is one.
func (d *Decoder) Fail(err error) {
	if d.Err == nil {
		d.Err = err
	}
}

// Decode reads a canonical encoding.
func Decode[T any, P pointer[T]](d *Decoder, data []byte) (value T) {
	if err := wire.Decode(data, P(&value)); err != nil {
		d.Fail(fmt.Errorf("%T: %w", value, err))
	}
	return value
}

// DecodeOptional returns nil for a field that was left out.
func DecodeOptional[T any, P pointer[T]](d *Decoder, data []byte) *T {
	if len(data) == 0 {
		return nil
	}
	return new(Decode[T, P](d, data))
}

// DecodeOrZero returns the zero value for a field that was left out.
func DecodeOrZero[T any, P pointer[T]](d *Decoder, data []byte) (value T) {
	if len(data) == 0 {
		return value
	}
	return Decode[T, P](d, data)
}

// DecodeAll undoes EncodeAll.
func DecodeAll[T any, P pointer[T]](d *Decoder, data [][]byte) (values []T) {
	for i := 0; i < len(data) && d.Err == nil; i++ {
		values = append(values, Decode[T, P](d, data[i]))
	}
	return values
}

// DecodeMessages tells an oversized payload apart from other bytes that do not decode.
func DecodeMessages(d *Decoder, data [][]byte) []mail.Message {
	switch {
	case len(data) == 0:
		d.Fail(fmt.Errorf("%w: there are no messages", wire.ErrMalformed))
	case len(data) > mail.Window:
		d.Fail(mail.ErrWindowFull)
	}
	for _, encoded := range data {
		if len(encoded) > mail.MaxPayload && mail.StatedPayload(encoded) > mail.MaxPayload {
			d.Fail(mail.ErrTooLarge)
		}
	}
	return DecodeAll[mail.Message](d, data)
}

// DecodeRevisions refuses more than a page of them.
func DecodeRevisions(d *Decoder, data [][]byte) []chain.Revision {
	if len(data) > chain.PageRevisions {
		d.Fail(fmt.Errorf("%w: there are over %d revisions", wire.ErrMalformed, chain.PageRevisions))
	}
	return DecodeAll[chain.Revision](d, data)
}

// EncodeAttested returns an attestation with its readable fields.
func EncodeAttested(a *mail.Attestation) *pb.Attested {
	return &pb.Attested{
		Attestation: wire.Encode(a),
		Number:      a.Position.Number, Key: a.Key.String(), Signers: uint32(a.Certificate.Signers.Len()),
	}
}

// EncodeDelivered adds the proof and the path.
func EncodeDelivered(e *call.Delivered) *pb.Attested {
	attested := EncodeAttested(&e.Attestation)
	attested.Recounted, attested.Quiet = EncodeAll(e.Recounted), e.Quiet
	if !e.Proof.Empty() {
		attested.Proof = wire.Encode(&e.Proof)
	}
	for _, hop := range e.Path {
		attested.Path = append(attested.Path, &pb.Hop{Prefix: hop.Prefix.String(), Node: hop.Node[:], Took: durationpb.New(hop.Took)})
	}
	return attested
}

// DecodeSendResponse returns an event of a call.Send.
func DecodeSendResponse(d *Decoder, response *pb.SendResponse) call.Event {
	if waiting := response.GetWaiting(); waiting != nil {
		return decodeWaiting(d, waiting)
	}
	if accepted := cmp.Or(response.GetAccepted(), response.GetCertified()); accepted != nil { // only the signed claim can tell them apart
		return call.Accepted{Attestation: Decode[mail.Attestation](d, accepted.GetAttestation())}
	}
	return DecodeDelivered(d, response.GetDelivered())
}

// DecodeDelivered undoes EncodeDelivered.
func DecodeDelivered(d *Decoder, attested *pb.Attested) call.Delivered {
	delivered := call.Delivered{
		Attestation: Decode[mail.Attestation](d, attested.GetAttestation()),
		Proof:       DecodeOrZero[chain.Proof](d, attested.GetProof()),
		Quiet:       attested.GetQuiet(),
	}
	for _, content := range attested.GetRecounted() {
		delivered.Recounted = append(delivered.Recounted, Decode[quorum.Hash](d, content))
	}
	for _, hop := range attested.GetPath() {
		prefix, err := address.ParsePrefix(hop.GetPrefix())
		if err != nil {
			d.Fail(fmt.Errorf("%w: a prefix on the path", wire.ErrMalformed))
		}
		delivered.Path = append(delivered.Path, call.Hop{
			Prefix: prefix, Node: Decode[quorum.PublicKey](d, hop.GetNode()), Took: hop.GetTook().AsDuration(),
		})
	}
	return delivered
}

// EncodeMail returns a response with runs.
func EncodeMail(e call.Mail) *pb.ReadResponse {
	response := &pb.ReadResponse{Restored: encodeMoment(e.Restored)}
	for _, run := range e.Runs {
		encoded := &pb.Run{
			Messages: EncodeAll(run.Messages), Later: EncodeAll(run.Later), Ack: EncodeOptional(run.Ack), Blocked: run.Blocked,
		}
		if run.Attestation.Claim != (mail.Claim{}) {
			encoded.Attestation = wire.Encode(&run.Attestation)
		}
		response.Runs = append(response.Runs, encoded)
	}
	return response
}

// EncodeCaughtUp returns the response that says so.
func EncodeCaughtUp(e call.CaughtUp) *pb.ReadResponse {
	response := &pb.ReadResponse{CaughtUp: len(e.Withheld) == 0, Restored: encodeMoment(e.Restored)}
	for i := range e.Withheld {
		response.Withheld = append(response.Withheld, wire.Encode(&e.Withheld[i]))
	}
	if e.Serving != (chain.Ref{}) {
		response.Serving = wire.Encode(&e.Serving)
	}
	return response
}

// moment is a time that is encoded alone.
type moment struct{ time.Time }

// Code implements the canonical encoding.
func (m *moment) Code(c *wire.Coder) { c.Time(&m.Time) }

// encodeMoment returns nil for the zero time.
func encodeMoment(at time.Time) []byte {
	if at.IsZero() {
		return nil
	}
	return wire.Encode(&moment{at})
}

// EncodeHolders returns the first response to a salvage.
func EncodeHolders(e call.Holders) *pb.ReadResponse {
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

// DecodeReadResponse returns an event of a call.Read.
func DecodeReadResponse(d *Decoder, response *pb.ReadResponse) call.Event {
	if withheld := response.GetWithheld(); response.GetCaughtUp() || len(withheld) > 0 {
		serving := DecodeOrZero[chain.Ref](d, response.GetServing())
		restored := DecodeOrZero[moment](d, response.GetRestored())
		return call.CaughtUp{Serving: serving, Withheld: DecodeAll[mail.Stream](d, withheld), Restored: restored.Time}
	}
	if apis := response.GetHolders(); len(apis) > 0 {
		return decodeHolders(apis)
	}
	if statement := response.GetStatement(); len(statement) > 0 && len(response.GetRuns()) == 0 {
		return call.Stated{Statement: Decode[mail.Statement](d, statement)} // beside runs it could hide them
	}
	e := call.Mail{Restored: DecodeOrZero[moment](d, response.GetRestored()).Time}
	for _, run := range response.GetRuns() {
		if d.Err != nil {
			break
		}
		e.Runs = append(e.Runs, call.Run{
			Messages: DecodeAll[mail.Message](d, run.GetMessages()), Later: DecodeAll[quorum.Hash](d, run.GetLater()),
			Attestation: DecodeOrZero[mail.Attestation](d, run.GetAttestation()), Ack: DecodeOptional[mail.Ack](d, run.GetAck()),
			Blocked: run.GetBlocked(),
		})
	}
	return e
}

func describeContact(contact chain.Contact) *pb.Contact {
	return &pb.Contact{Key: contact.Key.String(), Api: strings.ToValidUTF8(contact.API, "?")}
}

// EncodeMoves returns nothing if there are none.
func EncodeMoves(moves chain.Moves) []byte {
	if len(moves) == 0 {
		return nil
	}
	return wire.Encode(&moves)
}

// DescribeSection returns the readable form of a key and its census, which may be nil.
func DescribeSection(key chain.Ref, census *chain.Census, moves chain.Moves) *pb.Section {
	section := &pb.Section{Prefix: key.Prefix.String(), Generation: key.Generation, Id: key.ID.String()}
	if census == nil {
		return section
	}
	for _, member := range moves.Apply(census.Members) {
		section.Members = append(section.Members, describeContact(member.Contact))
	}
	for _, reserve := range census.Reserves {
		section.Reserves = append(section.Reserves, describeContact(reserve.Contact))
	}
	return section
}

// EncodeStatus returns a status, both canonical and readable.
func EncodeStatus(s *call.Status) *pb.StatusResponse {
	response := &pb.StatusResponse{
		Stage: string(s.Stage), Contact: describeContact(s.Node.Contact), Section: DescribeSection(s.Ref, &s.Census, s.Moves),
		Expiry: timestamppb.New(s.Expiry), Held: uint64(s.Held), OldestHeld: durationpb.New(s.OldestHeld), Lag: durationpb.New(s.Lag),
		Down: uint32(s.Down), StoredBytes: s.Bytes, StoredBoxes: uint64(s.Boxes), Counters: map[string]uint64{},
		Node: wire.Encode(&s.Node), Key: wire.Encode(&s.Key), Ref: wire.Encode(&s.Ref), Census: wire.Encode(&s.Census),
		Neighbours: EncodeAll(s.Neighbours), Renewal: EncodeOptional(s.Renewal), Leader: s.Leader[:], Awaited: EncodeAll(s.Awaited),
		Lacks:          string(s.Lacks),
		Recovering:     uint32(s.Recovering),
		Stalled:        durationpb.New(s.Stalled),
		Unconfirmed:    s.Unconfirmed,
		Room:           encodeRoom(&s.Room),
		AwaitedAnchors: EncodeAll(s.AwaitedAnchors),
		Revision:       wire.Encode(&s.Revision), RivalRevisions: EncodeAll(s.RivalRevisions), Wire: uint32(s.Wire), Moves: EncodeMoves(s.Moves),
		Admission: &pb.Admission{
			Awaits: string(s.Admission.Awaits), Wait: durationpb.New(s.Admission.Wait), Anchors: uint32(s.Admission.Anchors), Needed: uint32(s.Admission.Needed),
		},
	}
	if !s.Admission.Expires.IsZero() {
		response.Admission.Expires = timestamppb.New(s.Admission.Expires)
	}
	for _, fork := range s.Forks {
		response.Forks = append(response.Forks, wire.Encode(fork))
	}
	for field, value := range reflect.ValueOf(s.Counters).Fields() {
		response.Counters[field.Name] = value.Uint()
	}
	return response
}

// DecodeStatus undoes EncodeStatus.
func DecodeStatus(d *Decoder, response *pb.StatusResponse) call.Status {
	s := call.Status{
		Stage: call.Stage(response.GetStage()), Expiry: response.GetExpiry().AsTime(),
		Held: int(response.GetHeld()), OldestHeld: response.GetOldestHeld().AsDuration(), Bytes: response.GetStoredBytes(), Boxes: int(response.GetStoredBoxes()),
		Lag: response.GetLag().AsDuration(), Down: int(response.GetDown()), Leader: DecodeOrZero[quorum.PublicKey](d, response.GetLeader()),
		Node: Decode[chain.Node](d, response.GetNode()), Key: Decode[chain.Key](d, response.GetKey()),
		Ref: Decode[chain.Ref](d, response.GetRef()), Census: Decode[chain.Census](d, response.GetCensus()),
		Neighbours: DecodeAll[chain.Ref](d, response.GetNeighbours()), Renewal: DecodeOptional[chain.Ref](d, response.GetRenewal()),
		Revision: Decode[chain.Terms](d, response.GetRevision()), RivalRevisions: DecodeAll[chain.Revision](d, response.GetRivalRevisions()),
		Wire: int(response.GetWire()), Moves: DecodeOrZero[chain.Moves](d, response.GetMoves()), Awaited: DecodeAll[quorum.PublicKey](d, response.GetAwaited()),
		Lacks:          call.Lack(response.GetLacks()),
		Recovering:     int(response.GetRecovering()),
		Stalled:        response.GetStalled().AsDuration(),
		Unconfirmed:    response.GetUnconfirmed(),
		Room:           decodeRoom(response.GetRoom()),
		AwaitedAnchors: DecodeAll[chain.Contact](d, response.GetAwaitedAnchors()),
	}
	a := response.GetAdmission()
	s.Admission = call.Admission{Awaits: call.Awaited(a.GetAwaits()), Wait: a.GetWait().AsDuration(), Anchors: int(a.GetAnchors()), Needed: int(a.GetNeeded())}
	if a.GetExpires() != nil {
		s.Admission.Expires = a.GetExpires().AsTime()
	}
	for _, fork := range DecodeAll[chain.Fork](d, response.GetForks()) {
		s.Forks = append(s.Forks, &fork)
	}
	for field, value := range reflect.ValueOf(&s.Counters).Elem().Fields() {
		value.SetUint(response.GetCounters()[field.Name])
	}
	return s
}
