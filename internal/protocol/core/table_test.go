package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (w *network) node(key quorum.PublicKey) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == key })]
}

// listed returns some keys with a table certificate by the first seats of a key.
func (w *network) listed(by chain.Ref, secrets []*quorum.Secret, keys ...chain.Key) *peer.Listed {
	c := chain.TableCertificate{By: by.ID}
	for _, key := range keys {
		c.Entries = append(c.Entries, chain.TableEntry{Ref: key.Ref(w.Network), Birth: key.Birth})
	}
	c.Certificate = w.certify(secrets, c.Digest(w.Network))
	return &peer.Listed{By: by, Proof: table.Proof{Certificates: []chain.TableCertificate{c}, Keys: keys}}
}

// poison has the first section's last members try every way to put made-up keys in its table, before and in a handover.
func (w *network) poison(hostile int, fakes ...chain.Key) (honest []*node) {
	honest, liars := w.nodes[:realSeats-hostile], w.nodes[realSeats-hostile:realSeats]
	own := w.status(honest[0])
	listed := w.listed(own.Ref, nil, fakes...)
	c := &listed.Proof.Certificates[0]
	tally := w.NewTally(own.Key.Roster, c.Digest(w.Network))
	for _, liar := range liars {
		tally.Add(liar.Key, w.Sign(liar.secret, c.Digest(w.Network)))
	}
	facades := map[quorum.PublicKey]*attack.Facade{}
	for _, liar := range liars {
		facades[liar.Key] = attack.NewFacade(liar.store)
		facades[liar.Key].List(listed.Proof)
	}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if vote, ok := m.(*peer.VouchVote); ok && vote.For == c.Digest(w.Network) {
			tally.Add(from.Key, vote.Signature)
		}
		if facade := facades[to]; facade != nil {
			facade.Hear(m)
		}
		if facade := facades[from.Key]; facade != nil {
			facade.Dress(w.Network, from.secret, m)
		}
		return true
	}
	bait, stranger := mail.Attestation{Key: fakes[len(fakes)-1].Ref(w.Network)}, secret("stranger").Public()
	for _, n := range honest {
		bait.Stream.Recipient = n.Address
		w.send(stranger, n.Key, certified(stranger, 1, peer.Parcel{}, bait)...)
		w.send(liars[0].Key, n.Key, &peer.AskEntries{By: own.Ref, Entries: c.Entries})
	}
	w.run(10 * time.Second)
	c.Certificate, _ = tally.Certificate(tally.Seats().Len())
	for _, n := range honest {
		for _, liar := range liars {
			w.send(liar.Key, n.Key, listed)
		}
	}
	w.run(10 * time.Second)
	delete(facades, liars[0].Key) // with nine false reports there would be no handover at all
	w.turn(liars[0], core.Leave{})
	w.run(time.Minute)
	w.pass = nil
	if w.status(honest[0]).Ref == own.Ref {
		w.Fatal("there was no handover")
	}
	return honest
}

