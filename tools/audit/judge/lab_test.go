package judge

import (
	"bytes"
	"crypto/ed25519"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/tools/audit/spec"
)

// inTheLab are planted in a record of the lab's. To make another, in testdata:
//
//	lanternet-lab bench workload.json --record lab.jsonl && gzip -9n lab.jsonl
var inTheLab = map[string]planted{
	"nothing": breaks(func(*record) {}),

	"loss": breaks(func(r *record) { r.find(Read).What = Note }, Kept),
	"loss before the receipt": breaks(func(r *record) {
		stream := value(r, r.find(Posted).Bytes, (*spec.Decoder).Digested).Stream.Encode()
		r.find(Read, func(e *Event) bool { return bytes.HasPrefix(e.Bytes, stream) }).What = Note
		r.find(Receipted).What = Note
	}, NeverDropped),
	"duplicate": breaks(func(r *record) { r.add(*r.find(Read)) }, Once),
	"reordering": breaks(func(r *record) {
		a := r.find(Read)
		b := r.find(Read, func(e *Event) bool { return e.At != a.At && bytes.HasPrefix(e.Bytes, a.Bytes[:72]) })
		*a, *b = *b, *a
	}, Ordered),
	"altered letter":              breaks(func(r *record) { r.addFlipped(Read, -80) }, Authentic),
	"letter with a bad signature": breaks(func(r *record) { spoil(r.find(Read)) }, Authentic, Kept),

	"forged joint signature":     breaks(func(r *record) { spoil(r.receipt(true)) }, Genuine),
	"forged signature in a list": breaks(func(r *record) { spoil(r.receipt(false)) }, Genuine),
	"genuine signatures, one short of a quorum": breaks(func(r *record) {
		e := r.receipt(false)
		a := value(r, e.Bytes, (*spec.Decoder).Receipt)
		c, quorum := a.Cert, spec.Quorum(len(Judge(r.events).key(a.Key).Roster))
		for bits.OnesCount32(c.Seats) >= quorum {
			c.Seats, c.Signatures = c.Seats&(c.Seats-1), c.Signatures[64:]
		}
		e.Bytes = recertified(e.Bytes, a.Cert, c)
	}, Genuine),
	"another message's receipt": breaks(func(r *record) { r.receipt(true).Bytes = r.receipt(false).Bytes }, Genuine),
	"an acceptance for a receipt": breaks(func(r *record) {
		e, a, _ := r.acceptance()
		receipt := r.find(Receipted, func(o *Event) bool { return o.Message == e.Message })
		receipt.Bytes = slices.Concat(a.Position.Encode(), spec.Uint(0), e.Bytes)
	}, Genuine),
	"forged acceptance": breaks(func(r *record) { spoil(r.find(Promised)) }, Genuine),
	"another message's acceptance": breaks(func(r *record) {
		e := r.find(Promised)
		e.Bytes = r.find(Promised, func(other *Event) bool { return other.Message.To != e.Message.To }).Bytes
	}, Genuine),
	"a forged sum of other streams": breaks(func(r *record) {
		e, _, flags := r.acceptance()
		e.Bytes = slices.Concat(e.Bytes[:flags+1], []byte{2, 9}, e.Bytes[flags+2:])
		value(r, e.Bytes, (*spec.Decoder).Attestation)
	}, Genuine),
	"an acceptance that no quorum keeps": breaks(func(r *record) { r.acceptAlone(0) }, Genuine),
	"the same, but kept":                 breaks(func(r *record) { r.acceptAlone(1) }),
	"expired keys":                       breaks(func(r *record) { r.network.Lifetime = 1 }, Current),

	"forged link": breaks(func(r *record) { r.addFlipped(Link, -40) }, Chained),
	"a link with no chain": breaks(func(r *record) {
		key, link := r.loneLink(1)
		r.add(Event{What: Link, Bytes: slices.Concat(key, link)})
	}, Chained),
	"a link signed by a stranger, who states its own key": breaks(func(r *record) {
		r.addRestated(func(l spec.Link) []byte { return sign(r.network.Statement(l)) })
	}, Chained),
	"a genuine link that states a false key": breaks(func(r *record) {
		r.addRestated(func(l spec.Link) []byte { return l.Cert.Signatures })
	}, Chained),
	"a link under the plain sum": breaks(func(r *record) {
		key, link := r.loneLink(1)
		r.add(Event{What: Root, Bytes: key}, Event{What: Link, Bytes: slices.Concat(key, link)})
	}, Chained),
	"a refounding": breaks(func(r *record) { r.refound(0, time.Second) }, Chained),
	"the register's refounding with no outage":  breaks(func(r *record) { r.refound(1, -time.Second) }, Chained),
	"the register's refounding after an outage": breaks(func(r *record) { r.refound(1, time.Second) }),
	"evidence under the plain sum": breaks(func(r *record) {
		key, first := r.loneLink(1)
		_, second := r.loneLink(2)
		r.add(Event{What: Fork, Bytes: slices.Concat(key, first, second)})
	}, ForksShown),
	"trusted key without a chain": breaks(func(r *record) { r.addFlipped(Trusts, -1) }, Chained),
	"fork": breaks(func(r *record) { // Its links are really certified, and the false one seats only the attacker.
		evidence := r.find(Fork).Bytes
		f := value(r, evidence, (*spec.Decoder).Fork)
		key, halves := spec.EncodeKey(f.Key), bytes.SplitAfter(evidence, f.Links[0].Cert.Signatures)
		r.add(Event{What: Root, Bytes: key}, Event{What: Link, Bytes: halves[0]})
		r.addHost(Event{What: Link, Bytes: slices.Concat(key, halves[1])})
	}, OneSuccessor, Floor),
	"fork of a key that nobody leaked": breaks(func(r *record) { r.dropAll(Leaked) }, OneSuccessor),
	"unreported fork":                  breaks(func(r *record) { r.dropAll(Fork) }, ForksShown),
	"rosters under their floor":        breaks(func(r *record) { r.network.MinSeats = r.network.MaxSeats + 1 }, Floor),
	"no section serves": breaks(func(r *record) {
		r.dropAll(Serving)
		r.add(Event{What: Serving, Bytes: spec.Uint(0)})
	}, Owned),
	"old links": breaks(func(r *record) {
		for i, e := range r.events {
			if e.What == Receipted {
				r.events[i].Count = 1
			}
		}
	}, OnlyNew),

	"late delivery":                   breaks(func(r *record) { r.delay(0, Deadline+1) }, InTime),
	"late after an outage":            breaks(func(r *record) { r.delay(time.Minute, Deadline+1) }, InTime),
	"just in time after an outage":    breaks(func(r *record) { r.delay(time.Minute, Deadline) }),
	"late, with an outage elsewhere":  breaks(func(r *record) { r.delay(time.Minute, 0, 0xaaaaaaaa<<32) }, InTime),
	"late, with an outage on its way": breaks(func(r *record) { r.delay(time.Minute, 0, 0) }),
	"a shorter deadline":              breaks(func(r *record) { r.find(Ended).Wait = time.Millisecond }, InTime),

	"unrecorded mailbox": breaks(func(r *record) {
		name := r.find(Read).Actor
		r.drop(func(e Event) bool { return e.Actor == name || e.What == Planned && e.Message.To == name })
	}, Whole, Kept),
	"nothing sent":    breaks(func(r *record) { r.events = []Event{*r.find(Began), {What: Ended}} }, Whole),
	"malformed bytes": breaks(func(r *record) { r.add(Event{What: Root, Bytes: []byte{1}}) }, Whole),
	"missing host":    breaks(func(r *record) { r.find(Began).Count++ }, Whole),
	"a host twice":    breaks(func(r *record) { r.addHost(); r.find(Began).Host = 1 }, Whole),
	"readers on the first of two hosts": breaks(func(r *record) {
		isRead := func(e Event) bool { return e.What == Began || e.What == Read || e.What == Ended }
		rest := slices.DeleteFunc(slices.Clone(r.events), isRead)
		r.drop(func(e Event) bool { return !isRead(e) })
		r.addHost(rest...)
	}),
}

