package sim

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// This file checks P5 at every turn of every run, by what each sender had been told:
//
//   - An answer, to an Ask or to a parcel, has no link that was on the asker's disk when it asked.
//   - A parcel has no link to a key under which its node has already dealt with that section.
//   - A coordinator hands no link to one member twice.
//
// What is left is links that cross in flight. checkQuiet makes sure that it is no more than that.

// question is an Ask or a parcel, both of which say what their node holds.
type question struct {
	asker *Node // nil once an attacker has had a hand in it, or in an answer
	at    time.Duration
}

// dealings is what one process has shown that it knows about others' trust.
type dealings struct {
	met    map[address.Address]uint64 // the newest generation under which it has dealt with the section there
	handed map[handing]bool
}

type handing struct {
	to     quorum.PublicKey
	parent quorum.Hash
}

// checkOnlyNew takes a turn's writes and frames.
func (w *World) checkOnlyNew(n *Node, writes []write, sends []core.Send) {
	for _, write := range writes {
		if !write.existed && write.key[0] == chainTable && write.key[1] == linkShelf {
			n.learned[quorum.Hash(write.key[2:])] = w.now
		}
	}
	var last []byte
	var messages []peer.Message
	var met []dealing
	for _, send := range sends {
		// One frame often goes to many.
		if len(last) != len(send.Data) || (len(last) > 0 && &last[0] != &send.Data[0]) {
			last = send.Data
			messages, _ = peer.Decode(last)
			for _, m := range messages {
				w.checkSaid(n, m)
			}
		}
		for _, m := range messages {
			met = append(met, w.checkSent(n, send.To.Key, m)...)
		}
	}
	// Afterwards, since a turn's frames are not in the order in which they were made.
	for _, d := range met {
		at := w.Section(d.far).Prefix.First()
		n.met[at] = max(n.met[at], d.generation)
	}
}

// dealing is mail under one of a node's keys, with the section at an address.
type dealing struct {
	far        address.Address
	generation uint64
}

func (w *World) checkSent(n *Node, to quorum.PublicKey, message peer.Message) []dealing {
	switch m := message.(type) {
	case *peer.Ask:
		w.asked(n, askName(m.ID))
	case *peer.Tell:
		w.answered(n, askName(m.ID), m.Proof.Links, m)
	case *peer.Propose:
		w.checkHanded(n, to, m)
	case *peer.Packet:
		switch body, _ := peer.DecodeAs[peer.Message](m.Body); body := body.(type) {
		case *peer.Ask:
			w.checkSent(n, to, body)
		case *peer.Parcel:
			if (m.Hops == 1 || n.hostile) && w.asked(n, m.ID(w.Network)) {
				w.checkPushed(n, body)
				return []dealing{{m.To, body.Attestation.Key.Generation}}
			}
		}
	case *peer.Answer:
		switch body, _ := peer.DecodeAs[peer.Message](m.Body); body := body.(type) {
		case *peer.Tell:
			w.checkSent(n, to, body)
		case *peer.Outcome:
			own := w.answered(n, m.Packet, body.Links, body) && len(m.Path) == 1
			if own && body.Receipt != nil {
				return []dealing{{body.Receipt.Stream.Owner(mail.Outbox), body.Receipt.Key.Generation}}
			}
		}
	}
	return nil
}

func askName(id uint64) (name quorum.Hash) {
	binary.BigEndian.PutUint64(name[:], id)
	return name
}

// asked notes a question, and reports whether an honest node has just made it.
// A client's Ask, which a node passes on, has no name: App.add checks its answer.
func (w *World) asked(n *Node, name quorum.Hash) bool {
	_, seen := w.questions[name]
	switch {
	case n.hostile || name == quorum.Hash{}:
		w.questions[name] = question{nil, w.now}
	case !seen:
		w.questions[name] = question{n, w.now}
		return true
	}
	return false
}

// answered checks an answer, and reports whether no attacker can have had a hand in it.
func (w *World) answered(n *Node, name quorum.Hash, links []chain.Link, m peer.Message) bool {
	if n.hostile {
		w.questions[name] = question{nil, w.now}
	}
	q := w.questions[name]
	if q.asker == nil {
		return false
	}
	for _, parent := range w.ledger.parents(links) {
		if _, held := q.asker.disk.Get(shelved(linkShelf, parent)); held && q.asker.learned[parent] < q.at {
			w.fail(OnlyNew, "%v answered %v with the link from %v, which it had when it asked, in %s", n, q.asker, w.ledger.keys[parent].Ref, describe(m))
		}
	}
	return true
}

func (w *World) checkPushed(n *Node, parcel *peer.Parcel) {
	to := parcel.Attestation.Stream.Recipient
	// While the node has yet to hear of a split or a merge there, it cannot tell whom it has dealt with.
	section := w.Section(to).Prefix
	for _, parent := range w.ledger.parents(parcel.Links) {
		if key := w.ledger.keys[parent]; section == parcel.Knows.Prefix && key.Generation < n.met[section.First()] {
			w.fail(OnlyNew, "%v sent section %v the link from %v, having dealt with it under a later key", n, section, key.Ref)
		}
	}
}

func (w *World) checkHanded(n *Node, to quorum.PublicKey, m *peer.Propose) {
	for i := range m.Proofs {
		for _, parent := range w.ledger.parents(m.Proofs[i].Links) {
			if n.handed[handing{to, parent}] && !n.hostile {
				w.fail(OnlyNew, "%v handed %v the link from %v twice", n, w.byKey[to], w.ledger.keys[parent].Ref)
			}
			n.handed[handing{to, parent}] = true
		}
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
			for _, child := range must(link.Apply(l.w.Network, parent.Key)) {
				last = child.ID(l.w.Network)
			}
		}
	}
	return parents
}
