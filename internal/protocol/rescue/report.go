package rescue

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
)

// Survey answers an operator who looks for stopped sections.
func (r *Rescue) Survey(id call.ID, q call.Survey) {
	answer := order.Answer{Report: r.report()}
	if q.Heads && r.atlas.Anchor() {
		for _, head := range r.atlas.Heads(address.Prefix{}) {
			answer.Heads = append(answer.Heads, head.Ref)
			if r.atlas.Live(head.Key) {
				answer.Live = append(answer.Live, head.Ref)
			}
		}
	}
	if q.Describe != nil {
		answer.Description = r.describe(*q.Describe, q.Since)
	}
	if q.Page != nil {
		answer.Page = r.board[*q.Page]
	}
	answer.Signature = r.env.Sign(answer.Digest(r.env.Net, q.Nonce))
	r.env.Reply(id, call.Surveyed{Answer: answer}, true)
}

func (r *Rescue) report() order.Report {
	own, serving := r.atlas.Serving()
	awaited := r.membership.Awaited()
	report := order.Report{Node: r.env.Self.Key, Key: own.Ref, Serving: serving, Waiting: len(awaited) > 0}
	report.Forgot = r.membership.Recovery.Disk.RolledBack()
	report.Started = chain.Millis(r.started)
	report.Unconfirmed = r.membership.Recovery.KeyCheck.Unconfirmed()
	for _, neighbour := range r.atlas.Neighbours()[:min(len(r.atlas.Neighbours()), order.MaxNeighbours)] {
		report.Neighbours = append(report.Neighbours, neighbour.Ref)
	}
	for seat, member := range own.Roster {
		if r.membership.Health.Down(own.Roster[seat:seat+1]) > 0 || slices.Contains(awaited, member) {
			report.Missing = report.Missing.With(seat)
		}
	}
	if adopted, ok := r.atlas.Table.Under(); ok {
		report.Root = adopted.Root
	}
	if decided, _ := r.membership.Handover.ExpiredDecision(); decided != nil {
		report.Decided = decided.Digest(r.env.Net)
	}
	report.Link, _ = r.agreed()
	return report
}

func (r *Rescue) describe(ref chain.Ref, since uint64) *order.Description {
	key, ok := r.atlas.Lookup(ref.ID)
	if !ok {
		return nil
	}
	d := &order.Description{Key: *key.Key, Census: r.atlas.CensusOf(key.Key)}
	if d.Census != nil {
		d.Moves = r.moves.Of(d.Census.Members)
	}
	if since < key.Generation {
		older := func(s chain.Step) bool { return s.Parent.Generation < since }
		d.Steps = slices.DeleteFunc(r.atlas.History(key.Ref), older)
	}
	return d
}