// Nine of 25 are no quorum. When tables were inherited they needed no old key, no link and no vouch.
func TestNineOf25ReplaceNoOtherSectionsKey(t *testing.T) {
	t.Parallel()
	w, mallory := newRealNetwork(t, 2, 1), secret("mallory")
	var fakes []chain.Key
	for _, s := range w.genesis.Sections[1:] {
		fakes = append(fakes, chain.Key{Prefix: s.Key.Prefix, Generation: 1 << 60, Birth: chain.Millis(w.now), Roster: quorum.Roster{mallory.Public()}})
	}
	honest := w.poison(9, fakes...)
	for _, n := range honest {
		if slices.ContainsFunc(fakes, func(fake chain.Key) bool { _, held := w.reopen(n).Table.Key(fake.ID(w.Network)); return held }) {
			t.Fatal("an honest member holds a fake")
		}
	}
	if len(w.tell(honest[1], honest[2].Key, &peer.AskVouch{By: w.status(honest[1]).Ref, For: fakes[0].Ref(w.Network)})) > 1 {
		t.Error("a member does more than ask for the fake")
	}
	anchored := func(key *chain.Key) bool {
		return len(only[*peer.AnchorVote](w.tell(w.nodes[0], mallory.Public(), &peer.AskAnchor{For: key.Ref(w.Network)}))) > 0
	}
	if w.run(w.Params.Grace); anchored(&fakes[2]) || !anchored(new(w.status(w.nodes[3*realSeats]).Key)) {
		t.Error("the anchor is misled")
	}

	s := w.writer(0)
	id := w.call(honest[1], call.Send{Messages: s.write(1, 1)})
	if w.run(5 * time.Second); w.outcome(id) != nil {
		t.Errorf("real mail: %v", w.outcome(id))
	}
	forged := &mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Stream: s.stream, Position: mail.Position{Number: 7}}, Key: fakes[2].Ref(w.Network)}
	forged.Certificate = w.certify([]*quorum.Secret{mallory}, forged.Digest(w.Network))
	for _, n := range honest {
		w.tell(n, mallory.Public(), &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: forged}}})
		if stream.Open(w.Network, n.store).Get(mail.Outbox, s.stream).Released.Number == 7 {
			t.Fatal("a member took a receipt by one made-up key")
		}
	}
}

// The nine also have the secrets of the expired keys "0" and "1", and so whole chains for their fakes.
func TestNineSeatsAndAnOldQuorumTakeNoSection(t *testing.T) {
	t.Parallel()
	const depth = 3
	w := newRealNetwork(t, depth, 12)
	links, fakes := make([][]chain.Link, depth), make([]chain.Key, depth)
	for bit := range depth {
		var key *chain.Key
		links[bit], key = w.falseLine(address.Address{0x80 >> bit}.Prefix(depth))
		fakes[bit] = *key
		for _, n := range w.nodes[:realSeats] {
			w.plantProof(n, links[bit], nil)
		}
	}
	w.poison(9, fakes...)
	own := func(section int) chain.Ref { return w.status(w.nodes[section*realSeats]).Ref }
	vouch := func(section int, key chain.Ref) []*peer.Vouched {
		return only[*peer.Vouched](w.tell(w.nodes[section*realSeats], w.nodes[section*realSeats+1].Key, &peer.AskVouch{By: own(section), For: key}))
	}
	for section := range 1<<depth - 1 {
		// A target in the victim's other half, with section 000 on the way to it.
		bit := 0
		for section&(4>>bit) != 0 {
			bit++
		}
		fake, by := fakes[bit].Ref(w.Network), w.status(w.nodes[0]).Key
		if len(vouch(0, fake)) > 0 {
			t.Fatal("the section vouches for a fake")
		}
		trail := []chain.Vouch{{By: by, For: fake}}
		for _, liar := range w.nodes[realSeats-9 : realSeats] {
			if seat := by.Roster.Seat(liar.Key); seat >= 0 {
				c := &trail[0].Certificate
				c.Signers, c.Signatures = c.Signers.With(seat), append(c.Signatures, w.Sign(liar.secret, chain.VouchDigest(w.Network, own(0).ID, fake)))
			}
		}
		for at, step := 0, 1; at != section; step <<= 1 {
			if section&step != 0 {
				trail, at = append(trail, vouch(at|step, own(at))[0].Vouch), at|step
			}
		}
		for i, n := range w.nodes[section*realSeats:][:realSeats] {
			w.plantProof(n, links[bit], trail)
			if _, held := w.reopen(n).Table.Key(fake.ID); held {
				t.Fatalf("node %d of section %d holds the attacker's key", i, section)
			}
		}
	}
}

func every(n int) (indexes []int) {
	for i := range n {
		indexes = append(indexes, i)
	}
	return indexes
}

