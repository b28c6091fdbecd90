//go:build linux

package main

// All that depends on a format: encodings, digests and certificates, the network file, and the command lines.
// It was written from docs/protocol.md, docs/operating.md and --help alone.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	ed "filippo.io/edwards25519"
)

type H [32]byte

func cat(p ...[]byte) []byte { return bytes.Join(p, nil) }
func U(n uint64) []byte      { return binary.AppendUvarint(nil, n) }
func text(s string) []byte   { return cat(U(uint64(len(s))), []byte(s)) }
func unhex(s string) []byte  { b, _ := hex.DecodeString(s); return b }
func list(l []H) []byte {
	b := U(uint64(len(l)))
	for _, h := range l {
		b = append(b, h[:]...)
	}
	return b
}

var netID H

func digest(purpose string, parts ...[]byte) H {
	return sha256.Sum256(cat(text("lanternet/1/"+purpose), netID[:], cat(parts...)))
}
func addressOf(k H) H { return sha256.Sum256(cat([]byte("lanternet/1/address"), k[:])) }

type dec struct{ b []byte }
type malformed string

func decode[T any](b []byte, f func(*dec) T) (v T, err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("malformed: %s", r.(malformed))
		}
	}()
	d := &dec{b}
	v = f(d)
	d.need(len(d.b) == 0, "trailing bytes")
	return
}
func (d *dec) need(ok bool, why string) {
	if !ok {
		panic(malformed(why))
	}
}
func (d *dec) take(n int) []byte {
	d.need(len(d.b) >= n, "short")
	r := d.b[:n:n]
	d.b = d.b[n:]
	return r
}
func (d *dec) u(most uint64) uint64 {
	v, n := binary.Uvarint(d.b)
	d.need(n > 0 && n == len(U(v)) && v <= most, "number")
	d.take(n)
	return v
}

const anyU = ^uint64(0)

func (d *dec) time() uint64 { return d.u(253402300799999) }
func (d *dec) flag() bool   { return d.u(1) == 1 }
func (d *dec) h() H         { return H(d.take(32)) }
func many[T any](d *dec, most uint64, f func(*dec) T) (l []T) {
	for range d.u(most) {
		l = append(l, f(d))
	}
	return
}

type Prefix struct {
	n    int
	bits uint64
}

func mask(n int) uint64 { return ^(anyU >> n) }
func (d *dec) prefix() Prefix {
	n := int(d.u(64))
	var b [8]byte
	copy(b[:], d.take((n+7)/8))
	p := Prefix{n, binary.BigEndian.Uint64(b[:])}
	d.need(p.bits&^mask(n) == 0, "prefix")
	return p
}
func (p Prefix) enc() []byte {
	return cat(U(uint64(p.n)), binary.BigEndian.AppendUint64(nil, p.bits)[:(p.n+7)/8])
}
func (p Prefix) dist(q Prefix) uint64   { return (p.bits ^ q.bits) & mask(min(p.n, q.n)) }
func (p Prefix) overlaps(q Prefix) bool { return p.dist(q) == 0 }
func (p Prefix) has(a H) bool           { return p.overlaps(point(a)) }
func (p Prefix) cut(n int) Prefix       { n = max(0, p.n-n); return Prefix{n, p.bits & mask(n)} }
func (p Prefix) sibling() Prefix        { return Prefix{p.n, p.bits ^ 1<<(64-p.n)} }
func (p Prefix) side() int              { return int(p.bits >> (64 - p.n) & 1) }
func point(a H) Prefix                  { return Prefix{64, binary.BigEndian.Uint64(a[:])} }
func (p Prefix) String() string {
	if p.n == 0 {
		return "*"
	}
	return fmt.Sprintf("%064b", p.bits)[:p.n]
}

type Cert struct {
	seats  uint32
	joint  bool
	stated []byte
	sigs   []byte
}

