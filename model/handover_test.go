package model

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"
)

const maxKeys, maxNodes = 4, 6

// handover follows one box of a section through several keys. Seen from one box, a split
// is a handover in which the other child's members leave.
//
// Only honest members have state. The liar signs everything, knows every body and piece of evidence,
// and sends any report or proposal. So a certificate exists, perhaps withheld, once two honest members have signed.
type handover struct {
	inbox bool
	// sent has the messages that the sender has signed and, for an inbox, that its section has certified.
	sent messages
	// replaced says, for each handover, how many honest members make way for newcomers.
	replaced []int
	// yields makes the first link a yield. Key 1 is then the sibling's, which does not serve the box.
	yields bool
	// expiry, unless it is 0, is the first own key to be born after the far end's old key has expired.
	expiry int
	// rotates gives the far end a new key.
	rotates bool
	flaw
}

// Flaws in closing a key.
const (
	sealInMemory     flaw = "a restart lifts the seal"
	prevotesUnsealed flaw = "prevoting without sealing"
	coversNothing    flaw = "prevoting for a root that covers nothing"
	fewReports       flaw = "one report too few"
	unsignedReports  flaw = "taking the leader's word for the reports"
	ownReportOnly    flaw = "prevoting only for a root that covers one's own report"
	coversHeads      flaw = "a root need not cover releases"
	coversMail       flaw = "a root need not cover the table"
	coversNoYield    flaw = "an absorption need not cover the yielded root"
	prevotesBlind    flaw = "prevoting without the bodies"
	sweepsSealed     flaw = "sweeping while sealed"
	proposesBlind    flaw = "a leader uses a report without its bodies"
	usesUnproved     flaw = "a leader uses a report that fails the check"
	joinsInTurn      flaw = "a leader joins the reports one by one"
	skipsCovered     flaw = "a leader leaves out the reports that its own covers"
	picksRival       flaw = "an outbox picks one of two rivals"
)

// Flaws in checking evidence.
const (
	noEvidence     flaw = "no evidence is needed"
	storesUnproved flaw = "storing what the check would refuse"
	byTheClock     flaw = "judging expiry by the clock"
	liveTable      flaw = "judging by the member's own table"
	expiredSigns   flaw = "an expired entry's attestation counts"
	expiredLinks   flaw = "links from an expired entry count"
	inheritsKeys   flaw = "an entry needs no certificate"
	anyCertificate flaw = "a certificate under an earlier key counts"
)

// Flaws in adopting a root.
const (
	keepsAll       flaw = "keeping all that the root lacks"
	activatesBlind flaw = "activating without the bodies"
	dropsTree      flaw = "updating the root's tree in place"
	dropsBodies    flaw = "deleting the root's bodies once they are released"
	leavesEarly    flaw = "leaving as soon as there is a link"
)

// What may go wrong, apart from getting stuck.
const (
	lost         = "a root lacks certified mail"
	goesBack     = "a root has gone back"
	forgery      = "a forgery is certified, or in a root"
	twoCertified = "rival messages are both certified"
	fewCopies    = "certified mail has too few copies"
	refused      = "a member refuses an honest leader's proposal"
)

// member is an honest node. All of it is on disk. One that has gone has no seats.
type member struct {
	seats        keys
	key          int8 // that it has activated, or -1
	sealed       bool
	live, frozen record
	bodies       messages
	// prevoted says that it holds the tree of the root that the link from its key names.
	prevoted bool
	signed   [maxKeys - 1]messages
}

// tenure is the state of a section.
type tenure struct {
	members   [maxNodes]member
	key       int8 // the newest that a link has made
	roots     [maxKeys]record
	certified [maxKeys]messages // accepted by the outbox, or receipted by the inbox, under each key
	released  messages          // for which an honest member has seen a release
	late      bool              // the far end's old key has expired by the clock; only one flaw looks
}

