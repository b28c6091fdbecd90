package clientcore

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// An application sees senders, and not their streams. So its acknowledgements, and what it is told it has missed, span those.

// correspondent is how far an identity has come with one sender.
type correspondent struct {
	met     uint64 // streams of which it has had a letter
	missed  uint64 // streams of which it has been told that it had none
	saved   uint64 // as many of those as its records have
	unacked []stretch
}

// stretch is letters of one stream that were yielded in a row.
type stretch struct {
	stream mail.Stream
	end    mail.Position
	missed uint64 // streams, by then
}

func (in *inbox) sender(key quorum.PublicKey) *correspondent {
	if in.senders[key] == nil {
		in.senders[key] = new(correspondent)
	}
	return in.senders[key]
}

func (in *inbox) restoreMissed(r Record) error {
	var key quorum.PublicKey
	var missed call.Number
	err := errors.Join(wire.Decode(r.Key[1:], &key), wire.Decode(r.Value, &missed))
	c := in.sender(key)
	c.missed, c.saved = uint64(missed), uint64(missed)
	return err
}

// yielded notes a letter, and returns how many whole streams are missing before it. Its rank counts them, if it is the first of its own.
func (c *correspondent) yielded(letter *Signed, opens, checked bool) (missed uint64) {
	if rank := letter.Message.Rank; checked {
		missed = rank - min(rank, c.met+c.missed)
	}
	if c.missed += missed; opens {
		c.met++
	}
	if last := len(c.unacked) - 1; last >= 0 && c.unacked[last].stream == letter.Message.Stream {
		c.unacked[last].end = letter.Position
	} else {
		c.unacked = append(c.unacked, stretch{letter.Message.Stream, letter.Position, c.missed})
	}
	return missed
}

// ack acknowledges a letter, and all that were yielded before it from its sender.
func (in *inbox) ack(stream mail.Stream, position mail.Position) {
	c := in.senders[stream.Sender]
	if c == nil || position.Number <= in.cursors[stream].acked.Number {
		return
	}
	i := slices.IndexFunc(c.unacked, func(s stretch) bool { return s.stream == stream && s.end.Number >= position.Number })
	if i < 0 {
		return
	}
	for _, earlier := range c.unacked[:i] {
		in.ackOne(earlier.stream, earlier.end)
	}
	in.ackOne(stream, position)
	if missed := c.unacked[i].missed; missed > c.saved {
		c.saved = missed
		in.m.save(in.identity, kv.Key(tableMissed, stream.Sender[:]), wire.Encode(new(call.Number(missed))))
	}
	if c.unacked[i].end == position {
		i++
	}
	if c.unacked = c.unacked[i:]; len(c.unacked) == 0 {
		c.unacked = nil
	}
}
