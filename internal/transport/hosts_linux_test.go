package transport

import (
	"net"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/quorum"
)

// rogueAt connects to p with a fresh key, from a loopback address that counts as another machine.
func rogueAt(t *testing.T, p *party, host byte) (quorum.PublicKey, error) {
	secret, dialer := quorum.GenerateSecret(), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, host)}}
	raw, err := dialer.Dial("tcp", p.contact.Endpoint)
	must(t, err)
	c, err := identityOf(t, secret).handshake(t.Context(), raw, &p.contact.Key, forFrames)
	if err == nil {
		t.Cleanup(c.close)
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
