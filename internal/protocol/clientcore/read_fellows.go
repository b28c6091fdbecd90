package clientcore

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Each device with a key of its own is a sender for the order of mail. But an application sees identities, and its
// acknowledgement covers all that it was yielded before from the same one.

// fellows has, for each identity that has written from such a device, the letters that are yielded and not
// acknowledged, in order. Of those in a row from one stream it has the last.
type fellows map[quorum.PublicKey][]StreamEnd

// note follows a letter that is yielded.
func (f *fellows) note(in *inbox, letter *Signed) {
	name := letter.Message.Stream
	ends, noted := (*f)[name.From()]
	if !noted && name.Grant.IsZero() {
		return
	}
	if own := in.senders[mail.Writer(name.From())]; !noted && own != nil {
		for _, s := range own.unacked {
			ends = append(ends, StreamEnd{s.stream, s.end})
		}
	}
	for len(ends) > 0 && ends[0].Position.Number <= in.cursors[ends[0].Stream].acked.Number {
		ends = ends[1:]
	}
	if last := len(ends) - 1; last >= 0 && ends[last].Stream == name {
		ends = ends[:last]
	}
	if *f == nil {
		*f = fellows{}
	}
	(*f)[name.From()] = append(ends, StreamEnd{name, letter.Position})
}

// ack acknowledges what the other devices of a letter's identity had sent, and was yielded before that letter.
func (f *fellows) ack(in *inbox, name mail.Stream, position mail.Position) {
	ends := (*f)[name.From()]
	if len(ends) == 0 || position.Number <= in.cursors[name].acked.Number {
		return
	}
	i := slices.IndexFunc(ends, func(e StreamEnd) bool { return e.Stream == name && e.Position.Number >= position.Number })
	for _, end := range ends[:max(i, 0)] {
		in.ack(end.Stream, end.Position, false, nil)
	}
	(*f)[name.From()] = ends[max(i, 0):]
}
