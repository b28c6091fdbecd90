package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// keyLogCopies are the copies of one gateway, which run at once, lose their state, and are posted the same keys.
// Each takes the steps of package keylog over a client of its own, as package gateway does. None cleans the log.
type keyLogCopies struct {
	w       *World
	dice    dice
	secret  *quorum.Secret // of the log
	copies  []*keyLogCopy
	salts   uint64
	granted map[string]uint64 // the salt of each key's message
	told    map[string]bool   // the keys for which a caller has had a 200
}

// keyLogCopy is one run of a copy.
type keyLogCopy struct {
	*session // of which it uses only the client, the jobs and the tasks
	all      *keyLogCopies
	set      *keylog.Set
	replica  *keylog.Replica
	stream   *clientcore.Stream
	heads    map[mail.Stream]uint64
	edition  uint64
	written  func(arrived bool) // nil unless a page is on its way
	offers   []keylog.Offer
	idle     bool
}

// start has keys posted, and copies replaced, until some time.
func (cs *keyLogCopies) start(end time.Duration) {
	cs.secret, cs.granted, cs.told = quorum.NewSecret(cs.dice.seed()), map[string]uint64{}, map[string]bool{}
	for range 2 + cs.dice.IntN(2) {
		cs.copies = append(cs.copies, cs.newCopy())
	}
	for at, newest := time.Duration(0), 0; at < end; at += cs.dice.between(0, 3*time.Second) {
		newest++
		key := fmt.Sprint("key-", max(newest-cs.dice.IntN(4), 0))
		cs.w.at(at, func() {
			for i, c := range cs.copies {
				if cs.dice.chance(0.05) {
					c.stop()
					cs.copies[i] = cs.newCopy()
				} else if cs.dice.chance(0.6) {
					c.do(func() { c.post(key) })
				}
			}
		})
	}
}

// settle demands, of a network that has healed, that every offer gets its verdict.
func (cs *keyLogCopies) settle() {
	busy := func(c *keyLogCopy) bool { return !c.idle }
	for end := cs.w.now + 2*restLimit; slices.ContainsFunc(cs.copies, busy) && !cs.w.failed(); cs.w.Run(time.Second) {
		if cs.w.operator.attend(); cs.w.now > end {
			cs.w.fail(Timely, "a copy of a gateway cannot settle its keys")
		}
	}
}

func (cs *keyLogCopies) newCopy() *keyLogCopy {
	w, name := cs.w, fmt.Sprint("gateway.", cs.salts)
	cs.salts++
	s := &session{w: w, device: &userDevice{name: name}}
	s.identity = clientcore.Identity{Secret: cs.secret, Resend: resendAfter, Acking: clientcore.AsNobody}
	config := clientcore.Config{Home: &s.identity, Seeds: []string{w.anyNode().Contact.API, bootstrap}}
	s.client = w.newClient(name, caller{w.fleet.clientHost(), w.fabric.newPlace()}, nil, config)
	c := &keyLogCopy{session: s, all: cs, set: keylog.NewSet(), heads: map[mail.Stream]uint64{}}
	c.replica, s.keep = keylog.NewReplica(c.set), c.hear
	c.do(func() { c.read(c.settleNext) })
	return c
}

func (c *keyLogCopy) stop() {
	c.dead, c.away = true, true
	c.hangUpAll()
}

func (c *keyLogCopy) hear(effects *clientcore.Effects) {
	for _, result := range effects.Results {
		c.do(func() {
			switch r := result.(type) {
			case clientcore.Arrived:
				r.Task.Owner.(*sessionTask).arrived(r)
			case clientcore.Finished:
				r.Task.Owner.(*sessionTask).finished(r.Err)
			case clientcore.Delivered:
				c.written(true)
			case clientcore.Abandoned:
				c.written(false)
			}
		})
	}
}

func (c *keyLogCopy) post(key string) {
	if slices.ContainsFunc(c.offers, func(o keylog.Offer) bool { return o.Key == key }) {
		return
	}
	c.all.salts++
	c.offers = append(c.offers, keylog.Offer{Entry: keylog.Entry{Key: key, Salt: c.all.salts}})
	if c.idle {
		c.settleNext()
	}
}

// settleNext has the log decide on the offers so far, and take the receipts that are due.
func (c *keyLogCopy) settleNext() {
	offers, facts := slices.Clone(c.offers), c.replica.Facts(false)
	switch c.idle = len(offers) == 0 && facts.IsEmpty(); {
	case c.idle:
	case len(offers) == 0:
		c.write(keylog.Termless, facts, func(bool) { c.settleNext() })
	default:
		c.commit(func() keylog.Contents { return c.replica.Facts(false).And(c.replica.NewClaims(offers)) }, func() {
			c.conclude(offers)
			c.settleNext()
		})
	}
}

