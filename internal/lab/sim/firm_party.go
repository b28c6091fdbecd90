package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// party is one key in a firm's dealings, through all the runs of its client.
type party struct {
	f       *firm
	name    string
	secret  *quorum.Secret
	grant   mail.Grant
	records map[string][]byte
	since   time.Duration // when it began

	removing bool
	removed  time.Duration // when that had returned
	thief    *thief        // from then on

	*partyRun
}

// partyRun is one run.
type partyRun struct {
	*client
	identity *clientcore.Identity
	streams  map[address.Address]*clientcore.Stream // the latest
	open     map[*clientcore.Stream]bool            // those that take more
	reading  *clientcore.Task
	yielded  map[*party]int // the last letter of each sender
	lock     mail.Lock      // for which the owner unlocks what it reads
}

func (f *firm) newParty(name string, grant mail.Grant, secret *quorum.Secret) *party {
	p := &party{f: f, name: name, secret: secret, grant: grant, records: map[string][]byte{}, since: f.w.now}
	p.start()
	return p
}

func (p *party) key() quorum.PublicKey    { return p.grant.For(p.secret.Public()) }
func (p *party) address() address.Address { return mail.AddressOf(p.key()) }

func (p *party) start() {
	w := p.f.w
	id := &clientcore.Identity{
		Secret: p.secret, Grant: p.grant, Resend: resendAfter, Acking: clientcore.AsDevice, Durable: true, Recall: true,
	}
	if !p.grant.IsZero() {
		id.Acking = clientcore.AsListed
	}
	config := clientcore.Config{Home: id, Seeds: []string{w.anyNode().Contact.API, bootstrap}}
	for _, key := range slices.Sorted(maps.Keys(p.records)) {
		config.Saved = append(config.Saved, clientcore.Record{Key: []byte(key), Value: p.records[key]})
	}
	run := &partyRun{
		identity: id, streams: map[address.Address]*clientcore.Stream{}, open: map[*clientcore.Stream]bool{},
		yielded: map[*party]int{},
	}
	run.client, p.partyRun = w.newClient(p.name, caller{w.fleet.clientHost(), w.fabric.newPlace()}, nil, config), run
	run.keep = func(effects *clientcore.Effects) { p.take(run, effects) }
	run.machine.ListAs(id, mail.DeviceRule{Kind: mail.DeviceListed, Key: mail.PlaceOf(p.secret.Public())})
	for _, s := range must(run.machine.Restore(id, config.Saved)) {
		run.streams[s.Name().Recipient] = s
	}
	if p.name == "owner" {
		run.queueTurn()
		return
	}
	run.reading = p.task(func(err error) {
		if !p.removing || !errors.Is(err, mail.ErrRemoved) {
			w.fail(Liveness, "the reading of %s ends: %v", p.name, err)
		}
	})
	run.input(clientcore.Read{Task: run.reading, Identity: id}, clientcore.Next{Task: run.reading})
}

// restart kills the client, once it is between turns, and starts another from its records.
func (p *party) restart() {
	p.between(func() {
		p.kill()
		if p.start(); p == p.f.owner && p.f.edit != nil {
			p.f.edit()
		}
	})
}

func (p *party) kill() {
	p.away = true
	for _, id := range slices.Sorted(maps.Keys(p.calls)) {
		p.calls[id].hangUp()
	}
}

func (p *party) between(job func()) {
	if p.busy {
		p.f.w.after(time.Millisecond, func() { p.between(job) })
		return
	}
	job()
}

func (p *party) task(finished func(error)) *clientcore.Task { return &clientcore.Task{Owner: finished} }

// write sends an encrypted letter.
func (p *party) write(to *party) {
	p.between(func() {
		w, s := p.f.w, p.streams[to.address()]
		if !p.open[s] || s.Abandoned() {
			name := mail.Stream{Sender: p.secret.Public(), Grant: p.grant, Recipient: to.address()}
			binary.BigEndian.PutUint64(name.Nonce[:], p.f.dice.Uint64())
			name.Nonce = mail.Dated(name.Nonce, mail.EpochAt(w.Network, w.Now()))
			s = p.machine.OpenStream(p.identity, name, s)
			p.streams[to.address()], p.open[s] = s, true
		}
		l := p.f.newLetter(p, to)
		sign := func(name mail.Stream, after mail.Position) clientcore.Signed { return p.sign(l, name, after) }
		p.machine.Step(w.Now(), clientcore.Submit{Stream: s, Signed: sign(s.Name(), s.Tail()), Rewrite: sign})
		p.queueTurn()
	})
}