func (s tenure) String() string {
	parts := []string{fmt.Sprintf("key %d root %v certified %v:", s.key, s.roots[s.key], s.certifiedBefore(maxKeys))}
	for _, m := range s.members {
		switch {
		case m.sealed:
			parts = append(parts, fmt.Sprintf("(%d %v frozen %v)", m.key, m.live, m.frozen))
		case m.seats != 0 && m.key >= 0:
			parts = append(parts, fmt.Sprintf("(%d %v)", m.key, m.live))
		}
	}
	return strings.Join(parts, " ")
}

func (s *tenure) count(is func(*member) bool) (n int) {
	for i := range s.members {
		if m := &s.members[i]; m.seats != 0 && is(m) {
			n++
		}
	}
	return n
}

func (s *tenure) certifiedBefore(key int8) (all messages) {
	for _, c := range s.certified[:key] {
		all |= c
	}
	return all
}

func (h *handover) last() int8           { return int8(len(h.replaced)) }
func (h *handover) expired(key int) bool { return h.expiry > 0 && key >= h.expiry }

// absorbs reports whether a key is that of the sibling which takes the box in.
func (h *handover) absorbs(key int8) bool { return h.yields && key == 1 }

// start seats the honest members of every key, the oldest leaving first.
func (h *handover) start() (s tenure) {
	oldest := 0
	for key := range h.last() + 1 {
		if key > 0 {
			oldest += h.replaced[key-1]
		}
		for i := oldest; i < oldest+honest; i++ {
			s.members[i].seats |= 1 << key
			s.members[i].key = -1
		}
	}
	s.roots[0].table.signer = oldKey
	for i := range honest {
		s.members[i].key, s.members[i].live = 0, s.roots[0]
	}
	return s
}

func (h *handover) Moves(s tenure, move mover[tenure]) {
	if s == (tenure{}) {
		move("found", true, h.start())
		return
	}
	sorted := func(name string, fair bool, next tenure) { move(name, fair, next.sorted()) }
	h.memberMoves(&s, sorted)
	h.agree(&s, sorted)
}

var seed = maphash.MakeSeed()

// sorted forgets which member is which, and the signatures that can no longer add up.
func (s tenure) sorted() tenure {
	for key := range s.key {
		open := s.count(func(m *member) bool { return m.seats.has(int(key)) && (m.key < key || m.key == key && !m.sealed) })
		for i := range s.members {
			if open == 0 {
				s.members[i].signed[key] = 0
			}
		}
	}
	slices.SortFunc(s.members[:], func(a, b member) int {
		if a.seats != b.seats || a == b {
			return cmp.Compare(b.seats, a.seats)
		}
		return cmp.Compare(maphash.Comparable(seed, a), maphash.Comparable(seed, b))
	})
	return s
}

// memberMoves offers all that can happen outside the agreement.
func (h *handover) memberMoves(s *tenure, move mover[tenure]) {
	boxes, tables := h.boxes(s), h.tables(s)
	for i := range s.members {
		m := &s.members[i]
		if m.seats == 0 {
			continue
		}
		if m.key >= 0 && m.key < h.last() {
			h.serve(s, i, boxes, tables, move)
			h.seal(s, i, move)
		}
		h.activate(s, i, move)
		h.leave(s, i, move)
	}
	if h.flaw == byTheClock && h.expired(int(s.key)+1) {
		next := *s
		next.late = true
		move("the old key expires", false, next)
	}
}

// serve lets a member take whatever passes its check, from a round or from a copy of anyone's tree, even once
// it is sealed. None of it is fair: a handover may not depend on new mail or on retransmission.
func (h *handover) serve(s *tenure, i int, boxes []record, tables []evidence, move mover[tenure]) {
	m := &s.members[i]
	if h.absorbs(m.key) || m.sealed && m.key < s.key {
		return
	}
	take := func(r record) {
		unchecked := h.flaw == storesUnproved && r.attested.signer == oldKey && r.head.within(h.sent)
		if (unchecked || h.passes(s, m, r)) && h.join(m.live, r) != m.live {
			next := *s
			h.store(&next, i, r)
			move("store", false, next)
		}
	}
	for _, r := range boxes {
		take(r)
	}
	for _, entry := range tables {
		take(record{table: entry})
	}
}

