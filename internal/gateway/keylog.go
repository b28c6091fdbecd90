package gateway

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A gateway's disk may be old, so the network keeps its keys too. They are letters that an identity of
// their own sends to itself, encrypted, and acknowledges once what they say is written anew or of no more use.

const (
	// sharedBits of that identity's address are the gateway's. So the two have one section, in a network of up to a million nodes.
	sharedBits = 16
	// pageSize is the most that a letter takes of a mailbox, and letterRoom what it takes besides its entries.
	pageSize, letterRoom = 16 << 10, 256
	// receiptRoom is kept free in an entry for its receipt, so that no outcome makes the log larger.
	receiptRoom = 96
)

// stage is how far one use of a key has come. It only grows.
type stage uint8

const (
	leaving stage = iota // its message may have left
	givenUp
	arrived
	deleted
)

// entry is what the log says of a key.
type entry struct {
	Key string
	// Use grows with each use of the key. It starts at the horizon, to outrank a deletion that only an old copy still has.
	// Ticket is that of its record, and Salt that of its message.
	Use, Ticket, Salt uint64
	Stage             stage
	To                client.Identity
	Digest            quorum.Hash
	Receipt           *receipt
	Stamp             uint64 // of the key's last deletion

	// letter is the serial number of the one with the highest edition that has it. outdated is that of the last that has an earlier entry for its key.
	letter, outdated uint64
	edition          edition
	epoch            uint64 // of that letter
	// lastEpoch is the latest of any letter that has its key, and outdatedEpoch that of any that has an earlier entry for it.
	lastEpoch, outdatedEpoch uint64
	// standbys are what letters of later epochs have for its key. One of them is all that counts if its own letter becomes void.
	standbys []entry
}

// Code implements the canonical encoding.
func (e *entry) Code(c *wire.Coder) {
	c.String(&e.Key, math.MaxUint8)
	c.Uint(&e.Use)
	c.Uint(&e.Ticket)
	c.Uint(&e.Salt)
	c.Uint(&e.Stamp)
	if wire.Small(c, &e.Stage, deleted); e.Stage == deleted {
		return
	}
	c.Fixed(e.To[:])
	e.Digest.Code(c)
	if wire.Optional(c, &e.Receipt); e.Receipt == nil {
		c.Fixed(make([]byte, receiptRoom))
	}
}

func (e *entry) size() int { return len(wire.Encode(e)) }

// liveSize is the size of an entry that is not deleted, and otherwise 0.
func (e *entry) liveSize() int {
	if e.Key == "" || e.Stage == deleted {
		return 0
	}
	return e.size()
}

// Code implements the canonical encoding.
func (r *receipt) Code(c *wire.Coder) {
	r.ID.Code(c)
	c.Uint(&r.Number)
	c.String(&r.Key, math.MaxUint16)
	wire.Small(c, &r.Signers, math.MaxUint16)
	wire.Small(c, &r.Members, math.MaxUint16)
	c.Time(&r.Verified)
}

func (e *entry) compare(other *entry) int {
	return cmp.Or(cmp.Compare(e.Use, other.Use), cmp.Compare(e.Stage, other.Stage))
}

// edition puts letters in an order on which all copies agree. Two copies write two streams, which each may read in another order.
// If they went by that, each could acknowledge the letter that the other keeps.
type edition struct{ Count, Lot uint64 }

func (e edition) compare(other edition) int {
	return cmp.Or(cmp.Compare(e.Count, other.Count), cmp.Compare(e.Lot, other.Lot))
}

// page is what one letter says.
type page struct {
	edition edition
	entries []entry
	epoch   uint64 // in which its writer had read the log
}

// Code implements the canonical encoding.
func (p *page) Code(c *wire.Coder) {
	c.Uint(&p.edition.Count)
	c.Uint(&p.edition.Lot)
	c.Uint(&p.epoch)
	wire.List(c, &p.entries, mail.MaxPayload)
}

// firstPage returns as many entries as fit in a letter.
func firstPage(entries []entry) []entry {
	count := 0
	for room := pageSize - letterRoom - 4*binary.MaxVarintLen64; count < len(entries); count++ {
		if room -= entries[count].size(); room < 0 {
			break
		}
	}
	return entries[:count]
}

// logName is what the log's identity follows from, besides the gateway's secret.
type logName struct {
	// Device is the gateway's number, so that each device has keys of its own. It never changes, since a gateway that has lost its state could not know that it had.
	Device uint8
	// Try is where to start looking for an address that is near enough.
	Try uint64
}

