package closing

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// asking is the destination's side of a term. Only the key's closer has any.
type asking struct {
	met   map[mail.Stream]bool // so that each is asked about once
	found []mail.Stream        // by the present sweep
	asks  []*peer.AskClose     // that await their round
}

func newAsking() asking { return asking{met: map[mail.Stream]bool{}} }

// meet notes a stream whose inbox is to go.
func (a *asking) meet(name mail.Stream) {
	if !a.met[name] && len(a.met) < maxPerKey {
		a.met[name], a.found = true, append(a.found, name)
	}
}

// planAsks turns what a sweep has found into one question for each source.
func (c *Closing) planAsks(t *term) {
	for _, streams := range bySection(c, t.found, func(s mail.Stream) address.Address { return s.Owner(mail.Outbox) }) {
		for some := range slices.Chunk(streams, peer.MaxClosing) {
			t.asks = append(t.asks, &peer.AskClose{Streams: some})
		}
	}
	t.found = nil
}

// askSome has the section sign the next few questions, and sends them.
func (c *Closing) askSome(t *term) {
	asks := t.asks[:min(len(t.asks), peer.MaxItems)]
	t.asks = t.asks[len(asks):]
	var claims []mail.Claim
	for _, ask := range asks {
		youngest := slices.MaxFunc(ask.Streams, func(a, b mail.Stream) int { return cmp.Compare(a.Epoch(), b.Epoch()) })
		claims = append(claims, mail.Claim{Box: mail.Inbox, Stream: youngest, Position: ask.Position(c.Env.Net)})
	}
	c.attest(claims, func(won []*mail.Attestation) {
		for i, ask := range asks {
			if won[i] != nil {
				ask.Attestation = *won[i]
				// The source may have split unknown to this node, so no half must always be left out.
				c.send(ask.Streams[c.Env.Rand.IntN(len(ask.Streams))].Owner(mail.Outbox), ask)
			}
		}
	})
}

// Closed takes a source's word that it has closed some streams. If a relay has brought that, the others are told.
func (c *Closing) Closed(from quorum.PublicKey, m *peer.Closed, relayed bool) {
	if len(m.Attestations) == 0 || !relayed && !c.IsPeer(from) {
		return
	}
	c.whenProved(m.Attestations[0].Key, from, func(t *term) {
		news := &peer.Closed{Attestations: c.endInboxes(t, m.Attestations)}
		if relayed && len(news.Attestations) > 0 {
			c.Env.SendAll(c.Atlas.Own().Members, news)
		}
	})
}

// endInboxes notes when the inboxes of closed streams may go, and returns the attestations that were news.
//
// Each certificate of such a stream is under an ancestor of the attesting key, and expires no later than that key.
// So once that key has expired, nothing can put the stream's mail in an inbox again.
func (c *Closing) endInboxes(t *term, attestations []mail.Attestation) (news []mail.Attestation) {
	net := c.Env.Net
	key, err := c.Atlas.Key(c.Env.Now, attestations[0].Key)
	if err != nil {
		return nil
	}
	ends := min(mail.EpochAt(net, key.Expiry(net).Add(2*net.Params.Skew))+1, mail.MaxEpoch)
	for i := range attestations {
		a := &attestations[i]
		closes := a.Box == mail.Outbox && a.Position == mail.ClosedPosition
		if !closes || a.Key != key.Ref || !t.key.Prefix.Contains(a.Stream.Recipient) {
			continue
		}
		if inbox := c.Ledger.Get(mail.Inbox, a.Stream); !inbox.Finished() || inbox.Ends > 0 {
			continue
		}
		if err := c.Atlas.Attested(a); err != nil {
			c.Env.Reject("closing", err)
			break
		}
		c.Ledger.End(mail.Inbox, a.Stream, ends)
		news = append(news, *a)
	}
	return news
}
