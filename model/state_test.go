package model

import (
	"fmt"
	"math/bits"
	"strings"
)

// This file is the state that a section hands over, cut down to one box and one entry of the table of
// keys. It has the three functions on which the handover rests: the check, the join and covering.

// messages is a set of one stream's messages. A position is the set of all up to it.
type messages uint8

const (
	a1 messages = 1 << iota // number 1
	b1                      // a rival of a1, with the higher hash
	a2                      // number 2, after a1
)

// positions is every position of the stream, ordered by number and then by hash.
var positions = []messages{0, a1, b1, a1 | a2}

func (m messages) number() int                { return bits.OnesCount8(uint8(m)) }
func (m messages) within(other messages) bool { return m&^other == 0 }
func (m messages) rivals() bool               { return m&a1 != 0 && m&b1 != 0 }

func (m messages) String() string {
	var names []string
	for i, name := range []string{"a1", "b1", "a2"} {
		if m>>i&1 == 1 {
			names = append(names, name)
		}
	}
	return "{" + strings.Join(names, " ") + "}"
}

// farKey is a key of the section at the stream's far end. They are in order of birth.
type farKey uint8

const (
	noKey   farKey = iota
	oldKey         // is in the first root's table, and leaks once it has expired
	newKey         // follows it by a certified link
	fakeKey        // is the attacker's, and follows it by a link signed after the leak
)

func (k farKey) String() string { return [...]string{"none", "old", "new", "fake"}[k] }

// keys is a set of the section's own keys, which are numbered from 0.
type keys uint8

func (k keys) has(key int) bool { return k>>key&1 == 1 }

// evidence is what is stored for a mark that the far end has attested.
type evidence struct {
	signer farKey // whose links from the old key come with it
	// certified has the own key, if any, whose certificate for the signer comes with it.
	certified keys
}

// record is what a tree says, together with the evidence that its holder has for it.
type record struct {
	head, released messages
	forked         bool     // rival messages have closed the outbox
	attested       evidence // for the head of an inbox, or the release of an outbox
	table          evidence // the table's entry for the far end is its signer
}

// bare returns r without its evidence, as a link names it.
func (r record) bare() record {
	r.attested, r.table.certified = evidence{}, 0
	return r
}

// bodies returns the messages that r names.
func (r record) bodies() messages { return r.head &^ r.released }

func (r record) String() string {
	text := r.head.String()
	if r.released != 0 {
		text += "-" + r.released.String()
	}
	if r.forked {
		text += " forked"
	}
	if r.attested.signer != noKey {
		text += fmt.Sprintf(" by %v/%b", r.attested.signer, r.attested.certified)
	}
	if r.table.signer > oldKey {
		text += fmt.Sprintf(" table %v/%b", r.table.signer, r.table.certified)
	}
	return text
}

// mark returns the position for which r needs the far end's word.
func (h *handover) mark(r record) messages {
	if h.inbox {
		return r.head
	}
	return r.released
}

// passes is the check that a member makes under a key. Unless a flaw is planted, it depends only on r and that key.
func (h *handover) passes(s *tenure, m *member, r record) bool {
	return h.boxPasses(s, m, r) && h.tablePasses(s, m, r)
}

func (h *handover) boxPasses(s *tenure, m *member, r record) bool {
	if h.flaw == noEvidence {
		return true
	}
	signed := r.head.within(h.sent) && (!r.forked || h.sent.rivals())
	mark := h.mark(r)
	attested := mark == 0 || mark == h.mark(s.roots[m.key]) || h.counts(s, m, r.attested)
	return attested && (h.inbox || signed)
}

func (h *handover) tablePasses(s *tenure, m *member, r record) bool {
	known := r.table.signer <= oldKey || r.table.signer == s.roots[m.key].table.signer
	return known || h.certifies(m, r.table) || h.flaw == inheritsKeys
}

func (h *handover) certifies(m *member, e evidence) bool {
	return e.certified.has(int(m.key)) || h.flaw == anyCertificate && e.certified != 0
}

