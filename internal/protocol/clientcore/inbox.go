package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// cursor is how far an identity has come in one incoming stream. What is acknowledged outlives the machine.
type cursor struct {
	yielded, acked mail.Position
	skips          []Skip // between the two
	pastSkips      []Skip // before acked
	bound          []Bind
	elsewhere      mail.Position // so far the section says that this device has acknowledged it, with other state
	checked        mail.Position // so far it was done with when a quorum last confirmed the list of devices
	confirmed      uint64        // so far a quorum is known to have held the stream
	untold         bool          // the section is yet to be told of acked
	reminded       bool          // a member had not heard of acked, so the others may not have either
	contested      bool          // members may hold a rival of what has been yielded
	rank           uint64        // the highest that has been yielded
	partSalt       uint64        // of the last that has been yielded
	trail          trail         // up to yielded
	forsaken       trail         // of letters that were yielded, and whose rivals have been recorded
	parted         mail.Position // is the last position before those
}

// done returns how far the device needs the stream no longer.
func (at cursor) done() mail.Position {
	if at.elsewhere.Number > at.acked.Number {
		return at.elsewhere
	}
	return at.acked
}

// inbox decides which letters are genuine and next, and looks after acknowledgements.
type inbox struct {
	m        *Machine
	identity *Identity
	cursors  map[mail.Stream]cursor
	senders  map[mail.Writer]*correspondent
	missed   uint64                        // the highest that a CountMissed has given
	sequels  map[mail.Stream][]mail.Stream // by their original stream
	// unconfirmed are the streams whose acknowledgements no quorum is known to have on disk.
	unconfirmed map[mail.Stream]bool
	lacking     map[mail.Stream]time.Time // since when no member has held the acknowledged letter of some of those
	// salvaged is how far each stream has been yielded on its sender's word. No cursor follows from that.
	salvaged map[mail.Stream]mail.Position
	scope    scope         // of the telling
	untold   []mail.Stream // whose cursors say so
	telling  bool
	uplink   Pacer // for acknowledgements and subscriptions
	failures int   // of the latest calls with acknowledgements, in a row
	// spreading has the streams whose acknowledgements members may lack: when one took each, or zero until then.
	spreading map[mail.Stream]time.Time

	standing      standing
	asked         time.Time // for the list, while it was unplaced
	awaitingPlace []waiter
	enroller      *enroller
	list          listCheck
	reader        *reader // the latest
	rules         senderRules
	locks         *locks // nil unless the identity is a device with a key of its own
	fellows       fellows
}

func (m *Machine) inboxOf(id *Identity) *inbox {
	if id.inbox == nil {
		id.inbox = &inbox{
			m: m, identity: id, cursors: map[mail.Stream]cursor{}, senders: map[mail.Writer]*correspondent{},
			unconfirmed: map[mail.Stream]bool{}, salvaged: map[mail.Stream]mail.Position{},
			sequels: map[mail.Stream][]mail.Stream{}, spreading: map[mail.Stream]time.Time{},
			lacking: map[mail.Stream]time.Time{}, list: listCheck{next: map[mail.Stream]mail.Position{}},
			rules: senderRules{blocked: map[mail.Writer]bool{}},
		}
		if !id.Grant.IsZero() {
			id.inbox.locks = newLocks(id.inbox)
		}
		if id.Acking == AsListed {
			id.inbox.standing = unplaced
		}
	}
	return id.inbox
}

func (in *inbox) restore(r Record) error {
	var stream mail.Stream
	var saved savedCursor
	err := errors.Join(wire.Decode(r.Key[1:], &stream), wire.Decode(r.Value, &saved))
	at := cursor{yielded: saved.acked, acked: saved.acked, confirmed: saved.acked.Number}
	if !saved.confirmed {
		at.confirmed, in.unconfirmed[stream] = 0, true
	}
	in.cursors[stream] = at
	in.noteSequel(stream)
	in.sender(stream).passed += saved.acked.Number
	return err
}

// savedCursor is what outlives the machine of a stream. A flush after a restart must know what is still to be confirmed.
type savedCursor struct {
	acked     mail.Position
	confirmed bool
}