// spoil changes the last signature in an event.
func spoil(e *Event) { e.Bytes = flip(e.Bytes, -24) }

func (r *record) addFlipped(what string, index int) {
	e := *r.find(what)
	e.Bytes = flip(e.Bytes, index)
	r.add(e)
}

func (r *record) addHost(events ...Event) {
	r.find(Began).Count = 2
	r.add(Event{What: Began, Host: 1, Count: 2, Network: r.network})
	r.add(append(events, Event{What: Ended})...)
}

// receipt returns the first that has a joint certificate, or a list.
func (r *record) receipt(joint bool) *Event {
	return r.find(Receipted, func(e *Event) bool {
		return value(r, e.Bytes, (*spec.Decoder).Receipt).Cert.Joint == joint
	})
}

// acceptance returns an outbox's that ends at its own message, and where the two flags of its claim are.
func (r *record) acceptance() (e *Event, a spec.Attestation, flags int) {
	e = r.find(Promised, func(e *Event) bool {
		a = value(r, e.Bytes, (*spec.Decoder).Attestation)
		return a.Kept && a.Position.Number == uint64(e.Message.Number)
	})
	return e, a, 1 + len(a.Stream.Encode()) + len(a.Position.Encode())
}

// delay holds the last receipt up for an outage, and for longer. Any distances from the recipient say where it struck.
func (r *record) delay(outage, longer time.Duration, distances ...uint64) {
	receipts := Judge(r.events).of[Receipted]
	last := slices.MaxFunc(receipts, func(a, b *Event) int { return a.At.Compare(b.At) })
	posted := r.find(Posted, func(e *Event) bool { return e.Message == last.Message })
	o := Event{What: Outage, Since: posted.Since, At: posted.Since.Add(outage)}
	if len(distances) > 0 {
		recipient := spec.Point(value(r, posted.Bytes, (*spec.Decoder).Digested).Stream.Recipient)
		o.Bytes = spec.List(distances, func(d uint64) []byte {
			return spec.Prefix{Len: 64, Bits: recipient.Bits ^ d}.Encode()
		})
	}
	last.At = o.At.Add(longer)
	r.add(o)
}