func (d *dec) cert() Cert {
	v := d.u(1<<34 - 1)
	d.need(v>>32 != 2, "certificate form")
	c := Cert{seats: uint32(v), joint: v>>32 != 0}
	if v>>32 == 3 {
		c.stated = d.take(32)
	}
	if c.joint {
		c.sigs = d.take(64)
	} else {
		c.sigs = d.take(64 * bits.OnesCount32(c.seats))
	}
	return c
}
func wide(p ...[]byte) *ed.Scalar {
	h := sha512.Sum512(cat(p...))
	s, _ := ed.NewScalar().SetUniformBytes(h[:])
	return s
}
func smallOrder(p *ed.Point) bool {
	return new(ed.Point).MultByCofactor(p).Equal(ed.NewIdentityPoint()) == 1
}

// zip215 verifies one signature.
func zip215(key []byte, m H, sig []byte) bool {
	A, e1 := new(ed.Point).SetBytes(key)
	R, e2 := new(ed.Point).SetBytes(sig[:32])
	S, e3 := ed.NewScalar().SetCanonicalBytes(sig[32:])
	if e1 != nil || e2 != nil || e3 != nil {
		return false
	}
	p := new(ed.Point).VarTimeDoubleScalarBaseMult(wide(sig[:32], key, m[:]), A.Negate(A), S)
	return smallOrder(p.Subtract(p, R))
}
func quorum(n int) int    { return 2*n/3 + 1 }
func witnesses(n int) int { return n/3 + 1 }

var certMemo sync.Map

// good checks a certificate; sum selects the plain sum in place of MuSig2.
func (c Cert) good(roster []H, need int, m H, sum bool) bool {
	if bits.Len32(c.seats) > len(roster) || bits.OnesCount32(c.seats) < need {
		return false
	}
	var keys [][]byte
	for i := range roster {
		if c.seats>>i&1 == 1 {
			keys = append(keys, roster[i][:])
		}
	}
	id := sha256.Sum256(cat(fmt.Append(nil, c.joint, sum, len(keys), len(c.stated)), m[:], cat(keys...), c.stated, c.sigs))
	if v, ok := certMemo.Load(id); ok {
		return v.(bool)
	}
	ok := c.verify(keys, m, sum)
	certMemo.Store(id, ok)
	return ok
}
func (c Cert) verify(keys [][]byte, m H, sum bool) bool {
	if !c.joint {
		for i, k := range keys {
			if !zip215(k, m, c.sigs[64*i:64*i+64]) {
				return false
			}
		}
		return true
	}
	if sum {
		m = sha256.Sum256(cat([]byte("lanternet/1/summed"), cat(keys...), m[:]))
	}
	L := sha512.Sum512(cat([]byte("lanternet/1/musig2/list"), cat(keys...)))
	X := ed.NewIdentityPoint()
	for _, k := range keys {
		p, err := new(ed.Point).SetBytes(k)
		if err != nil {
			return false
		}
		if !sum {
			p.ScalarMult(wide([]byte("lanternet/1/musig2/key"), L[:], k), p)
		}
		X.Add(X, p)
	}
	if c.stated == nil {
		return zip215(X.Bytes(), m, c.sigs)
	}
	K, err := new(ed.Point).SetBytes(c.stated)
	return err == nil && smallOrder(K.Subtract(K, X)) && zip215(c.stated, m, c.sigs)
}
func validRoster(r []H) bool {
	seen := map[H]bool{}
	for _, k := range r {
		seen[k] = true
	}
	return len(r) > 0 && len(seen) == len(r)
}

type Node struct {
	key           H
	endpoint, api string
	addr          H
	expires       uint64
}
type Census struct{ members, reserves []Node }

