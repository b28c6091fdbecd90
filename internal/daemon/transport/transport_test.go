package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const patience = time.Minute

type received struct {
	from    quorum.PublicKey
	frame   []byte
	arrived time.Time
}

// party is a transport with a receiver that passes everything to the test.
type party struct {
	*Transport
	secret   *quorum.Secret
	listener net.Listener
	contact  chain.Contact
	frames   chan received
	lost     chan quorum.PublicKey
	reached  chan chain.Contact
	gone     <-chan struct{}
}

func (p *party) Receive(from quorum.PublicKey, frame []byte, arrived time.Time, _ time.Duration) (held bool) {
	select {
	case p.frames <- received{from, frame, arrived}:
	case <-p.gone:
	}
	return true
}
func (p *party) Lost(peer quorum.PublicKey)    { p.lost <- peer }
func (p *party) Reached(contact chain.Contact) { p.reached <- contact }

func newParty(t testing.TB, tweak func(*limits)) *party {
	return partyAt(t, quorum.GenerateSecret(), "127.0.0.1:0", tweak)
}

func partyAt(t testing.TB, secret *quorum.Secret, endpoint string, tweak func(*limits)) *party {
	listener, err := net.Listen("tcp", endpoint)
	must(t, err)
	p := &party{
		secret: secret, listener: listener, contact: chain.Contact{Key: secret.Public(), Endpoint: listener.Addr().String()}, gone: t.Context().Done(),
		frames: make(chan received), lost: make(chan quorum.PublicKey, 1000), reached: make(chan chain.Contact, 10),
	}
	limits := defaultLimits()
	if tweak != nil {
		tweak(&limits)
	}
	p.Transport = start(identityOf(t, secret), listener, p, slog.New(slog.DiscardHandler), limits)
	t.Cleanup(p.Close)
	return p
}

func identityOf(t testing.TB, secret *quorum.Secret) *Identity {
	id, err := NewIdentity(quorum.Hash{1}, secret)
	must(t, err)
	return id
}

// rogue connects to p with a fresh key, and writes whatever the test likes.
func rogue(t *testing.T, p *party) *conn {
	c, err := identityOf(t, quorum.GenerateSecret()).dial(t.Context(), p.contact, forFrames)
	must(t, err)
	t.Cleanup(c.close)
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never: %s", what)
		}
	}
}

func exchange(t testing.TB, from, to *party, frame []byte) {
	t.Helper()
	from.Send(to.contact, [][]byte{frame})
	if got := next(t, to.frames); got.from != from.contact.Key || !bytes.Equal(got.frame, frame) {
		t.Fatalf("got %d bytes from %v", len(got.frame), got.from)
	}
}

