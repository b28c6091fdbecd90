package clientcore

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Members count the letters that they serve a device no more, and the device those that it has had. The difference was
// discarded, was read before the device was listed, or was acknowledged by a copy of the device's state.
// What an honest member says gives no more than the truth, so a reader takes a count that more than a third reach.

var errUncounted = errors.New("too few members agree on how much mail has been acknowledged")

// hearing is the latest word of each member.
type hearing struct {
	roster quorum.Roster
	words  map[quorum.PublicKey]*call.Word
}

// repeat gives all the words to a tally.
func (h *hearing) repeat(to tally) {
	for _, member := range h.roster {
		if word := h.words[member]; word != nil {
			to(member, word)
		}
	}
}

// kept returns how many letters of a stream have been yielded here and are still in the mailbox, if a member has it acknowledged so far.
func (in *inbox) kept(stream mail.Stream, acked call.Number) uint64 {
	return beyond(in.cursors[stream].yielded.Number, uint64(acked))
}

func beyond(count, other uint64) uint64 { return count - min(count, other) }

// noteMissed works out how many letters have been missed from the senders of some streams, about which members have been asked.
func (in *inbox) noteMissed(streams []mail.Stream, heard *hearing) {
	counts := map[quorum.PublicKey][]uint64{}
	for _, word := range heard.words {
		if len(word.Dropped) != len(streams) || len(word.Acknowledged) != len(streams) {
			continue
		}
		known := map[quorum.PublicKey]uint64{} // letters that have left, or that are there and have been had
		for i, stream := range streams {
			if _, counted := known[stream.Sender]; !counted {
				known[stream.Sender] = uint64(word.Dropped[i])
			}
			known[stream.Sender] += in.kept(stream, word.Acknowledged[i])
		}
		for sender, count := range known {
			counts[sender] = append(counts[sender], count)
		}
	}
	for sender, counts := range counts {
		if slices.Sort(counts); len(counts) >= heard.roster.Witnesses() {
			c := in.sender(sender)
			c.missed = max(c.missed, beyond(counts[len(counts)-heard.roster.Witnesses()], c.had()))
		}
	}
}

// CountMissed is finished once Count says how many letters have left an identity's mailbox, from any sender, without its having had them.
// A third can neither add to that, nor hide an acknowledgement that was confirmed.
type CountMissed struct {
	Task     *Task
	Identity *Identity
	Count    *uint64
}

func (c CountMissed) apply(m *Machine) {
	in := m.inboxOf(c.Identity)
	// What it has had of other streams than these is acknowledged, and so is in the members' counts.
	var open, unconfirmed []mail.Stream
	for stream, at := range in.cursors {
		if at.yielded != at.acked {
			open = append(open, stream)
		} else if in.unconfirmed[stream] {
			unconfirmed = append(unconfirmed, stream)
		}
	}
	slices.SortFunc(open, compareStreams)
	slices.SortFunc(unconfirmed, compareStreams)
	open = append(open, unconfirmed...)
	q := call.Question{Box: mail.Inbox, Device: c.Identity.Device, Streams: open[:min(len(open), call.MaxMarks)]}
	missed := make([]call.Number, 1)
	c.Task.trouble = errUncounted
	m.quorumRead(&c.Task.scope, c.Identity, q, func(roster quorum.Roster) tally {
		agree := recollection(roster, missed)
		return func(from quorum.PublicKey, answer *call.Word) bool {
			return len(answer.Acknowledged) == len(q.Streams) && agree(from, &call.Word{Acknowledged: []call.Number{in.allMissed(q.Streams, answer)}})
		}
	}, func() {
		*c.Count = uint64(missed[0])
		m.finish(c.Task, nil)
	})
}

// allMissed returns how many letters have been missed by one member's word.
func (in *inbox) allMissed(streams []mail.Stream, word *call.Word) call.Number {
	known, had := uint64(word.AllDropped), uint64(0)
	for i, stream := range streams {
		known += in.kept(stream, word.Acknowledged[i])
	}
	for _, c := range in.senders {
		had += c.had()
	}
	return call.Number(beyond(known, had))
}
