// Package readers keeps a section's record of when each mailbox was last read, by which package space tells the idle.
//
//  1. The member that serves a read notes it, once in a few epochs, and tells the others.
//  2. Under each key a member copies the record of one fellow, and of all whose records go further back than its own.
//  3. Its own record then counts from as far back as those of over a third do.
//
// Nothing is signed or agreed. The record only decides one member's answer to an inquiry, and no vote depends on it.
// A member whose record is too short calls no mailbox idle, and so does one that has too many reads to note. A liar can
// add reads, as any stranger can by reading, but cannot hide one that an honest member has served.
//
// Nothing is noted or sent while no member has much unread mail.
package readers

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// tellAfter gathers the reads that a member tells of into one message.
const tellAfter = time.Second

// Readers is one member's part.
type Readers struct {
	*delivery.Member
	record *record
	growth growth

	neededAt time.Time  // when this member or a fellow last had need of the record
	prunedAt mail.Epoch // when old reads were last dropped
	untold   []peer.Read
	telling  env.Timer

	askedUnder chain.Ref // is zero until the node has asked since its start
	copies     map[quorum.PublicKey]*copying
}

// copying is a fellow's record that has been asked for under the present key.
type copying struct {
	next  uint64
	since mail.Epoch // the latest that its pages have named
	whole bool
}

// New restores the part, and lets the accounts consult its record.
func New(member *delivery.Member) *Readers {
	r := &Readers{Member: member, record: openRecord(member.Env)}
	if r.record.kept() {
		r.neededAt = member.Env.Now
	}
	member.Space.Claims.Reads = r.record
	return r
}

// Read notes that a mailbox's owner reads it here.
func (r *Readers) Read(recipient address.Address) {
	reader := space.ReaderOf(recipient)
	if !r.record.kept() || !reader.Within(r.record.prefix) || r.record.ReadWithin(reader, space.ReadsEvery-1) {
		return
	}
	read := peer.Read{Reader: uint64(reader), At: r.record.now()}
	r.note(read)
	r.untold = append(r.untold, read)
	if len(r.untold) == peer.MaxReads {
		r.tell()
	} else if !r.telling.Running() {
		r.Env.Set(&r.telling, tellAfter, r.tell)
	}
}

func (r *Readers) note(read peer.Read) {
	if !r.record.note(read) {
		clear(r.copies) // They have lost a read too.
	}
}

func (r *Readers) tell() {
	r.Env.Stop(&r.telling)
	r.Env.Mention(r.Atlas.Own().Members, &peer.Reads{Reads: r.untold})
	r.untold = nil
}

// Tick starts, trims or ends the record, and asks for copies under each new key. It is for every few seconds.
func (r *Readers) Tick() {
	own, serving := r.Atlas.Serving()
	if !serving {
		return
	}
	r.growth.sample(r.Env.Net, r.Env.Now, r.Space.Claims.Unread())
	if r.Space.Claims.NeedsReads() {
		r.neededAt = r.Env.Now
	}
	r.Changed()
	if r.Space.Claims.NeedsReads() && r.askedUnder != own.Ref {
		r.ask()
	}
}

// Changed keeps the record's extent to the node's section, and to the time that may be asked about.
func (r *Readers) Changed() {
	if !r.Atlas.Seated() {
		return
	}
	prefix, now := r.Atlas.Own().Prefix, r.record.now()
	covered := r.record.prefix.Len() <= prefix.Len() && r.record.prefix.Overlaps(prefix)
	switch {
	case r.Env.Now.Sub(r.neededAt) > r.Env.Net.Params.Lifetime:
		if r.record.kept() {
			r.record.narrow(extent{})
		}
	case !r.record.kept() || !covered: // After a merge, the other half's reads may never have been noted.
		r.record.setExtent(extent{prefix, now})
		r.askedUnder, r.copies = chain.Ref{}, nil
	case prefix != r.record.prefix || now >= r.prunedAt+stream.EpochsADay:
		r.record.narrow(extent{prefix, max(r.record.since, r.oldestNeeded())})
		r.prunedAt = now
	}
}

