package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// This file checks P5 at every turn of every run, by what each sender had been told:
//
//   - An answer, to an Ask, a parcel, a greeting or a forwarded call, has no link that was on the asker's disk when it asked.
//   - A coordinator hands no link to one member twice, in proposals or with receipts.
//
// What is left is links that cross in flight. checkQuiet makes sure that it is no more than that.

// onlyNew remembers what each node has said that it holds.
type onlyNew struct {
	w         *World
	questions map[quorum.Hash]question
	forwards  map[forwarding][]forward
	quiet     *quiet // nil but during the last round of checkQuiet
}

// question is an Ask, a parcel or a greeting, all of which say what their node holds.
type question struct {
	asker *Node // nil once an attacker has had a hand in it, or in an answer
	at    time.Duration
}

// forwarding is the calls of one stream that a member passes to one leader.
type forwarding struct {
	member, leader quorum.PublicKey
	stream         mail.Stream
}

// forward is one such call that has yet to be answered. It too says what its node holds.
type forward struct {
	question
	last uint64
}

// handing is a link that a process has given to a fellow.
type handing struct {
	to     quorum.PublicKey
	parent quorum.Hash
}

// maxLearned is how many links a large world remembers the learning of, for each party, before it starts again.
const maxLearned = 1024

// learning is when a party came to have the link from each key.
type learning struct {
	at map[quorum.Hash]time.Duration
	// by is when it had all others that it has. One that walks every section's history would fill the memory.
	by time.Duration
	// former is when the party had each link before a new disk took that link away.
	former map[quorum.Hash][]holding
}

// holding is a time for which a party had a link.
type holding struct{ from, until time.Duration }

func (l *learning) note(h *host, parent quorum.Hash) {
	if len(h.w.scheduler.lanes) > 0 && len(l.at) >= maxLearned {
		l.at, l.by = nil, h.now
	}
	if l.at == nil {
		l.at = map[quorum.Hash]time.Duration{}
	}
	l.at[parent] = h.now
}

// when returns a time by which the party had a link that it has.
func (l *learning) when(parent quorum.Hash) time.Duration {
	if at, ok := l.at[parent]; ok {
		return at
	}
	return l.by
}

// had reports whether a link that the party has was there at some moment too.
func (l *learning) had(parent quorum.Hash, at time.Duration) bool {
	covers := func(h holding) bool { return h.from < at && at < h.until }
	return l.when(parent) < at || slices.ContainsFunc(l.former[parent], covers)
}

// learnFrom notes the links that a node loses and gains with another disk. A backup brings some after a wipe.
func (n *Node) learnFrom(next kv.Store) {
	l, present := &n.learned, n.disk.settled()
	if l.former == nil {
		l.former = map[quorum.Hash][]holding{}
	}
	for _, parent := range linksOnlyIn(present, next) {
		l.former[parent] = append(l.former[parent], holding{l.when(parent), n.w.now})
	}
	for _, parent := range linksOnlyIn(next, present) {
		l.note(n.host, parent)
	}
}

// linksOnlyIn returns the keys whose links one store has, and the other lacks.
func linksOnlyIn(store, other kv.Store) (parents []quorum.Hash) {
	shelf := []byte{chainTable, linkShelf}
	store.Scan(shelf, kv.Beyond(shelf), func(key, _ []byte) bool {
		if _, held := other.Get(key); !held {
			parents = append(parents, quorum.Hash(key[len(shelf):]))
		}
		return true
	})
	return parents
}

// checkTurn takes a turn's writes and frames. It reads them on the lane, and observes only questions and answers.
func (o *onlyNew) checkTurn(n *Node, writes []write, sends []core.Send) {
	for _, write := range writes {
		if !write.existed && write.key[0] == chainTable && write.key[1] == linkShelf {
			n.learned.note(n.host, quorum.Hash(write.key[2:]))
		}
	}
	var last []byte
	var messages []peer.Message
	var steps []step
	for _, send := range sends {
		// One frame often goes to many.
		if len(last) != len(send.Data) || (len(last) > 0 && &last[0] != &send.Data[0]) {
			last = send.Data
			messages, _ = peer.Decode(last)
			for _, m := range messages {
				o.w.answers.checkSaid(n, m)
			}
		}
		for _, m := range messages {
			if s := o.checkSent(n, send.To.Key, m); s != nil {
				steps = append(steps, s)
			}
		}
	}
	if steps != nil {
		n.host.observe(func() {
			for _, take := range steps {
				take()
			}
		})
	}
}

// step is the part of a message's check that needs the world's records.
type step func()

