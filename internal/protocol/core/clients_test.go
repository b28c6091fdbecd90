package core_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// One client writes a byte to itself on thousands of streams, and then opens 800 Reads and
// takes nothing from them. Not parallel, since it weighs the heap.
func TestManyReadsOfManyStreamsCostLittle(t *testing.T) {
	const streams, reads = 20_000, 800
	w := newNetwork(t, 0)
	victim, attacker := w.monitor(w.nodes[0]), secret("attacker")
	w.fill(attacker, streams)
	victim.mostScanned = 0
	before := heap()
	for range reads {
		victim.read(host(1), attacker, 0)
		w.run(time.Millisecond)
		clear(w.events)
	}
	if grown := heap() - before; grown > 4<<20 {
		t.Errorf("the node keeps %d MiB for them", grown>>20)
	}
	if victim.mostScanned > 1024 {
		t.Errorf("one turn went through %d boxes", victim.mostScanned)
	}
	if victim.charged[host(1)] < reads*quota.Signature {
		t.Errorf("the host was charged %v", victim.charged[host(1)])
	}
	runtime.KeepAlive(w)
	if got, caughtUp := victim.drain(victim.read(host(2), attacker, 0)); len(got) != streams || !caughtUp {
		t.Errorf("a reader that takes its mail got %d of %d, and caught up: %v", len(got), streams, caughtUp)
	}
}

// A reader keeps no record of the boxes that it has served, so this looks for what it might then lose or repeat.
func TestMailThatComesDuringAndAfterAListingIsServedOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, owner := w.monitor(w.nodes[0]), secret("owner")
	writers := w.fill(owner, 700)
	id := member.read(host(1), owner, 0)
	w.run(time.Second) // it has been given the first page, and has not taken it
	numbers, caughtUp := map[mail.Stream][]uint64{}, false
	for range 2 {
		for _, s := range writers {
			w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
			w.run(0)
		}
		messages, done := member.drain(id)
		for _, m := range messages {
			numbers[m.Stream] = append(numbers[m.Stream], m.Number())
		}
		caughtUp = caughtUp || done
	}
	for _, s := range writers {
		if got := numbers[s.stream]; !slices.Equal(got, []uint64{1, 2, 3}) || !caughtUp {
			t.Fatalf("a stream was served as %v, and the reader caught up: %v", got, caughtUp)
		}
	}
}

// The members must witness old mail, and a reader that hangs up at once has still asked them to.
func TestReadersLeaveTheRoundsToSenders(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, attacker := w.monitor(w.nodes[0]), secret("attacker")
	w.fill(attacker, 500)
	for i := range 200 {
		w.turn(victim.node, core.Call{ID: victim.read(host(1), attacker, i), Request: call.Hangup{}})
	}
	id := w.call(victim.node, call.Send{Messages: w.between(secret("alice"), secret("bob"), 0).write(1, 1)})
	witnessed := 0
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if proposal, ok := m.(*peer.Propose); ok && to == victim.Key {
			witnessed += len(proposal.Items)
		}
		return true
	}
	if w.run(time.Second); w.outcome(id) != nil || witnessed > 512 {
		t.Errorf("a message waited for %d claims, and then: %v", witnessed, w.outcome(id))
	}
}

func TestAPassCannotBeReplayed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, alice := w.monitor(w.nodes[0]), secret("alice")
	s := w.fill(alice, 1)[0]
	reading, asking := mail.NewPass(w.Network, alice, member.Key, w.now), mail.NewPass(w.Network, alice, member.Key, w.now.Add(time.Second))
	receipt := call.Receipt{Stream: s.stream, Number: 1, Pass: asking}
	subscription := member.call(host(1), call.Read{Pass: reading})
	if err := errors.Join(w.outcome(member.call(host(1), receipt)), w.outcome(member.call(host(1), receipt))); err != nil {
		t.Fatalf("the sender cannot ask twice with one pass: %v", err)
	}
	if got, _ := member.drain(subscription); len(got) != 1 {
		t.Fatalf("the subscription served %d messages", len(got))
	}
	w.run(w.Params.Skew - 10*time.Second)
	for name, id := range map[string]call.ID{
		"by an eavesdropper":                  member.call(host(2), call.Read{Pass: reading}),
		"by an eavesdropper on the same host": member.call(host(1), call.Read{Pass: reading}),
		"to read, after asking":               member.call(host(1), call.Read{Pass: asking}),
		"to ask, by an eavesdropper":          member.call(host(2), receipt),
	} {
		if err := w.outcome(id); !errors.Is(err, mail.ErrSignature) {
			t.Errorf("a pass was used again %s: %v", name, err)
		}
	}
}

