package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// certifiedSingles has the section certify one empty message on each of so many streams of the mole's, in ordinary
// rounds, and forks the streams so that no outbox carries them. It returns each as an inbox would take it.
func (z *mole) certifiedSingles(t *testing.T, count int) (items []peer.Item) {
	t.Helper()
	const batch = 256
	w, key := z.w, z.key()
	for first := 0; first < count; first += batch {
		round := uint64(1<<50 + 2*first)
		proposal := &peer.Propose{Key: key.Ref, Round: round, Voters: 1<<len(key.Roster) - 1}
		forks := &peer.Propose{Key: key.Ref, Round: round + 1}
		var claims []mail.Claim
		for i := first; i < min(first+batch, count); i++ {
			s := mail.Stream{Sender: z.sender.Public(), Recipient: address.Address{1}}
			binary.BigEndian.PutUint64(s.Nonce[:], uint64(i))
			m, at := mail.NewMessage(w.Network, z.sender, s, mail.Position{}, nil)
			rival, _ := mail.NewMessage(w.Network, z.sender, s, mail.Position{}, []byte{1})
			item := peer.Item{Update: stream.Update{Stream: s, Messages: []mail.Message{m}}, Position: at}
			proposal.Items, claims = append(proposal.Items, item), append(claims, item.Claim())
			fork := stream.Update{Stream: s, Evidence: stream.Evidence{Rivals: mail.Headers(m, rival)}}
			forks.Items = append(forks.Items, peer.Item{Position: at, Update: fork})
		}
		digest, paths := mail.Batch(w.Network, key.Ref.ID, claims)
		tally := w.Network.NewTally(key.Roster, digest)
		z.swallow = func(from quorum.PublicKey, m peer.Message) bool {
			if vote, ok := m.(*peer.Vote); ok && vote.Round == round {
				tally.Add(from, vote.Signature)
			}
			return false
		}
		z.sayToAll(proposal)
		w.Run(time.Second)
		certificate, ok := tally.Certificate(key.Roster.Quorum())
		if !ok {
			t.Fatal("the mail got no certificate, so the attack would prove nothing")
		}
		for i, item := range proposal.Items {
			item.Box, item.Attestation = mail.Inbox, &mail.Attestation{Claim: claims[i], Key: key.Ref, Path: paths[i], Certificate: certificate}
			items = append(items, item)
		}
		z.sayToAll(forks)
		z.say(z.node, forks)
		z.swallow = nil
		w.Run(time.Second)
	}
	return items
}

// scatter gives each fellow its own share of some items, and waits until they have left.
func (z *mole) scatter(items []peer.Item) {
	fellows := z.fellows()
	for i, share := range slices.Collect(slices.Chunk(items, (len(items)+len(fellows)-1)/len(fellows))) {
		for some := range slices.Chunk(share, 256) {
			z.say(fellows[i], &peer.Propose{Key: z.key().Ref, Items: some})
		}
	}
	for z.w.Run(pauseRoundTrip); z.node.lineFree > z.w.now; {
		z.w.Run(pauseRoundTrip)
	}
}

// pauseOfNextHandover waits until the first section has no quorum that signs, and returns how long that lasts, up to a limit.
func pauseOfNextHandover(w *World, t *testing.T, limit time.Duration) time.Duration {
	t.Helper()
	signs := func() bool {
		key := w.Section(address.Address{})
		return w.ledger.count(key.Key, func(n *Node) bool {
			status, _ := n.Status()
			return status.Stage == call.Member && status.Ref == key.Ref
		}) >= key.Roster.Quorum()
	}
	if !w.runUntil(5*time.Minute, func() bool { return !signs() }) {
		t.Fatal("the section never sealed, so the test would prove nothing")
	}
	began := w.now
	w.runUntil(limit, signs)
	return w.now - began
}

// One member gives each fellow a hundred empty messages that no other has, each with its certificate, and then crashes.
// Each round of the agreement is too short to fetch all the certificates from its leader, so a member must keep those that it has.
func TestEvidenceThatWasFetchedInOneRoundCountsInTheNext(t *testing.T) {
	t.Parallel()
	script := func(each int) func(*testing.T) {
		return func(t *testing.T) {
			w := New(Setup{
				Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 26}}, Anchors: 1, Uplink: 100e6 / 8,
				Latency: pauseRoundTrip / 2, Uniform: true, Sync: 2 * time.Millisecond, Hosts: Hosts{Cores: 1}, untimed: true,
			})
			w.Run(15 * time.Second)
			followers := w.followers()
			z := newMole(w, followers[1])
			z.scatter(z.certifiedSingles(t, 25*each))
			z.node.Crash()
			followers[0].Leave()
			pause := pauseOfNextHandover(w, t, 2*Deadline)
			if t.Logf("the pause was %v", pause); pause > Deadline || w.failed() {
				t.Errorf("no quorum signed for %v; the checks say %v; the nodes are %v", pause, w.violation, w.stages())
			}
		}
	}
	attempt(t, "control, 10 messages each", script(10))
	attempt(t, "100 messages each", script(100))
}

// Eight members give each of the other 18 its own 32 messages of 64 KiB, which is 288 MiB in all and far within their allowances.
func TestJunkFromAThirdDoesNotPauseMailBeyondTheDeadline(t *testing.T) {
	t.Parallel()
	w := New(Setup{
		Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 26}}, Anchors: 1, Uplink: 100e6 / 8,
		Latency: pauseRoundTrip / 2, Uniform: true, Sync: 2 * time.Millisecond, Hosts: Hosts{Cores: 1}, untimed: true,
	})
	w.Run(15 * time.Second)
	leaver := w.followers()[0]
	placeJunk(w, 8, 32, 64<<10)
	leaver.Leave()
	pause := pauseOfNextHandover(w, t, 3*time.Minute)
	if t.Logf("the pause was %v", pause); pause > Deadline || w.failed() {
		t.Errorf("no quorum signed for %v; the checks say %v", pause, w.violation)
	}
}