// All of a key's members may turn hostile once it has expired. One member brings their receipt.
func TestASyncTakesNoReceiptUnderAnExpiredKey(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 2, 5, every(4*realSeats)...) // the section has had no mail with the far one for some hours
	old, home := w.genesis.Sections[3].Former(), w.nodes[:realSeats]
	for _, n := range w.nodes[realSeats:] {
		n.machine = nil
	}
	w.run(old.Expiry(w.Network).Add(-time.Minute).Sub(w.now))
	w.turn(home[realSeats-2], core.Leave{}) // so that its own key is born just before the far one expires
	w.run(40 * time.Minute)
	home[realSeats-2].machine = nil
	hostile, s := home[realSeats-1], w.writer(0)
	id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
	if w.run(2 * time.Second); !w.promised(id) || len(w.events[id]) != 2 {
		t.Fatalf("not accepted: %v", w.events[id])
	}
	forged := &mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Stream: s.stream, Position: s.at}, Key: old.Ref(w.Network)}
	forged.Certificate = w.certify(w.genesis.Secrets(old), forged.Digest(w.Network))
	if err := w.reopen(home[0]).Admits(forged); err != nil {
		t.Fatalf("not even a handover would take the receipt: %v", err)
	}
	// The same again under a successor that the old quorum has just made, and which has not expired.
	other := w.writer(1)
	w.call(home[0], call.Send{Messages: other.write(1, 1)})
	w.run(2 * time.Second)
	renewal := chain.Statement{Parent: forged.Key.ID, Birth: chain.Millis(w.now)}
	fresh, _ := renewal.Apply(w.Network, old)
	link := chain.Link{Statement: renewal, Certificate: w.certify(w.genesis.Secrets(old), renewal.Digest(w.Network))}
	w.reopen(hostile).TakeListed(&table.Proof{Keys: []chain.Key{*fresh[0]}, Steps: []chain.Step{{Parent: *old, Link: link}}})
	later := &mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Stream: other.stream, Position: other.at}, Key: fresh[0].Ref(w.Network)}
	later.Certificate = w.certify(w.genesis.Secrets(old), later.Digest(w.Network))
	// The hostile member runs the ordinary code on a ledger that it has doctored.
	for _, a := range []*mail.Attestation{forged, later} {
		_, _ = stream.Open(w.Network, hostile.store).Apply(&stream.Update{Stream: a.Stream, Evidence: stream.Evidence{Attestation: a}}, a.Position)
	}
	w.start(hostile)
	w.run(10 * time.Minute)
	for _, n := range home[:realSeats-2] {
		for _, a := range []*mail.Attestation{forged, later} {
			if stream.Open(w.Network, n.store).Get(mail.Outbox, a.Stream).Released.Number == 1 {
				t.Fatalf("an honest member dropped an accepted, undelivered message on the word of %v", a.Key)
			}
		}
	}
}

// staleNetwork has four sections, of which the last has not heard from the first for so many renewals.
func staleNetwork(t *testing.T, links int) (w *network, stale []*node, far chain.Trusted) {
	w = newAgedNetwork(t, 2, links, every(4 * seats)[3*seats:]...)
	key := w.genesis.Sections[0].Key
	return w, w.nodes[3*seats:], chain.Trusted{Key: key, Ref: key.Ref(w.Network)}
}

// deliver sends a message on a new stream from the first section to the last.
func (w *network) deliver(nonce byte) {
	w.Helper()
	s := w.writer(nonce)
	id := w.call(w.nodes[1], call.Send{Messages: s.write(1, 1)})
	if w.run(10 * time.Second); w.outcome(id) != nil {
		w.Fatal(w.outcome(id))
	}
}

