package survey

import (
	"context"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

// anchorView is the keys that one anchor says it holds.
type anchorView struct {
	node   quorum.PublicKey
	api    string
	heads  []chain.Ref // its newest key of each section, live or expired
	newest generations // of the live heads: only for those can it sign a checkpoint
}

func (a *anchorView) knows(key chain.Ref) bool { return a.newest.overlaps(key.Prefix) }

// askAnchors takes the view of every anchor that answers.
func (s *Survey) askAnchors(ctx context.Context) {
	views := each(s.nodes, s.listed, func(anchor chain.Anchor) *anchorView {
		answer, err := s.nodes.Survey(ctx, s.apiOf(anchor), order.Question{Nonce: s.nonce, Heads: true})
		if err != nil || !s.signed(&answer, anchor.Key) || len(answer.Heads) == 0 {
			return nil
		}
		view := &anchorView{node: anchor.Key, api: anchor.API, heads: answer.Heads, newest: newest()}
		for _, head := range answer.Live {
			view.newest.add(head)
		}
		return view
	})
	s.anchors = slices.DeleteFunc(views, func(view *anchorView) bool { return view == nil })
}

// apiOf returns where to call an anchor.
func (s *Survey) apiOf(anchor chain.Anchor) string {
	if anchor.Key == s.ownNode {
		return s.anchor
	}
	return anchor.API
}

// locateAnchors returns the anchors with their present APIs, and whether any has answered only at an unlisted API.
func (s *Survey) locateAnchors() (located []chain.Anchor, moved bool) {
	located = slices.Clone(s.listed)
	for i, anchor := range located {
		answered := slices.ContainsFunc(s.anchors, func(view *anchorView) bool { return view.node == anchor.Key })
		if api, met := s.apis[anchor.Key]; met && !answered && api != anchor.API {
			located[i].API, moved = api, true
		}
	}
	return located, moved
}

// anchorsClaims returns the other anchors' keys. All the members that the trusted anchor knows may have left.
func (s *Survey) anchorsClaims() (claims []*claim) {
	byKey := map[chain.Ref]*claim{}
	for _, anchor := range s.anchors {
		for _, ref := range anchor.heads {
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

// passed reports whether a step is on the way from the trusted anchor's keys to another anchor's key of a section.
func (s *Survey) passed(anchor *anchorView, step chain.Step, section address.Prefix) bool {
	digest := step.Link.Digest(s.net)
	same := func(other chain.Step) bool {
		return other.Link.Parent == step.Link.Parent && other.Link.Digest(s.net) == digest
	}
	return slices.ContainsFunc(anchor.heads, func(head chain.Ref) bool {
		if !head.Prefix.Overlaps(section) {
			return false
		}
		proven := s.keys.byRef[head]
		return proven != nil && slices.ContainsFunc(proven.steps, same)
	})
}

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
