package transport

import (
	"flag"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var outage = flag.Duration("outage", 0, "run TestBlackHole, with an outage this long (at least 15s)")

// TestBlackHole has the kernel silently drop every packet for one node, by a filter on its sockets.
func TestBlackHole(t *testing.T) {
	if *outage == 0 {
		t.Skip("give -outage")
	}
	a, b := newParty(t, nil), newParty(t, nil)
	exchange(t, a, b, []byte("before"))
	listener, err := b.listener.(*net.TCPListener).SyscallConn()
	must(t, err)
	b.mu.Lock()
	socket := b.peers[a.contact.Key].conn.socket
	b.mu.Unlock()
	filter := func(keep uint32) {
		attach := func(fd int) error {
			return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
				&unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: keep}})
		}
		must(t, listener.Control(func(fd uintptr) { must(t, attach(int(fd))) }))
		_ = socket.Control(attach) // closed for idleness, if the outage was long
	}
	send := func() { a.Send(b.contact, [][]byte{[]byte("again")}) }

	filter(0)
	for end := time.Now().Add(*outage); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		send()
	}
	if len(a.lost) == 0 {
		t.Error("the loss went unnoticed")
	}
	filter(1 << 20)
	healed := time.Now()
	for received := false; !received && time.Since(healed) < 3*time.Minute; {
		select {
		case <-b.frames:
			received = true
		case <-time.After(250 * time.Millisecond):
			send()
		}
	}
	took := time.Since(healed).Round(time.Millisecond)
	if t.Logf("traffic resumed after %v", took); took > ackTimeout {
		t.Error("that is too late")
	}
}
