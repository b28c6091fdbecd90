package poll

import (
	"maps"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A client may go on in a stream that its directory's last client has given up. But the directory may have copies,
// and two that both went on would fork the stream. So a member grants the next number to one question only.
// No promise rests on that: the claims are in memory, and a sender that forks its stream is told so.

// maxClaims bounds those whose message has yet to come. Beyond it clients open new streams.
const maxClaims = 1 << 12

// claims has the nonce of the question to which each stream's next number has been granted.
type claims map[mail.Stream]uint64

// grant reports whether a question may have the number after the one that it has reached, and notes it if so.
func (ps *Polls) grant(q *call.Question) bool {
	name := q.Streams[0]
	e := ps.Ledger.Get(mail.Outbox, name)
	atHead := len(q.Reached) > 0 && q.Reached[0] > 0 && e.Head.Number == uint64(q.Reached[0])
	if !atHead || e.Forked || !ps.claimable(name) {
		return false
	}
	if claimant, claimed := ps.claims[name]; claimed || len(ps.claims) >= maxClaims {
		return claimed && claimant == q.Nonce
	}
	ps.claims[name] = q.Nonce
	return true
}

// claimable reports whether a stream is of an age at which clients write in it, so that a claim on it expires.
func (ps *Polls) claimable(name mail.Stream) bool {
	net, now := ps.Env.Net, ps.Env.Now
	return name.Writable(net, now) && name.Before(mail.EpochAt(net, now.Add(net.Params.Skew))+1)
}

// Touched follows a change of an outbox.
func (ps *Polls) Touched(before, after *stream.Entry) {
	if after.Head.Number > before.Head.Number {
		delete(ps.claims, after.Stream)
	}
}

func (ps *Polls) shedClaims() {
	maps.DeleteFunc(ps.claims, func(name mail.Stream, _ uint64) bool { return !ps.claimable(name) })
}
