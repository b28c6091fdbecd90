package poll

import (
	"encoding/binary"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A client may go on in a stream that its directory's last client has given up. But the directory may have copies,
// and two that both went on would fork the stream. So a member grants the next number to one question only.
//
// A member grants only what it remembers to be unused: the number after a head that it has seen arrive since it
// started. A head on its disk proves nothing, because a rollback may have erased later messages that a reader has had.

// claimsKept is how many of the latest heads a member remembers at least, and half as many as at most. The client of
// an older stream opens a new one.
const claimsKept = 1 << 16

// unclaimed stands for no question's nonce.
const unclaimed = 0

// claims has, for each of those heads, the nonce of the question to which the next number has been granted.
type claims struct{ newer, older map[uint64]uint64 }

// headKey names a head in little room. Its hash covers the stream and the number.
func headKey(head mail.Position) uint64 { return binary.BigEndian.Uint64(head.Hash[:]) }

func (c *claims) add(head mail.Position) {
	if c.newer == nil || len(c.newer) >= claimsKept {
		c.newer, c.older = map[uint64]uint64{}, c.newer
	}
	c.newer[headKey(head)] = unclaimed
}

func (c *claims) remove(head mail.Position) {
	delete(c.newer, headKey(head))
	delete(c.older, headKey(head))
}

// claim gives a head to a nonce, and reports false if the head is unknown or another's.
func (c *claims) claim(head mail.Position, nonce uint64) bool {
	key, claimant := headKey(head), max(nonce, unclaimed+1)
	for _, heads := range []map[uint64]uint64{c.newer, c.older} {
		if holder, known := heads[key]; known && (holder == unclaimed || holder == claimant) {
			heads[key] = claimant
			return true
		}
	}
	return false
}

// grant reports whether a question may have the number after the one that it has reached, and notes it if so.
func (ps *Polls) grant(q *call.Question) bool {
	name := q.Streams[0]
	e := ps.Ledger.Get(mail.Outbox, name)
	atHead := len(q.Reached) > 0 && e.Head.Number == uint64(q.Reached[0])
	if !atHead || e.Forked || !ps.claimable(name) {
		return false
	}
	return ps.claims.claim(e.Head, q.Nonce)
}

// claimable reports whether a stream is of an age at which clients write in it.
func (ps *Polls) claimable(name mail.Stream) bool {
	net, now := ps.Env.Net, ps.Env.Now
	return name.Writable(net, now) && name.Before(mail.EpochAt(net, now.Add(net.Params.Skew))+1)
}

// Touched follows a change of an outbox. Mail that a member copies as it catches up, or takes in doubt, may be old.
func (ps *Polls) Touched(before, after *stream.Entry) {
	if after.Head == before.Head {
		return
	}
	ps.claims.remove(before.Head)
	if after.Head.Number > before.Head.Number && before.Doubt == stream.Sure && ps.Atlas.Seated() {
		ps.claims.add(after.Head)
	}
}
