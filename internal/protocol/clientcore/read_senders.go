package clientcore

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An application sees senders, and not their streams. So its acknowledgements, and what it is told it has missed, span those.

// correspondent is how far an identity has come with one mail.Writer.
type correspondent struct {
	passed uint64 // the sum of the cursors in its streams
	gaps
	unlocks bool   // its streams carry no letters, so nothing of theirs is missed
	missed  uint64 // letters, as far as is known
	saved   gaps
	unacked []stretch
	// top is the highest rank that has been yielded, and ackedTop what that was when last all were acknowledged.
	top, ackedTop uint64
}

// gaps are letters of one sender's that were acknowledged elsewhere. Both counts only grow.
type gaps struct {
	skipped uint64 // lie behind the cursors
	told    uint64 // the application knows of
}

// Code implements the canonical encoding.
func (g *gaps) Code(c *wire.Coder) {
	c.Uint(&g.skipped)
	c.Uint(&g.told)
}

// Skip is letters in a row that were acknowledged elsewhere, and not yielded.
type Skip struct{ after, to uint64 }

// stretch is letters of one stream that were yielded in a row.
type stretch struct {
	stream mail.Stream
	after  uint64 // the number before its first letter
	end    mail.Position
	adds   gaps // what its first letter added, until that is acknowledged
}

// sender returns the correspondent that has written a stream.
func (in *inbox) sender(stream mail.Stream) *correspondent {
	c := in.correspondent(stream.Writer())
	c.unlocks = stream.Unlocks
	return c
}

func (in *inbox) correspondent(writer mail.Writer) *correspondent {
	if in.senders[writer] == nil {
		in.senders[writer] = new(correspondent)
	}
	return in.senders[writer]
}

// restoreMissed takes all of an identity's records of gaps, after its cursors.
func (in *inbox) restoreMissed(records []Record) error {
	heirs := writersByKey(in.cursors, in.senders)
	for _, r := range records {
		var key quorum.PublicKey
		var saved gaps
		if err := errors.Join(wire.Decode(r.Key[1:], &key), wire.Decode(r.Value, &saved)); err != nil {
			return err
		}
		if len(heirs[key]) == 0 {
			in.correspondent(mail.Writer(key)).restore(saved)
			continue
		}
		in.m.save(in.identity, r.Key, nil)
		for _, writer := range heirs[key] {
			c := in.senders[writer]
			share := gaps{skipped: min(saved.skipped, c.passed), told: saved.told}
			if writer != heirs[key][len(heirs[key])-1] {
				share.told = min(share.told, share.skipped)
			}
			saved = gaps{saved.skipped - share.skipped, saved.told - share.told}
			c.restore(share)
			in.m.save(in.identity, kv.Key(tableMissed, writer[:]), wire.Encode(&share))
		}
	}
	return nil
}

// writersByKey serves the migration of records that name a key in the place of a Writer. It returns the Writers with
// cursors, in order, for each key that is not itself the Writer of any.
func writersByKey(
	cursors map[mail.Stream]cursor, senders map[mail.Writer]*correspondent,
) map[quorum.PublicKey][]mail.Writer {
	var streams []mail.Stream
	for stream := range cursors {
		if !stream.IsPlain() && senders[mail.Writer(stream.Sender)] == nil {
			streams = append(streams, stream)
		}
	}
	slices.SortFunc(streams, compareStreams)
	writers := map[quorum.PublicKey][]mail.Writer{}
	for _, stream := range streams {
		if writer := stream.Writer(); !slices.Contains(writers[stream.Sender], writer) {
			writers[stream.Sender] = append(writers[stream.Sender], writer)
		}
	}
	return writers
}

func (c *correspondent) restore(saved gaps) { c.gaps, c.saved, c.missed = saved, saved, saved.told }

// had counts the sender's letters that have been yielded.
func (c *correspondent) had() uint64 {
	if c.unlocks {
		return 0
	}
	return beyond(c.passed, c.skipped)
}

// yielded notes a letter that skips some in its stream, and returns how many of its sender's the application is now to be
// told that it has missed. Those up to the number that was recalled for the stream were counted then.
func (c *correspondent) yielded(letter *Signed, skipped, recalled uint64) (missed uint64) {
	c.passed, c.skipped = c.passed+skipped+1, c.skipped+skipped
	c.missed = max(c.missed+min(skipped, letter.Message.After.Number-recalled), c.skipped)
	missed, c.told = c.missed-c.told, c.missed
	c.top = max(c.top, letter.Message.Rank)
	adds := gaps{skipped, missed}
	if last := len(c.unacked) - 1; last >= 0 && c.unacked[last].stream == letter.Message.Stream && adds == (gaps{}) {
		c.unacked[last].end = letter.Position
	} else {
		c.unacked = append(c.unacked, stretch{letter.Message.Stream, letter.Message.After.Number, letter.Position, adds})
	}
	return missed
}

