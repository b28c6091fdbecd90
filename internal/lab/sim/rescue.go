package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/protocol/rescue/survey"
)

// apis lets a survey reach the world's nodes. A call takes no time.
type apis struct {
	w           *World
	unreachable []*Node
}

func (apis) AtOnce() int { return 1 }

func (a apis) Pause(_ context.Context, d time.Duration) { a.w.Run(d) }

func (a apis) call(api string, request call.Request) (call.Event, error) {
	var event call.Event
	answers := func(n *Node) bool { return n.Contact.API == api && !slices.Contains(a.unreachable, n) }
	if i := slices.IndexFunc(a.w.nodes, answers); i >= 0 {
		event = a.w.nodes[i].answer(request)
	}
	switch event := event.(type) {
	case nil:
		return nil, errors.New("the node does not answer")
	case call.Refused:
		return nil, event.Reason
	}
	return event, nil
}

func (a apis) Survey(_ context.Context, api string, q order.Question) (order.Answer, error) {
	event, err := a.call(api, call.Survey{Question: q})
	surveyed, _ := event.(call.Surveyed)
	return surveyed.Answer, err
}

func (a apis) Rescue(_ context.Context, api string, entries []order.Entry) error {
	_, err := a.call(api, call.Rescue{Entries: entries})
	return err
}

func (a apis) Post(_ context.Context, api string, page *order.Page) error {
	_, err := a.call(api, call.Rescue{Page: page})
	return err
}

// Order is a rescue order that all anchors have signed.
type Order struct {
	Findings []*survey.Finding
	Entries  []order.Entry
	survey   *survey.Survey
}

// Order does what `lanternet rescue` does, short of delivering the order. The operators cannot reach some nodes.
func (w *World) Order(unreachable ...*Node) *Order {
	anchor := w.nodes[slices.IndexFunc(w.nodes, func(n *Node) bool { return n.anchor && n.Up() })]
	return newOrder(w, anchor, unreachable)
}

// newOrder surveys the network from an anchor, and signs what can be rescued.
func newOrder(w *World, anchor *Node, unreachable []*Node) *Order {
	nodes := apis{w, unreachable}
	o := &Order{survey: must(survey.Take(context.Background(), w.Network, nodes, anchor.Contact.API))}
	o.Findings, _ = o.survey.Findings(context.Background(), w.Now())
	for _, finding := range o.Findings {
		w.log.Info("sim: stopped", "key", finding.Ref, "cause", finding.Cause, "present", finding.Present())
		if !finding.Rescuable() {
			continue
		}
		draft := finding.Draft(w.Network, w.Now(), nil)
		for _, anchor := range w.Network.Latest().Anchors {
			if err := draft.Sign(w.Network, w.byKey[anchor.Key].signer); err != nil {
				panic(err)
			}
		}
		entry, _ := draft.Entry(w.Network)
		if o.Entries = append(o.Entries, entry); entry.Refounds() {
			w.ledger.ordered = append(w.ledger.ordered, entry.Next.Digest(w.Network))
		}
	}
	return o
}

// Deliver hands the order to the nodes.
func (o *Order) Deliver() []survey.Delivery { return o.survey.Deliver(context.Background(), o.Entries) }

// warranted reports whether a link has a quorum's certificate or, if it is a refounding, whether an order names it or
// the register allows it, its parent has expired, and the anchors have signed it.
func (l *ledger) warranted(parent chain.Trusted, link chain.Link) bool {
	n := l.w.Network
	link.Parent = parent.Ref.ID
	if link.Entered {
		return l.entered(parent, &link)
	}
	if link.Kind != chain.Refound {
		return certified(n.Domain, parent.Roster, link.Digest(n), &link.Certificate)
	}
	interim, err := link.Apply(n, parent.Key)
	allowed := err == nil && (slices.Contains(l.ordered, link.Digest(n)) || l.keepsMost(parent, interim[0]))
	if !allowed || parent.Live(n, l.w.Now().Add(n.Params.Skew)) {
		return false
	}
	return l.signedByAnchors(&chain.Checkpoint{For: interim[0].Ref(n), Under: link.Under, Certificate: link.Certificate})
}