func (f *firm) newLetter(from, to *party) *firmLetter {
	l := &firmLetter{id: len(f.letters), from: from, to: to, written: f.w.now, read: map[*party]bool{}}
	f.letters = append(f.letters, l)
	return l
}

func (p *party) sign(l *firmLetter, name mail.Stream, after mail.Position) (s clientcore.Signed) {
	n := p.f.w.Network
	to, _ := secrecy.PublicOf(l.to.key())
	s.Secret, s.Message = p.f.dice.seed(), mail.Message{Stream: name, After: after, Salt: uint64(l.id)}
	s.Message.Payload = must(secrecy.Encrypt([]byte(secrecy.Mark), s.Secret, to, secrecy.Info(n, name, after), l.text()))
	s.Position = s.Message.Sign(n, p.secret)
	l.last = s.Message
	return s
}

// take carries out a turn. The records are on the disk at once.
func (p *party) take(run *partyRun, effects *clientcore.Effects) {
	if run.away {
		return
	}
	for _, r := range effects.Records {
		if p.records[string(r.Key)] = r.Value; r.Value == nil {
			delete(p.records, string(r.Key))
		}
	}
	for _, sync := range effects.Syncs {
		p.f.w.after(p.f.w.setup.Sync, func() { run.input(sync) })
	}
	for _, result := range effects.Results {
		switch r := result.(type) {
		case clientcore.Finished:
			r.Task.Owner.(func(error))(r.Err)
		case clientcore.Arrived:
			if p == p.f.owner {
				p.share(&r.Message)
			} else {
				p.arrived(&r)
			}
		case clientcore.Certified:
			p.f.attested(r.Attestation)
		case clientcore.Accepted:
			p.f.attested(r.Attestation)
		case clientcore.Abandoned:
			if !p.removing || !errors.Is(r.Reason, mail.ErrRemoved) {
				p.f.w.fail(Durable, "%s has abandoned a stream: %v", p.name, r.Reason)
			}
		}
	}
}

// attested takes a verified attestation of some letters.
func (f *firm) attested(a *mail.Attestation) {
	for _, l := range f.letters {
		if l.last.Stream != a.Stream || l.last.Number() > a.Position.Number {
			continue
		}
		if l.from.thief != nil && l.written > l.from.removed {
			f.w.fail(Genuine, "section %v has attested %v, which was removed before", a.Key, l)
		}
		l.accepted = l.accepted || a.Accepts()
		f.checkLock(l, a.Lock)
	}
}

// share unlocks a message that the owner has found.
func (p *party) share(m *mail.Message) {
	secret, _ := secrecy.PrivateOf(p.secret).Share(p.f.w.Network, m)
	unlock := secrecy.Unlock{Stream: m.Stream, Last: m.Number(), Shared: true}
	unlock.Secrets = append(unlock.Secrets, secret)
	p.input(clientcore.SendUnlock{Identity: p.identity, Lock: p.lock, Unlock: unlock}, clientcore.Next{Task: p.reading})
}

func (p *party) arrived(r *clientcore.Arrived) {
	w, l := p.f.w, p.f.letters[r.Message.Salt]
	text, _ := secrecy.PrivateOf(p.secret).Open(w.Network, &r.Message)
	if r.Key != nil {
		text, _ = r.Key.Open(w.Network, p.key(), &r.Message)
	}
	last, any := p.yielded[l.from]
	switch {
	case !bytes.Equal(text, l.text()) || r.Message.Stream.From() != l.from.key():
		w.fail(Genuine, "%s cannot open %v", p.name, l)
	case l.from.thief != nil && l.written > l.from.removed:
		w.fail(Genuine, "%s has read %v, which was removed before", p.name, l)
	case p.thief != nil && l.written > p.removed:
		w.fail(Genuine, "%s was removed, and has read %v", p.name, l)
	case l.read[p] || any && l.id <= last && !l.from.removing:
		w.fail(Durable, "%s has read %v twice, or out of order", p.name, l)
	}
	l.read[p], p.yielded[l.from] = true, l.id
	// The acknowledgement is saved in the next turn, before which no restart comes.
	p.input(clientcore.Ack{Identity: p.identity, Stream: r.Message.Stream, Position: r.Position, Proof: r.Proof})
	run := p.partyRun
	w.after(p.f.dice.between(0, pick(p.f.dice, []time.Duration{time.Millisecond, time.Second})), func() {
		run.input(clientcore.Next{Task: run.reading})
	})
}