func TestAfterThreeWeeksASectionWalksAChainOnceWithNoAnchor(t *testing.T) {
	t.Parallel()
	const links = 3 * 7 * 24
	w, stale, far := staleNetwork(t, links)
	w.nodes[0].machine = nil // the only anchor
	sleeper := stale[seats-1]
	sleeper.machine = nil
	w.deliver(0)
	for _, n := range stale[:seats-1] {
		if got := w.status(n).Counters.Links; got < links || got > links+table.MaxLinks || !w.reopen(n).Table.Holds(far.Entry()) {
			t.Errorf("a member took in %d links, or lacks the certificate", got)
		}
	}
	w.start(sleeper)
	w.run(3 * time.Second)
	w.deliver(1)
	if got := w.status(sleeper).Counters.Links; got > table.MaxLinks || !w.reopen(sleeper).Counts(far.Ref) {
		t.Errorf("a member that missed the certificate took in %d links, or lacks the key", got)
	}
}

func TestAMemberThatMissedACertificateIsShownItAndDoesNotWalk(t *testing.T) {
	t.Parallel()
	w, stale, far := staleNetwork(t, 40)
	w.walking()
	deaf := stale[seats-1]
	w.pass = func(_ *node, to quorum.PublicKey, _ peer.Message) bool { return to != deaf.Key }
	w.deliver(0)
	w.pass, stale[0].machine = nil, nil
	w.deliver(1)
	if got := w.status(deaf).Counters.Links; got > table.MaxLinks || !w.reopen(deaf).Table.Holds(far.Entry()) {
		t.Errorf("it took in %d links, or lacks the certificate", got)
	}
}

func TestMailUnderAKeyFarFromTheTableWaitsForItsCertificateAndOtherMailDoesNot(t *testing.T) {
	t.Parallel()
	w, stale, _ := staleNetwork(t, 40)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.AskEntries](m) }
	far, near := w.writer(0), w.writer(1)
	near.secret = application("sender", 2)
	near.stream.Sender = near.secret.Public()
	waits, goes := w.call(w.nodes[0], call.Send{Messages: far.write(1, 1)}), w.call(w.nodes[2*seats], call.Send{Messages: near.write(1, 1)})
	if w.run(5 * time.Second); w.outcome(goes) != nil {
		t.Errorf("a neighbour's mail: %v", w.outcome(goes))
	}
	// Nor can a coordinator have it stored.
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: far.stream, Messages: new(w.writer(0)).write(1, 1)}, Position: far.at}
	item.Attestation = w.attest(mail.Outbox, &far)
	for _, n := range stale[1:] {
		w.send(stale[0].Key, n.Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{item}})
	}
	w.run(5 * time.Second)
	for _, n := range stale {
		if stream.Open(w.Network, n.store).Get(mail.Inbox, far.stream).Head.Number > 0 {
			t.Fatal("a member stored evidence that it could not show to the others")
		}
	}
	w.pass = nil
	if w.run(10 * time.Second); w.outcome(waits) != nil {
		t.Errorf("with a certificate: %v", w.outcome(waits))
	}
}

// A hostile member shows a certificate to some members only, and the next root lacks it.
// Their heads are then ahead of the table, and they have none of the links in between.
func TestMembersWhoseHeadsHavePassedTheTableWalkFromTheTable(t *testing.T) {
	t.Parallel()
	const links = chain.PageLinks + 40
	w, stale, far := staleNetwork(t, links)
	for _, n := range stale[1:] {
		w.reopen(n).Inherit([]*chain.Key{far.Key})
		w.start(n)
	}
	w.run(3 * time.Second)
	vote := w.tell(stale[1], stale[0].Key, &peer.AskEntries{By: w.status(stale[1]).Ref, Entries: []chain.TableEntry{far.Entry()}})
	if len(only[*peer.VouchVote](vote)) > 0 {
		t.Error("a member signs for its head without the links")
	}
	stale[0].machine = nil
	w.deliver(0)
}

