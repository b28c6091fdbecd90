package livetest

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// deaf is a peer that ignores all that it is sent.
type deaf struct{}

func (deaf) Receive(quorum.PublicKey, []byte, time.Time, time.Duration) bool { return false }
func (deaf) Lost(quorum.PublicKey)                                           {}
func (deaf) Reached(chain.Contact)                                           {}

// A stranger, with no seat and no secret, sends each member of a section one frame. It holds
// a link that leads nowhere, and then the link to a far section's new key, each with an unsigned certificate.
func TestAStrangersLinksDoNotStopReceipts(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 28 processes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	bin := build(t)
	l := &live{T: t, net: start(t, bin), bin: bin, ctx: ctx, dir: t.TempDir()}
	alice, bob := secretIn("00"), secretIn("11")
	home, between, far := l.members(alice), l.members(secretIn("01")), l.members(bob)
	old := l.status(far[0]).Ref
	for _, n := range l.net.Nodes() {
		if n.API == far[len(far)-1].API {
			l.check(l.net.Remove(ctx, n.ID)) // ordinary churn
		}
	}
	var first call.Proved
	l.until(func() bool {
		first, _ = l.remote(between[0].API).Prove(ctx, call.Prove{Address: far[0].Address, Known: chain.Known{Scope: old.Prefix, Heads: []chain.Ref{old}}})
		return len(first.Proof.Links) > 0
	})

	secret := quorum.GenerateSecret()
	identity, err := transport.NewIdentity(l.net.Network.ID, secret)
	l.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.check(err)
	stranger := transport.New(identity, listener, deaf{}, slog.New(slog.DiscardHandler))
	defer stranger.Close()
	orphan := chain.Link{Statement: chain.Statement{Parent: quorum.Hash{1}, Birth: time.Now()}}
	for _, n := range home {
		before := l.status(n)
		stranger.Send(n.Contact, [][]byte{peer.Encode(slices.Concat(
			proofFor(n, secret.Public(), 1, []chain.Link{orphan}),
			proofFor(n, secret.Public(), 2, first.Proof.Links),
		)...)})
		l.until(func() bool { return l.status(n).Counters.Proofs >= before.Counters.Proofs+2 })
	}

	sending, err := l.open(client.Config{Secret: alice}).Send(ctx, client.IdentityOf(bob), []byte("hello"))
	l.check(err)
	_, err = sending.Delivered(ctx)
	l.check(err)
}

// proofFor returns an empty parcel, and an unsigned certificate with links, which has the node look at those.
// The packet says that it has been passed on already, so that a member that does not lead opens it too.
func proofFor(n chain.Node, from quorum.PublicKey, salt uint64, links []chain.Link) []peer.Message {
	parcel, certificate := &peer.Parcel{Token: salt}, &peer.Certified{Token: salt, Links: links}
	parcel.From.Key, parcel.Stream.Recipient, certificate.Attestation.Stream.Recipient = from, n.Address, n.Address
	return []peer.Message{&peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: n.Address, Salt: salt, Passed: true}, certificate}
}

func (l *live) status(n chain.Node) call.Status {
	l.Helper()
	status, err := l.remote(n.API).Status(l.ctx)
	l.check(err)
	return status
}

func (l *live) until(done func() bool) {
	l.Helper()
	for !done() {
		l.check(l.ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
}
