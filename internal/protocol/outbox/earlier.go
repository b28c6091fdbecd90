package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A root must keep a receipt that may be forged if messages are held behind it. If it is forged, the messages before
// it are in no box. But their sender has had no receipt, and sends them again. They then go to the inbox from the calls.

// earlier returns the messages of a run that may lead to an unconfirmed release, or nil.
func earlier(entry *stream.Entry, run []mail.Message) []mail.Message {
	if entry.Doubt != stream.Unconfirmed || run[0].Number() > entry.Released.Number {
		return nil
	}
	return run[:min(uint64(len(run)), entry.Released.Number-run[0].After.Number)]
}

// joinEarlier returns the messages after a number that lead to a release. It returns nil if the waiting calls lack
// any of them, or if they are more than a window. It goes back from the release, so the hashes keep out any false run.
func (v *view) joinEarlier(d *pendingDelivery, after uint64, released mail.Position) (run []mail.Message) {
	for at := released; at.Number > after; at = run[0].After {
		part := v.leadingTo(d, at)
		if part == nil {
			return nil
		}
		run = slices.Concat(part[max(after, part[0].After.Number)-part[0].After.Number:], run)
		if len(run) > mail.Window || delivery.SizeOf(run) > 2*mail.WindowBytes {
			return nil
		}
	}
	return run
}

// leadingTo returns one call's earlier messages up to a position, or nil.
func (v *view) leadingTo(d *pendingDelivery, at mail.Position) []mail.Message {
	for _, s := range d.sends {
		last := slices.IndexFunc(s.earlier, func(m mail.Message) bool { return m.Number() == at.Number })
		if last >= 0 && s.earlier[last].Position(v.Env.Net) == at {
			return s.earlier[:last+1]
		}
	}
	return nil
}

// relayEarlier sends a run that is too large to go direct section by section, with the certificate of the offer that
// has found it missing. The calls give up their earlier messages, so a sender pays for each such parcel.
func (as *attempts) relayEarlier(offer *attempt, run []mail.Message) {
	d := offer.delivery
	at := as.start(d, offer.certificate.Position.Number)
	at.certificate, at.left = offer.certificate, as.Env.Now
	parcel := as.label(at)
	parcel.Messages = run
	as.Relay.Post(d.stream.Recipient, parcel, as.lanes.number(d))
	for _, s := range d.sends {
		s.earlier = nil
	}
}