// HasYielded reports whether each of a stream's letters up to a number has been yielded to an identity, or is among
// some that were acknowledged elsewhere.
func (m *Machine) HasYielded(id *Identity, stream mail.Stream, number uint64, skips []Skip) bool {
	at := m.inboxOf(id).cursors[stream]
	reached := max(at.yielded.Number, at.elsewhere.Number)
	for _, skip := range skips {
		if skip.after <= reached {
			reached = max(reached, skip.to)
		}
	}
	return number <= reached
}

// inherit notes that an earlier machine has yielded a stream up to a position which this one has not reached, and has told of its skips.
func (in *inbox) inherit(stream mail.Stream, position mail.Position, skips []Skip) {
	at, c := in.cursors[stream], in.sender(stream)
	after := at.yielded.Number
	var adds gaps
	for _, skip := range skips {
		if skip.to > after {
			skip.after = max(skip.after, after)
			adds.skipped, at.skips = adds.skipped+skip.to-skip.after, append(at.skips, skip)
		}
	}
	c.passed, c.skipped = c.passed+position.Number-after, c.skipped+adds.skipped
	adds.told = min(adds.skipped, beyond(c.skipped, c.told))
	c.missed, c.told = max(c.missed, c.skipped), c.told+adds.told
	c.unacked = append(c.unacked, stretch{stream, after, position, adds})
	in.noteSequel(stream)
	at.trail, at.yielded = at.trail.extended(after, position), position
	in.cursors[stream] = at
}

// ack acknowledges a letter, and all that were yielded before it from its sender, or else only those in its stream.
// In that case it may be one that only an earlier machine has yielded.
func (in *inbox) ack(stream mail.Stream, position mail.Position, inStream bool, skips []Skip) {
	at := in.cursors[stream]
	position = at.onChain(position)
	if inStream && position.Number > at.yielded.Number {
		in.inherit(stream, position, skips)
	}
	in.ackStretches(stream, position, func(s stretch) bool {
		precedes := s.stream.Original() == stream.Original() && s.stream.Base.Number <= stream.Base.Number
		endsBefore := s.stream.Base.Number+s.end.Number <= stream.Base.Number+position.Number
		return !inStream || precedes && endsBefore
	}, inStream)
}

// ackStretches acknowledges a letter with those before it in its own stream, and the earlier stretches that are covered.
func (in *inbox) ackStretches(stream mail.Stream, position mail.Position, covered func(stretch) bool, inStream bool) {
	c := in.senders[stream.Writer()]
	if c == nil || position.Number <= in.cursors[stream].acked.Number {
		return
	}
	last := slices.IndexFunc(c.unacked, func(s stretch) bool { return s.stream == stream && s.end.Number >= position.Number })
	if last < 0 {
		return
	}
	if latest := last == len(c.unacked)-1 && position == c.unacked[last].end; latest && (!inStream || last == 0) {
		c.ackedTop = c.top
	}
	saved, left := c.saved, c.unacked[:0]
	for i, s := range c.unacked[:last+1] {
		if s.stream == stream || covered(s) {
			end := s.end
			if i == last {
				end = position
			}
			in.ackOne(s.stream, end)
			adds := s.adds
			if end.Number <= s.after { // this machine has skipped the letter, so the cursor passes only a part of that gap
				adds = gaps{skipped: beyond(adds.skipped, s.after-end.Number)}
			}
			c.saved = gaps{c.saved.skipped + adds.skipped, c.saved.told + adds.told}
			s.adds = gaps{s.adds.skipped - adds.skipped, s.adds.told - adds.told}
			if end == s.end {
				continue
			}
		}
		left = append(left, s)
	}
	if c.saved != saved {
		in.m.save(in.identity, kv.Key(tableMissed, new(stream.Writer())[:]), wire.Encode(&c.saved))
	}
	// What is left moves up to the later stretches, so that the cost is not that of a long backlog.
	from := last + 1 - len(left)
	copy(c.unacked[from:], left)
	if c.unacked = c.unacked[from:]; len(c.unacked) == 0 {
		c.unacked = nil
	}
}
