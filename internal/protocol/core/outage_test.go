package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// outage is four real sections, of which some are cut off. The route from 00 to 11 leads through 10.
type outage struct {
	*network
	sections [][]*node
	leader   *node   // of 00
	dark     []*node // hear nobody else
	hostile  bool    // no parcel leaves the leader

	shown []*peer.Darkness // by the leader
	// forge, if set, gives the leader's further answers to a member that asks for an excuse.
	forge func(nonce peer.Nonce) []peer.Message
}

func newOutage(t *testing.T) *outage { return outageOf(newRealNetwork(t, 2, 1).warm()) }

func outageOf(n *network) *outage {
	w := &outage{network: n}
	w.sections = slices.Collect(slices.Chunk(w.nodes, realSeats))
	w.leader = w.leaderAmong(w.sections[0])
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Darkness:
			w.shown = append(w.shown, m)
		case *peer.AskExcuse:
			if w.forge != nil {
				w.send(to, from.Key, w.forge(m.Nonce)...)
			}
		}
		keptBack := w.hostile && from == w.leader && parcelIn(m) != nil
		return !keptBack && among(w.dark, from.Key) == among(w.dark, to)
	}
	return w
}

// sendTo calls the leader of a section with a message on each of so many streams to another.
func (w *outage) sendTo(from, to byte, count int) (ids []call.ID) {
	for range count {
		s := w.between(application("alice", from), application("bob", to), int(w.calls))
		ids = append(ids, w.call(w.leaderAmong(w.sections[from]), call.Send{Messages: s.write(1, 1)}))
	}
	return ids
}

func (w *outage) takeovers() (sum uint64) {
	for _, n := range w.nodes {
		sum += w.status(n).Counters.Takeovers
	}
	return sum
}

// timeUntil returns how long some calls take from now to be delivered, up to three minutes.
func (w *outage) timeUntil(ids []call.ID) time.Duration {
	began := w.now
	for having[call.Delivered](w.network, ids) < len(ids) && w.now.Sub(began) < 3*time.Minute {
		w.run(timeout / 10)
	}
	return w.now.Sub(began)
}

func TestOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, *outage){
		"CostsNoTurnsOnEitherSide":           costsNoTurns,
		"CostsNoTurnsIfProbesAreLost":        probesAreLost,
		"CostsNoTurnsWhileTheTimeoutVaries":  timeoutVaries,
		"OldExcusesDelayNoMail":              oldExcusesDelayNoMail,
		"ALoadedLeaderDialsFewStandbys":      loadedLeaderDialsFew,
		"ACutOffTheRouteExcusesNoTurn":       cutOffTheRoute,
		"MailThatHasAWayRoundIsNotHeldUp":    mailWithAWayRound,
		"LostDetoursExcuseOnlyFewTurns":      detoursAreLost,
		"AThirdOfBothSectionsCannotCertify":  thirdCannotCertify,
		"AMemberPingsForFewRoundsOfOneAsker": fewRoundsOfOneAsker,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newOutage(t))
		})
	}
}

func costsNoTurns(t *testing.T, w *outage) {
	w.dark = w.sections[3]
	ids := slices.Concat(w.sendTo(0, 3, 40), w.sendTo(3, 0, 40))
	w.run(12 * time.Second)
	before, pass, wide := w.takeovers(), w.pass, 0
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && packet.Attempt > 0 && among(w.sections[0], from.Key) {
			wide++
		}
		return pass(from, to, m)
	}
	w.run(2 * realLap)
	w.dark = nil
	if took := w.timeUntil(ids); took > 2*timeout {
		t.Errorf("the backlog took %v", took)
	}
	if w.run(realLap); w.takeovers() > before || wide > 0 {
		t.Errorf("the members took up %d outboxes, and sent %d wide packets", w.takeovers()-before, wide)
	}
}

