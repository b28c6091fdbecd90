package registrant

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/term"
)

// revival is what a member does under a bound key that has expired.
type revival struct {
	term.Parts
	timer   env.Timer // runs at the expiry, and then again and again
	stalled time.Time // since when the member has been under the expired key, in this run

	// These are for a key that a refounding has made.
	survey    *repair.Survey
	surveying env.Timer // runs for as long as the survey is waited for
	quorate   time.Time // when a recovering member had copied a quorum
}

func (v *revival) stop() {
	v.Env.Stop(&v.timer)
	v.Env.Stop(&v.surveying)
}

// plea returns the member's request for a refounding, or nil. The section first has time to agree on a successor.
// A member that knows its disk to be an old one does not ask, since it would count among those that hold the mail.
func (v *revival) plea() *peer.Register {
	e, t := v.Env, v.Term
	if v.stalled.IsZero() {
		v.stalled = e.Now
	}
	if !t.Member || v.Standing.RolledBack || e.Now.Sub(v.stalled) < entry.Patience(e.Net)/8 {
		return nil
	}
	word := entry.NewWord(e.Net, e.Secret, entry.Stalled, t.Ref.ID, e.Now)
	return &peer.Register{Key: t.Ref, Home: v.Atlas.Home(), Stalled: &word, Census: t.Census}
}

// gather has a member of a refounded key copy all the others, and reports whether that is over. A quorum of survivors
// may lack a message whose receipt only few of them have signed. GaveUp runs if some do not answer in time.
func (v *revival) gather(gaveUp func()) (over bool) {
	t := v.Term
	if !t.Interim() || !t.Member || t.Phase == term.Sealed {
		return true
	}
	if !t.Synced() {
		return false
	}
	if v.survey == nil {
		v.survey = v.Repair.Surveys.CatchUp(len(t.Roster)-1, false, nil)
		v.Env.Set(&v.surveying, entry.Patience(v.Env.Net), gaveUp)
	}
	return v.survey.Complete() || !v.surveying.Running()
}

// outwaited reports whether a recovering member of a refounded key has waited long enough for the rest, since it had
// copied a quorum. Liars could otherwise ask for each refounding, and then keep all who have restarted waiting.
func (v *revival) outwaited(copied int) bool {
	t := v.Term
	if !t.Interim() || !t.Member || v.Standing.RolledBack {
		return false
	}
	if v.quorate.IsZero() && 1+copied >= t.Roster.Quorum() {
		v.quorate = v.Env.Now
	}
	return !v.quorate.IsZero() && v.Env.Now.Sub(v.quorate) >= entry.Patience(v.Env.Net)
}

// publish makes the link of an entry, and tells the section, its neighbours and the anchors. It returns what it has
// sent, for this node to take too.
func (v *revival) publish(made *entry.Entry, checkpoints []chain.Checkpoint, anchors []chain.Node) (sent []*peer.Linked) {
	e, t := v.Env, v.Term
	link := chain.Link{Statement: made.Statement, Certificate: made.Certificate, Entered: true}
	if link.Kind == chain.Refound {
		link.Certificate, link.Entered = checkpoints[0].Certificate, false
	}
	audience := slices.Concat(t.Nodes(), anchors)
	for _, neighbour := range v.Atlas.Neighbours() {
		audience = append(audience, neighbour.Members...)
	}
	audience = term.Distinct(audience)
	if made.Yield != nil {
		sent = append(sent, &peer.Linked{Link: made.Yield.Link})
	}
	for _, checkpoint := range checkpoints {
		checked, err := e.Net.CheckCheckpoint(e.Now, checkpoint)
		if err != nil {
			e.Log.Warn("the anchors cannot revive this section until the network file is renewed", "err", err)
			return nil
		}
		v.Atlas.KeepCheckpoint(checked)
		sent = append(sent, &peer.Linked{Link: link, Checkpoint: &checkpoint})
	}
	if link.Kind == chain.Refound {
		atlas.PutCensus(e.Net, e.Store, order.Survivors(t.Census, ^link.Children[0].Kept))
	}
	for _, linked := range sent {
		e.SendAll(audience, linked)
	}
	return sent
}
