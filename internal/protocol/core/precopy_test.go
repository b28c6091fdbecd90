package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// heavyRun is so many of the largest messages as outweigh the throttle's window.
const heavyRun = allowance.Window/mail.MaxPayload + 1

// large proposes so many of the largest messages, on a stream of their own.
func (c *closing) large(nonce byte, count int) *peer.Propose {
	s := c.writer(nonce)
	return &peer.Propose{Key: c.key.Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: s.write(count, mail.MaxPayload)}, Position: s.at}}}
}

func (c *closing) holds(n *node, m *peer.Propose) bool {
	return stream.Open(c.Network, n.store).Get(mail.Outbox, m.Items[0].Stream).Head == m.Items[0].Position
}

func (c *closing) takes(n, from *node, m *peer.Propose) bool {
	c.tell(n, from.Key, m)
	return c.holds(n, m)
}

// want has every member want a handover.
func (c *closing) want() {
	leaver := c.holders[1]
	notice := &peer.Leave{Node: leaver.Key}
	notice.Signature = c.Sign(leaver.secret, notice.Digest(c.Network, leaver.Address))
	for _, n := range c.nodes {
		c.tell(n, leaver.Key, notice)
	}
}

func (c *closing) handedOver() bool { return c.status(c.victim).Ref != c.key.Ref }

// facadeOf shows a member's state with one more outbox.
func (c *closing) facadeOf(m *peer.Propose) (*attack.Facade, quorum.Hash) {
	f, item := attack.NewFacade(c.victim.store), m.Items[0]
	f.Add(&stream.Record{Summary: stream.Summary{Stream: item.Stream, Head: item.Position}}, item.Update)
	return f, f.Over(c.empty)
}

// serve answers the Fetches among some messages of the victim's, and those that follow. It returns how many there were.
func (c *closing) serve(from *node, f *attack.Facade, said []peer.Message) (count int) {
	for fetches := only[*peer.Fetch](said); len(fetches) > 0; count++ {
		fetches = append(fetches[1:], only[*peer.Fetch](c.tell(c.victim, from.Key, f.Answer(fetches[0])))...)
	}
	return count
}

func TestWhatOneMemberHoldsIsCopiedBeforeAnyAsksToClose(t *testing.T) {
	t.Parallel()
	for name, holder := range map[string]func(c *closing) *node{
		"a follower": func(c *closing) *node { return c.victim },
		"the leader": func(c *closing) *node { return c.leader },
	} {
		c := newClosing(t)
		junk := c.large(9, 2*heavyRun)
		c.tell(holder(c), c.holders[1].Key, junk)
		// Copies take their time, and the last member's most of all.
		c.delays = func(_ *node, to quorum.PublicKey) []time.Duration {
			if to == c.holders[0].Key {
				return []time.Duration{100 * time.Millisecond}
			}
			return []time.Duration{10 * time.Millisecond}
		}
		asked := false
		c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			if is[*peer.Ready](m) && !asked {
				if asked = true; slices.ContainsFunc(c.nodes, func(n *node) bool { return !c.holds(n, junk) }) {
					t.Errorf("a member asks to close while another lacks what %s holds", name)
				}
			}
			return true
		}
		c.want()
		if c.run(5 * time.Second); !c.handedOver() {
			t.Errorf("%s holds junk, and there is no handover", name)
		}
	}
}

func TestAnOrdinaryHandoverComparesNoTwoFollowersAndFetchesNothingInItsPause(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	sealed := false
	c.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		sealed = sealed || is[*peer.Close](m)
		if level, ok := m.(*peer.Level); ok && level.Stage >= peer.Copying {
			t.Error("a member sets about copying the others")
		}
		if is[*peer.Fetch](m) && sealed {
			t.Error("a member fetches while mail waits")
		}
		return true
	}
	c.want()
	if c.run(time.Millisecond); !c.handedOver() || !c.holds(c.victim, &peer.Propose{Items: []peer.Item{c.item}}) {
		t.Error("the handover waits for a timer, or leaves out the holders' mail")
	}
}

