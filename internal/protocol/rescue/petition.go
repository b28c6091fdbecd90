package rescue

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

// windowsPerLifetime leaves time for several tries before an order lapses, however short the keys' lives.
const windowsPerLifetime = 20

// petition is a member's request for one checkpoint. The anchors' signatures add up over all its tries.
type petition struct {
	peer.Petition
	anchors *chain.Terms
	tally   *quorum.Tally
	// One member's success is enough, and every stopped section asks the same few anchors.
	// So each try is due at a random moment of a window, which doubles.
	window time.Duration
	due    time.Time
}

// press petitions the anchors for the successor of the section's expired key, if there is one and a try is due.
func (r *Rescue) press() {
	request, ok := r.request()
	anchors, inForce := r.env.Net.InForce(r.env.Now, r.entry.Signed.Under)
	if !ok || !inForce {
		return
	}
	p, params := r.petition, &r.env.Net.Params
	switch {
	case p == nil || p.For != request.For:
		tally := r.env.Net.NewTally(anchors.Signers(), chain.CheckpointDigest(r.env.Net, request.For))
		window := min(params.Silence, params.Lifetime/windowsPerLifetime)
		p = &petition{Petition: *request, anchors: anchors, tally: tally, window: window}
		r.petition = p
	case r.env.Now.Before(p.due):
		return
	default:
		for _, anchor := range anchors.Contacts() {
			r.env.Send(anchor, request)
		}
		p.window = min(2*p.window, params.Renewal)
	}
	p.due = r.env.Now.Add(time.Duration(r.env.Rand.Int64N(int64(p.window))))
}

// request returns what to ask of the anchors, unless the members have yet to agree on a successor.
func (r *Rescue) request() (*peer.Petition, bool) {
	own, n := r.atlas.Own(), r.env.Net
	if r.entry.Refounds() && r.entry.Next.Parent == own.Ref.ID {
		interim, err := r.entry.Next.Apply(n, own.Key)
		if err != nil || r.entry.RefoundsEarly(n) && r.mayHaveSuccessor() {
			return nil, false
		}
		return &peer.Petition{Entry: *r.entry, Next: *r.entry.Next, For: interim[0].Ref(n)}, true
	}
	link, renewal := r.agreed()
	if link == nil {
		return nil, false
	}
	if held := r.atlas.Checkpoint(renewal); link.Kind == chain.Yield && held != nil && held.For == renewal {
		return nil, false // The rest is up to the sibling.
	}
	request := &peer.Petition{Entry: *r.entry, Next: link.Statement, For: renewal}
	if first, ok := r.atlas.Successor(r.entry.Key.ID(n)); ok {
		request.Proof = chain.Proof{Links: []chain.Link{*first}, Checkpoint: r.atlas.Checkpoint(own.Ref)}
	}
	if link.Kind == chain.Absorb {
		if yield, ok := r.atlas.Successor(r.atlas.Head(own.Prefix.Sibling().First()).Ref.ID); ok {
			request.Proof.Links = append(request.Proof.Links, *yield)
		}
	}
	request.Proof.Links = append(request.Proof.Links, *link)
	return request, true
}

// mayHaveSuccessor reports whether some node may have accepted a link from the section's expired key, or may yet.
func (r *Rescue) mayHaveSuccessor() bool {
	decided, _ := r.membership.Handover.ExpiredDecision()
	link, certified := r.atlas.Candidate(r.atlas.Own().Ref.ID)
	certified = certified && link.Kind != chain.Refound
	return decided != nil || certified || r.env.Now.Before(r.entry.Settled(r.env.Net))
}

// AnchorVote counts an anchor's signature, and hands round the link once its checkpoint is whole.
func (r *Rescue) AnchorVote(from quorum.PublicKey, vote *peer.AnchorVote) {
	p := r.petition
	if p == nil || vote.For != p.For.ID || p.Next.Parent != r.atlas.Own().Ref.ID {
		return
	}
	if anchor, listed := p.anchors.AnchorAt(from); listed {
		p.tally.Add(anchor.Signer, vote.Signature)
	}
	certificate, whole := p.tally.Certificate(p.anchors.Threshold)
	if !whole {
		return
	}
	checkpoint := chain.Checkpoint{For: p.For, Under: p.Entry.Signed.Under, Certificate: certificate}
	if checked, err := r.env.Net.CheckCheckpoint(r.env.Now, checkpoint); err == nil {
		r.petition = nil
		r.atlas.KeepCheckpoint(checked)
		r.publish(&p.Petition, &checkpoint)
	}
}

// publish takes the link that the anchors have confirmed, and tells the section, its neighbours and the anchors.
func (r *Rescue) publish(p *peer.Petition, checkpoint *chain.Checkpoint) {
	own, links := r.atlas.Own(), p.Proof.Links
	if p.Next.Kind == chain.Refound {
		links = []chain.Link{{Statement: p.Next, Certificate: checkpoint.Certificate}}
		atlas.PutCensus(r.env.Net, r.env.Store, order.Survivors(own.Census, p.Entry.Absent))
	}
	audience := slices.Clone(own.Nodes())
	for _, neighbour := range r.atlas.Neighbours() {
		audience = append(audience, neighbour.Members...)
	}
	for _, anchor := range r.env.Net.Latest().Contacts() {
		audience = append(audience, chain.Node{Contact: anchor})
	}
	r.env.SendAll(audience, &peer.Linked{Link: links[len(links)-1], Checkpoint: checkpoint})
	r.atlas.Accept(&chain.Proof{Links: links, Checkpoint: checkpoint})
}
