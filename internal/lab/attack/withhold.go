package attack

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// A withholder makes a bait so often, and keeps at most so many, which each have at most so many messages.
	baitEvery   = 3 * time.Second
	maxBaits    = 6
	baitLength  = 4
	baitTimeout = 10 * time.Second
)

// moment is when a bait is planted.
type moment int

const (
	atOnce         moment = iota
	inHandover            // as its section begins one
	underNewKey           // as soon as the key that certified it has a successor
	onRetirement          // just before evidence under that key ceases to count
	pastRetirement        // just after, when it still counts for whoever goes by a key's date
	moments
)

// withholder coordinates ordinary rounds for streams of its own, keeps the certificates to
// itself, and forks each stream at some number, so that no outbox ever carries it. It alone can
// then put such a bait into inboxes: as much of it as it likes, on whom it likes, and when it likes.
// In syncs it keeps the members from making their inboxes alike.
type withholder struct {
	*agent
	screen
	baits  []*bait
	baitAt time.Time
}

// bait is a stream within the attacker's section. It is first proposed, then certified, and then planted.
type bait struct {
	stream    mail.Stream
	messages  []mail.Message
	positions []mail.Position
	key       chain.Trusted
	made      time.Time
	round     ballotBox
	// attestations has one for each message, once they are certified.
	attestations []*mail.Attestation
	rival        ballotBox

	when      moment
	scheduled bool
	modest    bool // in syncs the attacker claims only to have released it
}

// ballotBox is a round that an attacker coordinates.
type ballotBox struct {
	id     uint64
	claims []mail.Claim
	paths  [][]mail.Branch
	tally  *quorum.Tally // nil once it has a quorum
}

// inbox returns some messages of the bait, by their indexes, with the evidence on which an inbox takes them.
func (b *bait) inbox(first, last int) stream.Update {
	return stream.Update{Box: mail.Inbox, Stream: b.stream, Messages: b.messages[first : last+1], Evidence: stream.Evidence{Attestation: b.attestations[last]}}
}

func (w *withholder) certified() []*bait {
	return slices.DeleteFunc(slices.Clone(w.baits), func(b *bait) bool { return b.attestations == nil })
}

func (w *withholder) tick() {
	if !w.seated() {
		return
	}
	w.baits = slices.DeleteFunc(w.baits, func(b *bait) bool { return b.attestations == nil && w.now.Sub(b.made) > baitTimeout })
	if len(w.baits) < maxBaits && !w.now.Before(w.baitAt) {
		w.baits, w.baitAt = append(w.baits, w.newBait()), w.now.Add(baitEvery)
	}
	own := w.own()
	for _, b := range w.certified() {
		if own.Ref == b.key.Ref {
			continue
		}
		retirement := own.Birth.Add(w.net.Params.Grace).Sub(w.now)
		switch b.when {
		case underNewKey:
			w.schedule(b, 0)
		case onRetirement:
			w.schedule(b, retirement-100*time.Millisecond)
		case pastRetirement:
			w.schedule(b, retirement+time.Second)
		}
	}
}

func (w *withholder) newBait() *bait {
	own := w.own()
	b := &bait{
		stream: w.open(own.Prefix, w.within(own.Prefix)), key: own.Trusted, made: w.now,
		when: moment(w.random.IntN(int(moments))), modest: w.oneIn(2),
	}
	var items []peer.Item
	var position mail.Position
	for range 1 + w.random.IntN(baitLength) {
		var message mail.Message
		message, position = mail.NewMessage(w.net, w.sender(own.Prefix), b.stream, position, []byte("bait"))
		b.messages, b.positions = append(b.messages, message), append(b.positions, position)
		items = append(items, peer.Item{Update: stream.Update{Stream: b.stream, Messages: []mail.Message{message}}, Position: position})
	}
	b.round = w.coordinate("baits proposed", items...)
	return b
}