func (d *dec) node() Node {
	return Node{d.h(), string(d.take(int(d.u(128)))), string(d.take(int(d.u(128)))), d.h(), d.time()}
}
func (d *dec) census() Census { return Census{many(d, 32, (*dec).node), many(d, 1024, (*dec).node)} }
func nodesEnc(l []Node) []byte {
	b := U(uint64(len(l)))
	for _, n := range l {
		b = append(b, cat(n.key[:], text(n.endpoint), text(n.api), n.addr[:], U(n.expires))...)
	}
	return b
}
func (c Census) enc() []byte { return cat(nodesEnc(c.members), nodesEnc(c.reserves)) }
func (c Census) roster() (r []H) {
	for _, n := range c.members {
		r = append(r, n.key)
	}
	return
}

type Ref struct {
	prefix Prefix
	gen    uint64
	id     H
}

func (d *dec) ref() Ref      { return Ref{d.prefix(), d.u(anyU), d.h()} }
func (r Ref) enc() []byte    { return cat(r.prefix.enc(), U(r.gen), r.id[:]) }
func (r Ref) String() string { return fmt.Sprintf("%v/%d/%x", r.prefix, r.gen, r.id[:4]) }

type Key struct {
	Ref
	birth        uint64
	roster       []H
	census, root H
	origins      []H
	pledge       H
	absorbs      bool
	refounded    uint64
}

func flagged(b bool) []byte { return map[bool][]byte{false: {0}, true: {1}}[b] }
func (k Key) named() *Key {
	rare := []byte{0}
	if k.pledge != (H{}) {
		rare = cat([]byte{1}, k.pledge[:], flagged(k.absorbs))
	}
	if k.refounded != 0 {
		rare = cat([]byte{rare[0] | 2}, rare[1:], U(k.refounded))
	}
	k.id = digest("key", k.prefix.enc(), U(k.gen), U(k.birth), list(k.roster), k.census[:], k.root[:], list(k.origins), rare)
	return &k
}
func (k *Key) later(o *Key) bool { return k.birth > o.birth || k.birth == o.birth && k.gen > o.gen }
func (d *dec) keyEnd(k Key) *Key {
	k.census, k.root, k.origins = d.h(), d.h(), many(d, 2, (*dec).h)
	has := d.u(3)
	if has&1 != 0 {
		k.pledge, k.absorbs = d.h(), d.flag()
	}
	if has&2 != 0 {
		k.refounded = d.time()
	}
	return k.named()
}
func (d *dec) key() *Key {
	return d.keyEnd(Key{Ref: Ref{prefix: d.prefix(), gen: d.u(anyU)}, birth: d.time(), roster: many(d, 32, (*dec).h)})
}

const (
	renew = iota
	change
	split
	ask
	accept
	yield
	absorb
	refound
)

var kindNames = [...]string{"renew", "change", "split", "ask", "accept", "yield", "absorb", "refound"}

type Diff struct {
	kept   uint64
	added  []H
	census H
}
type Link struct {
	parent      H
	kind, birth uint64
	roots       [2]H
	diffs       []Diff
	pledges     [2]H
	yielded     H
	under       H
	cert        Cert
}

func (l Link) half() bool { return l.kind == yield || l.kind == absorb }
func (d *dec) diff() Diff { return Diff{d.u(1<<32 - 1), many(d, 32, (*dec).h), d.h()} }
func (d *dec) link() Link {
	l := Link{parent: d.h(), kind: d.u(refound), birth: d.time(), roots: [2]H{d.h()}}
	if l.kind == split {
		l.roots[1] = d.h()
	}
	for range []int{0, 1, 2, 1, 1, 0, 1, 1}[l.kind] {
		l.diffs = append(l.diffs, d.diff())
	}
	if l.half() {
		l.pledges, l.yielded = [2]H{d.h(), d.h()}, d.h()
	}
	if l.kind == refound {
		l.under = d.h()
	}
	l.cert = d.cert()
	return l
}
func (l Link) digest() H {
	b := cat(l.parent[:], U(l.kind), U(l.birth), l.roots[0][:])
	if l.kind == split {
		b = cat(b, l.roots[1][:])
	}
	for _, f := range l.diffs {
		b = cat(b, U(f.kept), list(f.added), f.census[:])
	}
	if l.half() {
		b = cat(b, l.pledges[0][:], l.pledges[1][:], l.yielded[:])
	}
	if l.kind == refound {
		b = cat(b, l.under[:])
	}
	return digest("link", b)
}