// store joins a record and its bodies to a member's state. Unless it is sealed, it then signs all that it holds, and sweeps.
func (h *handover) store(s *tenure, i int, r record) {
	m := &s.members[i]
	m.live, m.bodies = h.join(m.live, r), m.bodies|r.bodies()
	s.released |= m.live.released
	if !m.sealed {
		h.sign(s, m)
		h.sweep(s, m)
	}
}

func (h *handover) sign(s *tenure, m *member) {
	if m.live.forked || m.key == h.last() || h.absorbs(m.key) {
		return
	}
	m.signed[m.key] |= m.live.head
	for message := a1; message <= a2; message <<= 1 {
		signers := 0
		for i := range s.members {
			if s.members[i].signed[m.key]&message != 0 {
				signers++
			}
		}
		if signers >= sound.need() {
			s.certified[m.key] |= message
		}
	}
}

func (h *handover) sweep(s *tenure, m *member) {
	kept := m.live.bodies() | m.frozen.bodies()
	if h.flaw != dropsBodies {
		kept |= s.roots[m.key].bodies()
	}
	m.bodies &= kept
}

// seal has a member freeze its state and report it, which takes a quorum's request.
func (h *handover) seal(s *tenure, i int, move mover[tenure]) {
	m, next := &s.members[i], *s
	n := &next.members[i]
	active := s.count(func(o *member) bool { return o.key == s.key })
	switch {
	case m.sealed && h.flaw == sealInMemory:
		n.sealed, n.frozen = false, record{}
		move("restart", false, next)
	case m.sealed && h.flaw == sweepsSealed:
		h.sweep(&next, n)
		n.prevoted = false
		move("sweep", false, next)
	case !m.sealed && m.key == s.key && active >= sound.need():
		n.sealed, n.frozen = true, m.live
		move("seal", active == honest, next)
	}
}

// supplies reports whether honest members have all of a record's bodies between them.
func (s *tenure) supplies(r record) bool {
	missing := r.bodies()
	for i := range s.members {
		missing &^= s.members[i].bodies
	}
	return missing == 0
}

// available reports whether honest members can supply the tree and the bodies of a key's root.
func (h *handover) available(s *tenure, key int8) bool {
	holds := func(m *member) bool {
		intact := h.flaw != dropsTree || m.live.bare() == s.roots[key]
		if m.key == key {
			return intact && !h.absorbs(key)
		}
		return m.key == key-1 && m.prevoted
	}
	return s.count(holds) > 0 && s.supplies(s.roots[key])
}

// activate lets a member adopt the root of any later key under which it has a seat. The liar may supply it.
func (h *handover) activate(s *tenure, i int, move mover[tenure]) {
	m := &s.members[i]
	for key := m.key + 1; key <= s.key; key++ {
		if !m.seats.has(int(key)) {
			continue
		}
		next, root := *s, s.roots[key]
		if h.absorbs(key) {
			root = s.roots[0] // the sibling has been serving all along, without this box
		}
		n := &next.members[i]
		n.key, n.sealed, n.prevoted, n.live, n.frozen = key, false, false, root, record{}
		if h.flaw != activatesBlind {
			n.bodies |= root.bodies()
		}
		h.keep(&next, n, m.live)
		h.sign(&next, n)
		h.sweep(&next, n)
		move("activate", key == s.key && (h.absorbs(key) || h.available(s, key)), next)
	}
}

// keep adds to a root that has just been adopted what its member held before, if that passes the check under the new key.
func (h *handover) keep(s *tenure, m *member, held record) {
	box, table := held, record{table: held.table}
	box.table = evidence{}
	for _, r := range []record{box, table} {
		if h.flaw == keepsAll || h.passes(s, m, r) {
			m.live = h.join(m.live, r)
		}
	}
}

