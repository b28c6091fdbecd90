package clientcore_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// submitOrdered sends a message that must ask for its rank. It is held at first, so that it makes no guess.
func (r *rig) submitOrdered(to address.Address) *clientcore.Stream {
	s := r.machine.OpenStream(r.id, mail.Stream{Sender: r.id.Secret.Public(), Recipient: to, Nonce: [8]byte{9}}, nil)
	r.id.Holds = true
	r.step(clientcore.Submit{Stream: s, Signed: r.sign(s.Name(), s.Tail())}, clientcore.Release{Stream: s})
	r.id.Holds = false
	return s
}

// questionsAbout counts the calls about ranks so far, by recipient.
func (r *rig) questionsAbout() (each map[address.Address]int, all int) {
	each = map[address.Address]int{}
	for _, c := range made[call.Marks](r) {
		if streams := c.Request.(call.Marks).Streams; len(streams) > 0 {
			each[streams[0].Recipient]++
			all++
		}
	}
	return each, all
}

func TestLateQuestionsAboutRanksDoNotMultiply(t *testing.T) {
	r := newBusyRig(t, time.Second)
	for i := range byte(200) {
		r.submitOrdered(address.Address{i})
		r.wait(150 * time.Millisecond)
	}
	if each, all := r.questionsAbout(); all > 20 || each[address.Address{}] < witnesses {
		t.Errorf("a silent section had %d calls in 30 s, %d of them for the first message", all, each[address.Address{}])
	}
}

func TestQuestionsThatAMemberIgnoresMoveOnOnceAnotherHasAnswered(t *testing.T) {
	r := newBusyRig(t, time.Second)
	for i := range byte(30) {
		r.submitOrdered(address.Address{i})
	}
	r.wait(2 * time.Second)
	calls := made[call.Marks](r.rig)
	r.step(clientcore.Answer{Call: calls[len(calls)-1].ID, Event: call.Marked{}})
	r.wait(time.Second / 2)
	each, _ := r.questionsAbout()
	for i := range byte(30) {
		if each[address.Address{i}] < 2 {
			t.Fatalf("question %d is still with its first member", i)
		}
	}
}

// In a busy section each question that a silent member gets waits for 15 s.
func TestAMemberThatKeepsOneQuestionWaitingIsTheLastThatAnotherCalls(t *testing.T) {
	for seed := range uint64(8) { // one draw in six puts it last anyway
		callsPastASilentMember(t, seed)
	}
}

func callsPastASilentMember(t *testing.T, seed uint64) {
	t.Helper()
	const members = 7
	r := &busyRig{rig: newRigOf(t, members, clientcore.Identity{Resend: time.Second}, seed)}
	r.proves = true
	// next gives a call a useless answer, and returns the call that follows.
	next := func(c clientcore.Call) clientcore.Call {
		before := len(made[call.Marks](r.rig))
		r.step(clientcore.Answer{Call: c.ID, Event: call.Marked{}})
		for start := r.now; len(made[call.Marks](r.rig)) == before; r.wait(10 * time.Millisecond) {
			if r.now.Sub(start) > 5*time.Second {
				t.Fatal("the question is not asked again")
			}
		}
		return made[call.Marks](r.rig)[before]
	}
	r.submitOrdered(address.Address{1})
	r.submitOrdered(address.Address{2})
	r.backlog(0, 1)
	r.run(50*time.Millisecond, saying(call.Waiting{Busy: r.word(members)}))
	first := made[call.Marks](r.rig)
	silent, other := next(first[0]).To.API, first[1]
	r.wait(1100 * time.Millisecond)
	for turn := 2; turn <= members; turn++ {
		if other = next(other); (other.To.API == silent) != (turn == members) {
			t.Fatalf("call %d goes to %s, while %s is silent", turn, other.To.API, silent)
		}
	}
}

// The members lose power with a question open, and are busy when they are back.
func TestALostQuestionIsPutAgainToABusySectionThatAnswersLaterOnes(t *testing.T) {
	for _, answersLaterOnes := range []bool{false, true} {
		r, lost := newBusyRig(t, time.Second), address.Address{1}
		answerLatest := func() {
			calls := made[call.Marks](r.rig)
			r.step(clientcore.Answer{Call: calls[len(calls)-1].ID, Event: call.Marked{}})
		}
		r.submitOrdered(lost)
		for range 3 {
			answerLatest()
			r.wait(time.Second / 2)
		}
		r.wait(25 * time.Second)
		r.submitOrdered(address.Address{2})
		if answersLaterOnes {
			answerLatest()
		}
		r.backlog(0, 1)
		before, _ := r.questionsAbout()
		r.run(20*time.Second, r.loaded)
		if after, _ := r.questionsAbout(); (after[lost] > before[lost]) != answersLaterOnes {
			t.Errorf("later ones answered: %v; calls went from %d to %d", answersLaterOnes, before[lost], after[lost])
		}
	}
}

func TestQuestionsAboutRanksKeepToTheWindow(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.backlog(0, 1)
	r.run(time.Second, r.loaded)
	for i := range byte(100) {
		r.submitOrdered(address.Address{i})
	}
	r.run(10*time.Second, r.loaded)
	if _, all := r.questionsAbout(); all < 1 || all > 2 {
		t.Errorf("it had %d questions in 10 s", all)
	}
}

func TestABacklogForASectionThatIsDownHoldsUpNoOtherThoughTheWindowHasShrunk(t *testing.T) {
	r := newBusyRig(t, time.Second)
	r.proves = false
	zero, one := r.chain.Split(r.chain.Genesis())
	name := r.stream(0).Name()
	near, far := name.Recipient, address.Address{^name.Recipient[0]}
	var err error
	r.machine, err = clientcore.New(clientcore.Config{
		Network: r.chain.Network, Home: r.id, Keys: []*chain.Key{zero.Key, one.Key},
		Censuses: []*chain.Census{r.chain.Census(r.chain.Head(near))}, Log: slog.New(slog.DiscardHandler),
	}, r.now)
	if err != nil {
		t.Fatal(err)
	}
	full := saying(call.Waiting{Full: true})
	for i := range byte(100) {
		r.submit(r.machine.NewStream(r.id, mail.Stream{Sender: name.Sender, Recipient: far, Nonce: [8]byte{7: i}}))
		r.run(100*time.Millisecond, full)
	}
	r.run(time.Minute, full)
	r.backlog(100, 1)
	if r.run(10*time.Second, full); !slices.Contains(r.offered(), 100) {
		t.Error("a stream for another section has had no turn")
	}
	r.submitOrdered(near)
	r.run(10*time.Second, full)
	if each, _ := r.questionsAbout(); each[near] == 0 {
		t.Error("a question for another section has had no turn")
	}
}
