package sim

import (
	"slices"

	"github.com/lanternet/lanternet/address"
)

// maxAim bounds the prefix under which an application is placed, since each bit doubles the keys that it must try.
const maxAim = 12

// Outlive is Finish, and then a check that the attackers have left no lasting harm behind. They all go for good.
// Every section must then hand over to a new key, take and deliver mail under it, and let all its mail be read.
// The harm may lie in wait until a handover, or until the attackers' own votes are missing.
func (w *World) Outlive() Result {
	return w.finish(w.enemy.dismiss, w.Rest, w.handOverEverywhere, w.Rest, w.writeEverywhere, w.Drain,
		w.holdings.checkHeld, w.readAll, w.holdings.checkLimits)
}

// dismiss crashes every hostile node that a section still counts against itself.
func (en *enemy) dismiss() {
	for _, n := range en.w.nodes {
		if n.attacking() && !n.gone {
			n.Crash()
			n.dismissed = true
		}
	}
	en.w.enemy.dismissed = en.w.now
}

// handOverEverywhere sends a newcomer to each section that has kept its key since the attackers went.
func (w *World) handOverEverywhere() {
	old := func(head *entry) bool { return head.seen <= w.enemy.dismissed }
	for _, head := range w.ledger.heads {
		if old(head) {
			w.JoinUnder(head.Prefix)
		}
	}
	w.runUntil(w.Network.Params.Renewal+restLimit, func() bool { return !slices.ContainsFunc(w.ledger.heads, old) })
	if i := slices.IndexFunc(w.ledger.heads, old); i >= 0 {
		w.fail(Liveness, "key %v has no successor, though the attackers have gone", w.ledger.heads[i].Ref)
	}
}

// writeEverywhere sends a message out of each section and into the next.
func (w *World) writeEverywhere() {
	var apps []*App
	for _, head := range w.ledger.heads {
		apps = append(apps, appUnder(w, head.Prefix.Shorten(maxAim)))
	}
	for i, a := range apps {
		a.Open(apps[(i+1)%len(apps)]).Send(1, 0)
	}
}

func appUnder(w *World, prefix address.Prefix) *App {
	for _, a := range w.apps {
		if prefix.Contains(a.Address) {
			return a
		}
	}
	return w.NewApp(prefix)
}
