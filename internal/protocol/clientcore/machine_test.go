package clientcore_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// These tests play the driver, turn by turn. Package client tests the policy through the real API, and the simulator against real nodes.

const seats = 7

// rig is a machine in a network of one section, whose members answer pings and otherwise do as a test says.
type rig struct {
	*testing.T
	chain   *chaintest.Builder
	machine *clientcore.Machine
	id      *clientcore.Identity
	now     time.Time
	wakeAt  time.Time

	calls   []clientcore.Call // other than pings
	records []clientcore.Record
	syncs   []*clientcore.Sync
	results []clientcore.Result
	trace   []string
	// serve answers calls at once. The rest stay open.
	serve func(clientcore.Call) error
	// proves has the members answer a Prove too, which they would otherwise be blamed for ignoring.
	proves bool
	// dead members answer no pings.
	dead       map[chain.Contact]bool
	unanswered []call.ID // the pings to the dead
}

func newRig(t *testing.T, id clientcore.Identity, entropy uint64) *rig {
	t.Helper()
	return newRigOf(t, seats, id, entropy)
}

func newRigOf(t *testing.T, seats int, id clientcore.Identity, entropy uint64) *rig {
	t.Helper()
	r := &rig{T: t, id: &id, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	r.chain, id.Secret = chaintest.New(chaintest.Config{Seats: seats, Founded: r.now}), quorum.NewSecret([32]byte{1})
	var err error
	r.machine, err = clientcore.New(clientcore.Config{
		Network: r.chain.Network, Home: r.id, Censuses: []*chain.Census{r.chain.Census(r.chain.Genesis())},
		Entropy: entropy, Log: slog.New(slog.DiscardHandler),
	}, r.now)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// step takes turns until the machine has nothing more to do at this moment.
func (r *rig) step(inputs ...clientcore.Input) {
	for first := true; first || len(inputs) > 0; first = false {
		for _, input := range inputs {
			r.machine.Step(r.now, input)
		}
		effects := r.machine.Flush(r.now)
		inputs, r.wakeAt = nil, effects.WakeAt
		r.records, r.syncs, r.results = append(r.records, effects.Records...), append(r.syncs, effects.Syncs...), append(r.results, effects.Results...)
		for _, check := range effects.Checks {
			check.Run()
			inputs = append(inputs, check)
		}
		for _, c := range effects.Calls {
			r.trace = append(r.trace, fmt.Sprintf("%v %T %s", r.now, c.Request, c.To.API))
			if _, ping := c.Request.(call.Ping); ping {
				if !r.dead[c.To] {
					inputs = append(inputs, clientcore.Answer{Call: c.ID, Event: call.Pong{}})
				} else {
					r.unanswered = append(r.unanswered, c.ID)
				}
				continue
			}
			if _, prove := c.Request.(call.Prove); prove && r.proves {
				key := r.chain.Genesis()
				inputs = append(inputs, clientcore.Answer{Call: c.ID, Event: call.Proved{Key: key.Ref, Census: r.chain.Census(key)}})
				continue
			}
			r.calls = append(r.calls, c)
			if r.serve == nil {
				continue
			}
			if err := r.serve(c); err != nil {
				inputs = append(inputs, clientcore.Answer{Call: c.ID, Err: err})
			}
		}
	}
}

func (r *rig) wait(d time.Duration) {
	end := r.now.Add(d)
	for !r.wakeAt.IsZero() && !r.wakeAt.After(end) {
		r.now = r.wakeAt
		r.step()
	}
	r.now = end
}

// stream opens a stream from the rig's identity to itself.
func (r *rig) stream(nonce byte) *clientcore.Stream {
	key := r.id.Secret.Public()
	return r.machine.NewStream(r.id, mail.Stream{Sender: key, Recipient: mail.AddressOf(key), Nonce: [8]byte{nonce}})
}

func (r *rig) sign(name mail.Stream, after mail.Position) (signed clientcore.Signed) {
	signed.Message, signed.Position = mail.NewMessage(r.chain.Network, r.id.Secret, name, after, []byte("hello"))
	return signed
}

func (r *rig) submit(s *clientcore.Stream) clientcore.Signed {
	signed := r.sign(s.Name(), s.Tail())
	r.step(clientcore.Submit{Stream: s, Signed: signed})
	return signed
}

func (r *rig) attest(box mail.Box, signed clientcore.Signed) mail.Attestation {
	key, claim := r.chain.Genesis(), mail.Claim{Box: box, Stream: signed.Message.Stream, Position: signed.Position}
	digest, paths := mail.Batch(r.chain.Network, key.Ref.ID, []mail.Claim{claim})
	return mail.Attestation{Claim: claim, Key: key.Ref, Path: paths[0], Certificate: r.chain.Certify(key.Roster, key.Roster.Quorum(), digest)}
}

// made returns the calls so far whose requests are of one type.
func made[R call.Request](r *rig) []clientcore.Call {
	return slices.DeleteFunc(slices.Clone(r.calls), func(c clientcore.Call) bool { _, ok := c.Request.(R); return !ok })
}

func count[R clientcore.Result](r *rig) int {
	return len(slices.DeleteFunc(slices.Clone(r.results), func(result clientcore.Result) bool { _, ok := result.(R); return !ok }))
}

// read starts a reading that is served one letter, and then waits for the next.
func (r *rig) read() (*clientcore.Task, clientcore.Signed) {
	task, letter := new(clientcore.Task), r.sign(r.stream(0).Name(), mail.Position{})
	r.step(clientcore.Read{Task: task, Identity: r.id}, clientcore.Next{Task: task})
	run := call.Run{Messages: []mail.Message{letter.Message}, Attestation: r.attest(mail.Inbox, letter)}
	r.step(clientcore.Answer{Call: made[call.Read](r)[0].ID, Event: call.Mail{Runs: []call.Run{run}}})
	if count[clientcore.Arrived](r) != 1 {
		r.Fatalf("the results are %v", r.results)
	}
	r.step(clientcore.Next{Task: task})
	return task, letter
}

func TestAMessageIsOnDiskBeforeAnyNodeSeesIt(t *testing.T) {
	r := newRig(t, clientcore.Identity{Resend: time.Second, Durable: true}, 1)
	signed := r.submit(r.stream(0))
	saved := slices.ContainsFunc(r.records, func(record clientcore.Record) bool { return bytes.Equal(record.Value, wire.Encode(&signed.Message)) })
	if r.wait(time.Minute); !saved || len(r.syncs) != 1 || len(made[call.Send](r)) != 0 {
		t.Fatalf("saved %v, with %d syncs and %d calls", saved, len(r.syncs), len(made[call.Send](r)))
	}
	r.step(r.syncs[0])
	if r.wait(100 * time.Millisecond); len(made[call.Send](r)) != 1 || len(made[call.Receipt](r)) != 0 {
		t.Errorf("the disk's time was held against the member: %v", r.trace)
	}
}

func TestTheSameInputsGiveTheSameEffects(t *testing.T) {
	run := func(entropy uint64) []string {
		r := newRig(t, clientcore.Identity{Resend: time.Second}, entropy)
		r.serve = func(clientcore.Call) error { return []error{nil, mail.ErrOverloaded, mail.ErrGap}[len(r.calls)%3] }
		for nonce := range byte(20) {
			r.submit(r.stream(nonce))
		}
		task := new(clientcore.Task)
		r.step(clientcore.Read{Task: task, Identity: r.id, Drain: true}, clientcore.Next{Task: task})
		r.wait(2 * time.Minute)
		return r.trace
	}
	first := run(1)
	if len(first) < 100 || !slices.Equal(first, run(1)) || slices.Equal(first, run(2)) {
		t.Errorf("%d calls do not follow from the entropy alone", len(first))
	}
}

func TestOnceSendsNothingAgainThatWasAccepted(t *testing.T) {
	for resend, want := range map[time.Duration]int{clientcore.Once: 1, clientcore.OnFailure: 2} {
		r := newRig(t, clientcore.Identity{Resend: resend}, 1)
		s := r.stream(0)
		first := r.submit(s)
		id := made[call.Send](r)[0].ID
		r.step(clientcore.Answer{Call: id, Event: call.Accepted{Attestation: r.attest(mail.Outbox, first)}})
		r.step(clientcore.Answer{Call: id, Err: errors.New("connection reset")})
		r.wait(100 * time.Millisecond)
		r.submit(s)
		r.wait(100 * time.Millisecond)
		times := make([]int, 2)
		for _, c := range made[call.Send](r) {
			for _, m := range c.Request.(call.Send).Messages {
				times[m.Number()-1]++
			}
		}
		if times[0] != want || times[1] != 1 {
			t.Errorf("with %v, the messages were sent %v times", resend, times)
		}
	}
}

func TestNoTwoReadsShareAPass(t *testing.T) {
	r := newRig(t, clientcore.Identity{}, 1)
	for range 2 {
		task := new(clientcore.Task)
		r.step(clientcore.Read{Task: task, Identity: r.id})
		r.step(clientcore.Cancel{Task: task})
	}
	if reads := made[call.Read](r); reads[0].Request.(call.Read).Pass == reads[1].Request.(call.Read).Pass {
		t.Error("the second would be refused")
	}
}

func TestASubscriptionWhosePassRanOutIsRenewedWithoutBlame(t *testing.T) {
	for _, expired := range []bool{true, false} {
		r := newRig(t, clientcore.Identity{}, 1)
		r.proves = true
		r.read()
		first := made[call.Read](r)[0]
		if expired {
			r.wait(r.chain.Network.Params.Skew)
		}
		r.calls = nil
		r.step(clientcore.Answer{Call: first.ID, Err: mail.ErrUnavailable})
		next := made[call.Read](r)[0]
		if seen := next.Request.(call.Read).Seen; (next.To == first.To) != expired || len(seen) != 1 {
			t.Errorf("expired %v: it went from %s to %s, having seen %v", expired, first.To.API, next.To.API, seen)
		}
	}
}

func TestAnAckOfMailThatNoMemberHoldsIsGivenUp(t *testing.T) {
	r := newRig(t, clientcore.Identity{}, 1)
	task, letter := r.read()
	r.serve = func(clientcore.Call) error { return mail.ErrGap }
	r.step(clientcore.Cancel{Task: task}, clientcore.Ack{Identity: r.id, Stream: letter.Message.Stream, Position: letter.Position})
	if r.wait(time.Minute); len(made[call.Acknowledge](r)) != seats {
		t.Errorf("it asked %d times, and the results are %v", len(made[call.Acknowledge](r)), r.results)
	}
}

// A simulated network has a million identities, and each has sent something.
func TestAnIdleIdentityIsSmallAndSetsNoTimer(t *testing.T) {
	const identities, most = 2000, 560
	r := newRig(t, clientcore.Identity{Resend: time.Second}, 1)
	r.proves = true
	r.step(clientcore.Connect{Task: new(clientcore.Task)})
	first := r.nextUpkeep() // which may come soon
	r.step(clientcore.Answer{Call: first.ID, Event: call.Proved{Key: r.chain.Genesis().Ref}})
	r.calls, r.results = nil, nil
	name := r.stream(0).Name()
	signed := r.sign(name, mail.Position{})
	receipt := call.Delivered{Attestation: r.attest(mail.Inbox, signed)}
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	streams, before := make([]*clientcore.Stream, identities), heap()
	for i := range streams {
		streams[i] = r.machine.NewStream(&clientcore.Identity{Secret: r.id.Secret, Resend: time.Second}, name)
		r.step(clientcore.Submit{Stream: streams[i], Signed: signed})
		r.step(clientcore.Answer{Call: r.calls[0].ID, Event: receipt})
		if count[clientcore.Delivered](r) != 1 {
			t.Fatalf("the results are %v", r.results)
		}
		r.calls, r.results, r.trace = nil, nil, nil
	}
	each := (int(heap()) - int(before)) / identities
	if t.Logf("%d bytes", each); each > most {
		t.Errorf("an identity and its stream take %d bytes", each)
	}
	r.wait(time.Second)
	if idle := r.wakeAt.Sub(r.now); idle < 30*time.Second {
		t.Errorf("the machine wakes after %v", idle)
	}
	runtime.KeepAlive(streams)
}