// search looks for the log's identity for some tenths of a second, and returns it if it is found. That takes about four searches.
func (n *logName) search(owner *quorum.Secret) *quorum.Secret {
	seed, near := owner.Seed(), client.IdentityOf(owner).Address().Prefix(sharedBits)
	mac := hmac.New(sha256.New, seed[:])
	for end := n.Try + 1<<sharedBits/4; n.Try < end; n.Try++ {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append([]byte("lanternet/1/gateway-keys"), n.Device), n.Try))
		if secret := quorum.NewSecret([32]byte(mac.Sum(nil))); near.Contains(client.IdentityOf(secret).Address()) {
			return secret
		}
	}
	return nil
}

// logClient is what a log needs of its client. Tests give it a mailbox in memory.
type logClient interface {
	Identity() client.Identity
	Drain(context.Context) iter.Seq2[client.Letter, error]
	Ack(...client.Letter) error
	AckInStream(...client.Letter) error
	Flush(context.Context) error
	Acknowledged(context.Context, []mail.Stream) (map[mail.Stream]uint64, error)
	Close() error
	post(ctx context.Context, payload []byte) (posting, error)
}

// posting is a letter on its way.
type posting interface {
	Delivered(context.Context) (client.Delivery, error)
}

// selfClient is a client that writes to itself.
type selfClient struct{ *client.Client }

func (c selfClient) post(ctx context.Context, payload []byte) (posting, error) {
	return c.Send(ctx, c.Identity(), payload)
}

// keyLog is what the network holds of a gateway's keys. One goroutine reads and writes it, and any may call get.
type keyLog struct {
	open   func() (logClient, error)
	client logClient
	log    *slog.Logger

	mu      sync.Mutex
	entries map[string]entry

	full atomic.Bool // it takes no new keys

	news     map[string]bool // keys whose entries have changed since it was last emptied
	letters  []logLetter     // that are read and not acknowledged, in order
	serial   uint64          // of the last of those
	editions uint64          // the highest count that it has seen
	room
	stream   mail.Stream // of its last letter
	others   uint64      // the serial number of the last letter from another stream
	rivalled time.Time   // when a copy that goes before this one was last seen to write entries anew
	// beforeHorizon is called before the horizon is moved.
	beforeHorizon func(uint64) error
	own           bounds // that this gateway has set, or found when it read the log from its start
	floor         uint64 // the earliest epoch whose letters count
}

type logLetter struct {
	client.Letter
	serial uint64
	size   int
	late   bool // it came after its epoch had ended, and so was not merged
}

func newKeyLog(log *slog.Logger) *keyLog {
	return &keyLog{log: log, entries: map[string]entry{}, news: map[string]bool{}, room: room{capacity: LeastMailbox, low: math.MaxInt}}
}

func (l *keyLog) get(key string) (entry, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e, ok := l.entries[key]
	return e, ok
}

// spentKey names a ticket in the log. No caller's key is spelt so.
func spentKey(ticket uint64) string { return fmt.Sprintf("#%x", ticket) }

// spentEntry says that a record's ticket is done with, where the entry of its key says so no longer.
func spentEntry(ticket, stamp uint64) entry {
	return entry{Key: spentKey(ticket), Ticket: ticket, Stage: deleted, Stamp: stamp}
}

func (l *keyLog) spent(ticket uint64) bool {
	_, ok := l.get(spentKey(ticket))
	return ok
}

// horizonKey names the entry which says that deletions up to a stamp may have left the log.
const horizonKey = "#"

func horizonEntry(stamp uint64) entry { return boundEntry(horizonKey, stamp) }

func (l *keyLog) horizon() uint64 { return l.bound(horizonKey) }

// gone reports whether a record's use of its key is over. One that has an outcome was in the log, and nothing but its deletion takes it away.
// One that was refused never was in the log, so any later deletion of its key ends it.
func (l *keyLog) gone(r *record) bool {
	if r.State == refused {
		return !r.Doubted && l.doubts(r)
	}
	e, known := l.get(r.Key)
	return e.Ticket == r.Ticket && e.Stage == deleted || l.spent(r.Ticket) || !known && r.State != pending && r.Stamp < l.horizon()
}

// doubts reports whether a post that the log lacks may be from before its key was last deleted. Another copy may then have sent its message.
func (l *keyLog) doubts(r *record) bool {
	e, known := l.get(r.Key)
	return (!known || e.Stage == deleted) && r.Stamp <= max(e.Stamp, l.horizon())
}

// answer returns the entry of a pending record's key, and whether that stands for the record. It does unless that uses the key anew, after a deletion.
func (l *keyLog) answer(r *record) (e entry, stands bool) {
	e, known := l.get(r.Key)
	if !known {
		e.Stage = deleted
	}
	return e, e.Stage != deleted || known && e.Ticket == r.Ticket || l.spent(r.Ticket)
}