// counts reports whether an attestation's key is certified under the member's key, is in the
// table of that key's root, or descends from the entry there. An entry must not have expired at that key's birth.
func (h *handover) counts(s *tenure, m *member, e evidence) bool {
	entry := s.roots[m.key].table.signer
	if h.flaw == liveTable {
		entry = m.live.table.signer
	}
	expired := entry == oldKey && h.expired(int(m.key)) || entry == oldKey && s.late
	switch {
	case h.certifies(m, e):
		return true
	case e.signer == entry:
		return !expired || h.flaw == expiredSigns
	}
	return entry == oldKey && e.signer > entry && (!expired || h.flaw == expiredLinks)
}

// join returns the record that covers some others, as stream.Ledger.Join does. The furthest attested mark is
// settled first, since it decides which branches are dead. Of two entries of the table, the later born wins.
func (h *handover) join(records ...record) record {
	joined, table := records[0], records[0].table
	for _, r := range records {
		if h.mark(r) > h.mark(joined) {
			joined = r
		}
		if r.table.signer > table.signer {
			table = r.table
		}
	}
	joined.table = table
	for _, r := range records {
		if !h.inbox {
			h.joinOutbox(&joined, r)
		} else if r.released.number() > joined.released.number() && r.released.within(joined.head) {
			joined.released = r.released
		}
	}
	return joined
}

func (h *handover) joinOutbox(joined *record, r record) {
	joined.forked = joined.forked || r.forked
	switch {
	case !joined.released.within(r.head) || r.head.within(joined.head):
	case joined.head.within(r.head):
		joined.head = r.head
	case h.flaw == picksRival:
		joined.head = max(joined.head, r.head)
	default:
		joined.forked = true
	}
}

// covers reports whether a box that starts again from r has lost nothing of old, as stream.Ledger.Covers does.
func (h *handover) covers(r, old record) bool {
	released := r.released.number() >= old.released.number() || h.flaw == coversHeads
	switch {
	case r.table.signer < old.table.signer && h.flaw != coversMail:
		return false
	case h.inbox:
		return r.head >= old.head && (released || !old.released.within(r.head))
	case !released || r.forked || old.forked:
		return released && r.forked
	case h.flaw == picksRival:
		return r.head >= old.head
	}
	return old.head.within(r.head) || !r.released.within(old.head)
}

// boxes returns every box that the liar can offer, with each piece of evidence that it can have for it.
func (h *handover) boxes(s *tenure) (all []record) {
	for _, head := range positions {
		for _, released := range positions {
			r := record{head: head, released: released, table: evidence{signer: oldKey}}
			// A recipient may acknowledge a message before it has a receipt.
			if !released.within(head) || !released.within(h.sent) || !h.inbox && !released.within(s.certifiedBefore(maxKeys)) {
				continue
			}
			for _, r.attested = range h.attestations(s, h.mark(r)) {
				if all = append(all, r); !h.inbox && h.sent.rivals() {
					all = append(all, record{head, released, true, r.attested, r.table})
				}
			}
		}
	}
	return all
}

func (h *handover) attestations(s *tenure, mark messages) []evidence {
	all := []evidence{{}}
	switch {
	case mark == 0:
	case !mark.within(h.sent) && h.expired(int(s.key)):
		all = append(all, evidence{signer: oldKey})
		return append(all, h.entries(s, fakeKey)...)
	case mark.within(h.sent):
		all = append(all, evidence{signer: oldKey})
		return append(all, h.entries(s, newKey)...)
	}
	return all
}

// entries returns a far key bare, and with each certificate that there can be. The section certifies
// the new key under each of its own. Its former members will certify anything.
func (h *handover) entries(s *tenure, signer farKey) []evidence {
	if !h.rotates {
		return nil
	}
	all := []evidence{{signer: signer}}
	for key := range s.key + 1 {
		if key < s.key || signer == newKey {
			all = append(all, evidence{signer, 1 << key})
		}
	}
	return all
}

// tables returns every entry of the table that the liar can offer.
func (h *handover) tables(s *tenure) []evidence {
	return append(append(h.entries(s, newKey), h.entries(s, fakeKey)...), evidence{signer: oldKey})
}
