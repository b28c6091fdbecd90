package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// vouchTurn is how long each member gives the one before it to gather a vouch.
	vouchTurn = 500 * time.Millisecond
	// firstTurn is longer, since it is the one that is expected to work: two exchanges, and a fetch of the key.
	firstTurn = 1500 * time.Millisecond
	// vouchRetry is the least time between one member's own tries.
	vouchRetry = 5 * time.Second
)

// vouching is the section's word for some keys, while its signatures are gathered:
// a vouch for a neighbour or, if it has a table, a certificate for the section's own use.
type vouching struct {
	table *chain.TableCertificate
	by    chain.Ref
	tally *quorum.Tally
	ref   chain.Ref
	// commitments came with the signatures, by seat.
	commitments [quorum.MaxSeats]*quorum.Commitment
	timer       env.Timer
}

// planVouches sees to it that the section vouches for each neighbour under its
// present key. Members take turns, so normally just one does the work.
func (t *Trust) planVouches() {
	own, serving := t.atlas.Serving()
	t.cosigning.turnTo(own.Ref)
	wanted := map[quorum.Hash]bool{}
	for _, neighbour := range t.atlas.Neighbours() {
		id := neighbour.Ref.ID
		if !serving || t.atlas.Vouched(id) || !t.atlas.Counts(neighbour.Ref) {
			continue
		}
		wanted[id] = true
		if v, ok := t.vouching[id]; ok {
			if v.by == own.Ref {
				continue
			}
			t.env.Stop(&v.timer)
		}
		v := &vouching{by: own.Ref, ref: neighbour.Ref}
		v.tally = t.env.Net.NewTally(own.Roster, chain.VouchDigest(t.env.Net, own.Ref.ID, v.ref))
		t.vouching[id] = v
		rank := (own.Roster.Seat(t.env.Self.Key) + int(own.Ref.ID[0])) % len(own.Roster)
		t.env.Set(&v.timer, t.vouchTurnOf(rank), func() { t.gather(v) })
	}
	for id, v := range t.vouching {
		if !wanted[id] && (v.table == nil || v.by != own.Ref) {
			t.env.Stop(&v.timer)
			delete(t.vouching, id)
		}
	}
}

// turnOf is how long a member waits for those before it. On busy machines they take longer.
func (t *Trust) turnOf(rank int) time.Duration {
	if rank == 0 {
		return 0
	}
	return firstTurn + (t.env.Timeout()-load.Timeout(0))/4 + time.Duration(rank-1)*vouchTurn
}

// vouchTurnOf is turnOf for a vouch. No mail waits long for one, so under strain each member gets a whole exchange.
func (t *Trust) vouchTurnOf(rank int) time.Duration {
	if rank > 0 && t.env.Loaded() {
		return time.Duration(rank+2) * t.env.Timeout() / 2
	}
	return t.turnOf(rank)
}

func (t *Trust) gather(v *vouching) {
	own, serving := t.atlas.Serving()
	if !serving || !t.atlas.Counts(v.ref) {
		delete(t.vouching, v.ref.ID)
		return
	}
	t.env.Set(&v.timer, max(vouchRetry, t.vouchTurnOf(len(own.Roster))), func() { t.gather(v) })
	t.env.SendAll(own.Members, &peer.AskVouch{By: v.by, For: v.ref})
	t.VouchVote(t.env.Self.Key, t.vouchVote(t.env.Self.Key, v.by, v.ref))
}

func (t *Trust) vouchVote(gatherer quorum.PublicKey, by, neighbour chain.Ref) *peer.VouchVote {
	signature := t.env.Repeat(chain.VouchDigest(t.env.Net, by.ID, neighbour))
	return &peer.VouchVote{For: neighbour.ID, Signature: signature, Commitment: t.commit(gatherer, by, neighbour)}
}

// AskVouch signs for a neighbour's key, once this node trusts it too.
func (t *Trust) AskVouch(from quorum.PublicKey, m *peer.AskVouch) {
	own, serving := t.atlas.Serving()
	switch {
	case m.By.Generation < own.Generation || !m.By.Prefix.Overlaps(own.Prefix) || !m.By.Prefix.Neighbours(m.For.Prefix):
	case m.By != own.Ref || !serving:
		t.atlas.Await(func() { t.AskVouch(from, m) })
	case !own.Roster.Has(from):
	case t.atlas.Vouched(m.For.ID):
		vouch, _ := t.atlas.Vouch(m.For.ID)
		t.env.Send(chain.Contact{Key: from}, &peer.Vouched{Vouch: *vouch})
	default:
		t.Await(m.For, from, func() {
			if own, serving := t.atlas.Serving(); serving && own.Ref == m.By && t.atlas.Counts(m.For) {
				t.env.Promise(chain.Contact{Key: from}, t.vouchVote(from, m.By, m.For))
			}
		})
	}
}

// VouchVote counts a member's signature, and hands round the vouch or certificate once it is whole.
func (t *Trust) VouchVote(from quorum.PublicKey, m *peer.VouchVote) {
	own := t.atlas.Own()
	v, ok := t.vouching[m.For]
	if !ok || v.by != own.Ref || t.atlas.Vouched(m.For) || !own.Roster.Has(from) {
		return
	}
	v.tally.Add(from, m.Signature)
	v.commitments[own.Roster.Seat(from)] = m.Commitment
	certificate, whole := v.tally.Certificate(own.Roster.Quorum())
	switch {
	case !whole:
	case v.table != nil:
		t.certify(m.For, v.table, certificate)
	default:
		t.keep(v.ref, certificate)
		if !t.planJoint(v, certificate.Signers) {
			t.publish(v.ref)
		}
	}
}

func (t *Trust) keep(neighbour chain.Ref, certificate quorum.Certificate) {
	vouch := chain.Vouch{By: *t.atlas.Own().Key, For: neighbour, Certificate: certificate}
	if checked, err := t.atlas.CheckVouch(t.env.Now, vouch); err == nil {
		t.atlas.KeepVouch(checked)
	}
}

// publish hands round the best vouch that this node has for a key.
func (t *Trust) publish(neighbour chain.Ref) {
	if vouch, ok := t.atlas.Vouch(neighbour.ID); ok {
		t.env.SendAll(t.atlas.Own().Nodes(), &peer.Vouched{Vouch: *vouch})
	}
}

// Vouched keeps a vouch by the node's own section. It is also how reserves,
// and members that missed a greeting, hear that a neighbour has changed.
func (t *Trust) Vouched(from quorum.PublicKey, m *peer.Vouched) {
	by := m.By.Ref(t.env.Net)
	if !by.Prefix.Contains(t.atlas.Home()) {
		return
	}
	t.Await(by, from, func() {
		if !t.atlas.Counts(by) || !t.atlas.Improves(&m.Vouch) {
			return
		}
		checked, err := t.atlas.CheckVouch(t.env.Now, m.Vouch)
		if err != nil {
			t.env.Reject("vouch", err)
			return
		}
		t.atlas.KeepVouch(checked)
		t.Await(m.For, from, func() {})
	})
}
