package survey

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
)

// anchorView is the live keys that one anchor says it holds. Only for those can it sign a checkpoint.
type anchorView struct {
	api    string
	live   map[chain.Ref]bool
	newest generations
}

func (a *anchorView) knows(key chain.Ref) bool { return a.newest.overlaps(key.Prefix) }

// askAnchors takes the view of every anchor that answers.
func (s *Survey) askAnchors(ctx context.Context) {
	views := each(s.nodes, s.net.Latest().Anchors, func(anchor chain.Anchor) *anchorView {
		view := &anchorView{api: anchor.API, live: map[chain.Ref]bool{}, newest: newest()}
		api := anchor.API
		if anchor.Key == s.ownNode {
			api = s.anchor
		}
		answer, err := s.nodes.Survey(ctx, api, order.Question{Nonce: s.nonce, Heads: true})
		if err != nil || !s.signed(&answer, anchor.Key) || len(answer.Heads) == 0 {
			return nil
		}
		for _, head := range answer.Live {
			view.live[head] = true
			view.newest.add(head)
		}
		return view
	})
	s.anchors = slices.DeleteFunc(views, func(view *anchorView) bool { return view == nil })
}

// anchorsClaims returns the other anchors' live keys. All the members that the trusted anchor knows may have left.
func (s *Survey) anchorsClaims() (claims []*claim) {
	byKey := map[chain.Ref]*claim{}
	for _, anchor := range s.anchors {
		for _, ref := range slices.SortedFunc(maps.Keys(anchor.live), inTreeOrder) {
			if s.keys.byRef[ref] != nil {
				continue
			}
			if byKey[ref] == nil {
				byKey[ref] = &claim{key: ref}
				claims = append(claims, byKey[ref])
			}
			byKey[ref].apis = append(byKey[ref].apis, anchor.api)
		}
	}
	return claims
}

func inTreeOrder(a, b chain.Ref) int { return a.Prefix.Compare(b.Prefix) }

// Anchors is the number of anchors that have answered.
func (s *Survey) Anchors() int { return len(s.anchors) }

// Unaware returns the APIs of the anchors that hold no live key of a section, and how many more anchors must hold one
// before a checkpoint can be made. The rest then catch up by that checkpoint.
func (s *Survey) Unaware(key chain.Ref) (apis []string, needed int) {
	needed = s.net.Latest().Threshold
	for _, anchor := range s.anchors {
		if anchor.knows(key) {
			needed--
		} else {
			apis = append(apis, anchor.api)
		}
	}
	return apis, max(needed, 0)
}

// blocking reports whether so many anchors pass a test that no checkpoint can be made without one of them.
func (s *Survey) blocking(test func(*anchorView) bool) bool {
	terms := s.net.Latest()
	rest := len(terms.Anchors)
	for _, anchor := range s.anchors {
		if test(anchor) {
			rest--
		}
	}
	return rest < terms.Threshold
}