// step reads a Step of the History call. The parent key is known from the link.
func (d *dec) step() Link { d.key(); return d.link() }

type Vouch struct {
	by   *Key
	for_ Ref
	cert Cert
}

func (w Vouch) good() bool {
	return w.cert.good(w.by.roster, quorum(len(w.by.roster)), digest("vouch", w.by.id[:], w.for_.enc()), true)
}

type Checkpoint struct {
	for_  Ref
	under H
	cert  Cert
}

func (c Checkpoint) stale() bool { return c.under != network.revision }
func (c Checkpoint) good() bool {
	return c.cert.good(network.anchors, network.threshold, digest("checkpoint", c.for_.enc()), false)
}

const (
	byAnchors = iota
	byPledge
	byRoot
	byCertificate
)

type Base struct {
	*Key
	warrant uint64
	under   H
	path    [][]byte
	entries [][]byte
	cert    Cert
}

func (d *dec) bytes(most uint64) []byte { return d.take(int(d.u(most))) }
func (d *dec) base() Base {
	b := Base{Key: d.key(), warrant: d.u(3)}
	switch b.warrant {
	case byRoot:
		b.under, b.path = d.h(), many(d, 67, func(d *dec) []byte { return d.bytes(8704) })
	case byCertificate:
		b.under, b.entries, b.cert = d.h(), many(d, 128, func(d *dec) []byte { return cat(d.ref().enc(), U(d.time())) }), d.cert()
	}
	return b
}

// listedBy says whether the base is in the table of k, by its path or by its certificate.
func (b Base) listedBy(k *Key) (shown bool) {
	entry := cat(b.Ref.enc(), U(b.birth))
	if b.warrant == byCertificate {
		return slices.ContainsFunc(b.entries, func(e []byte) bool { return bytes.Equal(e, entry) }) &&
			b.cert.good(k.roster, quorum(len(k.roster)), digest("table", k.id[:], U(uint64(len(b.entries))), cat(b.entries...)), false)
	}
	place, want := cat([]byte{1}, binary.BigEndian.AppendUint32(nil, uint32(b.prefix.bits>>32)), []byte{byte(b.prefix.n)}, make([]byte, 27)), k.root
	for _, node := range b.path {
		if sha256.Sum256(cat([]byte("lanternet/1/tree"), node)) != want {
			return false
		}
		want = H{}
		shown, _ = decode(node, func(d *dec) bool {
			found := many(d, 8, func(d *dec) bool {
				p, v := d.take(33), d.bytes(1024)
				return bytes.Equal(p, place) && bytes.Equal(v, entry)
			})
			if len(found) == 0 {
				depth := int(d.u(65))
				d.take((depth + 1) / 2)
				for digit := range byte(16) {
					if d.u(anyU) != 0 {
						if h := d.h(); digit == place[depth/2]>>(4-depth%2*4)&15 {
							want = h
						}
					}
				}
			}
			return slices.Contains(found, true)
		})
	}
	return shown
}

type Proof struct {
	links      []Link
	trail      []Vouch
	checkpoint *Checkpoint
	widen      *Prefix
	bases      []Base
}

