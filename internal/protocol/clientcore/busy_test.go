package clientcore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// busyRig is a client in a section of 25, whose members answer every Send with a word to wait.
type busyRig struct {
	*rig
	answered int
}

const liars, witnesses = 8, 9

func newBusyRig(t *testing.T, resend time.Duration) *busyRig {
	t.Helper()
	r := &busyRig{rig: newRigOf(t, 25, clientcore.Identity{Resend: resend}, 1)}
	r.proves = true
	return r
}

// word returns the word of so many members for the present period.
func (r *busyRig) word(signers int) *mail.Busy {
	key, period := r.chain.Genesis(), r.now.Truncate(mail.BusyPeriod)
	digest := mail.BusyDigest(r.chain.Network, key.Ref, period)
	return &mail.Busy{Key: key.Ref, Period: period, Certificate: r.chain.Certify(key.Roster, signers, digest)}
}

func (r *busyRig) loaded() []call.Event {
	return []call.Event{call.Waiting{Full: true, Busy: r.word(witnesses)}}
}

func saying(events ...call.Event) func() []call.Event { return func() []call.Event { return events } }

// run answers each Send for a while, and returns the seconds at which they came.
func (r *busyRig) run(span time.Duration, answers func() []call.Event) (seconds []int) {
	for start := r.now; r.now.Sub(start) < span; r.wait(50 * time.Millisecond) {
		for ; r.answered < len(r.offered()); r.answered++ {
			seconds = append(seconds, int(r.now.Sub(start)/time.Second))
			for _, event := range answers() {
				r.answer(r.answered, event)
			}
		}
	}
	return seconds
}

func (r *busyRig) callsOf(kind string, from int) int {
	return strings.Count(strings.Join(r.trace[from:], " "), "call."+kind)
}

func TestCallsToABusySectionGrowWithTheLogarithmOfTheWait(t *testing.T) {
	for _, certified := range []bool{false, true} {
		r := newBusyRig(t, time.Second)
		signed := r.backlog(0, 1)[0]
		before := len(r.trace)
		seconds := r.run(5*time.Minute, func() []call.Event {
			if certified {
				return append([]call.Event{call.Accepted{Attestation: r.attest(mail.Outbox, signed)}}, r.loaded()...)
			}
			return r.loaded()
		})
		if want := []int{0, 15, 30, 60, 120, 180, 240}; !slices.Equal(seconds, want) {
			t.Errorf("with certified=%v, it called at %v s, want %v", certified, seconds, want)
		}
		if calls := len(r.trace) - before; calls > 15 {
			t.Errorf("with certified=%v, it made %d calls of all kinds in five minutes", certified, calls)
		}
	}
}

func TestAClientThatHoldsTheWordOnlySends(t *testing.T) {
	r := newBusyRig(t, clientcore.Once)
	signed := r.backlog(0, 1)[0]
	r.follow()
	before := len(r.trace)
	r.run(mail.BusyLife-time.Second, saying(call.Accepted{Attestation: r.attest(mail.Outbox, signed)}, r.loaded()[0]))
	if len(r.trace) > before {
		t.Errorf("it made the calls %v", r.trace[before:])
	}
	if r.wait(2 * time.Second); r.callsOf("Receipt", before) == 0 || r.callsOf("Read", before) == 0 {
		t.Errorf("once the word had run out, it made the calls %v", r.trace[before:])
	}
}

// The overload ends just after the word is signed. The first members that the question reaches are hostile, and silent.
func TestAQuestionReachesAnHonestMemberInTimeAfterAnOverload(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.backlog(0, 1)
	r.run(time.Second, saying(call.Waiting{Busy: r.word(witnesses)}))
	to, start := address.Address{1}, r.now
	r.submitOrdered(to)
	for each, _ := r.questionsAbout(); each[to] <= liars; each, _ = r.questionsAbout() {
		if r.wait(time.Second); r.now.Sub(start) > 5*time.Minute {
			t.Fatal("the question never reaches an honest member")
		}
	}
	took := r.now.Sub(start)
	late := knownbug.If(took > 30*time.Second, "it takes %v to reach an honest member", took)
	knownbug.Expect(t, "HG113", "an honest member", late)
}

