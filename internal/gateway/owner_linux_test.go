package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"
)

// statusAs makes a call from a socket of some user's.
func statusAs(t *testing.T, user int, url string) int {
	t.Helper()
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer unix.Setfsuid(os.Geteuid())
		unix.Setfsuid(user)
		return net.Dial(network, address)
	}
	response, err := (&http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}).Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestWithoutATokenOnlyOneUserIsServed(t *testing.T) {
	self := os.Geteuid()
	for user, want := range map[int]int{self: http.StatusNotFound, self + 1: http.StatusForbidden} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		serveOnly(user, server.Config)
		server.Start()
		defer server.Close()
		for path, want := range map[string]int{"/v1/mail": want, "/metrics": want, "/livez": 404, "/readyz": 404} {
			if got := statusAs(t, self, server.URL+path); got != want {
				t.Errorf("the server of user %d answers %d for %s to user %d", user, got, path, self)
			}
		}
	}
}

func TestADefaultGatewayRefusesAnotherUser(t *testing.T) {
	const other = 4242
	if os.Chown(t.TempDir(), other, other) != nil {
		t.Skip("only root can act as another user")
	}
	g := open(t, offline(t))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- g.Serve(ctx, listener) }()
	url := "http://" + listener.Addr().String() + "/v1/identity"
	if own, others := statusAs(t, 0, url), statusAs(t, other, url); own != 200 || others != 403 {
		t.Errorf("its own user gets %d, and another %d", own, others)
	}
	cancel()
	<-served
}

func TestTheIDOfUnmappedUsersNamesNoOwner(t *testing.T) {
	for _, c := range []struct {
		user             int
		overflow, mapped string
		shared           bool
	}{
		{65534, "65534\n", "     65534       4001          1\n", true},
		{65534, "65534\n", "", true},
		{777, "777\n", "0 100000 65536\n", true},
		{65534, "65534\n", "         0          0 4294967295\n", false},
		{1000, "65534\n", "0 100000 65536\n", false},
	} {
		proc := fstest.MapFS{"sys/kernel/overflowuid": {Data: []byte(c.overflow)}, "self/uid_map": {Data: []byte(c.mapped)}}
		if standsForOthers(c.user, proc) != c.shared {
			t.Errorf("wrong for %+v", c)
		}
	}
}

// The kernel names root for a socket that is closed, and a listener for one that has gone.
func TestASocketThatIsNotOpenHasNoOwner(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			continue // the machine has no IPv6
		}
		defer listener.Close()
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		near, far := endOf(conn.LocalAddr()), endOf(conn.RemoteAddr())
		if user, err := socketOwner(near, far); user != os.Geteuid() || err != nil || new(Config).Permits(listener) != nil {
			t.Errorf("an open socket is of %d: %v", user, err)
		}
		if user, err := socketOwner(far, far); err == nil {
			t.Errorf("a listener's port makes a caller user %d", user)
		}
		conn.Close()
		if user, err := socketOwner(near, far); err == nil {
			t.Errorf("a closed socket is of %d", user)
		}
	}
}