var stranger = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func sign(digest spec.Hash) []byte { return ed25519.Sign(stranger, digest[:]) }

func certificate(c spec.Certificate) []byte {
	form := uint64(len(c.Stated) / 16)
	if c.Joint {
		form++
	}
	return slices.Concat(spec.Uint(form<<32|uint64(c.Seats)), c.Stated, c.Signatures)
}

func recertified(b []byte, old, c spec.Certificate) []byte {
	return slices.Concat(b[:len(b)-len(certificate(old))], certificate(c))
}

// addRestated adds a copy of a jointly signed link, which states the stranger's key.
func (r *record) addRestated(signature func(spec.Link) []byte) {
	var l spec.Link
	e := r.find(Link, func(e *Event) bool {
		l = value(r, e.Bytes, (*spec.Decoder).Step)
		return l.Cert.Stated != nil
	})
	c := spec.Certificate{Seats: l.Cert.Seats, Joint: true, Stated: stranger[32:], Signatures: signature(l)}
	r.add(Event{What: Link, Bytes: recertified(e.Bytes, l.Cert, c)})
}

// loneKey has the stranger for its only member.
func (r *record) loneKey() *spec.Key {
	ref, roster := spec.Ref{Generation: 1 << 20}, []spec.Hash{spec.Hash(stranger[32:])}
	return r.network.Named(spec.Key{Ref: ref, Birth: milliseconds(r.find(Began)), Roster: roster})
}

// loneLink renews the lone key. It is jointly signed under the plain sum, which is the stranger's key.
func (r *record) loneLink(after uint64) (key, link []byte) {
	k := r.loneKey()
	statement := slices.Concat(k.ID[:], spec.Uint(uint64(spec.Renew)), spec.Uint(k.Birth+after), make([]byte, 32))
	c := spec.Certificate{Seats: 1, Joint: true, Signatures: sign(r.network.Digest("link", statement))}
	return spec.EncodeKey(k), slices.Concat(statement, certificate(c))
}

// refound adds a valid refounding of the lone key, by the stranger as the only anchor.
// An outage ends so long after that key's birth.
func (r *record) refound(register uint64, outage time.Duration) {
	k, zeros := r.loneKey(), make([]byte, 32)
	k.Register, k.Birth = register, k.Birth+uint64(time.Hour.Milliseconds()) // after the record's own outages
	k = r.network.Named(*k)
	end := birth(k.Birth).At.Add(outage)
	r.add(Event{What: Outage, Since: end.Add(-time.Minute), At: end})
	r.network.Anchors, r.network.Threshold = k.Roster, 1
	child := *k
	child.Generation, child.Refounded = k.Generation+1, k.Birth+r.network.Lifetime
	statement := slices.Concat(k.ID[:], []byte{7}, spec.Uint(child.Refounded), zeros, []byte{1, 0}, zeros, zeros)
	child.Origins = []spec.Hash{r.network.Digest("link", statement)}
	signature := sign(r.network.Digest("checkpoint", r.network.Named(child).Ref.Encode()))
	step := slices.Concat(spec.EncodeKey(k), statement, certificate(spec.Certificate{Seats: 1, Signatures: signature}))
	r.add(Event{What: Root, Bytes: spec.EncodeKey(k)}, Event{What: Link, Bytes: step})
}

// attestAlone has a key of the stranger's really sign a claim, and makes that key a root.
func (r *record) attestAlone(k *spec.Key, claim []byte) []byte {
	r.add(Event{What: Root, Bytes: spec.EncodeKey(k)})
	root := r.network.Digest("claim", claim)
	c := spec.Certificate{Seats: 1, Signatures: sign(r.network.Digest("hold", k.ID[:], root[:]))}
	return slices.Concat(claim, k.Ref.Encode(), spec.Uint(0), certificate(c))
}

func (r *record) acceptAlone(kept byte) {
	genuine, _, flags := r.acceptance()
	e := *genuine
	e.Bytes = r.attestAlone(r.loneKey(), slices.Concat(e.Bytes[:flags], []byte{kept, 0}))
	r.add(e)
}