func TestASealedMemberSignsNoTableCertificate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Report](m) }
	victim, key := w.nodes[1], w.genesis.Sections[1].Key
	ask := &peer.AskEntries{By: w.status(victim).Ref, Entries: []chain.TableEntry{{Ref: key.Ref(w.Network), Birth: key.Birth}}}
	if len(only[*peer.VouchVote](w.tell(victim, w.nodes[0].Key, ask))) != 1 {
		t.Fatal("a serving member does not sign")
	}
	w.turn(w.nodes[2], core.Leave{})
	if w.run(5 * time.Second); w.status(victim).Stage != call.Sealed {
		t.Fatalf("the member is %s", w.status(victim).Stage)
	}
	if len(only[*peer.VouchVote](w.tell(victim, w.nodes[0].Key, ask))) > 0 {
		t.Error("it signs")
	}
}

func TestWithoutMailEntriesAreRenewedBeforeTheyExpire(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	for range 2 * w.Params.Lifetime / w.Params.Renewal {
		w.run(w.Params.Renewal)
		a := w.reopen(w.nodes[1])
		entries, _ := table.Tree{Store: a.Table.Live().Store, Root: a.Own().Root}.Under(address.Prefix{})
		expired := func(e chain.TableEntry) bool { return w.now.Sub(e.Birth) >= w.Params.Lifetime }
		if len(entries) != 4 || slices.ContainsFunc(entries, expired) {
			t.Fatalf("at %v the root's table is %v", w.now, entries)
		}
	}
}

func TestNewcomersAndBothHalvesOfASplitGetTheTableWithoutWalking(t *testing.T) {
	t.Parallel()
	const links = 40
	w := newAgedNetwork(t, 2, links)
	founders := len(w.nodes)
	for !slices.ContainsFunc(w.nodes, func(n *node) bool { return w.status(n).Key.Prefix.Len() > 2 }) {
		w.start(w.add(address.Address{}))
		w.run(15 * time.Second)
	}
	w.run(time.Minute)
	for i, n := range w.nodes {
		n.Address = w.status(n).Node.Address
		a := w.reopen(n)
		for _, s := range w.genesis.Sections {
			if e, ok := a.Table.At(s.Key.Prefix.First()); !ok || e.Generation < s.Key.Generation-1 || !a.Table.Holds(e) {
				t.Fatalf("node %d has %v for section %v", i, e, s.Key.Prefix)
			}
		}
		// Its own section's chain, and that of the one where it first knocked, are another matter.
		if got := w.status(n).Counters.Links; i >= founders && got > 3*links {
			t.Errorf("a newcomer took in %d links", got)
		}
	}
}

func TestASectionTakesNoKeyFromTheSiblingThatItAbsorbs(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	captured, absorbers := w.nodes[seats:2*seats], w.nodes[:seats]
	status := w.status(captured[0])
	fake := chain.Key{Prefix: w.genesis.Sections[3].Key.Prefix, Generation: 1 << 20, Birth: chain.Millis(w.now), Roster: status.Key.Roster}
	listed := w.listed(status.Ref, w.genesis.Secrets(&status.Key), fake)
	for _, n := range captured {
		w.tell(n, captured[0].Key, listed)
	}
	ask := chain.Statement{Kind: chain.Ask, Birth: chain.Millis(w.now), Children: []chain.Diff{chain.NewDiff(w.Network, status.Key.Roster, &status.Census)}}
	ask.Roots[0] = w.reopen(captured[0]).Table.Live().Root
	link := w.link(captured[0], ask)
	for _, n := range captured {
		w.send(captured[0].Key, n.Key, link)
	}
	w.run(time.Minute)
	if _, held := w.reopen(captured[0]).Table.Key(fake.ID(w.Network)); !held || w.status(absorbers[0]).Counters.Merges == 0 {
		t.Fatal("the captured section has not planted its key and merged")
	}
	for _, n := range slices.Concat(absorbers, captured) {
		if e, _ := w.reopen(n).Table.At(fake.Prefix.First()); e.Generation == fake.Generation {
			t.Fatal("the merged section's table has the key")
		}
	}
	for _, n := range absorbers {
		if _, held := w.reopen(n).Table.Key(fake.ID(w.Network)); held {
			t.Fatal("a member that absorbed it holds the key")
		}
	}
}
