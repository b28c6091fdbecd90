package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// catchUp restarts a member that has missed a long inbox, and demands that it is serving again
// soon. A liar shows it a facade, always answers first, and may spoil its own answers too.
func catchUp(t *testing.T, lie func(f *attack.Facade, inbox *stream.Record, shown stream.Update), spoil func(*peer.Fetched)) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, hostile, s := w.nodes[seats], w.nodes[seats+1], w.writer(0)
	victim.machine = nil
	messages := s.write(24, mail.MaxPayload)
	id := w.call(w.nodes[0], call.Send{Messages: messages})
	if w.run(10 * time.Second); w.outcome(id) != nil {
		t.Fatal(w.outcome(id))
	}
	hostile.machine = nil
	facade, sent := attack.NewFacade(kv.NewMemory()), 0
	shown := stream.Update{Messages: messages, Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}}
	lie(facade, &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at}}, shown)
	w.pass = func(from *node, to quorum.PublicKey, message peer.Message) bool {
		if from != victim || sent == 1000 {
			return true
		}
		switch m := message.(type) {
		case *peer.Compare:
			w.send(hostile.Key, victim.Key, &peer.Contents{Session: m.Session, Root: facade.Over(quorum.Hash{})})
		case *peer.Fetch: // even one that was meant for another
			answer := facade.Answer(m)
			spoil(answer)
			sent++
			w.send(hostile.Key, victim.Key, answer)
		}
		return true
	}
	w.start(victim)
	w.run(6 * time.Second)
	if status := w.status(victim); status.Stage != call.Member || status.Bytes < 24*mail.MaxPayload || sent == 0 || sent == 1000 {
		t.Errorf("the member is %s, with %d bytes, after %d questions", status.Stage, status.Bytes, sent)
	}
}

func claimIt(f *attack.Facade, inbox *stream.Record, shown stream.Update) { f.Add(inbox, shown) }

func TestALiarCannotRestartALongFetch(t *testing.T) {
	catchUp(t, claimIt, func(answer *peer.Fetched) {
		for i := range answer.Pieces {
			answer.Pieces[i].Messages = nil
		}
	})
}

func TestALiarCannotHoldUpAFetchWithItsLastPage(t *testing.T) {
	catchUp(t, claimIt, func(answer *peer.Fetched) {
		for i := range answer.Pieces {
			answer.Pieces[i].Messages = answer.Pieces[i].Messages[:1]
		}
	})
}

func TestALiarCannotBuryABoxUnderInventedOnes(t *testing.T) {
	catchUp(t, func(f *attack.Facade, inbox *stream.Record, shown stream.Update) {
		for i := range 900 {
			invented := *inbox
			invented.Stream.Nonce = [8]byte{1, byte(i), byte(i >> 8)}
			f.Add(&invented, stream.Update{})
		}
		f.Add(inbox, shown)
	}, func(answer *peer.Fetched) { answer.Pieces = answer.Pieces[:min(len(answer.Pieces), 1)] })
}

// A tree is named by its hash, so it cannot be endless. But it can be as large as a liar cares to make it.
func TestASyncInTheBackgroundGivesUpAHugeTreeOfJunk(t *testing.T) {
	t.Parallel()
	const invented = 20_000
	w := newNetwork(t, 0)
	victim, hostile, s := w.nodes[1], w.nodes[3], w.writer(0)
	s.write(1, 1)
	facade, asked := attack.NewFacade(kv.NewMemory()), 0
	for i := range invented {
		record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at}}
		record.Stream.Nonce = [8]byte{1, byte(i), byte(i >> 8)}
		facade.Add(record, stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}})
	}
	root := facade.Over(quorum.Hash{})
	hostile.machine = nil
	w.pass = func(from *node, to quorum.PublicKey, message peer.Message) bool {
		if from != victim || to != hostile.Key {
			return true
		}
		switch m := message.(type) {
		case *peer.Compare:
			w.send(to, victim.Key, &peer.Contents{Session: m.Session, Root: root})
		case *peer.Fetch:
			asked += len(m.Boxes)
			w.send(to, victim.Key, facade.Answer(m))
		}
		return false
	}
	// A proposal that the victim cannot follow has it compare itself with others.
	behind := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: s.at}
	w.tell(victim, hostile.Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{behind}})
	if w.run(4 * time.Second); asked == 0 || asked > invented/4 {
		t.Errorf("the member asked for %d invented boxes", asked)
	}
}