// Code implements the canonical encoding.
func (s *savedCursor) Code(c *wire.Coder) {
	s.acked.Code(c)
	c.Bool(&s.confirmed)
}

func (in *inbox) saveCursor(stream mail.Stream) {
	saved := savedCursor{in.cursors[stream].acked, !in.unconfirmed[stream]}
	in.m.save(in.identity, kv.Key(tableCursor, wire.Encode(&stream)), wire.Encode(&saved))
}

// advance moves the cursor to a verified letter, unless another member's copy came first. It returns how many letters that skips in its stream.
func (in *inbox) advance(letter *Signed) (missed uint64, fresh bool) {
	at := in.cursors[letter.Message.Stream]
	if letter.Position.Number <= at.yielded.Number {
		return 0, false
	}
	at.trail, at.rank = at.trail.extended(at.yielded.Number, letter.Position), max(at.rank, letter.Message.Rank)
	at.partSalt = partSalt(letter)
	missed, at.yielded = letter.Position.Number-at.yielded.Number-1, letter.Position
	if missed > 0 {
		at.skips = append(at.skips, Skip{letter.Message.After.Number - missed, letter.Message.After.Number})
	}
	in.cursors[letter.Message.Stream] = at
	return missed, true
}

// recipient is whom mail is checked for.
type recipient struct {
	address address.Address
	device  mail.Device
	grant   mail.Grant
}

func (in *inbox) recipient() recipient {
	return recipient{in.identity.address(), in.readingAs(), in.identity.Grant}
}

var errSkipped = errors.New("the node skipped mail that was never acknowledged")

func invalidRun(problem string) error {
	return fmt.Errorf("%w: a run of mail %s", chain.ErrInvalid, problem)
}

// openRun returns the letters of a run that come after a position, if their sender signed them and they lead to the run's attestation.
// The letters from the attestation's lift on have at least its rank.
func openRun(n *chain.Network, recipient recipient, run *call.Run, position mail.Position) ([]Signed, error) {
	a := &run.Attestation
	letters, err := signedAfter(n, recipient, a.Stream, run, position)
	if len(letters) == 0 {
		return nil, err
	}
	for i := range letters {
		if m := &letters[i].Message; a.Lift.ReachedBy(&a.Stream, m.Number()) {
			m.Rank = max(m.Rank, a.Lift.Rank)
		}
	}
	position = letters[len(letters)-1].Position
	for _, digest := range run.Later {
		position = position.Next(n, a.Stream, digest)
	}
	if position != a.Position {
		return nil, invalidRun("does not lead to its attestation")
	}
	return letters, nil
}

// signedAfter returns the letters of a run that come after a position in a stream, if their sender signed
// them. They must follow that position, or else mail that the recipient itself acknowledged elsewhere.
func signedAfter(n *chain.Network, recipient recipient, stream mail.Stream, run *call.Run, position mail.Position) ([]Signed, error) {
	messages := run.Messages
	if stream.Recipient != recipient.address {
		return nil, invalidRun("is for someone else")
	}
	// A member could otherwise pass a rule off as mail, and the application's acknowledgement would undo it.
	if stream.IsRule() {
		return nil, invalidRun("is a rule")
	}
	// A member's signature covers its messages but not their attestations, so new mail could be skipped by another stream's cursor.
	if slices.ContainsFunc(messages, func(m mail.Message) bool { return m.Stream != stream }) {
		return nil, invalidRun("is of another stream than its attestation")
	}
	for len(messages) > 0 && messages[0].Number() <= position.Number {
		messages = messages[1:]
	}
	if len(messages) == 0 {
		return nil, nil
	}
	if start := messages[0].After; start.Number > position.Number {
		if !excuses(n, run.Ack, recipient, stream, start) {
			return nil, errSkipped
		}
		position = start
	}
	letters := make([]Signed, len(messages))
	for i, m := range messages {
		if m.After != position {
			return nil, invalidRun("is out of order")
		}
		var err error
		position, err = m.Check(n)
		if err != nil {
			return nil, invalidRun("has a message that its sender did not sign")
		}
		letters[i] = Signed{Message: m, Position: position}
	}
	return letters, nil
}

