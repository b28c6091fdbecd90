package restart_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/restart"
	"github.com/lanternet/lanternet/quorum"
)

// A section of 13 has a quorum of 9. Two members may be silent while all others restart, and four may be away in all.
func TestWhenAMemberMayStop(t *testing.T) {
	const never, ownSeat = restart.LongestWait, 6
	eviction := 2 * chain.DefaultParams().Silence
	// Each letter is a seat: u is up, q is queued, r is recovering, and - is silent. The member itself is *.
	for seats, want := range map[string]time.Duration{
		"--qqqq*qqqqqq": 0,
		"qqquuu*uuuuuu": 0,
		"qqqquu*uuuuuu": never, // It would take the quorum away.
		"--rruu*uuuuuu": never,
		"qqqqqq*qqqquu": 0, // Two make no section.
		"---uuu*qqqqqq": eviction,
		"---quu*uuuuuu": never,
		"---uuu*uuuuur": never,
		"----uu*uuuuuu": never,
		"-----u*uuuuuu": 2 * time.Second, // The section has stopped already.
	} {
		states := map[rune]peer.StopState{'u': peer.Staying, 'q': peer.Queued, 'r': peer.Recovering}
		n := atlastest.Nodes(t, 0, len(seats))[ownSeat]
		turns, began := restart.New(n.Env, n.Atlas), n.Now
		answer := func() {
			for seat, letter := range seats {
				if state, answers := states[letter]; answers {
					turns.Stopping(n.Atlas.Own().Roster[seat], &peer.Stopping{State: state}, true)
				}
			}
		}
		turns.Queue(true)
		for answer(); !turns.MayStop() && n.Now.Sub(began) < never; answer() {
			n.Run(t, time.Second)
		}
		if waited := n.Now.Sub(began); waited != want {
			t.Errorf("%s: the member waited %v, want %v", seats, waited, want)
		}
	}
}

func TestAMemberThatIsUnsureOfItsDiskSaysSoAndNeedsNoTurn(t *testing.T) {
	nodes := atlastest.Nodes(t, 0, 5)
	n := nodes[0]
	turns := restart.New(n.Env, n.Atlas)
	turns.Stopping(quorum.PublicKey{1}, &peer.Stopping{State: peer.Queued, Answer: true}, false) // a stranger
	turns.Stopping(nodes[1].Self.Key, &peer.Stopping{State: peer.Queued, Answer: true}, false)
	if said := atlastest.All[*peer.Stopping](n.Flush(t)); len(said) != 1 || said[0].State != peer.Recovering {
		t.Errorf("the member said %v", said)
	}
	turns.Queue(false)
	if !turns.MayStop() {
		t.Error("the member waits for a turn")
	}
}

func TestAMemberThatIsNeededWaitsThroughAnOutage(t *testing.T) {
	n := atlastest.Nodes(t, 0, 5)[0]
	turns, silence := restart.New(n.Env, n.Atlas), chain.DefaultParams().Silence
	turns.Queue(true)
	for _, member := range n.Atlas.Own().Roster[1:4] {
		turns.Stopping(member, &peer.Stopping{State: peer.Staying}, true)
	}
	n.Run(t, silence)
	if turns.MayStop() {
		t.Error("the member took a short outage for its section's end")
	}
	n.Run(t, 2*silence)
	if !turns.MayStop() {
		t.Error("the member still waits for a section that has gone")
	}
}