// oldestNeeded returns the epoch of the oldest read that may keep a claim.
// A record that is half full keeps only those that do so at present.
func (r *Readers) oldestNeeded() mail.Epoch {
	span := space.LongestLately
	if lately := r.Space.Claims.Lately(); lately > 0 && r.record.count > r.record.limit/2 {
		span = lately
	}
	now := r.record.now()
	return now - min(now-1, span+space.ReadsEvery+1)
}

// ask starts the copies. A node that has just started may have missed any read, so it copies from all.
func (r *Readers) ask() {
	own := r.Atlas.Own()
	chosen, _ := r.Env.Pick(own.Members)
	r.copies = map[quorum.PublicKey]*copying{}
	for _, member := range own.Members {
		m := &peer.AskReads{Prefix: own.Prefix}
		switch {
		case member.Key == r.Env.Self.Key:
			continue
		case member.Key == chosen.Key || r.askedUnder == chain.Ref{}:
			m.Before = mail.MaxEpoch
		case r.record.since > r.oldestNeeded():
			m.Before = r.record.since
		}
		r.copies[member.Key] = new(copying)
		r.Env.Send(member.Contact, m)
	}
	r.askedUnder = own.Ref
}

// AskReads has the record kept for a fellow, and answers with a page if that fellow wants one.
func (r *Readers) AskReads(from quorum.PublicKey, m *peer.AskReads) {
	if own := r.Atlas.Own(); !own.Roster.Has(from) || own.Prefix != m.Prefix {
		return
	}
	r.neededAt = r.Env.Now
	r.Changed()
	if r.record.prefix != m.Prefix || !r.record.kept() || r.record.since >= m.Before {
		return
	}
	page := &peer.Reads{Since: r.record.since, From: m.From}
	r.record.each(space.Reader(m.From), func(read peer.Read) bool {
		if len(page.Reads) == peer.MaxReads {
			page.Next = read.Reader
			return false
		}
		page.Reads = append(page.Reads, read)
		return true
	})
	r.Env.Send(chain.Contact{Key: from}, page)
}

// Reads takes what a fellow tells, or a page of its record.
func (r *Readers) Reads(from quorum.PublicKey, m *peer.Reads) {
	if !r.Atlas.Own().Roster.Has(from) || !r.record.kept() {
		return
	}
	for _, read := range m.Reads {
		r.note(read)
	}
	c := r.copies[from]
	if c == nil || c.whole || m.Since == 0 || m.From != c.next {
		return
	}
	c.since, c.next, c.whole = max(c.since, m.Since), m.Next, m.Next <= m.From
	if c.whole {
		r.extend()
		return
	}
	r.Env.Send(chain.Contact{Key: from}, &peer.AskReads{Prefix: r.record.prefix, Before: mail.MaxEpoch, From: m.Next})
}

// extend has the record count from as far back as over a third's whole copies do. One of those is honest.
func (r *Readers) extend() {
	var sinces []mail.Epoch
	roster := r.Atlas.Own().Roster
	for _, member := range roster {
		if c := r.copies[member]; c != nil && c.whole {
			sinces = append(sinces, c.since)
		}
	}
	if slices.Sort(sinces); len(sinces) >= roster.Witnesses() {
		r.record.setExtent(extent{r.record.prefix, min(r.record.since, sinces[roster.Witnesses()-1])})
	}
}

// Describe adds to a node's status what its unread mail takes, and what follows from that.
func (r *Readers) Describe(room *call.Room) {
	claims := &r.Space.Claims
	room.Unread = claims.Unread()
	room.FullAt = r.growth.reaches(r.Env.Net, r.Env.Now, room.Unread, room.Inboxes.Limit)
	if claims.InForce() {
		room.IdleBefore = (r.record.now() - claims.Lately()).Start(r.Env.Net)
	}
}