// excusesAll demands that some time in an outage costs no turn, once the first excuses have come.
func (w *outage) excusesAll(meanwhile func()) {
	w.dark = w.sections[3]
	w.sendTo(0, 3, 1)
	w.run(20 * time.Second)
	before := w.takeovers()
	if meanwhile(); w.takeovers() > before {
		w.Errorf("the members took %d turns", w.takeovers()-before)
	}
}

func probesAreLost(_ *testing.T, w *outage) {
	w.excusesAll(func() {
		pass, probes := w.pass, 0
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			if answer, ok := m.(*peer.Answer); ok && to == w.leader.Key {
				if _, dark := peer.DecodeAs[*peer.Darkness](answer.Body); dark {
					probes++
					return probes%2 == 0
				}
			}
			return pass(from, to, m)
		}
		w.run(realLap)
	})
}

func timeoutVaries(_ *testing.T, w *outage) {
	w.excusesAll(func() {
		for i := range 10 {
			w.runStrained(time.Duration(8+i%3*2)*time.Millisecond, 3*time.Second, w.sections[0]...)
		}
	})
}

// The leader excuses the turns truly during the outage. It then shows its last certificate to whoever asks, as it
// is and with the asker's nonce.
func oldExcusesDelayNoMail(t *testing.T, w *outage) {
	w.dark, w.hostile = w.sections[3], true
	ids := w.sendTo(0, 3, 1)
	w.run(20 * time.Second)
	old, asked := w.shown[len(w.shown)-1], 0
	w.forge = func(nonce peer.Nonce) []peer.Message {
		renewed := *old
		renewed.Nonces, asked = []peer.Nonce{nonce}, asked+1
		return []peer.Message{old, &renewed}
	}
	w.run(5 * timeout)
	w.dark = nil
	// Any member may be the one that reaches an honest partner, and it needs a lap. So the first must not be later.
	if took := w.timeUntil(ids); took > 6*timeout || asked == 0 {
		t.Errorf("the message took %v, and %d members asked for an excuse", took, asked)
	}
}

// The leader has true and fresh certificates that 01 is dark, which is not on the way to 11.
func cutOffTheRoute(t *testing.T, w *outage) {
	w.dark, w.hostile = w.sections[1], true
	w.sendTo(0, 1, 1)
	w.run(15 * time.Second)
	if took := w.timeUntil(w.sendTo(0, 3, 1)); took > 5*time.Second+realLap || len(w.shown) == 0 {
		t.Errorf("the message took %v, beside %d certificates", took, len(w.shown))
	}
}

// Section 10 stays dark, so the outage has not healed. But 11 can be reached through 01.
func mailWithAWayRound(t *testing.T, w *outage) {
	w.dark = w.sections[2]
	w.sendTo(0, 2, 1)
	w.run(15 * time.Second)
	if took := w.timeUntil(w.sendTo(0, 3, 1)); took > 2*timeout {
		t.Errorf("with an honest leader the message took %v", took)
	}
	w.hostile = true
	if took := w.timeUntil(w.sendTo(0, 3, 1)); took > 10*time.Second {
		t.Errorf("with a hostile leader the message took %v", took)
	}
}

// Likewise, but all of 01 drops the probes that the members send round the cut. That is beyond what P4 assumes.
// Each member skips a few turns, and must then take one.
func detoursAreLost(t *testing.T, w *outage) {
	w.dark = w.sections[2]
	w.sendTo(0, 2, 1)
	w.run(15 * time.Second)
	pass := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && among(w.sections[1], to) {
			if _, probe := peer.DecodeAs[*peer.Probe](packet.Body); probe {
				return false
			}
		}
		return pass(from, to, m)
	}
	w.hostile = true
	if took := w.timeUntil(w.sendTo(0, 3, 1)); took > 45*time.Second {
		t.Errorf("with a hostile leader the message took %v", took)
	}
}