// leave lets a member that has no later seat delete its state, once a quorum that serves the box claims to have activated.
func (h *handover) leave(s *tenure, i int, move mover[tenure]) {
	m := &s.members[i]
	if m.seats>>s.key != 0 {
		return
	}
	activated := s.count(func(o *member) bool { return o.key > 0 && m.seats>>o.key == 0 && !h.absorbs(o.key) })
	if activated >= sound.need() || h.flaw == leavesEarly {
		next := *s
		next.members[i] = member{signed: m.signed}
		move("leave", false, next)
	}
}

func (h *handover) Broken(s tenure) string {
	if root := s.roots[s.key]; !(root.head | s.certifiedBefore(maxKeys)).within(h.sent) || root.table.signer == fakeKey {
		return forgery
	}
	if h.refuses(&s) {
		return refused
	}
	// A captured source can have two branches delivered, and the loser's mail goes. It must still stop nothing.
	if h.inbox && h.sent.rivals() && h.flaw != capturedSource {
		return ""
	}
	if s.certifiedBefore(maxKeys).rivals() && !h.inbox {
		return twoCertified
	}
	for key := int8(1); key <= s.key; key++ {
		root, before := s.roots[key], s.roots[key-1]
		if !root.forked && !s.certifiedBefore(key).within(root.head) {
			return lost
		}
		if !before.released.within(root.released) || root.table.signer < before.table.signer {
			return goesBack
		}
	}
	if !s.roots[s.key].forked && !s.copied(s.certifiedBefore(maxKeys)&^s.released) {
		return fewCopies
	}
	return ""
}

// capturedSource is no flaw of the rules. It makes the usual claims of mail from a section that certifies rivals.
const capturedSource flaw = "counting on mail from a captured section"

// copied reports whether each message is with enough members of one roster to outlast any minority of it that includes the liar.
func (s *tenure) copied(owed messages) bool {
	for message := a1; message <= a2; message <<= 1 {
		for key := range int(s.key) + 1 {
			if s.count(func(m *member) bool { return m.seats.has(key) && m.bodies&message != 0 }) >= sound.need() {
				owed &^= message
			}
		}
	}
	return owed == 0
}

// Finished reports whether every honest member of the last roster serves.
func (h *handover) Finished(s tenure) bool {
	return s.count(func(m *member) bool { return m.key == h.last() }) == honest
}

// Owes promises that honest members can finish by themselves, whatever the liar has done.
func (*handover) Owes(tenure) promise { return someRun }

var (
	once     = []int{0}
	twice    = []int{0, 0}
	churn    = []int{1, 1}
	splitOff = []int{2}
	merging  = []int{3, 0}
)

type namedHandover struct {
	name string
	handover
}

var smallHandovers = []namedHandover{
	{"an outbox", handover{sent: a1 | a2, replaced: twice}},
	{"a sender that signs rivals", handover{sent: a1 | b1, replaced: once}},
	{"an inbox", handover{inbox: true, sent: a1 | a2, replaced: once}},
	{"a captured source", handover{inbox: true, sent: a1 | b1, replaced: once}},
	{"the far key expires", handover{inbox: true, sent: a1, replaced: twice, expiry: 1}},
	{"the far key is succeeded", handover{inbox: true, sent: a1, replaced: once, rotates: true}},
	{"the table alone", handover{inbox: true, replaced: []int{0, 0, 0}, rotates: true, expiry: 1}},
	{"members come and go", handover{inbox: true, sent: a1, replaced: churn}},
	{"a split", handover{inbox: true, sent: a1, replaced: splitOff}},
	{"a merge", handover{inbox: true, sent: a1, replaced: merging, yields: true}},
}

var largeHandovers = []namedHandover{
	{"a sender that signs rivals, twice", handover{sent: a1 | b1, replaced: twice}},
	{"a sender with three messages", handover{sent: a1 | b1 | a2, replaced: once}},
	{"an inbox, twice", handover{inbox: true, sent: a1 | a2, replaced: twice}},
	{"a captured source with three messages", handover{inbox: true, sent: a1 | b1 | a2, replaced: once}},
	{"the far key is succeeded and expires", handover{inbox: true, sent: a1, replaced: twice, rotates: true, expiry: 1}},
	{"the same, for an outbox", handover{sent: a1, replaced: twice, rotates: true, expiry: 1}},
}