// excuses reports whether an acknowledgement lets a run start after a position. Another device's does not.
// Nor does one of any other position, since a recipient that discards mail signs whatever head a member has listed.
// A drop has no proof that lasts, so subscription.pass takes a quorum's word for it.
func excuses(n *chain.Network, ack *mail.Ack, own recipient, stream mail.Stream, start mail.Position) bool {
	switch {
	case ack == nil || ack.Stream != stream || ack.Position != start:
		return false
	case ack.Dropped:
		return true
	case !ack.Grant.IsZero(): // a device's cursor outlasts its grant
		sameKey := !own.grant.IsZero() && ack.Grant.Terms().Device == own.grant.Terms().Device
		return ack.Passes() && sameKey && ack.CheckDevice(n) == nil
	case ack.Device == own.device:
		return ack.CheckDevice(n) == nil
	}
	return ack.Check(n) == nil
}

// certified is all that the verdict on an attestation depends on, once its certificate is good.
type certified struct {
	digest quorum.Hash
	key    chain.Ref
	box    mail.Box
	owner  address.Address
}

// genuine verifies an attestation, unless one of the same round is among those checked.
func (in *inbox) genuine(sc *scope, from *member, a *mail.Attestation, checked map[certified]bool, then func(error)) {
	m := in.m
	round := certified{a.Digest(m.network), a.Key, a.Box, a.Stream.Owner(a.Box)}
	if checked[round] {
		m.soon(waiter{scope: sc, then: then})
		return
	}
	m.trust.keyOf(sc, from, a, &chain.Proof{}, new(Cost), func(_ chain.Trusted, err error) {
		if err == nil {
			err = a.VerifyGenuine(m.network, m.trust.verifier, m.trust.now())
		}
		checked[round] = err == nil
		m.soon(waiter{sc, then, err})
	})
}

// sign acknowledges some streams as far as they are signable. The inbox must be placed.
func (in *inbox) sign(streams []mail.Stream) []mail.Ack {
	acks := make([]mail.Ack, len(streams))
	for i, stream := range streams {
		acks[i] = in.identity.ack(in.m.network, in.identity.Device, stream, in.signable(stream))
	}
	return acks
}

// remind repeats the acknowledgements that a member has evidently not seen.
// If that fails, the same mail will prompt it again.
func (in *inbox) remind(sc *scope, to *member, runs []call.Run, then func()) {
	var streams []mail.Stream
	for i := range runs {
		stream, messages := runs[i].Attestation.Stream, runs[i].Messages
		at := in.cursors[stream]
		if len(messages) > 0 && messages[0].After.Number < at.done().Number && in.identity.Acking != AsNobody {
			streams = append(streams, stream)
			at.reminded, in.unconfirmed[stream] = true, true
			in.cursors[stream] = at
		}
	}
	unchecked := slices.ContainsFunc(streams, func(s mail.Stream) bool { return in.signable(s) != in.cursors[s].done() })
	later := func() {
		in.tellSoon(streams...)
		then()
	}
	now := func() {
		in.acknowledge(sc, to, append(in.sign(streams), in.signServed(runs)...), func(err error) {
			if refusesDevice(err) {
				in.tellSoon(streams...)
			}
			then()
		})
	}
	switch {
	case len(streams) == 0:
		then()
	case in.standing == placed && !unchecked:
		now()
	case !slices.ContainsFunc(runs, in.endsBeforeCursor):
		later()
	default: // Members would refuse the cursor's own position as a gap.
		in.whenSignable(sc, streams, func(err error) {
			if err != nil {
				later()
			} else {
				now()
			}
		})
	}
}

