package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/inward"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// ErrMismatch is wrapped when an endpoint answers, but not as the node that was wanted.
var ErrMismatch = errors.New("wrong peer")

// The dialler says by ALPN what a connection is for.
const (
	forFrames = "lanternet"
	forProbe  = "lanternet-probe" // closed after the handshake
	forCalls  = "lanternet-calls" // HTTP, for one client of a forwarder
)

// Identity is what a node shows its peers.
type Identity struct {
	// Guard, if set before the first dial, judges the address of each contact that is not given.
	Guard inward.Guard

	key         quorum.PublicKey
	network     quorum.Hash
	certificate tls.Certificate
	endpoints   atomic.Pointer[Endpoints]
}

// NewIdentity makes a self-signed certificate for a node's key.
func NewIdentity(network quorum.Hash, secret *quorum.Secret) (*Identity, error) {
	return newIdentity(wire.Version, network, secret)
}

func newIdentity(version int, network quorum.Hash, secret *quorum.Secret) (*Identity, error) {
	seed := secret.Seed()
	private := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{ // with a random serial number, by which peers tell a restart
		Subject: pkix.Name{CommonName: fmt.Sprintf("lanternet/%d/%v", version, network)},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, err
	}
	return &Identity{key: secret.Public(), network: network, certificate: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}}, nil
}

// Check dials a contact, and returns nil if its key answers.
func (id *Identity) Check(ctx context.Context, contact chain.Contact) error {
	c, err := id.dial(ctx, contact, forProbe)
	if err == nil {
		c.close()
	}
	return err
}

func (id *Identity) dial(ctx context.Context, to chain.Contact, purpose string) (*conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	dialer.ControlContext = func(ctx context.Context, network, address string, socket syscall.RawConn) error {
		if id.Guard != nil && !id.endpoints.Load().gives(to) {
			if err := id.Guard(ctx, address); err != nil {
				return err
			}
		}
		return rawio.ForDials.Control(network, address, socket)
	}
	if _, err := netip.ParseAddrPort(to.Endpoint); err != nil {
		dialer.Timeout += LookupTimeout
	}
	raw, err := dialer.DialContext(ctx, "tcp", to.Endpoint)
	if err != nil {
		return nil, err
	}
	return id.handshake(ctx, raw, &to, purpose)
}

// handshake is the dialler's if to is set, and otherwise the listener's. It closes raw on failure.
func (id *Identity) handshake(ctx context.Context, raw net.Conn, to *chain.Contact, purposes ...string) (*conn, error) {
	s, err := newSocket(raw)
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	c := &conn{socket: s, inbound: to == nil}
	var want *quorum.PublicKey
	config := &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{tls.X25519},
		Certificates:     []tls.Certificate{id.certificate},
		NextProtos:       purposes,
		// There are no authorities: TLS proves that the peer holds the certificate's key, and the key is the name.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			c.peer, err = id.recognise(state.PeerCertificates[0], want)
			c.run = state.PeerCertificates[0].SerialNumber.Uint64()
			return err
		},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	if c.inbound {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, id.admit(hello.ServerName) }
		c.tls = tls.Server(s, config)
	} else {
		if want = &to.Key; purposes[0] == forFrames {
			config.ServerName = id.claim(*to)
		}
		c.tls = tls.Client(s, config)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := c.tls.HandshakeContext(ctx); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (id *Identity) recognise(certificate *x509.Certificate, want *quorum.PublicKey) (key quorum.PublicKey, err error) {
	public, ok := certificate.PublicKey.(ed25519.PublicKey)
	name := strings.Split(certificate.Subject.CommonName, "/")
	copy(key[:], public)
	version := 0
	if ok && len(name) >= 3 && name[0] == "lanternet" {
		version, _ = strconv.Atoi(name[1])
	}
	switch {
	case version < 1:
		err = fmt.Errorf("%w: it is not a Lanternet node", ErrMismatch)
	case name[2] != id.network.String():
		err = fmt.Errorf("%w: it belongs to network %.8q, and this node to %.8q", ErrMismatch, name[2], id.network)
	case version > wire.Version:
		err = fmt.Errorf("%w: this program is too old for it, so upgrade: it speaks wire format %d, and this node %d", ErrMismatch, version, wire.Version)
	case version < wire.Version:
		err = fmt.Errorf("%w: its program is too old: it speaks wire format %d, and this node %d", ErrMismatch, version, wire.Version)
	case want == nil && !key.Sound():
		err = fmt.Errorf("%w: its key is not a sound Ed25519 key", ErrMismatch)
	case want != nil && key != *want:
		err = fmt.Errorf("%w: its key is %.8s, not %.8s", ErrMismatch, key, *want)
	}
	return key, err
}