func (d *dec) vouch() Vouch {
	k := Key{Ref: Ref{prefix: d.prefix(), gen: d.u(anyU)}, roster: many(d, 32, (*dec).h)}
	if len(k.roster) == 0 {
		return Vouch{k.named(), d.ref(), d.cert()}
	}
	k.birth = d.time()
	return Vouch{d.keyEnd(k), d.ref(), d.cert()}
}
func (d *dec) proof() (p Proof) {
	var kept uint64
	for i := range d.u(128) {
		var l Link
		if form := d.u(34); form == 0 {
			l = d.link()
		} else {
			d.need(i > 0, "first entry is short")
			before := p.links[i-1]
			l.birth, l.roots[0] = before.birth+d.time(), d.h()
			if form >= 2 {
				f := Diff{kept: d.u(1<<32-1) ^ kept}
				for range form - 2 {
					f.added = append(f.added, d.h())
				}
				f.census = d.h()
				l.kind, l.diffs = change, []Diff{f}
			}
			l.cert = Cert{uint32(d.u(1<<32-1)) ^ before.cert.seats, true, d.take(32), d.take(64)}
		}
		if len(l.diffs) > 0 {
			kept = l.diffs[0].kept
		}
		p.links = append(p.links, l)
	}
	p.trail = many(d, 32, (*dec).vouch)
	if d.flag() {
		p.checkpoint = &Checkpoint{d.ref(), d.h(), d.cert()}
	}
	if d.flag() {
		w := d.prefix()
		p.widen = &w
	}
	p.bases = many(d, 16, (*dec).base)
	return
}

type Known struct {
	scope       Prefix
	heads, tips []Ref
}

func (d *dec) known() Known {
	return Known{d.prefix(), many(d, 1024, (*dec).ref), many(d, 1024, (*dec).ref)}
}
func (k Known) enc() []byte {
	b := k.scope.enc()
	for _, l := range [][]Ref{k.heads, k.tips} {
		b = append(b, U(uint64(len(l)))...)
		for _, r := range l {
			b = append(b, r.enc()...)
		}
	}
	return b
}

type Stream struct {
	sender, recipient H
	nonce             [8]byte
}

func (d *dec) stream() Stream {
	sender, recipient := d.h(), d.h()
	return d.streamEnd(sender, recipient)
}
func (d *dec) streamEnd(sender, recipient H) Stream {
	return Stream{sender, recipient, [8]byte(d.take(8))}
}
func (s Stream) end() []byte { return s.nonce[:] }
func (s Stream) enc() []byte { return cat(s.sender[:], s.recipient[:], s.end()) }

func newStream(sender, recipient H) Stream {
	return Stream{sender: sender, recipient: recipient, nonce: [8]byte(random(8))}
}

type Pos struct {
	n uint64
	h H
}

func (d *dec) pos() Pos   { return Pos{d.u(anyU), d.h()} }
func (p Pos) enc() []byte { return cat(U(p.n), p.h[:]) }
func (p Pos) next(s Stream, payload H) Pos {
	return Pos{p.n + 1, digest("message", s.enc(), p.enc(), payload[:])}
}

type Message struct {
	stream       Stream
	after        Pos
	payload, sig []byte
}

func (d *dec) message() Message {
	m := Message{d.stream(), d.pos(), d.take(int(d.u(65536))), nil}
	d.u(0) // the salt, which none of its own messages has
	m.sig = d.take(64)
	return m
}
func (m Message) enc() []byte {
	return cat(m.stream.enc(), m.after.enc(), U(uint64(len(m.payload))), m.payload, U(0), m.sig)
}
func (m Message) pos() Pos { return m.after.next(m.stream, sha256.Sum256(m.payload)) }

type Attestation struct {
	inbox  bool
	stream Stream
	pos    Pos
	kept   bool
	key    Ref
	root   H
	cert   Cert

	provisional bool
}

// othersFollow has the place of provisional in an outbox's claim that sums up the sender's other streams.
var othersFollow = []byte{2}

func (d *dec) attestation() Attestation {
	all := d.b
	a := Attestation{inbox: d.flag(), stream: d.stream(), pos: d.pos()}
	a.kept = d.flag() && !a.inbox // or else full
	if !a.inbox && bytes.HasPrefix(d.b, othersFollow) {
		d.take(len(othersFollow))
		d.need(d.u(anyU) > 0, "an empty sum of other streams")
	} else {
		a.provisional = d.flag() && !a.inbox // or else crowded
	}
	a.root = digest("claim", all[:len(all)-len(d.b)])
	a.key = d.ref()
	for range d.u(16) {
		if left, h := d.flag(), d.h(); left {
			a.root = digest("branch", h[:], a.root[:])
		} else {
			a.root = digest("branch", a.root[:], h[:])
		}
	}
	a.cert = d.cert()
	return a
}