// acknowledge saves the cursors first. Otherwise a reader that was killed in between would be told that it had missed that mail.
func (in *inbox) acknowledge(sc *scope, to *member, acks []mail.Ack, then func(error)) {
	device := in.identity.Device
	limit, bytes := quietTime+in.m.section.accepting.overdue()+answerTime, len(acks)*call.AckBytes
	in.m.sync(sc, in.identity, func() {
		upload := in.uplink.Begin(in.m.now, bytes)
		upload.repeat = in.failures > 0
		limit += max(upload.Allowed, LineTime(bytes)<<min(in.failures, 2)) // the calls that failed may still be leaving
		ask(in.m, sc, to, call.Acknowledge{Acks: acks}, limit, func(_ call.Done, err error) {
			upload.End()
			in.failures++
			if err == nil {
				in.failures = 0
				in.uplink.Measure(in.m.now, upload, bytes)
			} else if errors.Is(err, errTimeout) {
				err = errSilent
			}
			in.doubt(device, err)
			then(err)
		})
	})
}

// ackOne acknowledges a stream up to a position.
func (in *inbox) ackOne(stream mail.Stream, position mail.Position) {
	at := in.cursors[stream]
	position = at.whole(position)
	if position.Number <= at.acked.Number || position.Number > at.yielded.Number {
		return
	}
	at.acked, in.unconfirmed[stream] = position, true
	in.passSkips(stream, &at)
	in.cursors[stream] = at
	in.saveCursor(stream)
	in.saveTrail(stream)
	in.tellSoon(stream)
	in.locks.acknowledged(stream)
}

// ackAgain is for a letter that is served though the device's cursor in the section has passed it. Members drop mail
// only once they have every device's acknowledgement under one list, so that one is given again.
func (in *inbox) ackAgain(stream mail.Stream, position mail.Position) {
	at := in.cursors[stream]
	if position.Number <= at.done().Number || in.readingAs() == (mail.Device{}) {
		return
	}
	at.elsewhere, in.unconfirmed[stream] = position, true
	in.cursors[stream] = at
	in.tellSoon(stream)
}

// tellSoon has the section told how far some streams are acknowledged.
func (in *inbox) tellSoon(streams ...mail.Stream) {
	for _, stream := range streams {
		in.spreading[stream] = time.Time{}
		if at := in.cursors[stream]; !at.untold {
			at.untold, in.untold = true, append(in.untold, stream)
			in.cursors[stream] = at
		}
	}
	if len(streams) > 0 && !in.telling {
		in.telling = true
		in.m.soon(waiter{scope: &in.scope, then: func(error) { in.tell() }})
	}
}

// tell hands acknowledgements to the section, one call at a time, so that they gather while it is busy.
func (in *inbox) tell() {
	streams := in.untold
	for _, stream := range streams {
		at := in.cursors[stream]
		at.untold = false
		in.cursors[stream] = at
	}
	in.untold = nil
	in.tellFirst(streams)
}

// tellFirst hands over as many of some streams' acknowledgements as fit one call, and then the rest.
func (in *inbox) tellFirst(all []mail.Stream) {
	streams, gaps := all[:min(len(all), call.AcksAtOnce)], 0
	in.m.section.retry(&in.scope, func(to *member, done func(error)) {
		in.whenSignable(&in.scope, all, func(err error) { // one check of the list serves for all
			if err != nil {
				done(nil) // if the device is listed later, it is served that mail again, and reminds the section
				return
			}
			in.acknowledge(&in.scope, to, in.sign(streams), func(err error) {
				if errors.Is(err, mail.ErrGap) {
					gaps++
				}
				if gaps >= len(in.m.section.members) {
					err = nil // none of them holds that mail, and one that comes to serve it is reminded
					for _, stream := range streams {
						in.readWhole(stream) // they may hold a rival
					}
				}
				done(err)
			})
		})
	}, func(failure error) {
		if failure == nil { // or the same acknowledgements are being tried on another member
			in.told(streams, all[len(streams):])
		}
	})
}

// betweenAcks spares the section a reader that acknowledges faster than calls return. Every member checks each.
const betweenAcks = 50 * time.Millisecond

// told goes on after a call that has handed over some streams' acknowledgements.
func (in *inbox) told(streams, rest []mail.Stream) {
	for _, stream := range streams {
		if !in.cursors[stream].untold {
			in.spreading[stream] = in.m.now
		}
	}
	switch {
	case len(rest) > 0:
		in.tellFirst(rest)
	case len(in.untold) == 0:
		in.telling = false
	default:
		in.m.set(new(timer.Timer), &in.scope, betweenAcks, in.tell)
	}
}