// Once a key has expired, all its members may be hostile, and so may all who ever signed a receipt.
func TestAMemberThatWakesWeeksLaterTakesNoMarkOnAnOldWord(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, s := w.nodes[0], w.writer(0)
	for _, n := range w.nodes {
		n.machine = nil
	}
	w.run(3 * 7 * 24 * time.Hour)
	s.at = mail.Position{Number: 1000}
	facade, shown := attack.NewFacade(kv.NewMemory()), false
	facade.Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}},
		stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}})
	w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Compare:
			w.send(to, victim.Key, &peer.Contents{Session: m.Session, Root: facade.Over(quorum.Hash{})})
		case *peer.Fetch:
			shown = shown || len(m.Boxes) > 0
			w.send(to, victim.Key, facade.Answer(m))
		}
		return false
	}
	w.start(victim)
	w.run(3 * time.Minute)
	if e := stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream); !shown || e.Released.Number != 0 {
		t.Errorf("the member believes that %d messages were delivered (shown the receipt: %v)", e.Released.Number, shown)
	}
}

// A forked stream is never certified again, so its one holder's evidence is all that there will be (seed 1601).
func TestAHandoverTakesEvidenceUnderAKeyThatItsMembersSkipped(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	source, holder, skippers := w.nodes[0], w.nodes[seats], w.nodes[seats+1:]
	for _, n := range skippers {
		n.machine = nil
	}
	var keys []chain.Key
	for range 2 {
		renewal := w.link(source, chain.Statement{Birth: w.now})
		for _, n := range w.nodes[:seats] {
			w.send(source.Key, n.Key, renewal)
		}
		w.run(3 * time.Second)
		keys = append(keys, w.status(source).Key)
	}
	for _, n := range skippers[:2] { // the third is gone for good
		verifier, err := chain.NewVerifier(w.Network, n.store)
		if err != nil {
			t.Fatal(err)
		}
		verifier.Inherit([]*chain.Key{&keys[1]})
		w.start(n)
	}
	w.run(3 * time.Second)

	s := w.writer(0)
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	item.Attestation = &mail.Attestation{Claim: mail.Claim{Stream: s.stream, Position: s.at}, Key: keys[0].Ref(w.Network)}
	item.Attestation.Certificate = w.certify(w.genesis.Secrets(&keys[0]), item.Attestation.Digest(w.Network))
	before := w.status(holder).Ref
	w.tell(holder, skippers[0].Key, &peer.Propose{Key: before, Items: []peer.Item{item}})
	w.run(time.Minute)
	if status := w.status(skippers[0]); status.Ref == before || status.Stage != call.Member || status.Bytes == 0 {
		t.Errorf("after the eviction a member is %s at %v, with %d bytes", status.Stage, status.Ref, status.Bytes)
	}
}

// Each answer to a Compare leaves a version of the state behind, and restarts put off the sweep that goes by the clock.
func TestOldVersionsDoNotPileUpAtANodeThatKeepsRestarting(t *testing.T) {
	w := newNetwork(t, 0)
	n, fellow, key, s := w.nodes[0], w.nodes[1], w.status(w.nodes[0]).Ref, w.writer(0)
	for range 8 {
		for range 200 {
			item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 0)}, Position: s.at}
			item.Attestation = w.attest(mail.Inbox, &s)
			w.tell(n, fellow.Key, &peer.Propose{Key: key, Items: []peer.Item{item}}, &peer.Compare{Key: key})
		}
		w.start(n)
		w.run(20 * time.Second)
	}
	stored := 0
	n.store.Scan(kv.Key(kv.Nodes), kv.Beyond(kv.Key(kv.Nodes)), func(_, _ []byte) bool {
		stored++
		return true
	})
	if stored > 800 {
		t.Errorf("it stores %d nodes of trees for a few boxes", stored)
	}
}
