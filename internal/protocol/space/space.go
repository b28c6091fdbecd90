// Package space charges all that a node stores about mail to someone, and says who may add to it.
//
// An inbox is charged to its sender's account with that recipient, and an outbox to its sender.
// (The mail that awaits a receipt is charged to the member that brought it: see package allowance.)
// While there is room, anyone may use it. Once room is short, those who have no account get none, and those who have
// one get equal shares of what is left. So identities, which are free, can take the spare room but not the rest.
// Long before that, mailboxes that nobody has read lately lose their claim: see Claims.
//
// Each node keeps its accounts in memory, and makes them again from its ledger when it starts. Members
// need not agree on them. Outlook is the other half: what a sender's section has heard of all this.
package space

import (
	"github.com/lanternet/lanternet/internal/protocol/call"
	"hash/maphash"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A node's allowance of disk is divided into sixteenths. Inboxes have ten, outboxes four, and mail that awaits its receipt two.
const (
	parts = 16

	// From crowdedAt a sender needs an account, and has a share of one part.
	// What was on its way, or what a source had not heard about, is still taken.
	crowdedAt = 6
	// From tightAt a message must fit in its sender's share even if that sender has nothing unread, and just before closedAt none does.
	// Then even accepted mail is turned away, and waits in its outbox.
	tightAt, closedAt = 9, 10

	// From outboxesCrowdedAt a sender needs an account to open a stream, and has a share of one part. From outboxesClosedAt none may.
	outboxesCrowdedAt, outboxesClosedAt = 3, 4

	// From outboxesTrimmedAt the hashes of delivered messages give way, until they take only this fraction of a part.
	outboxesTrimmedAt, leastHashes = 2, 16

	// However many write to a full mailbox, each has this fraction of it.
	leastShare = 256

	// What was accepted before a block must stay readable. So a blocked sender's unlocks may take this multiple of its
	// unread letters. An unlock is less than three times the size of the shortest letter.
	unlockShare = 4
)

// largest is what the largest message counts as.
var largest = int64(stream.Size(&mail.Message{}) + mail.MaxPayload)

// Limits are a node's settings.
type Limits struct {
	Disk    int64 // for all mail
	Mailbox int64 // of one recipient's unread mail, from which its senders are held to their shares
}

// Waiting is the part of the disk for mail that awaits its receipt.
func (l Limits) Waiting() int64 { return l.Disk / parts * (parts - closedAt - outboxesClosedAt) }

// name stands for an account's owner. It is a quarter of a key's size, and its seed keeps anyone from aiming at another's.
type name uint64

// pair is a sender and a recipient.
type pair struct {
	sender    mail.Writer
	recipient address.Address
}

func pairOf(s *mail.Stream) pair { return pair{s.Writer(), s.Recipient} }

// unreadLetters returns how much waits of the mail for which a stream carries the unlocks.
func (a *Accounts) unreadLetters(unlocks *mail.Stream) int64 {
	letters := mail.Stream{Sender: unlocks.Signer(), Grant: unlocks.Grant, Recipient: unlocks.Recipient}
	return a.pairs[nameOf(a, pairOf(&letters))].unread
}

// account is what one sender has in one mailbox.
type account struct {
	unread, total int64
	dropped       int64  // messages, since they were acknowledged
	heads         uint64 // the sum of its streams' Shares
}

// Accounts are one node's.
type Accounts struct {
	// DiskFull says that the disk itself has no room, whoever has filled it. Then no part has any.
	// Until DiskSpent there is still some for what the node's fellows have taken in.
	DiskFull, DiskSpent bool
	DiskSpare           int64 // how many more bytes make the disk full, or zero if that is not known
	Shortages           Shortages
	Claims              Claims

	limits Limits
	ledger *stream.Ledger
	seed   maphash.Seed

	inboxes   int64
	pairs     map[name]account
	writers   map[name]int     // by recipient: the senders that have unread mail there
	dropped   map[name]int64   // by recipient: the sum of its accounts'
	mailboxes map[name]mailbox // by recipient
	heavy     heavy
	ruled     map[name]int64 // by recipient: what its rules take
	rules     rules
	devices

	outboxes int64
	hashes   int64 // the part of that which the ledger can do without
	grown    bool  // since Trim last looked
	senders  map[name]int64

	waiting  int64 // the bodies in outboxes
	finished finished
	ending   int // inboxes whose sources have closed them, and that are not yet due
}

// Open charges for all that is in a ledger. Changed must be told of every change from then on.
func Open(ledger *stream.Ledger, limits Limits) *Accounts {
	a := &Accounts{
		limits: limits, ledger: ledger, seed: maphash.MakeSeed(),
		pairs: map[name]account{}, writers: map[name]int{}, dropped: map[name]int64{}, senders: map[name]int64{}, rules: newRules(),
		devices: newDevices(),
		heavy:   heavy{}, ruled: map[name]int64{},
		mailboxes: map[name]mailbox{},
		finished:  finished{{}, {}}, Shortages: Shortages{},
		Claims: Claims{part: limits.Disk / parts},
	}
	var ruling, shared []*stream.Entry
	ledger.Each(address.Prefix{}, func(_ stream.Slot, e *stream.Entry) bool {
		if a.charge(&stream.Entry{}, e); isRule(e) {
			ruling = append(ruling, e)
		}
		if len(e.Parts) > len(e.Cursors) {
			shared = append(shared, e)
		}
		return true
	})
	for _, e := range ruling {
		a.noteRule(e)
	}
	for _, e := range shared { // up to disk format 6 there were only parts
		a.migrateParts(e)
		a.charge(e, ledger.Get(mail.Inbox, e.Stream))
	}
	return a
}

func nameOf[T comparable](a *Accounts, owner T) name { return name(maphash.Comparable(a.seed, owner)) }

// Changed follows a change to a box.
func (a *Accounts) Changed(before, after *stream.Entry) {
	if a.charge(before, after); isRule(after) {
		a.noteRule(after)
	}
}

func (a *Accounts) charge(before, after *stream.Entry) {
	a.countFinished(before, -1)
	a.countFinished(after, 1)
	overhead, bodies := after.Overhead()-before.Overhead(), after.Bytes-before.Bytes
	if after.Box == mail.Outbox {
		a.outboxes, a.hashes, a.grown = a.outboxes+overhead, a.hashes+after.HashBytes()-before.HashBytes(), a.grown || overhead > 0
		a.waiting += bodies
		add(a.senders, nameOf(a, after.Stream.Sender), overhead)
		return
	}
	a.inboxes += overhead + bodies
	a.Claims.count(before, -1)
	a.Claims.count(after, 1)
	owner := nameOf(a, pairOf(&after.Stream))
	old := a.pairs[owner]
	now := account{old.unread + bodies, old.total + overhead + bodies, old.dropped, old.heads}
	if before.Head != after.Head {
		now.heads ^= stream.Share(&after.Stream, before.Head.Number) ^ stream.Share(&after.Stream, after.Head.Number)
	}
	a.noteMailbox(before, after)
	switch {
	case after.Stream.IsRule():
		add(a.ruled, nameOf(a, after.Stream.Recipient), overhead+bodies)
	case !after.Stream.Unlocks: // which holds no letters that a reader could miss
		released := int64(after.Released.Number - before.Released.Number)
		if !after.IsTally() { // which has the zero key for a sender, as mail may
			now.dropped += released
		}
		add(a.dropped, nameOf(a, after.Stream.Recipient), released)
		a.countAhead(before, -1)
		a.countAhead(after, 1)
		a.countReleasers(before, after)
	}
	if max(old.unread, now.unread) >= largest {
		a.heavy.note(nameOf(a, after.Stream.Recipient), owner, now.unread, a.limits.Mailbox)
	}
	if a.pairs[owner] = now; now.total == 0 {
		delete(a.pairs, owner)
	}
	add(a.writers, nameOf(a, after.Stream.Recipient), int(min(now.unread, 1)-min(old.unread, 1)))
}

func add[K comparable, T int | int64](sums map[K]T, owner K, more T) {
	if more == 0 {
		return
	}
	if sums[owner] += more; sums[owner] == 0 {
		delete(sums, owner)
	}
}

// Overrun reports whether the boxes, or so many bytes of messages, are more than two sections would hold that had this node's allowance.
func (a *Accounts) Overrun(bytes int64) bool {
	return max(a.inboxes+a.outboxes, bytes)/2 > a.limits.Disk
}

func (a *Accounts) part() int64 { return a.limits.Disk / parts }

// Crowded reports whether inboxes take mail only from those who have an account.
func (a *Accounts) Crowded() bool { return a.DiskFull || a.inboxes >= a.Claims.open() }

// Room returns how many more bytes a stream's sender may send to its recipient.
func (a *Accounts) Room(s *mail.Stream) int64 {
	owner := nameOf(a, pairOf(s))
	own := a.pairs[owner]
	if a.rules.block(a.about(s)) && !s.IsRule() {
		if !s.Unlocks {
			return 0
		}
		return max(min(unlockShare*a.unreadLetters(s)-own.unread, a.diskRoom(s)), 0)
	}
	limit, writers := a.limits.Mailbox, int64(a.writers[nameOf(a, s.Recipient)])
	share := limit / min(max(writers, 1), leastShare)
	room := max(limit-a.ledger.Totals.Mailbox(s.Recipient), share-own.unread)
	file := min(LargestFile, limit) - own.unread
	if file > room && a.heavy.heaviest(nameOf(a, s.Recipient), owner, a.pairs) {
		room = file
	}
	if own.unread == 0 || a.mayRule(s) {
		room = max(room, largest)
	}
	return max(min(room, a.diskRoom(s)), 0)
}

// mayRule reports whether a stream is a rule that its recipient has an allowance for. Rules are never read, so they
// cannot live on a share. The allowance is some hundreds of rules, and grows with the flood that they are made against.
func (a *Accounts) mayRule(s *mail.Stream) bool {
	return s.IsRule() && a.ruled[nameOf(a, s.Recipient)] < 8*largest+a.ledger.Totals.Mailbox(s.Recipient)/parts
}

// diskRoom is Room, as far as the node's disk goes.
func (a *Accounts) diskRoom(s *mail.Stream) int64 {
	owner := nameOf(a, pairOf(s))
	own, known := a.pairs[owner]
	idle := a.Claims.Idle(s)
	known = known && !idle
	// A recipient whose mailbox is being flooded must still be able to make rules.
	known = known || a.Standing(s) == call.AllowedSender || s.IsRule() && a.ledger.Totals.Mailbox(s.Recipient) > 0
	if s.Unlocks { // it shares the standing of the mail that waits for it
		known = known || a.unreadLetters(s) > 0
	}
	switch {
	case !a.Crowded() && !idle:
		return closedAt*a.part() - a.inboxes
	case !a.Crowded() && a.Claims.takesFirstLetters() && !a.HasUnread(s.Recipient):
		return largest
	case !known || a.TurnsAway():
		return 0
	}
	room := a.part()/int64(max(len(a.pairs), 1)) - own.total
	// Whoever is read promptly goes on, however small the shares are. But heads take room too, and reading does not free them.
	prompt := own.unread == 0 && own.total < largest
	if (prompt || a.mayRule(s)) && a.inboxes < tightAt*a.part() {
		return max(room, largest)
	}
	return room
}

// Full reports whether a stream's sender may have no room for its next message.
func (a *Accounts) Full(s *mail.Stream) bool { return a.Room(s) < largest }

// TurnsAway reports whether there is no room in any inbox. Only that holds up mail that has been accepted: blocks and shares do not.
func (a *Accounts) TurnsAway() bool { return a.DiskFull || a.inboxes >= closedAt*a.part()-a.part()/2 }

// InboxesClosed reports whether there is not even room for what a fellow has recorded. That comes later,
// or the last mail would often be held by too few members to be attested, and by too many for a drain to end.
func (a *Accounts) InboxesClosed() bool { return a.DiskSpent || a.inboxes >= closedAt*a.part() }

// Trim frees some room for outboxes, if they have grown and it is running short. The ledger must not be changing.
func (a *Accounts) Trim() {
	if a.grown && a.outboxes >= outboxesTrimmedAt*a.part() && a.hashes > a.part()/leastHashes {
		a.ledger.Trim()
	}
	a.grown = false
}

// MayOpen reports whether a sender may have another outbox.
func (a *Accounts) MayOpen(sender quorum.PublicKey) bool { return !a.DiskFull && a.opens(sender, 0) }

// MayHold is MayOpen for an outbox that a fellow has opened. It leaves some slack, since members' accounts
// differ, but not so much that one which passes over the entrance could take the known senders' room.
func (a *Accounts) MayHold(sender quorum.PublicKey) bool {
	return !a.DiskSpent && a.opens(sender, a.part()/4)
}

func (a *Accounts) opens(sender quorum.PublicKey, slack int64) bool {
	if a.outboxes < outboxesCrowdedAt*a.part()+slack {
		return true
	}
	own, known := a.senders[nameOf(a, sender)]
	return known && own < max(a.part()/int64(len(a.senders)), largest) && a.outboxes < outboxesClosedAt*a.part()
}

// Left returns how much more the fuller part of the disk can take, and whether that is little enough to matter to a handover.
func (a *Accounts) Left() (bytes int64, short bool) {
	if a.DiskFull {
		return 0, true
	}
	bytes = min(closedAt*a.part()-a.inboxes, outboxesClosedAt*a.part()-a.outboxes)
	return max(bytes, 0), a.Crowded() || a.outboxes >= outboxesCrowdedAt*a.part()
}