func TestABacklogStaysAtHomeWhileTheSectionIsBusy(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.backlog(0, 1)
	r.run(time.Second, r.loaded)
	r.backlog(1, 100)
	if calls := len(r.run(2*time.Minute, r.loaded)); calls > 4 {
		t.Errorf("it made %d calls in two minutes", calls)
	}
}

func (r *busyRig) refusing(refusal error) func() []call.Event {
	return func() []call.Event {
		r.answer(r.answered, r.loaded()[0])
		r.step(clientcore.Answer{Call: made[call.Send](r.rig)[r.answered].ID, Err: refusal})
		return nil
	}
}

func TestABusySectionThatRefusesIsAskedSeldom(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.backlog(0, 1)
	if sends := r.run(4*time.Minute, r.refusing(mail.ErrOverloaded)); len(sends) > 20 || r.callsOf("Prove", 0) > 3 {
		t.Errorf("it called at %v s, and asked for %d proofs", sends, r.callsOf("Prove", 0))
	}
}

func TestAWordDoesNotHoldUpAClientWhoseSectionHasMovedOn(t *testing.T) {
	for _, refusal := range []error{mail.ErrUnavailable, mail.ErrElsewhere} {
		r := newBusyRig(t, time.Second)
		r.backlog(0, 1)
		sends := r.run(mail.BusyPeriod, r.refusing(refusal))
		if proves := r.callsOf("Prove", 0); proves == 0 || proves > 3 || len(sends) < witnesses {
			t.Errorf("after %v, it called at %v s, and asked for %d proofs", refusal, sends, proves)
		}
	}
}

// The seeds and anchors that it would turn to next are everyone's.
func TestASlowProofFromABusySectionIsAskedOfNobodyElse(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.proves = false
	r.backlog(0, 1)
	r.run(time.Second, r.loaded)
	r.step(clientcore.Connect{Task: new(clientcore.Task)})
	if r.wait(clientcore.PageTime + time.Second); len(made[call.Prove](r.rig)) != 1 {
		t.Errorf("it has asked %d nodes for a proof", len(made[call.Prove](r.rig)))
	}
}

func TestAWordThatProvesNothingBuysLiarsNoTime(t *testing.T) {
	for name, c := range map[string]struct {
		lie    func(*busyRig, *mail.Busy)
		forged bool
	}{
		"of a third": {func(r *busyRig, w *mail.Busy) { *w = *r.word(liars) }, true},
		"redated":    {func(_ *busyRig, w *mail.Busy) { w.Period = w.Period.Add(mail.BusyPeriod) }, true},
		"run out":    {func(r *busyRig, _ *mail.Busy) { r.wait(mail.BusyLife) }, false},
		"of others":  {func(_ *busyRig, w *mail.Busy) { w.Key.ID[0]++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newBusyRig(t, time.Second)
			word := r.word(witnesses)
			c.lie(r, word)
			r.backlog(0, 1)
			if seconds := r.run(27*time.Second, saying(call.Waiting{Busy: word})); len(seconds) < witnesses {
				t.Errorf("further members were called only at %v s", seconds)
			}
			if reported := count[clientcore.Judged](r.rig) > 0; reported != c.forged {
				t.Errorf("that a forgery was reported is %v", reported)
			}
		})
	}
}

