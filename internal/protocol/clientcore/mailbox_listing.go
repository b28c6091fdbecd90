package clientcore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Unread is one sender's mail that has yet to be acknowledged.
type Unread struct {
	From            quorum.PublicKey
	Messages, Bytes uint64
}

// Contents is what waits for an identity, and the rules that it has made.
type Contents struct {
	Unread           []Unread // the largest first
	Blocked, Allowed []quorum.PublicKey
}

// entry is one stream of a sender's mail, or a rule about that sender. Members agree on each by
// itself, since different quorums sign for different streams, and so hardly any need hold all of a sender's.
type entry struct {
	stream      mail.Stream
	sender      quorum.PublicKey
	rule, block bool
	device      mail.DeviceRule // if it is about a device instead
	keys        string          // the encoded message, if it is a mail.KeyList
}

// keyRule returns the message of an entry that has keys.
func (e entry) keyRule() *mail.Message {
	m := new(mail.Message)
	if err := wire.Decode([]byte(e.keys), m); err != nil {
		panic(err)
	}
	return m
}

// listing is what one member says that a mailbox holds.
type listing map[entry]Unread

func (l listing) add(e entry, messages, bytes uint64) {
	l[e] = Unread{e.sender, l[e].Messages + messages, l[e].Bytes + bytes}
}

// listings are each member's first and latest. Both count, so that members can agree though mail comes and goes.
type listings struct {
	roster        quorum.Roster
	first, latest map[quorum.PublicKey]listing
	agreed        listing
}

// take reports whether the members now agree on all that any of them has listed.
func (l *listings) take(from quorum.PublicKey, said listing) bool {
	if l.latest[from] = said; l.first[from] == nil {
		l.first[from] = said
	}
	if len(l.first) < l.roster.Quorum() {
		return false
	}
	all := true
	for _, first := range l.first {
		for e := range first {
			if _, done := l.agreed[e]; !done && !l.agree(e) {
				all = false
			}
		}
	}
	return all
}

// agree settles an entry if an honest member has listed as many messages as a quorum have at most. That quorum
// shares an honest member with the signers of any receipt, so whatever had one is counted or was acknowledged.
func (l *listings) agree(e entry) bool {
	var least, most, bytes []uint64
	for member := range l.first {
		a, b := l.first[member][e], l.latest[member][e]
		least, most = append(least, min(a.Messages, b.Messages)), append(most, max(a.Messages, b.Messages))
		bytes = append(bytes, max(a.Bytes, b.Bytes))
	}
	slices.Sort(least)
	slices.Sort(most)
	slices.Sort(bytes)
	honest := len(most) - l.roster.Witnesses()
	if most[honest] < least[l.roster.Quorum()-1] {
		return false
	}
	l.agreed[e] = Unread{e.sender, most[honest], bytes[honest]}
	return true
}

// addPage takes down a page of one member's listing.
func (l listing) addPage(n *chain.Network, page []call.Unread) {
	for _, unread := range page {
		e := entry{stream: unread.Stream, sender: unread.Stream.From()}
		payload := ruleIn(n, &unread)
		if rule, ok := mail.ParseRule(payload); ok {
			e.sender, e.rule, e.block = rule.Sender, true, rule.Block
		} else if rule, ok := mail.ParseDeviceRule(payload); ok && unread.Stream.Grant.IsZero() {
			e.device = rule
		} else if payload != nil && mail.ParseKeyList(unread.Rule) != nil {
			e.keys = string(wire.Encode(unread.Rule))
		}
		l.add(e, unread.Messages, unread.Bytes)
	}
}

// ruleIn returns the payload of the rule that a stream holds, if the mailbox's owner has signed it.
// Otherwise a member could have any mail dropped as an old rule.
func ruleIn(n *chain.Network, unread *call.Unread) []byte {
	m := unread.Rule
	if m == nil || m.Stream != unread.Stream || !m.Stream.IsRule() {
		return nil
	}
	if _, err := m.Check(n); err != nil {
		return nil
	}
	return m.Payload
}

// contents sums a listing up by sender.
func (l listing) contents() (box Contents) {
	bySender := listing{}
	for e, unread := range l {
		if e.stream.Unlocks { // it takes room, but holds no letters
			unread.Messages = 0
		}
		e.stream = mail.Stream{}
		bySender.add(e, unread.Messages, unread.Bytes)
	}
	for e, unread := range bySender {
		switch {
		case unread.Messages+unread.Bytes == 0, e.device.Kind != 0, e.keys != "":
		case e.rule && e.block:
			box.Blocked = append(box.Blocked, e.sender)
		case e.rule && bySender[entry{sender: e.sender, rule: true, block: true}].Messages > 0: // a block overrides it
		case e.rule:
			box.Allowed = append(box.Allowed, e.sender)
		default:
			box.Unread = append(box.Unread, unread)
		}
	}
	byName := func(a, b quorum.PublicKey) int { return slices.Compare(a[:], b[:]) }
	slices.SortFunc(box.Unread, func(a, b Unread) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), byName(a.From, b.From))
	})
	slices.SortFunc(box.Blocked, byName)
	slices.SortFunc(box.Allowed, byName)
	return box
}

// deviceRules returns those of a listing, in a fixed order.
func (l listing) deviceRules() (rules []mail.DeviceRule) {
	byPayload := func(a, b entry) int {
		return slices.Compare(a.device.Payload(), b.device.Payload())
	}
	for _, e := range slices.SortedFunc(maps.Keys(l), byPayload) {
		if e.device.Kind != 0 && l[e].Messages > 0 {
			rules = append(rules, e.device)
		}
	}
	return append(rules, l.keyLists().Rules()...)
}

// keyLists returns those of a listing, the latest first.
func (l listing) keyLists() (lists mail.KeyLists) {
	for e, unread := range l {
		if e.keys != "" && unread.Messages > 0 {
			lists = append(lists, mail.ParseKeyList(e.keyRule()))
		}
	}
	return lists.Latest()
}