// signedBy checks steps 2 to 4. A reader makes do with witnesses of the inbox.
func (a Attestation) signedBy(k *Key, reader bool) bool {
	if reader && a.provisional {
		return false
	}
	owner, need := addressOf(a.stream.sender), quorum(len(k.roster))
	if a.inbox {
		owner = a.stream.recipient
		if reader {
			need = witnesses(len(k.roster))
		}
	}
	signed := func(purpose string) bool {
		return a.cert.good(k.roster, need, digest(purpose, k.id[:], a.root[:]), true)
	}
	return k.Ref == a.key && k.prefix.has(owner) && (a.inbox && reader && signed("witness") || signed("hold"))
}

type Ack struct {
	stream Stream
	pos    Pos
	key    H
	sig    []byte
}

// onlyDevice is the Device that speaks for a whole identity. Ours have one reader each, and list no devices.
var onlyDevice = []byte{0, 0}

func (d *dec) ack() Ack {
	a := Ack{d.stream(), d.pos(), d.h(), d.take(64)}
	d.need(bytes.Equal(d.take(2), onlyDevice) && d.u(7) == 0, "not an only device's")
	return a
}
func (a Ack) enc() []byte { return cat(a.stream.enc(), a.pos.enc(), a.key[:], a.sig, onlyDevice, U(0)) }
func (a Ack) good() bool {
	return addressOf(a.key) == a.stream.recipient && zip215(a.key[:], digest("ack", a.stream.enc(), a.pos.enc(), onlyDevice), a.sig)
}

func (c *Client) sign(h H) []byte { return ed25519.Sign(c.secret, h[:]) }
func (c *Client) pass(node H, at time.Time) []byte {
	t := U(uint64(at.UnixMilli()))
	return cat(c.key[:], t, c.sign(digest("pass", node[:], t)))
}
func salvageKey(url string) H { return digest("salvage", text(url)) }
func (c *Client) message(s Stream, after Pos, payload []byte) Message {
	m := Message{s, after, payload, nil}
	m.sig = c.sign(m.pos().h)
	return m
}
func (c *Client) ack(s Stream, p Pos) Ack {
	return Ack{s, p, c.key, c.sign(digest("ack", s.enc(), p.enc(), onlyDevice))}
}
func (c *Client) streamTo(to H) Stream { return newStream(c.key, to) }

// Seen gives a number for each stream of one recipient.
type Seen map[Stream]uint64

func (seen Seen) enc() []byte {
	b := U(uint64(len(seen)))
	for s, n := range seen {
		b = append(b, cat(s.sender[:], s.end(), U(n))...)
	}
	return b
}
func seenOf(b []byte, recipient H) Seen {
	seen := Seen{}
	_, _ = decode(b, func(d *dec) []bool {
		return many(d, 32768, func(d *dec) bool {
			s := d.streamEnd(d.h(), recipient)
			seen[s] = d.u(anyU)
			return true
		})
	})
	return seen
}

var network struct {
	lifetime, grace, skew uint64 // milliseconds
	maxSeats, splitSeats  int
	threshold             int
	anchors               []H // their signers
	revision              H   // the first; later ones are not taken
	first                 *Key
}

