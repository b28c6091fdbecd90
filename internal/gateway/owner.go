package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// callerKey is that of a function in a request's context, which returns the user who has the connection's other end.
type callerKey struct{}

// Permits checks that there is a token, or else that a listener is on loopback and its callers can be named.
func (c *Config) Permits(listener net.Listener) error {
	if c.Token != "" {
		return nil
	}
	if !isLoopback(listener.Addr().String()) {
		return errors.New("without a token the gateway listens only on loopback")
	}
	user, err := socketOwner(endOf(listener.Addr()), netip.AddrPort{})
	if err == nil && standsForOthers(user, os.DirFS("/proc")) {
		err = fmt.Errorf("in this user namespace other users have its ID too, %d", user)
	}
	if err != nil {
		return fmt.Errorf("without a token the gateway serves only its own user, and cannot tell who calls: %w", err)
	}
	return nil
}

// standsForOthers reports whether Linux gives a user's ID to others too. A user namespace shows each user that it does
// not map under the overflow ID.
func standsForOthers(user int, proc fs.FS) bool {
	overflow := "65534"
	if text, err := fs.ReadFile(proc, "sys/kernel/overflowuid"); err == nil {
		overflow = strings.TrimSpace(string(text))
	}
	mapped, _ := fs.ReadFile(proc, "self/uid_map") // if it is hidden, any user may be unmapped
	mapsAll := slices.Equal(strings.Fields(string(mapped)), []string{"0", "0", "4294967295"})
	return strconv.Itoa(user) == overflow && !mapsAll
}

func endOf(address net.Addr) netip.AddrPort {
	end, _ := netip.ParseAddrPort(address.String()) // no socket has the zero one
	return end
}

// serveOnly has a server refuse every call but a probe, unless a user's program makes it.
func serveOnly(user int, server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, callerKey{}, sync.OnceValues(func() (int, error) {
			return socketOwner(endOf(conn.RemoteAddr()), endOf(conn.LocalAddr()))
		}))
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.Contains(probes, "GET "+r.URL.Path) {
			if err := checkCaller(r, user); err != nil {
				w.Header().Set("Connection", "close")
				replyError(w, r, problem{err, http.StatusForbidden})
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func checkCaller(r *http.Request, user int) error {
	const rule = "without a token the gateway serves only its own user, %d"
	switch caller, err := r.Context().Value(callerKey{}).(func() (int, error))(); {
	case err != nil:
		return fmt.Errorf(rule+", and cannot tell who calls: %w", user, err)
	case caller != user:
		return fmt.Errorf(rule+", and the caller is %d: start it with --token-file", user, caller)
	}
	return nil
}
