package core_test

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// These are for the tests of the message path. With no delays all members score alike, so the first seat of each section leads.

// timeout is how long anything is waited for while no machine is loaded.
const timeout = time.Second

// dropping returns a filter that loses every message of one type.
func dropping[M peer.Message]() func(*node, quorum.PublicKey, peer.Message) bool {
	return func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[M](m) }
}

// record adds the messages of one type that a node sends to a list, whether or not the present filter lets them arrive.
func record[M peer.Message](w *network, n *node) *[]M {
	pass, sent := w.pass, new([]M)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if message, ok := m.(M); ok && from == n {
			*sent = append(*sent, message)
		}
		return pass == nil || pass(from, to, m)
	}
	return sent
}

// post calls a node with one message on a new stream, from the first section to the last.
func (w *network) post(n *node) call.ID { return w.burst(n, 1, 3)[0] }

// burst gives a node so many calls in one turn, each with a new stream to an address that starts with two given bits.
func (w *network) burst(n *node, count int, bits byte) (ids []call.ID) {
	sender, recipient := application("sender", 0), application("recipient", bits)
	var calls []core.Input
	for range count {
		w.calls++
		ids = append(ids, w.calls)
		calls = append(calls, core.Call{ID: w.calls, Request: call.Send{Messages: w.between(sender, recipient, int(w.calls)).write(1, 1)}})
	}
	w.turn(n, calls...)
	return ids
}

// having counts the calls that have had an event of some type.
func having[E call.Event](w *network, ids []call.ID) int {
	return len(slices.DeleteFunc(slices.Clone(ids), func(id call.ID) bool { return !has[E](w, id) }))
}

// down stops the members of a section.
func (w *network) down(section int) {
	for _, n := range w.nodes[section*seats:][:seats] {
		n.machine = nil
	}
}

// runBusy runs the network while a node's machine is overloaded.
func (w *network) runBusy(n *node, d time.Duration) {
	n.waited = 2 * load.Busy
	for end := w.now.Add(d); w.now.Before(end); w.run(min(end.Sub(w.now), timeout/2)) {
		for range 20 {
			w.send(n.Key, n.Key, &peer.Pong{})
		}
	}
}

// signer is the real scheme, and counts the signatures and shares that it makes.
type signer struct {
	quorum.Scheme
	quorum.Cosigner
	count *int
}

func (s signer) Sign(secret *quorum.Secret, digest quorum.Hash) quorum.Signature {
	*s.count++
	return s.Scheme.Sign(secret, digest)
}

func (s signer) Share(secret *quorum.Secret, nonce *quorum.Nonce, session *quorum.Session) (quorum.Share, bool) {
	*s.count++
	return s.Cosigner.Share(secret, nonce, session)
}

func (s signer) Summed() quorum.Scheme {
	scheme := s.Cosigner.Summed()
	return signer{scheme, scheme.(quorum.Cosigner), s.count}
}

// countSignatures counts those that anybody makes from now on.
func (w *network) countSignatures() *int {
	s := signer{w.Scheme, w.Scheme.(quorum.Cosigner), new(int)}
	w.Scheme = s
	return s.count
}
