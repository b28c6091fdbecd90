package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A root must keep a receipt that may be forged if messages are held behind it. If it is forged, the messages before
// it are in no box. But their sender has had no receipt, and sends them again. They then go to the inbox from the call.

// earlier returns the messages of a run that lead to an unconfirmed release, or nil.
func (o *Outbox) earlier(entry *stream.Entry, run []mail.Message) []mail.Message {
	if entry.Doubt != stream.Unconfirmed {
		return nil
	}
	last := slices.IndexFunc(run, func(m mail.Message) bool { return m.Number() == entry.Released.Number })
	if last < 0 || run[last].Position(o.Env.Net) != entry.Released {
		return nil
	}
	return run[:last+1]
}

// withEarlier returns some of an outbox's messages, after those beyond a number that only a waiting call has.
func (d *pendingDelivery) withEarlier(after uint64, run []mail.Message) []mail.Message {
	for _, s := range d.sends {
		first := slices.IndexFunc(s.earlier, func(m mail.Message) bool { return m.After.Number == after })
		if first < 0 || len(run) > 0 && run[0].After.Number != s.earlier[len(s.earlier)-1].Number() {
			continue
		}
		if all := slices.Concat(s.earlier[first:], run); delivery.SizeOf(all) <= directBytes && len(all) <= mail.Window {
			return all
		}
	}
	return run
}