func (o *onlyNew) checkSent(n *Node, to quorum.PublicKey, message peer.Message) step {
	w := o.w
	switch m := message.(type) {
	case *peer.Ask:
		return func() {
			o.asked(n, askName(m.ID))
		}
	case *peer.Tell:
		parents := w.ledger.parents(m.Links())
		return func() {
			o.answered(n, askName(m.ID), parents, m)
			w.ledger.noteShown(m.Links()...)
		}
	case *peer.Linked:
		return func() {
			w.ledger.noteShown(m.Link)
		}
	case *peer.Propose:
		for i := range m.Proofs {
			o.checkHanded(n, to, &m.Proofs[i])
		}
	case *peer.Release:
		if m.Proof != nil {
			o.checkHanded(n, to, m.Proof)
		}
	case *peer.Forward:
		return o.checkForward(n, to, m)
	case *peer.Delivered:
		return o.checkDelivered(n, to, m)
	case *peer.Greeting:
		return func() {
			o.asked(n, greetingName(n.Contact.Key, m.Token))
		}
	case *peer.Certified:
		parents := w.ledger.parents(m.Links)
		return func() { o.answered(n, greetingName(to, m.Token), parents, m) }
	case *peer.Receipt:
		parents := w.ledger.parents(m.Links)
		return func() { o.answered(n, parcelName(to, m.Token), parents, m) }
	case *peer.Packet:
		switch body, _ := peer.DecodeAs[peer.Message](m.Body); body := body.(type) {
		case *peer.Ask:
			return o.checkSent(n, to, body)
		case *peer.Parcel:
			return o.checkParcel(n, m, body)
		}
	case *peer.Answer:
		if tell, ok := peer.DecodeAs[*peer.Tell](m.Body); ok {
			return o.checkSent(n, to, tell)
		}
	}
	return nil
}

func (o *onlyNew) checkParcel(n *Node, m *peer.Packet, parcel *peer.Parcel) step {
	if (m.Hops != 1 || m.Passed) && !n.hostile {
		return nil
	}
	return func() { o.asked(n, parcelName(parcel.From.Key, parcel.Token)) }
}

func (o *onlyNew) checkForward(n *Node, to quorum.PublicKey, m *peer.Forward) step {
	if n.hostile {
		return nil
	}
	last := &m.Messages[len(m.Messages)-1]
	name, number := forwarding{n.Contact.Key, to, last.Stream}, last.Number()
	return func() {
		o.forwards[name] = append(o.forwards[name], forward{question{n, o.w.now}, number})
	}
}

// checkDelivered holds a receipt's proof against the oldest call that it answers.
func (o *onlyNew) checkDelivered(n *Node, to quorum.PublicKey, m *peer.Delivered) step {
	w := o.w
	name, parents := forwarding{to, n.Contact.Key, m.Receipt.Stream}, w.ledger.parents(m.Proof.Links)
	covered := func(f forward) bool { return f.last <= m.Receipt.Position.Number }
	return func() {
		calls := o.forwards[name]
		if i := slices.IndexFunc(calls, covered); i >= 0 && !n.hostile {
			o.checkLacked(n, calls[i].question, parents, m)
		}
		if w.fabric.weather != (Weather{}) || w.deadlines.stormy > 0 && w.now-w.deadlines.stormy < lull {
			return // a late copy of any of them may yet be answered
		}
		if o.forwards[name] = slices.DeleteFunc(calls, covered); len(o.forwards[name]) == 0 {
			delete(o.forwards, name)
		}
	}
}

func askName(id uint64) (name quorum.Hash) {
	binary.BigEndian.PutUint64(name[:], id)
	return name
}

func greetingName(greeter quorum.PublicKey, token uint64) quorum.Hash {
	name := quorum.Hash(greeter)
	binary.BigEndian.PutUint64(name[:], token)
	return name
}

// parcelName differs from the name of the greeting, which the same node may have sent.
func parcelName(source quorum.PublicKey, token uint64) quorum.Hash {
	return greetingName(source, ^token)
}

// asked notes a question.
// A client's Ask, which a node passes on, has no name: App.add checks its answer.
func (o *onlyNew) asked(n *Node, name quorum.Hash) {
	_, seen := o.questions[name]
	switch {
	case n.hostile || name == quorum.Hash{}:
		o.questions[name] = question{nil, o.w.now}
	case !seen:
		o.questions[name] = question{n, o.w.now}
	}
}

// answered checks an answer, unless an attacker can have had a hand in it.
func (o *onlyNew) answered(n *Node, name quorum.Hash, parents []quorum.Hash, m peer.Message) {
	if n.hostile {
		o.questions[name] = question{nil, o.w.now}
	}
	o.checkLacked(n, o.questions[name], parents, m)
}

func (o *onlyNew) checkLacked(n *Node, q question, parents []quorum.Hash, m peer.Message) {
	if q.asker == nil || len(parents) == 0 {
		return
	}
	o.w.reach(q.asker.host, func() {
		for _, parent := range parents {
			if _, held := q.asker.disk.settled().Get(shelved(linkShelf, parent)); held && q.asker.learned.had(parent, q.at) {
				q.asker.host.report(OnlyNew, "%v answered %v with the link from %v, which it had when it asked, in %s",
					n, q.asker, o.w.ledger.keys[parent].Ref, describe(m))
			}
		}
	})
}

func (o *onlyNew) checkHanded(n *Node, to quorum.PublicKey, proof *chain.Proof) {
	for _, parent := range o.w.ledger.parents(proof.Links) {
		if n.handed[handing{to, parent}] && !n.hostile {
			n.host.report(OnlyNew, "%v handed %v the link from %v twice", n, o.w.byKey[to], o.w.ledger.keys[parent].Ref)
		}
		n.handed[handing{to, parent}] = true
	}
}

// parents returns the keys that the genuine links of a proof are from.
func (l *ledger) parents(links []chain.Link) (parents []quorum.Hash) {
	var last quorum.Hash
	for _, link := range links {
		if link.Parent == (quorum.Hash{}) {
			link.Parent = last
		}
		last = quorum.Hash{}
		if parent := l.keys[link.Parent]; parent != nil && l.successor[link.Parent] == link.Digest(l.w.Network) {
			parents = append(parents, link.Parent)
			last = parent.lastChild
		}
	}
	return parents
}
