package gateway

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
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
	// The log is written anew once it is twice as large as need be, and leastWaste more.
	leastWaste = 256 << 10
	// letterRoom is what a letter takes of a mailbox besides its entries.
	letterRoom = 256
	// maxDeleted is how many deleted keys outlast that. They tell a copy that a message which it has yet to send has long arrived.
	maxDeleted = 1 << 15
	// fullWait is how long a full mailbox is given to take a letter, before more room is made.
	fullWait = 5 * time.Second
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
	// Use counts how often the key had been deleted before. Ticket is that of its record, and Salt that of its message.
	Use, Ticket, Salt uint64
	Stage             stage
	To                client.Identity
	Digest            quorum.Hash
	Receipt           *receipt

	letter uint64 // the serial number of the last that has it
}

// Code implements the canonical encoding.
func (e *entry) Code(c *wire.Coder) {
	c.String(&e.Key, math.MaxUint8)
	c.Uint(&e.Use)
	c.Uint(&e.Ticket)
	c.Uint(&e.Salt)
	if wire.Small(c, &e.Stage, deleted); e.Stage != deleted {
		c.Fixed(e.To[:])
		e.Digest.Code(c)
		wire.Optional(c, &e.Receipt)
	}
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

// page is the entries of one letter.
type page []entry

// Code implements the canonical encoding.
func (p *page) Code(c *wire.Coder) { wire.List(c, (*[]entry)(p), mail.MaxPayload) }

// paginate returns the contents of the letters that some entries take, and their size in a mailbox.
func paginate(entries []entry) (contents [][]byte, size int) {
	for len(entries) > 0 {
		count := 0
		for room := client.MaxPlaintext - binary.MaxVarintLen64; count < len(entries); count++ {
			if room -= len(wire.Encode(&entries[count])); room < 0 {
				break
			}
		}
		content := wire.Encode(new(page(entries[:count])))
		contents, size, entries = append(contents, content), size+len(content)+letterRoom, entries[count:]
	}
	return contents, size
}

// logName is what the log's identity follows from, besides the gateway's secret.
type logName struct {
	// Device is the one that the gateway was when its journal was made, so that each device has keys of its own.
	Device mail.Device
	// Try is where to start looking for an address that is near enough.
	Try uint64
}

// search looks for the log's identity for some tenths of a second, and returns it if it is found. That takes about four searches.
func (n *logName) search(owner *quorum.Secret) *quorum.Secret {
	seed, near := owner.Seed(), client.IdentityOf(owner).Address().Prefix(sharedBits)
	mac := hmac.New(sha256.New, seed[:])
	for end := n.Try + 1<<sharedBits/4; n.Try < end; n.Try++ {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint64(append([]byte("lanternet/1/gateway-keys"), n.Device.Number, n.Device.Of), n.Try))
		if secret := quorum.NewSecret([32]byte(mac.Sum(nil))); near.Contains(client.IdentityOf(secret).Address()) {
			return secret
		}
	}
	return nil
}

// keyLog is what the network holds of a gateway's keys. One goroutine reads and writes it, and any may call get.
type keyLog struct {
	client *client.Client
	log    *slog.Logger

	mu      sync.Mutex
	entries map[string]entry

	news    map[string]bool // keys whose entries have changed since it was last emptied
	letters []logLetter     // that are read and not acknowledged, in order
	serial  uint64          // of the last of those
	size    int             // of them all
	review  int             // the size at which to see whether to write it anew
}

type logLetter struct {
	client.Letter
	serial uint64
	size   int
}

func newKeyLog(log *slog.Logger) *keyLog {
	return &keyLog{log: log, entries: map[string]entry{}, news: map[string]bool{}}
}

func (l *keyLog) get(key string) (entry, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e, ok := l.entries[key]
	return e, ok
}

// spentEntry says that a record's ticket is done with, where the entry of its key says so no longer. No caller's key is spelt so.
func spentEntry(ticket uint64) entry {
	return entry{Key: fmt.Sprintf("#%x", ticket), Ticket: ticket, Stage: deleted}
}

func (l *keyLog) spent(ticket uint64) bool {
	_, ok := l.get(spentEntry(ticket).Key)
	return ok
}

// gone reports whether a record's use of its key is over.
func (l *keyLog) gone(r *record) bool {
	e, _ := l.get(r.Key)
	return e.Ticket == r.Ticket && e.Stage == deleted || l.spent(r.Ticket)
}

// usedAnew finds the first of a pending record's reposts that came after its key was deleted, or -1. The others were in the log before it had an outcome.
func (l *keyLog) usedAnew(r *record) int {
	return slices.IndexFunc(r.Reposts, func(p repost) bool { return l.gone(r) && !l.spent(p.Ticket) })
}

// answer returns the entry of a pending record's key, and whether that stands for the record. It does unless that uses the key anew, after a deletion.
func (l *keyLog) answer(r *record) (e entry, stands bool) {
	e, known := l.get(r.Key)
	if !known {
		e.Stage = deleted
	}
	return e, e.Stage != deleted || known && e.Ticket == r.Ticket || l.spent(r.Ticket)
}