func hungUp(t *testing.T, c net.Conn) {
	t.Helper()
	must(t, c.SetReadDeadline(time.Now().Add(handshakeTimeout/2)))
	var timeout net.Error
	if _, err := io.Copy(io.Discard, c); errors.As(err, &timeout) && timeout.Timeout() {
		t.Fatal("the connection stayed open")
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestFramesOfEverySizeShareOneConnection(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	var frames [][]byte
	for _, size := range []int{0, 1, smallFrame, smallFrame + 1, chunkBytes - headerBytes, chunkBytes, 0, core.MaxFrame, 7} {
		frames = append(frames, random(size))
		exchange(t, a, b, frames[len(frames)-1])
	}
	b.Send(chain.Contact{Key: a.contact.Key}, frames) // with no endpoint
	for i, want := range frames {
		if !bytes.Equal(next(t, a.frames).frame, want) {
			t.Fatalf("frame %d differs", i)
		}
	}
	if a.Stats().Connections != 1 || b.Stats().Connections != 1 {
		t.Errorf("%+v, %+v", a.Stats(), b.Stats())
	}
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	for range 30 {
		a, b := newParty(t, nil), newParty(t, nil)
		var group sync.WaitGroup
		for _, pair := range [][2]*party{{a, b}, {b, a}} {
			group.Go(func() {
				for i := range 50 {
					pair[0].Send(pair[1].contact, [][]byte{{byte(i)}})
					time.Sleep(50 * time.Microsecond)
				}
			})
		}
		group.Wait()
		for range 50 {
			next(t, a.frames)
			next(t, b.frames)
		}
		chosen := func(p, other *party) *socket {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.peers[other.contact.Key].conn.socket
		}
		eventually(t, "both write to the same connection", func() bool {
			return chosen(a, b).LocalAddr().String() == chosen(b, a).RemoteAddr().String()
		})
		if len(a.lost)+len(b.lost) > 0 {
			t.Fatal("a loss was reported")
		}
	}
}

func TestPeerRestarts(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	exchange(t, a, b, []byte("before"))
	b.Close()
	if next(t, a.lost) != b.contact.Key {
		t.Error("the wrong peer was lost")
	}
	a.Send(b.contact, [][]byte{[]byte("to nobody")})
	next(t, a.lost)
	exchange(t, a, partyAt(t, b.secret, b.contact.Endpoint, nil), []byte("after"))
}

// After a power cut the old connection is still open at the other end.
func TestNewConnectionReplacesOneThatLooksAlive(t *testing.T) {
	a, old := newParty(t, nil), newParty(t, nil)
	exchange(t, old, a, []byte("first life"))
	reborn := partyAt(t, old.secret, "127.0.0.1:0", nil)
	exchange(t, reborn, a, []byte("second life"))
	next(t, a.lost)
	exchange(t, a, reborn, []byte("welcome back"))
}

func TestMismatchesAreExplained(t *testing.T) {
	a := newParty(t, nil)
	ofFormat := func(version int) func() (*Identity, error) {
		return func() (*Identity, error) { return newIdentity(version, quorum.Hash{1}, quorum.GenerateSecret()) }
	}
	for want, identity := range map[string]func() (*Identity, error){
		"this program is too old": ofFormat(wire.Version + 1),
		"its program is too old":  ofFormat(wire.Version - 1),
		"network \"0200":          func() (*Identity, error) { return NewIdentity(quorum.Hash{2}, quorum.GenerateSecret()) },
		"its key is":              func() (*Identity, error) { return NewIdentity(quorum.Hash{1}, quorum.GenerateSecret()) },
	} {
		id, err := identity()
		must(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer New(id, listener, a, slog.New(slog.DiscardHandler)).Close()
		err = a.identity.Check(t.Context(), chain.Contact{Endpoint: listener.Addr().String()})
		if !errors.Is(err, ErrMismatch) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestCertificateWithoutItsKeyIsRefused(t *testing.T) {
	a := newParty(t, nil)
	impostor := identityOf(t, quorum.GenerateSecret())
	impostor.certificate.Certificate = identityOf(t, quorum.GenerateSecret()).certificate.Certificate
	c, err := impostor.dial(t.Context(), a.contact, forFrames) // in TLS 1.3 the dialler finishes first
	must(t, err)
	hungUp(t, c.socket.Conn)
}

func TestProbeDialsAfresh(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	exchange(t, a, b, []byte("hello"))
	a.Probe(chain.Contact{Key: b.contact.Key, Endpoint: newParty(t, nil).contact.Endpoint})
	a.Probe(b.contact)
	if got := next(t, a.reached); got != b.contact {
		t.Errorf("reached %v", got)
	}
	exchange(t, b, a, []byte("still here"))
	if len(a.reached)+len(a.lost)+len(b.lost) > 0 {
		t.Error("the probes had side effects")
	}
}

func TestGarbageEndsOnlyItsOwnConnection(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	raw, err := net.Dial("tcp", a.contact.Endpoint)
	must(t, err)
	defer raw.Close()
	_, _ = raw.Write(random(1 << 16))
	hungUp(t, raw)

	c := rogue(t, a)
	_, err = c.tls.Write(binary.BigEndian.AppendUint32(nil, core.MaxFrame+1))
	must(t, err)
	hungUp(t, c.socket.Conn)
	exchange(t, b, a, []byte("fine"))
}

func TestSlowReaderHoldsUpNobody(t *testing.T) {
	const all = 2 << 20
	a, good := newParty(t, func(l *limits) { l.queuePeer, l.queueAll = 1<<20, all }), newParty(t, nil)
	frame := random(50_000)
	for range 4 {
		slow := newParty(t, nil)
		exchange(t, a, slow, frame)
		for range 1000 {
			a.Send(slow.contact, [][]byte{frame})
		}
	}
	if stats := a.Stats(); stats.Dropped == 0 || stats.Queued > all+4*a.limits.queueFloor {
		t.Errorf("%+v", stats)
	}
	exchange(t, a, good, frame)
}

func TestPartialWritesKeepFramesWhole(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	exchange(t, a, b, nil)
	frames := make([][]byte, 400) // more than the kernel takes while nobody reads
	for i := range frames {
		frames[i] = random(30_000 + i)
		a.Send(b.contact, frames[i:i+1])
	}
	for i, want := range frames {
		if !bytes.Equal(next(t, b.frames).frame, want) {
			t.Fatalf("frame %d differs", i)
		}
	}
	eventually(t, "the queue is empty", func() bool { return a.Stats().Queued == 0 })
}

func TestUnfinishedFramesCannotHoardMemory(t *testing.T) {
	const size = 1 << 20
	a, b := newParty(t, func(l *limits) { l.arriving, l.patience = size, 500*time.Millisecond }), newParty(t, nil)
	free := func() int {
		a.arriving.mu.Lock()
		defer a.arriving.mu.Unlock()
		return a.arriving.free
	}
	for range 8 {
		c := rogue(t, a)
		go c.tls.Write(append(binary.BigEndian.AppendUint32(nil, core.MaxFrame), make([]byte, size/4)...))
	}
	eventually(t, "the budget runs short", func() bool { return free() < size/4 })
	if free() < -size/2 {
		t.Errorf("overdrawn by %d", -free())
	}
	exchange(t, b, a, []byte("small frames never wait"))
	exchange(t, b, a, random(size))
}

func TestLargeFramesTakeTurns(t *testing.T) {
	a := newParty(t, func(l *limits) { l.arriving, l.patience = 1<<20, patience })
	for range 8 {
		newParty(t, nil).Send(a.contact, [][]byte{make([]byte, 2<<20)})
	}
	for range 8 {
		next(t, a.frames)
	}
}

func TestStrangersCannotCrowdOutFriends(t *testing.T) {
	a, friend := newParty(t, func(l *limits) { l.inbound, l.handshakes = 4, 4 }), newParty(t, nil)
	exchange(t, friend, a, []byte("hello"))
	exchange(t, a, friend, []byte("hello yourself"))
	var silent []net.Conn
	for range 20 {
		raw, err := net.Dial("tcp", a.contact.Endpoint)
		must(t, err)
		defer raw.Close()
		silent = append(silent, raw)
	}
	hungUp(t, silent[0])
	for range 20 {
		_, err := rogue(t, a).tls.Write(make([]byte, headerBytes))
		must(t, err)
		next(t, a.frames)
	}
	eventually(t, "the cap holds", func() bool { return a.Stats().Connections <= 4 })
	exchange(t, friend, a, []byte("still here"))
	if len(friend.lost) > 0 {
		t.Error("the friend was cut off")
	}
}

func TestIdleConnectionsCloseWithoutLoss(t *testing.T) {
	a, b := newParty(t, func(l *limits) { l.sweep = 100 * time.Millisecond }), newParty(t, nil)
	exchange(t, a, b, []byte("hello"))
	sent := a.Stats().Sent
	eventually(t, "the peer is forgotten", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return len(a.peers) == 0
	})
	if len(a.lost) > 0 || a.Stats().Sent != sent {
		t.Errorf("%d losses, and %d bytes of chatter", len(a.lost), a.Stats().Sent-sent)
	}
	exchange(t, a, b, []byte("again"))
}
