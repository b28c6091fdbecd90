package outbox

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// Resend takes messages that a node of their destination hands back, under all the limits of a client's call. Nobody
// waits for the answers, so they go to this node itself.
func (o *Outbox) Resend(from quorum.PublicKey, m *peer.Resend) {
	host := o.Env.Cause.Host
	payer := asker{host: host}
	if host.Local() { // it is a member or a neighbour
		payer.via = from
	}
	if o.validator.hosts.resends.Wait(o.Env.Now, payer) > 0 {
		return
	}
	o.validator.hosts.resends.Charge(o.Env.Now, payer, 1)
	o.Env.Cause.Wasted += time.Duration(len(m.Messages)) * quota.Signature
	s := &send{via: o.Env.Self.Key, host: host, address: host.Hash(), messages: m.Messages, count: len(m.Messages)}
	s.handedBack = true
	if o.validator.consecutive(s.messages) == nil && o.validator.authentic(s) == nil {
		o.receive(s)
	}
}