// All whom the client calls after the overload are liars, who repeat the last word.
func TestLiarsCannotProlongAWord(t *testing.T) {
	t.Run("for a sender", func(t *testing.T) {
		for _, lasted := range []time.Duration{time.Second, 20 * time.Second, 125 * time.Second, 170 * time.Second} {
			r := newBusyRig(t, time.Second)
			r.backlog(0, 1)
			r.run(lasted, r.loaded)
			replay := saying(r.loaded()...)
			// The word's life, one wait that began within that, and then the usual pace.
			if r.run(mail.BusyLife+min(lasted+mail.BusyLife, time.Minute)+27*time.Second, replay); r.answered < witnesses {
				t.Errorf("after an overload of %v, it was left with %d liars", lasted, r.answered)
			}
		}
	})
	t.Run("for a reader", func(t *testing.T) {
		r := newBusyRig(t, time.Second)
		r.backlog(0, 1)
		r.follow()
		r.run(30*time.Second, r.loaded)
		r.run(time.Minute, saying(r.loaded()...))
		asked := map[chain.Contact]bool{}
		for _, c := range made[call.Read](r.rig) {
			asked[c.To] = true
		}
		if len(asked) < witnesses {
			t.Errorf("it was left with %d liars", len(asked))
		}
	})
}

// overloaded returns a client that holds a word, and whose message has just had its receipt.
func overloaded(t *testing.T) *busyRig {
	t.Helper()
	r := newBusyRig(t, time.Second)
	first := r.backlog(0, 1)[0]
	r.run(61*time.Second, r.loaded)
	r.answer(r.answered-1, call.Delivered{Attestation: r.attest(mail.Inbox, first)})
	return r
}

func TestAWordThatHasRunOutLeavesNoNewMessageWithLiars(t *testing.T) {
	for _, certified := range []bool{false, true} {
		r := overloaded(t)
		lies := r.loaded()
		r.wait(mail.BusyLife)
		if signed := r.backlog(1, 1)[0]; certified {
			lies = append(lies, call.Accepted{Attestation: r.attest(mail.Outbox, signed)})
		}
		if seconds := r.run(27*time.Second, saying(lies...)); len(seconds) < witnesses {
			t.Errorf("with certified=%v, it was left with liars, whom it called at %v s", certified, seconds)
		}
	}
}

// The members take 20 s over anything, so the word would have run out by the time that they had made it.
func TestASectionThatIsTooStarvedToSignIsOnlyProbed(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.backlog(0, 5)
	r.proves, r.dead = false, map[chain.Contact]bool{}
	for _, member := range r.chain.Census(r.chain.Genesis()).Members {
		r.dead[member.Contact] = true
	}
	var sends, pings, calls []int // how many there had been, at each second
	for second := range 240 {
		r.wait(time.Second)
		sends, calls = append(sends, len(r.offered())), append(calls, len(r.trace))
		if pings = append(pings, len(r.unanswered)); second > 20 {
			for _, id := range r.unanswered[pings[second-21]:pings[second-20]] {
				r.step(clientcore.Answer{Call: id, Event: call.Pong{}})
			}
		}
		for ; second >= 20 && r.answered < sends[second-20]; r.answered++ {
			r.answer(r.answered, call.Waiting{})
		}
	}
	if made := calls[239] - calls[119]; made == 0 || made > 60 {
		t.Errorf("it made %d calls in two minutes", made)
	}
}

// This is the wait of a long handover, or for a destination that is cut off.
func TestTimeAddsNextToNothingOnceOverAThirdHoldTheCalls(t *testing.T) {
	const streams, minutes = 5, 4
	r := newBusyRig(t, time.Second)
	r.backlog(0, streams)
	r.run(2*time.Minute, saying(call.Waiting{}))
	before := len(r.trace)
	r.run(minutes*time.Minute, saying(call.Waiting{}))
	if sends := r.callsOf("Send", before); sends > streams*minutes || len(r.trace)-before-sends > 13*minutes {
		t.Errorf("it made %d calls in four minutes, of which %d were sends", len(r.trace)-before, sends)
	}
}

func (r *rig) follow() {
	task := new(clientcore.Task)
	r.step(clientcore.Read{Task: task, Identity: r.id}, clientcore.Next{Task: task})
}
