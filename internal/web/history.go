package web

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// maxKeys is how much of the chain is kept and drawn, besides the newest key of each section.
const maxKeys = 400

// keyView is one key of the DAG.
type keyView struct {
	ID         quorum.Hash    `json:"id"`
	Prefix     address.Prefix `json:"prefix"`
	Generation uint64         `json:"generation"`
	Birth      time.Time      `json:"birth"`
	Members    int            `json:"members"`
	Cause      string         `json:"cause,omitempty"` // the kind of link that made it, if that is known
	Parents    []quorum.Hash  `json:"parents"`
}

// history is the recent part of the chain.
type history struct {
	network *chain.Network
	keys    map[quorum.Hash]keyView
}

func newHistory(network *chain.Network) *history {
	return &history{network, map[quorum.Hash]keyView{}}
}

func (h *history) has(key chain.Ref) bool {
	_, ok := h.keys[key.ID]
	return ok
}

// learn takes a key and the steps that led to it.
func (h *history) learn(newest chain.Key, steps []chain.Step) {
	keys, links := []*chain.Key{&newest}, map[quorum.Hash]*chain.Link{}
	for i := range steps {
		step := &steps[i]
		keys, links[step.Link.Digest(h.network)] = append(keys, &step.Parent), &step.Link
	}
	for _, key := range keys {
		v := keyView{
			ID: key.ID(h.network), Prefix: key.Prefix, Generation: key.Generation,
			Birth: key.Birth, Members: len(key.Roster), Parents: []quorum.Hash{},
		}
		for _, origin := range key.Origins {
			if link, ok := links[origin]; ok {
				v.Cause, v.Parents = link.Kind.Cause(), append(v.Parents, link.Parent)
			}
		}
		// The oldest keys of a page come without their links, which an earlier page may have had.
		if len(v.Parents) >= len(h.keys[v.ID].Parents) {
			h.keys[v.ID] = v
		}
	}
}

// recent forgets the oldest keys, and lists the rest in the order of their births.
func (h *history) recent(heads []call.Status) []keyView {
	keys := slices.SortedFunc(maps.Values(h.keys), func(a, b keyView) int {
		return cmp.Or(a.Birth.Compare(b.Birth), cmp.Compare(a.Generation, b.Generation), a.Prefix.Compare(b.Prefix))
	})
	kept := []keyView{}
	for i, key := range keys {
		if i >= len(keys)-maxKeys || slices.ContainsFunc(heads, func(head call.Status) bool { return head.Ref.ID == key.ID }) {
			kept = append(kept, key)
		} else {
			delete(h.keys, key.ID)
		}
	}
	return kept
}