// The cut is in the middle of the route. A sly leader tells each member that it has ended, and shows the certificate late.
func TestMailBeyondACutTakesOneLapBehindAHostileLeader(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"plain": 0, "sly": 2 * timeout} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := outageOf(newRealNetwork(t, 3, 1).warm())
			w.dark, w.hostile = w.sections[0b110], true
			sender := identityUnder(chaintest.Prefix("000"))
			send := func(section string) []call.ID {
				s := w.between(sender, identityUnder(chaintest.Prefix(section)), int(w.calls))
				return []call.ID{w.call(w.leader, call.Send{Messages: s.write(1, 1)})}
			}
			pass, offerers := w.pass, map[*node]bool{}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if is[*peer.Darkness](m) && delay > 0 {
					w.delayed = append(w.delayed, delayedFrame{frame{from.Key, to, peer.Encode(m)}, w.now.Add(delay)})
					ended := peer.Encode(&peer.Reopened{From: chaintest.Prefix("100"), To: chaintest.Prefix("110")})
					w.delayed = append(w.delayed, delayedFrame{frame{from.Key, to, ended}, w.now.Add(delay + timeout/10)})
					return false
				}
				if parcel := parcelIn(m); parcel != nil && parcel.Facing && among(w.sections[0b111], to) {
					offerers[from] = true
					return false // so that every holder needs its turn
				}
				relayed := parcelIn(m) != nil && among(w.sections[0b111], to)
				return !relayed && pass(from, to, m)
			}
			send("110")
			w.run(20 * time.Second)
			send("111")
			if w.run(8*time.Second + realLap); len(offerers) < realSeats*2/3 {
				t.Errorf("only %d members have offered the message", len(offerers))
			}
		})
	}
}

// askDark has the first member of 10 ask the others to certify 11, and returns how many sign.
func (w *outage) askDark(rounds int) (votes int) {
	asker, pass := w.sections[2][0], w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.DarkVote](m) {
			votes++
		}
		return pass(from, to, m)
	}
	for round := range rounds {
		ask := &peer.AskDark{Key: w.status(asker).Ref, Dark: []address.Prefix{chaintest.Prefix("11")}, Root: quorum.Hash{byte(round)}}
		for _, n := range w.sections[2][1:] {
			w.send(asker.Key, n.Key, ask)
		}
	}
	w.run(3 * timeout)
	w.pass = pass
	return votes
}

// The liars of 10 sign anything, so they need nine honest members to join them.
func thirdCannotCertify(t *testing.T, w *outage) {
	const third = realSeats / 3
	w.dark = w.sections[3][:third]
	if votes := w.askDark(1); votes == 0 || votes > third {
		t.Errorf("%d members signed beside a silent third", votes)
	}
}

func fewRoundsOfOneAsker(t *testing.T, w *outage) {
	w.dark = w.sections[3]
	if votes := w.askDark(100); votes != 3*(realSeats-1) {
		t.Errorf("a hundred rounds at once had %d votes", votes)
	}
}

// No vote of 11 arrives, so its leader's round for the message stays open while the members of 00 take their turns.
func loadedLeaderDialsFew(t *testing.T, w *outage) {
	destination, pass, greeted := w.sections[3], w.pass, map[quorum.PublicKey]bool{}
	w.runStrained(justLoaded, 5*time.Second, destination...)
	leader := w.leaderAmong(destination)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Greeting](m) && from == leader {
			greeted[to] = true
		}
		return (!is[*peer.Vote](m) || !among(destination, to)) && pass(from, to, m)
	}
	ids := w.sendTo(0, 3, 1)
	if w.runStrained(justLoaded, 5*time.Second+realLap, destination...); len(greeted) > 3 || w.takeovers() < realSeats/2 {
		t.Errorf("the leader greeted %d members in %d turns", len(greeted), w.takeovers())
	}
	w.pass = pass
	if took := w.timeUntil(ids); took > 5*timeout {
		t.Errorf("afterwards the message took %v", took)
	}
}
