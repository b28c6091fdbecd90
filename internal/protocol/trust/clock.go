package trust

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// challengeWork is ample for a challenge's share of a bundle. It is no more, since every new client makes one, and one
// host may start hundreds.
const challengeWork = 400 * time.Microsecond

// An anchor charges a node for what it asks, and stops reading when that has had its share. Any more would only queue
// there, in front of all else, until every answer came too late. So a node has one bundle with the anchors at a time,
// and the next takes all the challenges that have come meanwhile. One time that the anchors dispute would spoil a
// bundle. So each band of times around the node's own has its bundles, and only the outermost are at risk.

// bands is how many there are: one around the node's clock, and two on each side.
const bands = 5

// bandOf returns the band of a clock that is ahead of the node's by so much, unless that is more than honest clocks
// differ.
func bandOf(ahead, skew time.Duration) (int, bool) {
	for out, edge := range []time.Duration{skew / 3, skew - skew/10, skew} {
		switch {
		case ahead.Abs() > edge:
		case ahead < 0:
			return bands/2 - out, true
		default:
			return bands/2 + out, true
		}
	}
	return 0, false
}

// clockCheck passes clients' challenges to the anchors.
type clockCheck struct {
	view
	checkpoints *Checkpoints
	bands       [bands]band
}

// band is the challenges of one band.
type band struct {
	asking bool         // a bundle is with the anchors
	next   []challenger // wait for the next
}

type challenger struct {
	id      call.ID
	request call.Prove
}

// passChallenge asks the anchors whether a client's clock is right, and gives the client their answer if there is one.
func (cc *clockCheck) passChallenge(id call.ID, request call.Prove) {
	cc.env.Charge(cc.env.Cause.Host, challengeWork)
	c := challenger{id, request}
	i, ok := bandOf(request.Challenge.Time.Sub(cc.env.Now), cc.env.Net.Params.Skew)
	if !ok {
		cc.replyTo(c, nil, nil)
		return
	}
	cc.bands[i].next = append(cc.bands[i].next, c)
	cc.passBundle(&cc.bands[i])
}

// passBundle passes on a band's next bundle, unless one is with the anchors.
func (cc *clockCheck) passBundle(b *band) {
	if b.asking || len(b.next) == 0 {
		return
	}
	askers, challenges := b.next, make([]*chain.Challenge, len(b.next))
	for i, asker := range askers {
		challenges[i] = asker.request.Challenge
	}
	b.asking, b.next = true, nil
	bundle, among := chain.NewBundle(cc.env.Net, challenges)
	cc.checkpoints.ask(&peer.AskAnchor{For: bundle.Ref(cc.env.Net), Bundle: bundle}, func(answer *chain.Checkpoint) {
		for i, asker := range askers {
			cc.replyTo(asker, answer, &among[i])
		}
		b.asking = false
		cc.passBundle(b)
	})
}

func (cc *clockCheck) replyTo(c challenger, answer *chain.Checkpoint, among *chain.Among) {
	if answer == nil || len(among.Path) == 0 {
		among = nil
	}
	cc.env.Reply(c.id, call.Proved{Answer: answer, Among: among, Revisions: cc.env.Net.RevisionsAfter(c.request.Revision)}, true)
}

// answerBundle signs if this anchor's clock agrees. It works out the reference itself, or it could be made to sign for
// any key.
func (a *Anchor) answerBundle(from quorum.PublicKey, b *chain.Bundle) {
	agrees := func(at time.Time) bool { return a.env.Now.Sub(at).Abs() <= a.env.Net.Params.Skew }
	if agrees(b.Earliest) && agrees(b.Latest) {
		a.sign(from, b.Ref(a.env.Net))
	}
}