// merge takes in entries that the network has. Their order does not matter.
func (l *keyLog) merge(entries []entry, letter uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		switch old, known := l.entries[e.Key]; {
		case !known || e.compare(&old) > 0:
			e.letter, l.news[e.Key] = letter, true
			l.entries[e.Key] = e
		case e.compare(&old) == 0:
			old.letter = letter
			l.entries[e.Key] = old
		}
	}
}

// read returns once it has all that had been written when it began, by this gateway or by any other copy of it.
func (l *keyLog) read(ctx context.Context) error {
	for {
		err := l.drain(ctx)
		if !errors.Is(err, client.ErrIncomplete) {
			return err
		}
		l.log.Warn("the gateway cannot read the keys that it has used, and sends nothing until it has", "reason", err)
	}
}

func (l *keyLog) drain(ctx context.Context) error {
	for letter, err := range l.client.Drain(ctx) {
		if err != nil {
			return err
		}
		if letter.From != l.client.Identity() { // anyone can write to the address
			if err := l.client.Ack(letter); err != nil {
				return err
			}
			continue
		}
		var entries page
		if err := wire.Decode(letter.Payload, &entries); err != nil {
			return fmt.Errorf("the network holds keys of this gateway in another format: %w", err)
		}
		l.serial++
		l.merge(entries, l.serial)
		size := len(letter.Payload) + letterRoom
		letter.Payload, letter.Message.Payload = nil, nil
		l.letters, l.size = append(l.letters, logLetter{letter, l.serial, size}), l.size+size
	}
	return nil
}

// write returns once some entries have their receipts.
func (l *keyLog) write(ctx context.Context, entries []entry) error {
	contents, _ := paginate(entries)
	for len(contents) > 0 {
		var sendings []*client.Sending
		for _, content := range contents {
			sending, err := l.client.Send(ctx, l.client.Identity(), content)
			if errors.Is(err, mail.ErrMailboxFull) && len(sendings) > 0 {
				break
			} else if err != nil {
				return err
			}
			sendings = append(sendings, sending)
		}
		var again [][]byte
		for i, sending := range sendings {
			if err := l.await(ctx, sending); errors.Is(err, mail.ErrConflict) {
				again = append(again, contents[i]) // it does no harm twice
			} else if err != nil {
				return err
			}
		}
		contents = append(again, contents[len(sendings):]...)
	}
	l.merge(entries, math.MaxUint64)
	return nil
}

// await waits for a letter's receipt. If the mailbox has no room for it, the oldest letters give way: to wait could be for ever, since even a deletion must be written.
func (l *keyLog) await(ctx context.Context, sending *client.Sending) error {
	for waits := 1; ; waits++ {
		patience, cancel := context.WithTimeoutCause(ctx, fullWait, errNoReceiptYet)
		_, err := sending.Delivered(patience)
		switch cancel(); {
		case !errors.Is(err, errNoReceiptYet):
			return err
		case errors.Is(err, mail.ErrMailboxFull):
			if err := l.makeRoom(ctx); err != nil {
				return err
			}
		case waits%int(defaultWait/fullWait) == 0:
			l.log.Warn("the gateway cannot write the keys that it has used, and sends nothing until it has", "reason", err)
		}
	}
}

func (l *keyLog) makeRoom(ctx context.Context) error {
	if err := l.read(ctx); err != nil || len(l.letters) == 0 {
		return err
	}
	l.log.Warn("the network has no room for all of the gateway's keys, so a restored copy would not know the oldest; delete those that you are done with")
	last := 0
	for freed := l.letters[0].size; freed < l.size/4; freed += l.letters[last].size {
		last++
	}
	return l.forget(ctx, last+1)
}

// forget acknowledges the oldest letters, and drops the entries that no later one has. It waits for a quorum, or they might come back and outrank a new use of their keys.
func (l *keyLog) forget(ctx context.Context, count int) error {
	last := l.letters[count-1]
	for _, letter := range l.letters[:count] {
		l.size -= letter.size
	}
	l.letters = slices.Delete(l.letters, 0, count)
	l.mu.Lock()
	maps.DeleteFunc(l.entries, func(_ string, e entry) bool { return e.letter <= last.serial })
	l.mu.Unlock()
	return cmp.Or(l.client.Ack(last.Letter), l.client.Flush(ctx))
}

// compact writes the log anew, if that saves enough. The old letters go only once the new ones have their receipts.
func (l *keyLog) compact(ctx context.Context) error {
	if l.size <= l.review {
		return nil
	}
	entries := slices.SortedFunc(maps.Values(l.entries), func(a, b entry) int { return cmp.Compare(b.letter, a.letter) })
	gone := 0
	entries = slices.DeleteFunc(entries, func(e entry) bool {
		if e.Stage == deleted {
			gone++
		}
		return e.Stage == deleted && gone > maxDeleted
	})
	slices.Reverse(entries)
	_, size := paginate(entries)
	if l.review = 2*size + leastWaste; l.size <= l.review {
		return nil
	}
	old := l.serial
	if err := l.write(ctx, entries); err != nil {
		return err
	}
	if count, _ := slices.BinarySearchFunc(l.letters, old+1, func(l logLetter, serial uint64) int { return cmp.Compare(l.serial, serial) }); count > 0 {
		return l.forget(ctx, count)
	}
	return nil
}
