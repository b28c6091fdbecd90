package livetest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A stranger at one address floods a section with false receipts. First it has each member say goodbye to some of its connections,
// makes a second one under the same key, and closes that. Whether it does or not, it must be charged for the flood.
func TestAStrangerThatDialsTwiceIsStillChargedForItsFlood(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 28 processes")
	}
	bin := build(t)
	for name, twice := range map[string]bool{"once": false, "twice": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			l := &live{T: t, net: start(t, bin), bin: bin, ctx: ctx, dir: t.TempDir()}
			alice, bob := secretIn("00"), secretIn("11")
			members, sender := l.members(alice), l.open(client.Config{Secret: alice})
			deliver := func() (time.Duration, error) {
				ctx, stop := context.WithTimeout(ctx, 90*time.Second)
				defer stop()
				began := time.Now()
				sending, err := sender.Send(ctx, client.IdentityOf(bob), []byte("hello"))
				if err == nil {
					_, err = sending.Delivered(ctx)
				}
				return time.Since(began), err
			}
			_, err := deliver()
			l.check(err)

			receipt := &mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Position: mail.Position{Number: 1}}, Key: l.status(members[0]).Ref}
			receipt.Stream = mail.Stream{Sender: alice.Public(), Recipient: members[0].Address}
			receipt.Certificate = quorum.Certificate{Signers: 1<<len(members) - 1, Joint: true, Signatures: []quorum.Signature{l.net.Network.Sign(alice, quorum.Hash{})}}
			release := peer.Encode(&peer.Release{Update: stream.Update{Stream: receipt.Stream, Evidence: stream.Evidence{Attestation: receipt}}})
			frame := slices.Repeat(release, 3000)
			frame = append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)
			var group sync.WaitGroup
			conns := make([][]*tls.Conn, len(members))
			for i, n := range members {
				group.Go(func() { conns[i] = l.dismissed(n.Contact, twice) })
			}
			if group.Wait(); t.Failed() {
				return
			}

			// A stranger's frame of over a megabyte is lost unread. If the node finds fault with one, it has taken that for its own machine's.
			// It hangs up only when it has read to the end, so the status comes after that.
			before, c := l.status(members[0]).Counters.Rejected, conns[0][0]
			_, _ = c.Write(append(binary.BigEndian.AppendUint32(nil, 1<<20+1), slices.Repeat([]byte{0xff}, 1<<20+1)...))
			_ = c.CloseWrite()
			_, _ = io.Copy(io.Discard, c)
			if l.status(members[0]).Counters.Rejected > before {
				t.Error("the node has read a frame that is too large for a stranger")
			}

			for _, c := range slices.Concat(conns...) {
				go func() {
					for err := error(nil); err == nil; {
						_, err = c.Write(frame)
					}
				}()
			}
			time.Sleep(3 * time.Second)
			took, err := deliver()
			if t.Logf("%d connections, and a message took %v", len(slices.Concat(conns...)), took); err != nil || took > 30*time.Second {
				t.Errorf("there was no receipt within 30 s: %v", err)
			}
		})
	}
}

// dismissed makes more connections than a node keeps to strangers, and returns some on which it has called off the node's goodbye.
func (l *live) dismissed(to chain.Contact, twice bool) (conns []*tls.Conn) {
	const surplus = 12
	fresh := func() tls.Certificate {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: fmt.Sprintf("lanternet/%d/%v", wire.Version, l.net.Network.ID)}}
		der, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
		return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
	}
	dial := func(certificate tls.Certificate) *tls.Conn {
		config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, NextProtos: []string{"lanternet"}}
		for ; l.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) { // a host may make only so many handshakes in a second
			if c, err := tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}, "tcp", to.Endpoint, config); err == nil {
				context.AfterFunc(l.ctx, func() { _ = c.NetConn().Close() })
				return c
			}
		}
		l.Errorf("%s takes no connection", to.Endpoint)
		runtime.Goexit()
		return nil
	}
	var certificates []tls.Certificate
	for i := range surplus {
		certificates = append(certificates, fresh())
		conns = append(conns, dial(certificates[i]))
	}
	time.Sleep(core.StrangerIdle)
	for range core.Strangers {
		dial(fresh())
	}
	for i, c := range conns {
		for { // the node looks for idle connections whenever it gets a new one
			_ = c.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := io.ReadFull(c, make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
				break
			}
			dial(fresh())
		}
		_ = c.SetReadDeadline(time.Time{})
		if twice {
			second := dial(certificates[i])
			_ = second.CloseWrite()
			_, _ = io.Copy(io.Discard, second)
		}
		_, _ = c.Write(make([]byte, 4))
	}
	return conns
}
