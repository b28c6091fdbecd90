package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func shortKeys(config *genesis.Config) {
	p := &config.Params
	p.Renewal, p.Lifetime, p.Grace, p.Skew = time.Minute, 6*time.Minute, 20*time.Second, 20*time.Second
}

// The destination is two sections away. Only its traffic with the source is lost, for longer than a key lives.
func TestStrandedMailIsDeliveredAndRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		messages, size, renewals int
		restart                  bool
		unheard                  int // keys that the source makes while it is cut off from all others
	}{
		"a few messages":                                {messages: 3, size: 1},
		"more than an offer holds":                      {messages: 20, size: 60 << 10},
		"the survivors restart":                         {messages: 3, size: 1, restart: true},
		"the certificate is from the key before":        {messages: 3, size: 1, renewals: 1},
		"the certificate is two keys old":               {messages: 3, size: 1, renewals: 2},
		"the certificate is four keys old":              {messages: 3, size: 1, renewals: 4},
		"no neighbour has heard of its key":             {messages: 3, size: 1, unheard: 1, restart: true},
		"no neighbour has heard of the last three keys": {messages: 3, size: 1, unheard: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAlteredNetwork(t, 2, shortKeys)
			w.run(15 * time.Second)
			source, destination, s := w.nodes[:seats], w.nodes[3*seats:], w.writer(0)
			w.pass = losing[*peer.Certified]
			id := w.call(source[0], call.Send{Messages: s.write(c.messages, c.size)})
			if w.run(5 * time.Second); !w.promised(id) {
				t.Fatal("it was not accepted")
			}
			for range c.renewals {
				w.renewWithoutRounds(source[0])
			}
			for range c.unheard {
				w.renewUnheard(source)
			}
			stop(source[2:])
			w.run(w.Params.Lifetime + time.Minute)
			if c.restart {
				stop(source[:2])
				w.start(source[0])
				w.start(source[1])
			}
			w.pass = nil
			if w.run(30 * time.Second); w.recordedAt(destination, &s) < 3 {
				t.Fatal("the accepted mail has not arrived")
			}
			if letters, complete := w.drain(destination[0]); letters != c.messages || !complete {
				t.Errorf("a reader gets %d letters (and is told that those are all: %v)", letters, complete)
			}
			asked := 0
			w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
				asked += len(only[*peer.Recertified]([]peer.Message{m}))
				return true
			}
			if w.run(2 * time.Minute); asked > 0 {
				t.Errorf("the neighbours certify it %d more times", asked)
			}
		})
	}
}

// renewWithoutRounds waits for a member's next key, under which its section certifies nothing.
func (w *network) renewWithoutRounds(member *node) {
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Certified](m) && !is[*peer.Propose](m)
	}
	w.awaitNextKey(member)
}

// renewUnheard cuts a section off, and waits until it has a new key and has renewed its certificates.
func (w *network) renewUnheard(section []*node) {
	roster := w.status(section[0]).Key.Roster
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		// The anchor is among them, and its checkpoint would later prove the key to the neighbours.
		return slices.Contains(section, from) == roster.Has(to) && !is[*peer.AskAnchor](m)
	}
	w.awaitNextKey(section[0])
	w.run(20 * time.Second)
}

func (w *network) awaitNextKey(member *node) {
	before := w.status(member).Ref
	for end := w.now.Add(2 * w.Params.Renewal); w.status(member).Ref == before; {
		if w.run(time.Second); w.now.After(end) {
			w.Fatal("there was no handover")
		}
	}
}

// A hostile member of the neighbour proposes mail of the other section, and an honest one is to sign for it.
func TestANeighbourCertifiesOnlyStrandedMail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		expired, votes bool
		spoil          func(item *peer.Item, rival mail.Position)
	}{
		"control":             {expired: true, votes: true},
		"the source is alive": {},
		"another position":    {expired: true, spoil: func(i *peer.Item, rival mail.Position) { i.Position = rival }},
		"a false certificate": {expired: true, spoil: func(i *peer.Item, rival mail.Position) {
			i.Position, i.Certificate.Position = rival, rival
		}},
		"as accepted": {expired: true, spoil: func(i *peer.Item, _ mail.Position) { i.Kept = true }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAlteredNetwork(t, 1, shortKeys)
			w.run(15 * time.Second)
			s, rival := w.writer(0), w.writer(0)
			s.write(1, 1)
			rival.write(1, 2)
			item := peer.Item{Update: stream.Update{Stream: s.stream}, Position: s.at, Provisional: true}
			if item.Certificate = w.attest(mail.Outbox, &s); c.spoil != nil {
				c.spoil(&item, rival.at)
			}
			if c.expired {
				stop(w.nodes[:seats])
				w.run(w.Params.Lifetime + 5*time.Second)
			}
			if votes := w.votesFor(w.nodes[seats], w.nodes[seats+1], item); votes != c.votes {
				t.Errorf("it votes: %v", votes)
			}
		})
	}
}

// A restored sender has signed a rival of its accepted message, and the source's members have kept their secrets.
func TestAnExpiredQuorumCannotChooseBetweenRivals(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 1, shortKeys)
	w.run(15 * time.Second)
	s, rival := w.writer(0), w.writer(0)
	w.pass = losing[*peer.Certified]
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5 * time.Second); !w.promised(id) {
		t.Fatal("it was not accepted")
	}
	rival.write(1, 2)
	item := peer.Item{Update: stream.Update{Stream: s.stream}, Position: rival.at, Provisional: true}
	item.Certificate = w.attest(mail.Outbox, &rival)
	stop(w.nodes[:seats])
	w.run(w.Params.Lifetime + 5*time.Second)
	votes := w.votesFor(w.nodes[seats], w.nodes[seats+1], item)
	knownbug.Expect(t, "KN5", "signs for the rival", knownbug.If(votes, "a neighbour's member signs for the rival"))
}

// The neighbour has been cut off from the source, or has been captured.
func TestAnInboxTakesNoNeighboursCertificateForASourceThatLives(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	s, neighbour := w.writer(0), w.genesis.Section(w.nodes[seats].Address).Key
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	a := &mail.Attestation{Claim: mail.Claim{Stream: s.stream, Position: s.at, Provisional: true}}
	a.Key = neighbour.Ref(w.Network)
	a.Certificate, item.Attestation = w.certify(w.genesis.Secrets(neighbour), a.Digest(w.Network)), a
	if w.votesFor(w.nodes[3*seats], w.nodes[3*seats+1], item) {
		t.Error("a member records the mail")
	}
}