func loadNetwork(file []byte) {
	type contact struct{ Signer, Key, Endpoint, API, Address string }
	var f struct {
		Name      string
		Founded   time.Time
		Params    map[string]any
		Founders  []contact
		Revisions []struct {
			Number, Threshold uint64
			Expires, Retires  time.Time
			Anchors           []contact
			Offline           []string
			OfflineThreshold  uint64 `json:"offline_threshold"`
			LeastWire         uint64 `json:"least_wire"`
			Admission         string
		}
	}
	check(json.Unmarshal(file, &f))
	var params []byte
	ms := map[string]uint64{}
	for _, n := range []string{"lifetime", "renewal", "grace", "skew", "silence", "batch"} {
		d := must(time.ParseDuration(f.Params[n].(string)))
		params, ms[n] = cat(params, U(uint64(d))), uint64(d.Milliseconds())
	}
	for _, n := range []string{"min_seats", "max_seats", "split_seats"} {
		params = cat(params, U(uint64(f.Params[n].(float64))))
	}
	var c Census
	for _, n := range f.Founders {
		c.members = append(c.members, Node{H(unhex(n.Key)), n.Endpoint, n.API, H(unhex(n.Address)), 0})
	}
	n, r := &network, f.Revisions[0]
	terms := cat(U(r.Number), U(uint64(r.Expires.UnixMilli())), U(uint64(r.Retires.UnixMilli())), U(uint64(len(r.Anchors))))
	n.anchors = nil
	for _, a := range r.Anchors {
		n.anchors, terms = append(n.anchors, H(unhex(a.Signer))), cat(terms, unhex(a.Signer), unhex(a.Key), text(a.Endpoint), text(a.API))
	}
	terms = cat(terms, U(r.Threshold), U(uint64(len(r.Offline))), unhex(strings.Join(r.Offline, "")), U(r.OfflineThreshold), U(r.LeastWire), text(string(unhex(r.Admission))))
	n.lifetime, n.grace, n.skew, n.threshold, n.maxSeats = ms["lifetime"], ms["grace"], ms["skew"], int(r.Threshold), int(f.Params["max_seats"].(float64))
	n.splitSeats = int(f.Params["split_seats"].(float64))
	born := uint64(f.Founded.UnixMilli())
	netID = H{}
	netID = digest("network", text(f.Name), params, U(born), c.enc(), terms)
	n.revision = digest("revision", terms)
	n.first = Key{birth: born, roster: c.roster(), census: digest("census", c.enc())}.named()
}

// apply gives the key that a Diff makes of k, or nil if it is invalid.
func (f Diff) apply(k Key) *Key {
	old := k.roster
	k.census, k.roster = f.census, nil
	for i, m := range old {
		if f.kept>>i&1 == 1 {
			k.roster = append(k.roster, m)
		}
	}
	k.roster = append(k.roster, f.added...)
	if bits.Len64(f.kept) > len(old) || !validRoster(k.roster) || len(k.roster) > network.maxSeats {
		return nil
	}
	return &k
}

// children checks a link from k by section 5, and gives the keys that it makes alone.
func children(k *Key, l Link) (out []*Key, ok bool) {
	d, pledged := l.digest(), k.pledge != H{}
	switch {
	case l.kind == refound:
		return interim(k, l)
	case l.birth < k.birth, !l.cert.good(k.roster, quorum(len(k.roster)), d, false),
		l.kind == split && (pledged || k.prefix.n >= 32), l.kind == ask && (pledged || k.prefix.n == 0),
		l.kind == accept && (k.prefix.n == 0 || pledged && (k.absorbs || k.prefix.side() == 1)),
		l.half() && (!pledged || k.absorbs != (l.kind == absorb) || l.pledges[k.prefix.side()] != k.pledge || (l.yielded == H{}) != (l.kind == yield)):
		return nil, false
	}
	base := *k
	base.gen, base.birth, base.root, base.origins = k.gen+1, l.birth, l.roots[0], []H{d}
	if l.kind == renew {
		return []*Key{base.named()}, true
	}
	for side, f := range l.diffs {
		c := f.apply(base)
		if c == nil {
			return nil, false
		}
		switch l.kind {
		case ask, accept:
			c.pledge, c.absorbs = d, l.kind == accept
		case split:
			c.prefix, c.root = Prefix{k.prefix.n + 1, k.prefix.bits | uint64(side)<<(63-k.prefix.n)}, l.roots[side]
		case absorb:
			continue
		}
		out = append(out, c.named())
	}
	return out, true
}

