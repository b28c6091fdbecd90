package busy_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/busy"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery/deliverytest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

func vote(n *deliverytest.Node, period time.Time) *peer.BusyVote {
	key := n.Atlas.Own().Ref
	return &peer.BusyVote{Key: key, Period: period, Signature: n.Env.Sign(mail.BusyDigest(n.Env.Net, key, period))}
}

// gather returns a member's witness once it has had some members' votes.
func gather(n *deliverytest.Node, period time.Time, voters ...*deliverytest.Node) *busy.Witness {
	w := busy.New(n.Member)
	for _, voter := range voters {
		w.Vote(voter.Key, vote(voter, period))
	}
	return w
}

func TestAWordNeedsOverAThirdAndThePresentTime(t *testing.T) {
	s, _ := deliverytest.Sections(t, 7)
	now := s[0].Env.Now
	if gather(s[0], now, s[1], s[2], s[2]).Word() != nil {
		t.Error("two members of seven made a word")
	}
	if gather(s[0], now.Add(-2*mail.BusyPeriod), s[1:4]...).Word() != nil {
		t.Error("votes from two periods ago made a word")
	}
	w := gather(s[0], now, s[1:4]...)
	if word := w.Word(); word == nil || word.Verify(s[0].Env.Net, s[0].Atlas.Own().Roster) != nil {
		t.Fatalf("three members of seven made the word %v", word)
	}
	s[0].Run(mail.BusyLife - time.Second)
	if w.Word() != nil {
		t.Error("a word is given out in its last second")
	}
}

func TestAMemberChecksTheWordThatItIsGiven(t *testing.T) {
	s, _ := deliverytest.Sections(t, 7)
	genuine := *gather(s[0], s[0].Env.Now, s[1:4]...).Word()
	redated, w := genuine, busy.New(s[6].Member)
	redated.Period = genuine.Period.Add(-mail.BusyPeriod)
	w.Busy(s[0].Key, &peer.Busy{Busy: redated})
	if w.Word() != nil {
		t.Error("a word with another date was taken")
	}
	w.Busy(s[0].Key, &peer.Busy{Busy: genuine})
	if w.Word() == nil {
		t.Error("a genuine word was not taken")
	}
}

func TestAMemberVotesOnceInAPeriod(t *testing.T) {
	s, _ := deliverytest.Sections(t, 7)
	n := s[slices.IndexFunc(s, func(n *deliverytest.Node) bool { return n.Leaders.Leader().Key != n.Key })]
	w := busy.New(n.Member)
	for half, want := range []bool{true, false, true} {
		w.Attest()
		if votes := atlastest.All[*peer.BusyVote](n.Run(mail.BusyPeriod / 2)); (len(votes) > 0) != want {
			t.Errorf("after %d half periods it sent %d votes", half, len(votes))
		}
	}
}

func TestARefusedCallGetsTheWordOnlyIfLoadIsTheReason(t *testing.T) {
	for reason, want := range map[error]int{mail.ErrOverloaded: 2, mail.ErrSignature: 1} {
		calls := busy.Calls{1: true}
		replies := calls.Tell(new(mail.Busy), []call.Reply{{Call: 1, Event: call.Refused{Reason: reason}, Last: true}})
		if len(replies) != want || !replies[want-1].Last || len(calls) != 0 {
			t.Errorf("%v: the replies are %v, and the calls left %v", reason, replies, calls)
		}
	}
}