func TestHandover(t *testing.T) {
	t.Parallel()
	cases := smallHandovers
	if *large {
		cases = slices.Concat(cases, largeHandovers)
	}
	for _, c := range cases {
		check(t, c.name, &c.handover, "")
	}
}

// flaws has a case for each rule of the handover, with what goes wrong without it.
var flaws = []struct {
	handover
	want string
}{
	{handover{flaw: smallQuorum, sent: a1, replaced: once}, lost},
	{handover{flaw: sealInMemory, sent: a1, replaced: once}, lost},
	{handover{flaw: prevotesUnsealed, sent: a1, replaced: once}, lost},
	{handover{flaw: coversNothing, sent: a1, replaced: once}, lost},
	{handover{flaw: fewReports, sent: a1, replaced: once}, lost},
	{handover{flaw: unsignedReports, sent: a1, replaced: once}, lost},
	{handover{flaw: ownReportOnly, sent: a1, replaced: once}, refused},
	{handover{flaw: coversHeads, inbox: true, sent: a1, replaced: twice}, goesBack},
	{handover{flaw: coversMail, inbox: true, replaced: twice, rotates: true}, goesBack},
	{handover{flaw: coversNoYield, inbox: true, sent: a1, replaced: merging, yields: true}, goesBack},
	{handover{flaw: prevotesBlind, sent: a1, replaced: once}, stuck},
	{handover{flaw: sweepsSealed, sent: a1, replaced: once}, stuck},
	{handover{flaw: proposesBlind, sent: a1, replaced: once}, refused},
	{handover{flaw: usesUnproved, sent: a1, replaced: once}, refused},
	{handover{flaw: joinsInTurn, inbox: true, sent: a1 | b1 | a2, replaced: once}, refused},
	{handover{flaw: skipsCovered, inbox: true, sent: a1 | b1 | a2, replaced: once}, refused},
	{handover{flaw: picksRival, sent: a1 | b1, replaced: once}, fewCopies},
	{handover{flaw: capturedSource, inbox: true, sent: a1 | b1, replaced: once}, fewCopies},

	{handover{flaw: noEvidence, inbox: true, sent: a1, replaced: once}, forgery},
	{handover{flaw: storesUnproved, inbox: true, sent: a1, replaced: twice, expiry: 1}, stuck},
	{handover{flaw: byTheClock, inbox: true, sent: a1, replaced: once, expiry: 1}, stuck},
	{handover{flaw: liveTable, inbox: true, sent: a1, replaced: once, rotates: true}, refused},
	{handover{flaw: expiredSigns, inbox: true, replaced: twice, expiry: 1}, forgery},
	{handover{flaw: expiredLinks, inbox: true, replaced: twice, expiry: 1, rotates: true}, forgery},
	{handover{flaw: inheritsKeys, inbox: true, replaced: once, rotates: true}, forgery},
	{handover{flaw: anyCertificate, inbox: true, replaced: twice, rotates: true}, forgery},

	{handover{flaw: keepsAll, inbox: true, sent: a1, replaced: twice, expiry: 1}, stuck},
	{handover{flaw: activatesBlind, inbox: true, sent: a1, replaced: splitOff}, fewCopies},
	{handover{flaw: dropsTree, sent: a1, replaced: twice}, stuck},
	{handover{flaw: dropsBodies, inbox: true, sent: a1, replaced: twice}, stuck},
	{handover{flaw: leavesEarly, inbox: true, sent: a1, replaced: splitOff}, fewCopies},
}

func TestEachRuleOfTheHandoverIsNeeded(t *testing.T) {
	t.Parallel()
	for _, c := range flaws {
		check(t, string(c.flaw), &c.handover, c.want)
	}
}