// conclude lets the messages go that are granted. Each has its receipt at once.
func (c *keyLogCopy) conclude(offers []keylog.Offer) {
	for i, verdict := range c.replica.Judge(offers) {
		o := offers[i]
		if verdict == keylog.Undecided {
			continue
		}
		c.offers = slices.DeleteFunc(c.offers, func(other keylog.Offer) bool { return other.Key == o.Key })
		if verdict == keylog.Taken {
			c.w.note("key taken")
			continue
		}
		if salt, had := c.all.granted[o.Key]; had && salt != o.Salt {
			c.w.fail(Durable, "the key %s has made a second message", o.Key)
		}
		c.w.note("key granted")
		c.all.granted[o.Key], o.Receipt = o.Salt, &keylog.Receipt{ID: quorum.Hash{byte(o.Salt), byte(o.Salt >> 8)}}
		c.replica.Receipts[o.Key] = o.Entry
	}
}

// commit goes on once what propose gives is decided.
func (c *keyLogCopy) commit(propose func() keylog.Contents, then func()) {
	confirm := func(kind keylog.PageKind, contents keylog.Contents, next func()) {
		c.write(kind, contents, func(arrived bool) {
			c.refresh(func() {
				if arrived && c.replica.Leads() {
					next()
					return
				}
				c.w.note("copy deposed")
				c.after(c.all.dice.between(0, 12*time.Second), func() { c.commit(propose, then) })
			})
		})
	}
	if c.replica.Leads() {
		confirm(keylog.Whole, propose(), then)
		return
	}
	c.replica.OpenTerm()
	confirm(keylog.Opening, keylog.Contents{}, func() {
		confirm(keylog.Whole, c.set.ClaimsUpTo(^uint64(0)).And(propose()), then)
	})
}

func (c *keyLogCopy) after(pause time.Duration, job func()) { c.w.after(pause, func() { c.do(job) }) }

// write sends one page, which is enough for all that these copies say.
func (c *keyLogCopy) write(kind keylog.PageKind, contents keylog.Contents, then func(arrived bool)) {
	page, secret := c.replica.Pages(kind, contents)[0], c.all.secret
	_, _, edition := c.set.Head()
	c.edition = max(c.edition, edition) + 1
	page.Edition = c.edition
	if c.stream == nil || c.stream.Abandoned() {
		nonce := c.all.dice.seed()
		nonce[0] = 0 // undated
		name := mail.Stream{Sender: secret.Public(), Recipient: mail.AddressOf(secret.Public()), Nonce: [8]byte(nonce[:])}
		c.stream = c.machine.OpenStream(&c.identity, name, c.stream)
	}
	signed := clientcore.Signed{Message: mail.Message{Stream: c.stream.Name(), After: c.stream.Tail(), Payload: page.Encode()}}
	signed.Position = signed.Message.Sign(c.w.Network, secret)
	c.written = func(arrived bool) {
		if c.written = nil; arrived {
			c.merge(&signed.Message)
		}
		c.replica.NoteWritten(kind, signed.Message.Stream.Nonce, arrived)
		then(arrived)
	}
	c.step(clientcore.Submit{Stream: c.stream, Signed: signed})
}

// merge takes in a page. A caller has its 200 once a copy has the receipt in its log.
func (c *keyLogCopy) merge(m *mail.Message) {
	page := must(keylog.DecodePage(m.Payload))
	c.set.Merge(page, m.Stream.Nonce)
	c.heads[m.Stream] = max(c.heads[m.Stream], m.Number())
	for _, e := range page.Entries {
		if e.Receipt != nil && m.Stream == c.ownStream() {
			c.all.told[e.Key] = true
		}
	}
}

func (c *keyLogCopy) ownStream() mail.Stream {
	if c.stream == nil {
		return mail.Stream{}
	}
	return c.stream.Name()
}

// refresh goes on once the set has all that had been written when it began. So it has every key that had a 200 by then.
func (c *keyLogCopy) refresh(then func()) {
	told, more := slices.Sorted(maps.Keys(c.all.told)), new(bool)
	check := func() {
		for _, key := range told {
			if _, stage := c.set.Get(key); stage != keylog.Arrived {
				c.w.fail(Durable, "a copy of a gateway would deny the 200 of %s", key)
			}
		}
		then()
	}
	t := c.newTask("look at its log", func(err error) {
		if err != nil || *more {
			c.read(check)
		} else {
			check()
		}
	})
	c.step(clientcore.HasMore{Task: t, Identity: &c.identity, Known: maps.Clone(c.heads), More: more})
}

func (c *keyLogCopy) read(then func()) {
	t := c.newTask("read its log", func(err error) {
		if err != nil {
			c.after(5*time.Second, func() { c.read(then) })
		} else {
			then()
		}
	})
	t.Owner.(*sessionTask).arrived = func(letter clientcore.Arrived) {
		c.merge(&letter.Message)
		c.step(clientcore.Next{Task: t})
	}
	c.step(clientcore.Read{Task: t, Identity: &c.identity, Drain: true}, clientcore.Next{Task: t})
}