func TestASubscriptionDoesNotOutliveItsPass(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, alice := w.monitor(w.nodes[0]), secret("alice")
	subscription := member.read(host(1), alice, 0)
	w.run(w.Params.Skew + time.Second)
	w.call(member.node, call.Send{Messages: w.between(secret("bob"), alice, 0).write(1, 1)})
	if w.run(time.Second); !errors.Is(w.outcome(subscription), mail.ErrUnavailable) || len(w.events[subscription]) != 2 {
		t.Errorf("it had %d events, and: %v", len(w.events[subscription]), w.outcome(subscription))
	}
}

func TestAFloodOfPassesDoesNotMakeANodeForgetOthers(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, attacker := w.monitor(w.nodes[0]), secret("attacker")
	overheard := call.Read{Pass: mail.NewPass(w.Network, secret("alice"), member.Key, w.now)}
	member.call(host(1), overheard)
	for i := range 33_000 {
		member.read(host(2), attacker, i)
	}
	if err := w.outcome(w.calls); !errors.Is(err, mail.ErrOverloaded) {
		t.Errorf("the flood's last pass: %v", err)
	}
	if err := w.outcome(member.call(host(1), overheard)); !errors.Is(err, mail.ErrSignature) {
		t.Errorf("the overheard pass: %v", err)
	}
	if _, caughtUp := member.drain(member.read(host(1), secret("alice"), 1)); !caughtUp {
		t.Error("a new pass does not work")
	}
}

// countReleases counts the acknowledgements that members pass on.
func (w *network) countReleases() *int {
	count := new(int)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if release, ok := m.(*peer.Release); ok && release.Ack != nil {
			*count++
		}
		return true
	}
	return count
}

func TestAcknowledgementsOfMailThatNeverExistedGoNoFurther(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, attacker := w.monitor(w.nodes[0]), secret("attacker")
	held := w.fill(attacker, 1)[0]
	for name, invent := range map[string]func(i int) (mail.Stream, mail.Position){
		"streams that never existed": func(i int) (mail.Stream, mail.Position) { return w.between(attacker, attacker, 1+i).stream, held.at },
		"numbers past the head":      func(i int) (mail.Stream, mail.Position) { return held.stream, mail.Position{Number: uint64(2 + i)} },
		"hashes that were not sent":  func(int) (mail.Stream, mail.Position) { return held.stream, mail.Position{Number: 1} },
	} {
		acks := make([]mail.Ack, 1024)
		for i := range acks {
			stream, position := invent(i)
			acks[i] = mail.NewAck(w.Network, attacker, stream, position)
		}
		clear(victim.charged)
		released, id := w.countReleases(), victim.call(host(1), call.Acknowledge{Acks: acks})
		if w.run(10 * time.Second); *released > 0 || !errors.Is(w.outcome(id), mail.ErrGap) || victim.charged[host(1)] < 1024*quota.Lookup {
			t.Errorf("%s: %d were passed on, for a charge of %v: %v", name, *released, victim.charged[host(1)], w.outcome(id))
		}
	}
}

func TestAnAcknowledgementMayOvertakeItsMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, bob := w.monitor(w.nodes[0]), secret("bob")
	s := w.between(secret("alice"), bob, 0)
	messages := s.write(1, 10)
	id := member.call(host(1), call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, bob, s.stream, s.at)}})
	w.call(member.node, call.Send{Messages: messages})
	w.run(10 * time.Second)
	for _, n := range w.nodes {
		if left := w.status(n).Bytes; left != 0 || !slices.Equal(w.events[id], []call.Event{call.Done{}}) {
			t.Errorf("a member keeps %d bytes, and the answer was %v", left, w.events[id])
		}
	}
}

// The attacker's mail is for a section that is down, so it stays, and closes the entrance.
func TestOneHostOpeningStreamsDoesNotGetOthersRefused(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, attacker, near, far := w.monitor(w.nodes[0]), application("attacker", 0), application("near", 1), application("far", 3)
	for _, n := range w.nodes[seats:] {
		n.machine = nil
	}
	const seconds, perSecond = 16, 150
	opened := 0
	for second := range seconds {
		var ids []call.ID
		for i := range perSecond {
			ids = append(ids, victim.call(host(1), call.Send{Messages: w.between(attacker, far, second*perSecond+i).write(1, mail.MaxPayload)}))
		}
		honest := victim.call(host(2), call.Send{Messages: w.between(application("honest", 0), near, second).write(1, 1)})
		if w.run(time.Second); w.outcome(honest) != nil {
			t.Errorf("after %d s an honest sender got: %v", second, w.outcome(honest))
		}
		opened += len(slices.DeleteFunc(ids, func(id call.ID) bool { return errors.Is(w.outcome(id), mail.ErrOverloaded) }))
	}
	if opened > 101+5*seconds {
		t.Errorf("the host opened %d streams", opened)
	}
}

