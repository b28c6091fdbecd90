package sent

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A run is the messages that one attestation covers. Each one's receipt has the hashes of all later ones, which for a
// run of 1,000 are 16 MB. And the receipts of an hour have the same key and links. So records share both.

// proof is a record's own part of its receipt file.
type proof struct {
	message    mail.Position
	run, links quorum.Hash // in tableShared
	made       time.Time
	stamp      *chain.Timestamp
}

func (p *proof) Code(c *wire.Coder) {
	p.message.Code(c)
	p.run.Code(c)
	p.links.Code(c)
	c.Time(&p.made)
	wire.Optional(c, &p.stamp)
}

// codeRun codes an attestation, and the last hashes up to it. The run's name is the hash of the attestation alone.
func codeRun(r *mail.Receipt) wire.Value {
	return wire.Func(func(c *wire.Coder) {
		r.Attestation.Code(c)
		wire.List(c, &r.Later, math.MaxInt32)
	})
}

func codeLinks(d *dossier.Dossier) wire.Value {
	return wire.Func(func(c *wire.Coder) {
		d.Network.Code(c)
		wire.Optional(c, &d.Key)
		wire.List(c, &d.Revisions, math.MaxInt32)
		wire.List(c, &d.Pages, math.MaxInt32)
		wire.List(c, &d.Founders, quorum.MaxSeats)
	})
}

// HasProof reports whether the record can give a receipt file. One that only a copy has delivered cannot.
func (r *Record) HasProof() bool { return r.proof != nil }

// IsStamped reports whether that file has a stamp.
func (r *Record) IsStamped() bool { return r.proof != nil && r.proof.stamp != nil }

// HasProofOf reports whether two versions of a record have the same proof.
func (r *Record) HasProofOf(other *Record) bool {
	return r.proof != nil && other.proof != nil && bytes.Equal(wire.Encode(r.proof), wire.Encode(other.proof))
}

func (r *Record) sharedParts() []quorum.Hash {
	if r == nil || r.proof == nil {
		return nil
	}
	return []quorum.Hash{r.proof.run, r.proof.links}
}

// SetProof gives a record a receipt. The record must then be saved.
func (l *Ledger) SetProof(r *Record, d *dossier.Dossier) {
	r.proof = &proof{
		message: d.Receipt.Message, made: d.Made, stamp: d.Stamp,
		run: wire.Sum([]byte("run"), &d.Receipt.Attestation), links: wire.Sum([]byte("links"), codeLinks(d)),
	}
	l.share(r.proof.run, wire.Encode(codeRun(d.Receipt)))
	l.share(r.proof.links, wire.Encode(codeLinks(d)))
}

// paidParts returns the shared parts that count against the retention's size for a record's sake.
func (r *Record) paidParts() []quorum.Hash {
	if r == nil || !r.droppable() {
		return nil
	}
	return r.sharedParts()
}

// share keeps the longest value that it is given for a name.
func (l *Ledger) share(name quorum.Hash, value []byte) {
	key := kv.Key(tableShared, name[:])
	if kept, _ := l.store.Get(key); len(kept) < len(value) {
		l.store.Put(key, value)
		if _, paid := l.store.Get(kv.Key(tablePayers, name[:])); paid {
			l.totals.bytes += uint64(len(value) - len(kept))
		}
	}
}

// reshare follows a change of a record, of which either version may be nil. A shared part goes with the last record
// that needs it, and counts only while a droppable one does, since dropping others would not free it.
func (l *Ledger) reshare(old, r *Record) {
	if !l.totals.overcounts {
		l.pay(old.paidParts(), r.paidParts())
	}
	_, unused := l.countUsers(tableUsers, old.sharedParts(), r.sharedParts())
	for _, name := range unused {
		l.store.Delete(kv.Key(tableShared, name[:]))
	}
}

func (l *Ledger) pay(had, has []quorum.Hash) {
	size := func(names []quorum.Hash) (bytes uint64) {
		for _, name := range names {
			part, _ := l.store.Get(kv.Key(tableShared, name[:]))
			bytes += uint64(len(part))
		}
		return bytes
	}
	first, last := l.countUsers(tablePayers, had, has)
	l.totals.bytes += size(first) - size(last)
}

