package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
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

// Vouches is a node's part in making its section's vouches for the neighbours' keys.
type Vouches struct {
	view
	fetcher *fetcher

	vouching map[quorum.Hash]*vouching // by the neighbour's key
	cosigning
}

// vouching is a vouch whose signatures are being gathered.
type vouching struct {
	by    chain.Ref
	tally *quorum.Tally
	ref   chain.Ref
	// commitments came with the signatures, by seat.
	commitments [quorum.MaxSeats]*quorum.Commitment
	timer       env.Timer
}

// plan sees to it that the section vouches for each neighbour under its
// present key. Members take turns, so normally just one does the work.
func (vs *Vouches) plan() {
	own, serving := vs.atlas.Serving()
	vs.cosigning.turnTo(own.Ref)
	wanted := map[quorum.Hash]bool{}
	for _, neighbour := range vs.atlas.Neighbours() {
		id := neighbour.Ref.ID
		if !serving || vs.atlas.Vouched(id) || !vs.atlas.Counts(neighbour.Ref) {
			continue
		}
		wanted[id] = true
		if v, ok := vs.vouching[id]; ok {
			if v.by == own.Ref {
				continue
			}
			vs.env.Stop(&v.timer)
		}
		v := &vouching{by: own.Ref, ref: neighbour.Ref}
		v.tally = vs.env.Net.NewTally(own.Roster, chain.VouchDigest(vs.env.Net, own.Ref.ID, v.ref))
		vs.vouching[id] = v
		vs.env.Set(&v.timer, vs.vouchTurnOf(vs.rank()), func() { vs.gather(v) })
	}
	for id, v := range vs.vouching {
		if !wanted[id] {
			vs.env.Stop(&v.timer)
			delete(vs.vouching, id)
		}
	}
}

// rank is this member's place among those who gather vouches. The leader is first, because it is nearest to a quorum,
// and because the answers that wait for a vouch wait at the leader.
func (vs *Vouches) rank() int {
	if vs.relay.Leads() {
		return 0
	}
	own := vs.atlas.Own()
	return 1 + (own.Roster.Seat(vs.env.Self.Key)+int(own.Ref.ID[0]))%len(own.Roster)
}

// vouchTurnOf is turnOf for a vouch. No mail waits long for one, so under load each member gets a whole exchange.
func (vs *Vouches) vouchTurnOf(rank int) time.Duration {
	if rank > 0 && vs.env.Loaded() {
		return time.Duration(rank+2) * vs.env.Timeout() / 2
	}
	return vs.turnOf(rank)
}

func (vs *Vouches) gather(v *vouching) {
	own, serving := vs.atlas.Serving()
	if !serving || !vs.atlas.Counts(v.ref) {
		delete(vs.vouching, v.ref.ID)
		return
	}
	vs.env.Set(&v.timer, max(vouchRetry, vs.vouchTurnOf(len(own.Roster))), func() { vs.gather(v) })
	vs.env.SendAll(own.Members, &peer.AskVouch{By: v.by, For: v.ref})
	vs.count(vs.env.Self.Key, vs.vouchVote(vs.env.Self.Key, v.by, v.ref))
}

func (vs *Vouches) vouchVote(gatherer quorum.PublicKey, by, neighbour chain.Ref) *peer.VouchVote {
	signature := vs.env.Repeat(chain.VouchDigest(vs.env.Net, by.ID, neighbour))
	return &peer.VouchVote{For: neighbour.ID, Signature: signature, Commitment: vs.commit(gatherer, by, neighbour)}
}

// AskVouch signs for a neighbour's key, once this node trusts it too.
func (vs *Vouches) AskVouch(from quorum.PublicKey, m *peer.AskVouch) {
	own, serving := vs.atlas.Serving()
	switch {
	case m.By.Generation < own.Generation || !m.By.Prefix.Overlaps(own.Prefix) || !m.By.Prefix.Neighbours(m.For.Prefix):
	case m.By != own.Ref || !serving:
		vs.atlas.Await(func() { vs.AskVouch(from, m) })
	case !own.Roster.Has(from):
	case vs.atlas.Vouched(m.For.ID):
		vouch, _ := vs.atlas.Vouch(m.For.ID)
		vs.env.Send(chain.Contact{Key: from}, &peer.Vouched{Vouch: *vouch})
	default:
		vs.fetcher.await(m.For, from, func() {
			if own, serving := vs.atlas.Serving(); serving && own.Ref == m.By && vs.atlas.Counts(m.For) {
				vs.env.Promise(chain.Contact{Key: from}, vs.vouchVote(from, m.By, m.For))
			}
		})
	}
}

// count takes a member's signature, and hands round the vouch once it is whole.
func (vs *Vouches) count(from quorum.PublicKey, m *peer.VouchVote) {
	own := vs.atlas.Own()
	v, ok := vs.vouching[m.For]
	if !ok || v.by != own.Ref || vs.atlas.Vouched(m.For) || !own.Roster.Has(from) {
		return
	}
	v.tally.Add(from, m.Signature)
	v.commitments[own.Roster.Seat(from)] = m.Commitment
	certificate, whole := v.tally.Certificate(own.Roster.Quorum())
	if !whole {
		return
	}
	vs.keep(v.ref, certificate)
	if !vs.planJoint(v, certificate.Signers) {
		vs.publish(v.ref)
	}
}

func (vs *Vouches) keep(neighbour chain.Ref, certificate quorum.Certificate) {
	vouch := chain.Vouch{By: *vs.atlas.Own().Key, For: neighbour, Certificate: certificate}
	if checked, err := vs.atlas.CheckVouch(vs.env.Now, vouch); err == nil {
		vs.atlas.KeepVouch(checked)
	}
}

// publish hands round the best vouch that this node has for a key.
func (vs *Vouches) publish(neighbour chain.Ref) {
	if vouch, ok := vs.atlas.Vouch(neighbour.ID); ok {
		vs.env.SendAll(vs.atlas.Own().Nodes(), &peer.Vouched{Vouch: *vouch})
	}
}

// Vouched keeps a vouch by the node's own section. It is also how reserves,
// and members that missed a Hello, hear that a neighbour has changed.
func (vs *Vouches) Vouched(from quorum.PublicKey, m *peer.Vouched) {
	by := m.By.Ref(vs.env.Net)
	if !by.Prefix.Contains(vs.atlas.Home()) {
		return
	}
	vs.fetcher.await(by, from, func() {
		if !vs.atlas.Counts(by) || !vs.atlas.Improves(&m.Vouch) {
			return
		}
		checked, err := vs.atlas.CheckVouch(vs.env.Now, m.Vouch)
		if err != nil {
			vs.env.Reject("vouch", err)
			return
		}
		vs.atlas.KeepVouch(checked)
		vs.fetcher.await(m.For, from, func() {})
	})
}

// AskSecond answers with the section's vouch, if it has made one.
func (vs *Vouches) AskSecond(arrival *relay.Arrival, m *peer.AskSecond) {
	if vouch, ok := vs.atlas.Vouch(m.For.ID); ok {
		arrival.Answer(&peer.Vouched{Vouch: *vouch}, new(vouch.By.Ref(vs.env.Net)))
	}
}
