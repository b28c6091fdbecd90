package core_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// joinUnder starts a newcomer that works until its address falls under a prefix.
func (w *network) joinUnder(prefix address.Prefix) *node {
	n := w.add(address.Address{})
	config := core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, Entropy: sha256.Sum256(n.Key[:]), Within: prefix}
	var err error
	if n.machine, err = core.New(config, n.store, w.now); err != nil {
		w.Fatal(err)
	}
	w.turn(n)
	w.run(30 * time.Second)
	return n
}

// Two distant sections merge, and later split again. One member then asks its fellows to list the key of one half, which is genuine, without the other's.
func TestOneMemberCannotCutItsSectionOffFromHalfOfASplit(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]bool{"nobody asks": false, "one member asks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 3)
			s := w.writer(0)
			sectionAt := func(a address.Address) []*node { return w.nodes[int(a[0]>>5)*seats:][:seats] }
			home, far, otherHalf := sectionAt(s.stream.Owner(mail.Outbox)), sectionAt(s.stream.Recipient), s.stream.Recipient.Prefix(3).Sibling()
			for _, n := range sectionAt(otherHalf.First())[2:] {
				w.turn(n, core.Leave{})
			}
			if w.run(3 * time.Minute); w.status(far[0]).Ref.Prefix.Len() != 2 {
				t.Fatal("there was no merge")
			}
			w.joinUnder(otherHalf)
			newcomer := w.joinUnder(otherHalf)
			w.run(time.Minute)
			other := w.status(newcomer)
			if other.Ref.Prefix != otherHalf {
				t.Fatalf("there was no split, and the key is %v", other.Ref)
			}

			if hostile {
				liar := home[seats-1]
				own := w.status(liar)
				c := chain.TableCertificate{By: own.Ref.ID, Entries: []chain.TableEntry{{Ref: other.Ref, Birth: other.Key.Birth}}}
				tally := w.NewTally(own.Key.Roster, c.Digest(w.Network))
				tally.Add(liar.Key, w.Sign(liar.secret, c.Digest(w.Network)))
				w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
					if vote, ok := m.(*peer.VouchVote); ok && to == liar.Key && vote.For == c.Digest(w.Network) {
						tally.Add(from.Key, vote.Signature)
					}
					return true
				}
				for _, n := range home[:seats-1] {
					w.send(liar.Key, n.Key, &peer.AskEntries{By: own.Ref, Entries: c.Entries})
				}
				for i := 0; i < 100 && tally.Seats().Len() < own.Key.Roster.Quorum(); i++ {
					w.run(100 * time.Millisecond)
				}
				var whole bool
				if c.Certificate, whole = tally.Certificate(own.Key.Roster.Quorum()); whole {
					for _, n := range home {
						w.send(liar.Key, n.Key, &peer.Listed{By: own.Ref, Proof: table.Proof{Certificates: []chain.TableCertificate{c}, Keys: []chain.Key{other.Key}}})
					}
				}
				w.pass = nil // and from now on it is honest
			}

			w.run(w.Params.Renewal + time.Minute)
			back := writer{net: w.Network, secret: application("recipient", 3), stream: mail.Stream{Recipient: s.stream.Owner(mail.Outbox)}}
			back.stream.Sender = back.secret.Public()
			there := w.call(home[0], call.Send{Messages: s.write(1, 1)})
			here := w.call(far[0], call.Send{Messages: back.write(1, 1)})
			if w.run(30 * time.Second); w.outcome(there) != nil || w.outcome(here) != nil {
				t.Errorf("after 30 s, mail to the half that was left out: %v; mail from it: %v", w.outcome(there), w.outcome(here))
			}
		})
	}
}