// countUsers follows a change of the parts that a record uses. It returns those of which that is the first user, and
// those of which it was the last.
func (l *Ledger) countUsers(table byte, had, has []quorum.Hash) (first, last []quorum.Hash) {
	for i, name := range slices.Concat(has, had) {
		if slices.Contains(had, name) && slices.Contains(has, name) {
			continue
		}
		key := kv.Key(table, name[:])
		value, _ := l.store.Get(key)
		users, _ := binary.Uvarint(value) // 0 if there are none
		switch {
		case i < len(has):
			l.store.Put(key, binary.AppendUvarint(nil, users+1))
			if users == 0 {
				first = append(first, name)
			}
		case users > 1:
			l.store.Put(key, binary.AppendUvarint(nil, users-1))
		default:
			l.store.Delete(key)
			last = append(last, name)
		}
	}
	return first, last
}

// recount works out the totals of a ledger that has counted all shared parts. It reads only the droppable records.
func (l *Ledger) recount() {
	l.totals.bytes, l.totals.overcounts = 0, false
	var paid []quorum.Hash
	for _, r := range l.under([]byte{indexDroppable}, math.MaxInt) {
		l.totals.bytes += r.charge(r.encode())
		paid = append(paid, r.paidParts()...)
	}
	slices.SortFunc(paid, func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) }) // a store adds keys fastest in order
	for i := range paid {
		l.pay(nil, paid[i:i+1])
	}
}

// Proof returns the receipt of a record that this transaction has read, or nil.
func (l *Ledger) Proof(r *Record) *dossier.Dossier {
	p := r.proof
	if p == nil {
		return nil
	}
	receipt := &mail.Receipt{Message: p.message}
	d := &dossier.Dossier{Receipt: receipt, Made: p.made, Stamp: p.stamp}
	run, _ := l.store.Get(kv.Key(tableShared, p.run[:]))
	links, _ := l.store.Get(kv.Key(tableShared, p.links[:]))
	if wire.Decode(run, codeRun(receipt)) != nil || wire.Decode(links, codeLinks(d)) != nil {
		l.err = ErrDamaged
		return nil
	}
	later := min(receipt.Attestation.Position.Number-p.message.Number, uint64(len(receipt.Later)))
	receipt.Later = receipt.Later[uint64(len(receipt.Later))-later:]
	return d
}

// Queue is what a receipt waits for.
type Queue uint8

// The queues. A renewal needs the recipient's section, which may be down for long, and a stamp must come while the
// receipt's key lives. So neither waits behind the other.
const (
	NotQueued Queue = iota
	ToStamp         // it may lack a stamp
	ToRenew         // its key has expired before it was whole
)

// Enqueue puts a record at the end of a queue, or takes it out of the one that it is in. The record must then be saved.
func (l *Ledger) Enqueue(r *Record, q Queue) {
	if r.queue, r.queued = q, 0; q != NotQueued {
		l.totals.place++
		r.queued = l.totals.place
	}
}

// Queued returns the first records of a queue.
func (l *Ledger) Queued(q Queue, limit int) []*Record {
	return l.under([]byte{indexQueue, byte(q)}, limit)
}

// IsReviewedOtherwise reports whether there has been a review, and the latest has had another mark.
func (l *Ledger) IsReviewedOtherwise(mark []byte) bool {
	return len(l.totals.reviewed) > 0 && !bytes.Equal(l.totals.reviewed, mark)
}

// IsReviewDue reports whether Review has anything to do.
func (l *Ledger) IsReviewDue(mark []byte) bool {
	return !bytes.Equal(l.totals.reviewed, mark) || len(l.totals.reviewFrom) > 0
}

// Review queues some more of the receipts that have keys for a stamp. All are queued once for each mark.
// They only fill up a batch, so that new receipts, whose keys are running out, never wait behind more than one.
// But an eighth of a batch is always added, so that a review goes on while every batch is full.
func (l *Ledger) Review(mark []byte, batch int) {
	if !l.IsReviewDue(mark) {
		return
	}
	if !bytes.Equal(l.totals.reviewed, mark) {
		l.totals.reviewed, l.totals.reviewFrom = mark, []byte{indexKey}
	}
	room := max(batch-len(l.Queued(ToStamp, batch)), batch/8)
	records := l.between(l.totals.reviewFrom, []byte{indexKey + 1}, room+1)
	if l.totals.reviewFrom = nil; len(records) > room {
		l.totals.reviewFrom, records = kv.Key(indexKey, []byte(records[room].Key)), records[:room]
	}
	for _, r := range records {
		if r.HasProof() && r.queue != ToStamp {
			l.Enqueue(r, ToStamp)
			l.Put(r)
		}
	}
}