func TestAHostThatFillsTheEntranceLeavesAWayIn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, attacker, honest := w.monitor(w.nodes[0]), application("attacker", 0), application("honest", 0)
	for _, n := range w.nodes[seats:] {
		n.machine = nil
	}
	var last call.ID
	for i := 0; !errors.Is(w.outcome(last), mail.ErrOverloaded); i++ {
		last = victim.call(host(1), call.Send{Messages: w.between(attacker, application("far", 3), i).write(32, mail.MaxPayload)})
		w.run(10 * time.Millisecond)
	}
	send := func(from quota.Host, i int) error {
		id := victim.call(from, call.Send{Messages: w.between(honest, application("near", 1), i).write(1, 100)})
		w.run(time.Second)
		return w.outcome(id)
	}
	for i := range 5 {
		if err := send(host(2), i); err != nil {
			t.Fatalf("another host got: %v", err)
		}
	}
	for i := range 4 { // three of its calls have left the queue, and no more can
		last = victim.call(host(1), call.Send{Messages: w.between(attacker, application("far", 3), 100+i).write(32, mail.MaxPayload)})
	}
	if err := w.outcome(last); !errors.Is(err, mail.ErrOverloaded) {
		t.Errorf("the host that filled it got: %v", err)
	}
}

func TestOneHostCannotTakeAllTheRoomForCallsThatComeEarly(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, attacker := w.monitor(w.nodes[0]), secret("attacker")
	for i, size := range slices.Concat(slices.Repeat([]int{mail.MaxPayload}, 128), slices.Repeat([]int{0}, 400)) {
		victim.call(host(1), call.Send{Messages: w.between(attacker, attacker, i).write(2, size)[1:]})
	}
	messages := w.between(secret("alice"), secret("bob"), 0).write(2, 100)
	second := victim.call(host(2), call.Send{Messages: messages[1:]})
	victim.call(host(2), call.Send{Messages: messages[:1]})
	if w.run(time.Second); w.outcome(second) != nil {
		t.Errorf("a call that overtook the one before got: %v", w.outcome(second))
	}
}

func TestNewMailIsFreeAndForgedMailIsDear(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, alice := w.monitor(w.nodes[0]), secret("alice")
	good, forged := w.between(alice, alice, 0).write(100, 10), w.between(alice, alice, 1).write(100, 10)
	forged[50].Signature[0]++
	member.call(host(1), call.Send{Messages: good})
	if err := w.outcome(member.call(host(2), call.Send{Messages: forged})); !errors.Is(err, mail.ErrSignature) {
		t.Errorf("a forged message among good ones got: %v", err)
	}
	if held := w.status(member.node).Held; held != len(good) {
		t.Errorf("%d messages are held", held)
	}
	if w.run(0); member.charged[host(1)]+quota.Call > 0 || member.charged[host(2)] < 100*quota.Signature {
		t.Errorf("the charges were %v and %v", member.charged[host(1)], member.charged[host(2)])
	}
}

// The box is due for a second try just as a message that came meanwhile is being witnessed with it.
func TestAReaderGetsItsMailOnceAfterWitnessesHaveFailed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, owner := w.monitor(w.nodes[0]), secret("owner")
	s, declining := w.fill(owner, 2)[0], true
	var held []frame
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Vote:
			held = append(held, frame{from.Key, to, peer.Encode(m)})
			return false
		case *peer.Propose:
			for _, other := range w.nodes[1:] {
				if declining {
					w.send(other.Key, member.Key, &peer.Decline{Round: m.Round, Objections: []peer.Objection{{Ground: peer.Unfit}}})
				}
			}
		}
		return true
	}
	id := member.read(host(1), owner, 0)
	w.run(100 * time.Millisecond)
	declining = false
	parcel, source := peer.Parcel{Messages: s.write(1, 1)}, w.nodes[1].Key
	w.tell(member.node, source, certified(source, 0, parcel, *w.attest(mail.Outbox, s))...)
	w.run(1500 * time.Millisecond)
	w.pass, w.flying = nil, held
	if got, caughtUp := member.drain(id); len(got) != 3 || !caughtUp {
		t.Errorf("the reader got %d messages, and caught up: %v", len(got), caughtUp)
	}
}

func TestAMemberOverItsBandwidthRefusesOnlyNewMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s := w.writer(0)
	old := s.write(1, 10)
	w.call(w.nodes[0], call.Send{Messages: old})
	w.run(5 * time.Second)
	again, fresh := w.call(w.nodes[0], call.Send{Messages: old, Capped: true}), w.call(w.nodes[0], call.Send{Messages: s.write(1, 10), Capped: true})
	if w.run(5 * time.Second); w.outcome(again) != nil || !errors.Is(w.outcome(fresh), mail.ErrUnavailable) {
		t.Errorf("a message that it holds ends with %v, and a new one with %v", w.outcome(again), w.outcome(fresh))
	}
}
