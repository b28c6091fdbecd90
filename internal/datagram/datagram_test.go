package datagram

import (
	"bytes"
	"crypto/sha512"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/nacl/box"

	"github.com/lanternet/lanternet/quorum"
)

var (
	now                 = time.Unix(1e9, 0)
	here, there, victim = netip.MustParseAddrPort("10.0.0.1:1"), netip.MustParseAddrPort("10.0.0.2:1"), netip.MustParseAddrPort("10.0.0.3:1")
)

func newPost() *Post { return New(quorum.GenerateSecret(), "test") }

// greet has a, which is here, open an exchange with b, which is there.
func greet(a, b *Post, size int) []byte {
	d, _ := a.Seal(now, b.self, there, make([]byte, size), true)
	return d
}

func TestAFrameArrivesOnceAndIsAcknowledged(t *testing.T) {
	a, b := newPost(), newPost()
	d, id := a.Seal(now, b.self, there, []byte("hello"), true)
	letter, ok := b.Open(now, d, here)
	if !ok || letter.From != a.self || string(letter.Frame) != "hello" || bytes.Contains(d, letter.Frame) {
		t.Fatalf("got %+v", letter)
	}
	if _, ok := b.Open(now, d, victim); ok {
		t.Error("a replay was taken")
	}
	if from, _ := b.Heard(a.self); from != here {
		t.Errorf("a replay moved the sender to %v", from)
	}
	if _, ok := a.Open(now, letter.Ack, there); ok {
		t.Error("an acknowledgement was taken for a frame")
	}
	if _, lost := a.Expire(id); lost {
		t.Error("the acknowledgement did not count")
	}
	_, id = a.Seal(now, b.self, there, []byte("again"), false)
	a.Open(now, letter.Ack, there)
	if frame, lost := a.Expire(id); !lost || string(frame) != "again" {
		t.Error("an old acknowledgement counted for a new frame")
	}
}

func TestItIsNaClsBox(t *testing.T) {
	secret, b := quorum.GenerateSecret(), newPost()
	d, seed := greet(New(secret, "test"), b, 10), secret.Seed()
	scalar := sha512.Sum512(seed[:])
	want := box.Seal(nil, make([]byte, 10), b.nonce(d[:headerBytes], b.self), (*[32]byte)(b.private.PublicKey().Bytes()), (*[32]byte)(scalar[:]))
	if !bytes.Equal(d[headerBytes:], want) {
		t.Error("it is not")
	}
}

func TestNothingAlteredOrMisdirectedIsTaken(t *testing.T) {
	secret := quorum.GenerateSecret()
	a, b := newPost(), New(secret, "test")
	d, id := a.Seal(now, b.self, there, []byte("hello"), true)
	at := now
	refuses := func(p *Post, what string, d []byte) {
		at = at.Add(time.Second) // so that it is not for their number
		if _, ok := p.Open(at, d, here); ok {
			t.Errorf("%s was taken", what)
		}
	}
	for bit := range 8 * len(d) {
		altered := slices.Clone(d)
		altered[bit/8] ^= 1 << (bit % 8)
		refuses(b, "an altered datagram", altered)
		refuses(b, "a short one", d[:bit/8])
	}
	refuses(newPost(), "one for another node", d)
	refuses(New(secret, "other"), "one for another network", d)
	refuses(a, "one that was turned round", append(b.self[:], d[len(b.self):]...))
	refuses(b, "one from a key of small order", b.seal(new([32]byte), b.self, 1, 1, nil))
	if len(b.recent) > 0 {
		t.Error("a forger is remembered")
	}
	letter, _ := b.Open(at, d, here)
	letter.Ack[len(letter.Ack)-1] ^= 1
	a.Open(at, letter.Ack, there)
	if _, lost := a.Expire(id); !lost {
		t.Error("a forged acknowledgement counted")
	}
}

func TestAForgedAddressGetsNoMoreThanWasSentFromIt(t *testing.T) {
	attacker, b := newPost(), newPost()
	// It has proved its true address, and has credit there.
	b.Open(now, greet(attacker, b, 1000), here)
	d, _ := b.Seal(now, attacker.self, here, nil, false)
	letter, _ := attacker.Open(now, d, there)
	b.Open(now, letter.Ack, victim)
	if d, _ := b.Seal(now, attacker.self, here, make([]byte, MaxBytes-Overhead), false); d == nil {
		t.Error("an address that has answered is still rationed")
	}
	sent, got := 0, 0
	for _, size := range []int{0, 1, 400, 50} {
		d := greet(attacker, b, size)
		letter, _ := b.Open(now, d, victim)
		sent, got = sent+len(d), got+len(letter.Ack)
		for _, size := range []int{1000, 300, 300, 10, 0} {
			d, _ := b.Seal(now, attacker.self, victim, make([]byte, size), false)
			if got += len(d); got > sent {
				t.Fatalf("the victim got %d bytes for %d", got, sent)
			}
		}
	}
	if _, proved := b.Heard(attacker.self); proved || got < sent-Overhead {
		t.Errorf("the address counts as proved, or got only %d bytes for %d", got, sent)
	}
}

func TestARestartedSenderIsHeard(t *testing.T) {
	secret, b := quorum.GenerateSecret(), newPost()
	for life := range time.Duration(2) {
		d, _ := New(secret, "test").Seal(now.Add(life*time.Second), b.self, there, nil, true)
		if _, ok := b.Open(now, d, here); !ok {
			t.Errorf("life %d is refused", life)
		}
	}
}

func TestFloodsAreBounded(t *testing.T) {
	a, b := newPost(), newPost()
	junk := func(i int) []byte {
		d := bytes.Repeat([]byte{1}, Overhead)
		d[0], d[1] = byte(i), byte(i>>8)
		return d
	}
	for i := range 1000 {
		b.Open(now, junk(i), victim)
	}
	if _, ok := b.Open(now, greet(a, b, 0), here); !ok {
		t.Error("one host has shut out a newcomer")
	}
	for i := range 1000 {
		b.Open(now, junk(i), netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, byte(i >> 8), byte(i)}), 1))
	}
	if _, ok := b.Open(now, greet(a, b, 0), here); !ok || b.Agreements > agreeBurst+1 {
		t.Errorf("a known sender is shut out, or there were %d agreements", b.Agreements)
	}
	for range Window {
		greet(a, b, 0)
	}
	for i := range 3 * generation {
		a.remember(quorum.PublicKey(junk(i)), new(peer))
	}
	if len(a.pending) != Window || len(a.recent)+len(a.older) > 2*generation {
		t.Errorf("%d are pending, and %d remembered", len(a.pending), len(a.recent)+len(a.older))
	}
}

func FuzzOpen(f *testing.F) {
	b := New(quorum.NewSecret([32]byte{1}), "test")
	f.Add(greet(newPost(), b, 10))
	f.Fuzz(func(t *testing.T, d []byte) {
		if letter, ok := b.Open(time.Now(), d, here); ok && len(letter.Ack) > len(d) {
			t.Error("it was amplified")
		}
	})
}