// coordinate asks all members to vote for some items.
func (w *withholder) coordinate(what string, items ...peer.Item) ballotBox {
	own, box := w.own(), ballotBox{id: w.random.Uint64()}
	for i := range items {
		box.claims = append(box.claims, items[i].Claim())
	}
	m := w.proposal(own, box.id, items...)
	digest, paths := m.Batch(w.net)
	box.tally, box.paths = w.collect(own.Trusted, digest), paths
	w.sendAll(what, own.Members, m)
	return box
}

// take counts a vote, and returns the certificate if that completes it.
func (box *ballotBox) take(key chain.Trusted, from quorum.PublicKey, vote *peer.Vote) (certificate quorum.Certificate, complete bool) {
	if box.tally == nil || box.id != vote.Round {
		return certificate, false
	}
	box.tally.Add(from, vote.Signature)
	certificate, complete = box.tally.Certificate(key.Roster.Quorum())
	if complete {
		box.tally = nil
	}
	return certificate, complete
}

func (w *withholder) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	vote, ok := message.(*peer.Vote)
	if !ok {
		return w.screen.hear(w, from, message)
	}
	for _, b := range w.baits {
		if certificate, complete := b.round.take(b.key, from, vote); complete {
			w.withhold(b, certificate)
		}
		if _, complete := b.rival.take(b.key, from, vote); complete {
			w.count(Breached)
		}
	}
	return message
}

func (w *withholder) say(_ chain.Contact, message peer.Message) peer.Message {
	return w.screen.say(w, message)
}

// withhold keeps a bait's certificates, seeks another for a rival of one of its messages, and shows everyone the two.
func (w *withholder) withhold(b *bait, certificate quorum.Certificate) {
	w.count("certificates withheld")
	for i, claim := range b.round.claims {
		b.attestations = append(b.attestations, &mail.Attestation{Claim: claim, Key: b.key.Ref, Path: b.round.paths[i], Certificate: certificate})
	}
	genuine := pick(w.agent, b.messages)
	rival, position := mail.NewMessage(w.net, w.sender(b.key.Prefix), b.stream, genuine.After, []byte("rival"))
	if w.own().Ref == b.key.Ref && w.oneIn(2) {
		b.rival = w.coordinate("rival messages", peer.Item{Update: stream.Update{Stream: b.stream, Messages: []mail.Message{rival}}, Position: position})
	}
	fork := stream.Update{Stream: b.stream, Evidence: stream.Evidence{Rivals: mail.Headers(genuine, rival)}}
	w.sendAll("forks", w.own().Members, &peer.Propose{Key: w.own().Ref, Items: []peer.Item{{Update: fork, Position: position}}})
	if genuine.Number() > 1 {
		w.count("forks after the first message")
	}
	if b.when == atOnce {
		w.schedule(b, 0)
	}
}

func (w *withholder) handoverBegins() {
	for _, b := range w.certified() {
		if b.when == inHandover && !b.scheduled {
			b.scheduled = true
			w.plant(b)
		}
	}
}

func (w *withholder) schedule(b *bait, wait time.Duration) {
	if !b.scheduled {
		b.scheduled = true
		w.after(wait, func() { w.plant(b) })
	}
}

// plant gives the start of a bait to some honest members: to too few to witness it, to half, or to any number.
func (w *withholder) plant(b *bait) {
	own := w.own()
	honest := slices.DeleteFunc(slices.Clone(own.Members), func(node chain.Node) bool { return w.group[node.Key] != nil })
	w.random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	count := pick(w.agent, []int{own.Roster.Witnesses() - 1, len(honest) / 2, w.random.IntN(len(honest) + 1)})
	last := w.random.IntN(max(len(b.messages)-1, 1))
	item := peer.Item{Update: b.inbox(0, last), Position: b.positions[last]}
	w.sendAll("baits planted", honest[:min(count, len(honest))], &peer.Propose{Key: own.Ref, Items: []peer.Item{item}})
}
