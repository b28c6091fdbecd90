package transport

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// dialFrom connects to p from a loopback address that counts as another machine.
func dialFrom(t *testing.T, p *party, secret *quorum.Secret, host byte) (*conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, host)}}
	raw, err := dialer.Dial("tcp", p.contact.Endpoint)
	must(t, err)
	t.Cleanup(func() { raw.Close() })
	return identityOf(t, secret).handshake(t.Context(), raw, &p.contact, forFrames)
}

// rogueAt connects with a fresh key, and sends an empty frame.
func rogueAt(t *testing.T, p *party, host byte) (quorum.PublicKey, error) {
	secret := quorum.GenerateSecret()
	c, err := dialFrom(t, p, secret, host)
	if err == nil {
		_, err = c.tls.Write(make([]byte, headerBytes))
	}
	return secret.Public(), err
}

// A stranger that gets answers seems more useful than a friend that has been quiet.
func TestAHostWithManyKeysCannotCrowdOutAQuietFriend(t *testing.T) {
	a, friend := newParty(t, func(l *limits) { l.inbound = 2 * hostConnections }), newParty(t, nil)
	exchange(t, friend, a, []byte("hello"))
	exchange(t, a, friend, []byte("hello yourself"))
	for range 3 * hostConnections {
		key, err := rogueAt(t, a, 1)
		must(t, err)
		next(t, a.frames)
		if a.HostOf(key) != quota.HostOf("127.0.1.1:1") {
			t.Fatalf("the stranger is at %v", a.HostOf(key))
		}
		a.Send(chain.Contact{Key: key}, [][]byte{[]byte("an answer")})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.peers[friend.contact.Key]; p == nil || p.conn == nil || p.conn.closed.Load() {
		t.Error("the friend was cut off")
	}
}

func TestAHostsHandshakesAreRationed(t *testing.T) {
	a := newParty(t, nil)
	a.mu.Lock()
	a.greetings = quota.NewMeter[quota.Host](time.Minute, 3, 1)
	a.mu.Unlock()
	greeted := 0
	for range 10 {
		if _, err := rogueAt(t, a, 1); err == nil {
			greeted++
		}
	}
	if _, err := rogueAt(t, a, 2); err != nil || greeted != 4 {
		t.Errorf("one host had %d handshakes, and another got: %v", greeted, err)
	}
}

func TestAPausedPeerIsNotHeardUntilItsPauseIsOver(t *testing.T) {
	a, slowed, other := newParty(t, nil), newParty(t, nil), newParty(t, nil)
	exchange(t, slowed, a, []byte("hello"))
	a.Pause(slowed.contact.Key, time.Hour)
	slowed.Send(a.contact, [][]byte{[]byte("late")})
	for range 20 {
		exchange(t, other, a, []byte("on time"))
	}
	a.Pause(slowed.contact.Key, 0)
	if got := next(t, a.frames); string(got.frame) != "late" {
		t.Errorf("got %q", got.frame)
	}
}

func TestAHostsLargeFramesAreRationedAcrossItsKeys(t *testing.T) {
	a := newParty(t, nil)
	a.mu.Lock()
	a.bulk = quota.NewMeter[quota.Host](time.Second, 1, 1)
	a.mu.Unlock()
	send := func(host byte, size int) {
		c, err := dialFrom(t, a, quorum.GenerateSecret(), host)
		must(t, err)
		_, err = c.tls.Write(append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size)...))
		must(t, err)
	}
	send(1, smallFrame+1)
	next(t, a.frames)
	for range 10 {
		send(1, smallFrame+2)
	}
	for host, size := range []int{smallFrame + 3, smallFrame} {
		if send(byte(2-host), size); len(next(t, a.frames).frame) != size {
			t.Fatal("a host had a second large frame read")
		}
	}
}
