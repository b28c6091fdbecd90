package node

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
)

// handshakeRecord is the first byte from a TLS client. No request of HTTP begins with it.
const handshakeRecord = 0x16

// secured makes a listener serve TLS, if that is configured, as well as plain HTTP. Network files and clients' states
// keep the http:// URLs that they have, and an operator's commands dial an address that no certificate names.
// The server cannot see TLS through the guard, and so knows HTTP/2 by its preface, which clients send either way.
func secured(listener net.Listener, config *tls.Config) net.Listener {
	if config == nil {
		return listener
	}
	config = config.Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	return optionalTLSListener{listener, config}
}

type optionalTLSListener struct {
	net.Listener
	config *tls.Config
}

func (l optionalTLSListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &optionalTLSConn{Conn: socket, config: l.config}, nil
}

// optionalTLSConn speaks TLS if the client's first byte asks for it.
// The first Read decides, so that a silent client cannot hold up Accept. Reads must not overlap.
type optionalTLSConn struct {
	net.Conn
	config  *tls.Config
	decided bool
	secure  atomic.Pointer[tls.Conn] // nil while the connection is plain
}

func (c *optionalTLSConn) Read(p []byte) (int, error) {
	n, err := c.stream().Read(p)
	if c.decided || n == 0 {
		return n, err
	}
	c.decided = true
	if p[0] != handshakeRecord {
		return n, err
	}
	whole := io.MultiReader(bytes.NewReader(bytes.Clone(p[:n])), c.Conn)
	c.secure.Store(tls.Server(rewoundConn{c.Conn, whole}, c.config))
	return c.stream().Read(p)
}

func (c *optionalTLSConn) Write(p []byte) (int, error) { return c.stream().Write(p) }

func (c *optionalTLSConn) Close() error { return c.stream().Close() }

func (c *optionalTLSConn) stream() net.Conn {
	if secure := c.secure.Load(); secure != nil {
		return secure
	}
	return c.Conn
}

// rewoundConn is a connection that is read from its start again.
type rewoundConn struct {
	net.Conn
	whole io.Reader
}

func (c rewoundConn) Read(p []byte) (int, error) { return c.whole.Read(p) }