// interim is children for a refounding.
func interim(k *Key, l Link) ([]*Key, bool) {
	c := l.diffs[0].apply(*k)
	if c == nil || len(l.diffs[0].added) > 0 || l.birth < k.birth+network.lifetime || l.under != network.revision {
		return nil, false
	}
	c.gen, c.refounded, c.root, c.origins = k.gen+1, l.birth, l.roots[0], []H{l.digest()}
	c = c.named()
	return []*Key{c}, l.cert.good(network.anchors, network.threshold, digest("checkpoint", c.enc()), false)
}

// merged is the key that two halves make, or nil.
func merged(a, b *step) *Key {
	if a.kind == yield {
		a, b = b, a
	}
	if a.kind != absorb || b.kind != yield || a.from.prefix.sibling() != b.from.prefix || a.pledges != b.pledges || a.yielded != b.id {
		return nil
	}
	k := a.diffs[0].apply(*a.from)
	k.prefix, k.gen, k.birth, k.root = a.from.prefix.cut(1), max(a.from.gen, b.from.gen)+1, max(a.birth, b.birth), a.roots[0]
	k.origins, k.pledge, k.absorbs = []H{a.id, b.id}, H{}, false
	k.refounded = max(k.refounded, b.from.refounded)
	if a.from.prefix.side() == 1 {
		slices.Reverse(k.origins)
	}
	return k.named()
}

// status is what the checker uses of the Status call.
type status struct {
	Stage               string
	Key, Census, Leader []byte
	Forks               [][]byte
}

// found makes every node's key and the network file, and has the founders take their seats.
func found() (file []byte) {
	run := func(args ...string) string {
		c := exec.Command(lanternet, args...)
		var complaint bytes.Buffer
		c.Dir, c.Stderr = work, &complaint
		out, err := c.Output()
		if err != nil {
			panic(fmt.Sprint(args[:2], ": ", err, ": ", &complaint))
		}
		return strings.TrimSpace(string(out))
	}
	contacts := make([]string, len(procs))
	each(procs, func(p *proc) {
		contacts[p.i] = run("network", "contact", "--dir", p.dir, "--endpoint", p.ip+":7420")
		p.key = H(unhex(contacts[p.i][:64]))
	})
	args := []string{"network", "init", "outsider", "--dir", procs[0].dir, "--endpoint", procs[0].ip + ":7420",
		"--slots", fmt.Sprint(*slots), "--dial-back", "2s",
		"--lifetime", lifetime.String(), "--renewal", min(*renewal, *lifetime/6).String(), "--batch", batch.String()}
	for _, p := range procs[1:*founders] {
		if args = append(args, "--founder", contacts[p.i]); p.i < anchors {
			args = append(args, "--anchor", run("network", "contact", "--anchor", "--dir", p.dir, "--endpoint", p.ip+":7420"))
		}
	}
	run(args...)
	file = must(os.ReadFile(filepath.Join(procs[0].dir, "network.json")))
	check(os.WriteFile(filepath.Join(work, "network.json"), file, 0o644))
	each(procs[1:*founders], func(p *proc) { run("network", "found", "network.json", "--dir", p.dir) })
	return file
}
func (p *proc) commandLine() []string {
	return []string{lanternet, "node", "--dir", p.dir, "--network", filepath.Join(work, "network.json"), "--endpoint", p.ip + ":7420", "--log-level", *logLevel}
}

// store is the part of a node's directory that an old or an empty disk changes. Its keys stay.
func (p *proc) store() string { return filepath.Join(p.dir, "store") }

// panicLine is in the log of a node that has outlived a panic.
const panicLine = "the protocol met a bug"

const readyURL = "http://127.0.0.1:7422/readyz"

func check(err error) {
	if err != nil {
		panic(err)
	}
}
func must[T any](v T, err error) T { check(err); return v }