// merge takes in a page that the network has. Their order does not matter. One that has been written and not yet read has the highest serial number.
func (l *keyLog) merge(p page, letter uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.editions = max(l.editions, p.edition.Count)
	for _, e := range p.entries {
		e.letter, e.edition, e.epoch = letter, p.edition, p.epoch
		old, known := l.entries[e.Key]
		now := old
		switch {
		case !known || e.compare(&old) > 0:
			now, l.live, l.news[e.Key] = e, l.live+e.liveSize()-old.liveSize(), true
			now.outdated, now.outdatedEpoch = 0, old.lastEpoch
		case e.compare(&old) < 0:
			now.outdated, now.outdatedEpoch = letter, max(old.outdatedEpoch, p.epoch)
		case e.displaces(&old):
			now.letter, now.edition, now.epoch = letter, p.edition, p.epoch
		}
		if now.lastEpoch, now.standbys = max(old.lastEpoch, p.epoch), nil; now.lastEpoch > now.epoch {
			now.standbys = standbys(now.epoch, slices.Concat(old.standbys, []entry{old, e}))
		}
		l.entries[e.Key] = now
	}
}

// displaces reports whether an entry's letter is kept rather than that of another for the same key.
func (e *entry) displaces(other *entry) bool {
	return cmp.Or(e.compare(other), e.edition.compare(other.edition), cmp.Compare(other.letter, e.letter)) > 0
}

// standbys returns those of a key's entries that would be kept if the letters of some epoch, or of a later one, became void.
func standbys(epoch uint64, all []entry) (kept []entry) {
	for _, e := range all {
		if e.epoch > epoch && !slices.ContainsFunc(all, func(other entry) bool { return other.epoch >= e.epoch && other.displaces(&e) }) {
			e.standbys = nil
			kept = append(kept, e)
		}
	}
	return kept
}

// read returns once it has all that had been written when it began, by this gateway or by any other copy of it.
func (l *keyLog) read(ctx context.Context) error {
	var pages []page
	for before := l.serial; ; {
		missed, err := l.drain(ctx, &pages)
		if err == nil && missed { // another copy has acknowledged letters, and may have written them anew only after the drain began
			continue
		}
		if err == nil {
			l.takeIn(pages)
			return l.measure(ctx, before)
		}
		if !errors.Is(err, client.ErrIncomplete) {
			return err
		}
		l.log.Warn("the gateway cannot read the keys that it has used, and sends nothing until it has", "reason", err)
	}
}

// catchUp is like read. If another copy has moved the bounds, there may be deletions that this one never saw, so it reads from the start.
func (l *keyLog) catchUp(ctx context.Context) error {
	if l.client != nil {
		if err := l.confirm(ctx); !errors.Is(err, errMoved) {
			return err
		}
	}
	fresh := newKeyLog(l.log)
	fresh.capacity, fresh.limited, fresh.low = l.capacity, l.limited, l.low // it is the same mailbox
	var err error
	if fresh.client, err = l.open(); err != nil {
		return err
	}
	if err := fresh.read(ctx); err != nil {
		fresh.close()
		return err
	}
	fresh.countSpare()
	l.close()
	l.client, l.news, l.letters, l.serial, l.room = fresh.client, fresh.news, fresh.letters, fresh.serial, fresh.room
	l.own, l.floor, l.stream, l.others = fresh.bounds(), fresh.floor, fresh.stream, fresh.others
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries, l.editions = fresh.entries, fresh.editions
	return nil
}

func (l *keyLog) close() {
	if l.client != nil {
		_ = l.client.Close() // it has no directory
	}
}

func (l *keyLog) drain(ctx context.Context, pages *[]page) (missed bool, err error) {
	for letter, err := range l.client.Drain(ctx) {
		if err != nil {
			return false, err
		}
		if letter.From != l.client.Identity() { // anyone can write to the address
			if err := l.client.Ack(letter); err != nil {
				return false, err
			}
			continue
		}
		var p page
		if err := wire.Decode(letter.Payload, &p); err != nil {
			return false, fmt.Errorf("the network holds keys of this gateway in another format: %w", err)
		}
		l.serial, missed = l.serial+1, missed || letter.Missed > 0
		*pages = append(*pages, p)
		l.noteWriter(letter.Message.Stream, &p)
		size := len(letter.Payload) + letterRoom
		letter.Payload, letter.Message.Payload = nil, nil
		l.letters, l.size = append(l.letters, logLetter{letter, l.serial, size, p.epoch < l.floor}), l.size+size
	}
	return missed, nil
}