func TestAMemberThatIsNeverLevelPutsAHandoverOffForSecondsOnly(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if level, ok := m.(*peer.Level); ok && from == c.holders[0] {
			*level = peer.Level{Key: level.Key, Stage: peer.Copying}
		}
		return true
	}
	c.want()
	if c.run(5 * time.Second); c.handedOver() {
		t.Error("nobody waits for a member that says that it is behind")
	}
	if c.run(5 * time.Second); !c.handedOver() {
		t.Error("a liar puts the handover off")
	}
}

func TestAQuorumThatWantsAHandoverThrottlesEachCoordinator(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	c.tell(c.victim, c.leader.Key, &peer.Level{Key: c.key.Ref})
	if !c.takes(c.victim, c.leader, c.large(1, heavyRun)) {
		t.Error("a third can throttle a member")
	}
	c.tell(c.victim, c.holders[0].Key, &peer.Level{Key: c.key.Ref})
	taken := 0
	for nonce := range byte(2 * heavyRun) {
		if c.takes(c.victim, c.leader, c.large(10+nonce, 1)) {
			taken++
		}
	}
	if taken == 0 || taken >= heavyRun {
		t.Errorf("the member takes %d large messages", taken)
	}
	small := func(nonce byte) *peer.Propose {
		s := c.writer(nonce)
		return &peer.Propose{Key: c.key.Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 0)}, Position: s.at}}}
	}
	for nonce := byte(100); nonce < 250 && c.takes(c.victim, c.leader, small(nonce)); {
		nonce++
	}
	if !c.takes(c.victim, c.holders[0], small(255)) {
		t.Error("one coordinator has used up another's share")
	}
	junk := c.large(2, heavyRun)
	shown, root := c.facadeOf(junk)
	if c.serve(c.leader, shown, c.tell(c.victim, c.leader.Key, &peer.Prepare{Key: c.key.Ref, Snapshot: peer.Tree{Root: root}})); c.holds(c.victim, junk) {
		t.Error("a snapshot is a way round the throttle")
	}
}

// Otherwise a hostile member could drive the others apart, by offering each something else.
func TestAnOfferIsJoinedOnlyOnceAQuorumHasStoredIt(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	junk := c.large(1, heavyRun)
	shown, root := c.facadeOf(junk)
	holding := &peer.Level{Key: c.key.Ref, Stage: peer.Copying, Holds: slices.Repeat([]quorum.Hash{root}, seats)}
	offer := *holding
	offer.Root = root
	c.tell(c.victim, c.holders[0].Key, &peer.Level{Key: c.key.Ref})
	fetches := c.serve(c.leader, shown, c.tell(c.victim, c.leader.Key, &offer))
	if c.run(time.Second); fetches == 0 || c.holds(c.victim, junk) {
		t.Fatal("the offer was not fetched, or was joined on its maker's word")
	}
	if c.tell(c.victim, c.holders[0].Key, holding); !c.holds(c.victim, junk) {
		t.Error("an offer that a quorum has stored is not joined")
	}
}

// Survivors mend each other for their readers.
func TestTheThrottleEndsIfTheHandoverCannot(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*closing){"before": (*closing).request, "after": (*closing).seal} {
		c := newClosing(t)
		begin(c)
		if c.takes(c.victim, c.leader, c.large(1, heavyRun)) {
			t.Fatal("the member is not throttled")
		}
		if c.run(15 * time.Second); !c.takes(c.victim, c.leader, c.large(2, heavyRun)) {
			t.Errorf("a member that lost its quorum %s the seal stays throttled", name)
		}
	}
}

func TestOfferingOneTreeAfterAnotherCostsLittle(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.request()
	fetches := 0
	for i := range byte(100) {
		shown, root := c.facadeOf(c.large(i, 1))
		fetches += c.serve(c.leader, shown, c.tell(c.victim, c.leader.Key, &peer.Level{Key: c.key.Ref, Stage: peer.Copying, Root: root}))
		c.now = c.now.Add(10 * time.Millisecond)
	}
	if fetches == 0 || fetches > 20 {
		t.Errorf("a hundred offers in a second caused %d fetches", fetches)
	}
}
