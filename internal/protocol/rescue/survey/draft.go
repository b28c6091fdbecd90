package survey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/checkpoint"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// fileVersion is that of the file in which an order goes from one operator to the next.
const fileVersion = 1

// Draft is one section's entry in an order, while it gathers signatures.
type Draft struct {
	Terms order.Terms
	checkpoint.Draft
}

// Entry returns the entry, and how many more anchors must sign before it counts.
func (d *Draft) Entry(n *chain.Network) (entry order.Entry, missing int) {
	signed, missing := d.Checkpoint(n)
	return order.Entry{Terms: d.Terms, Signed: signed}, missing
}

func newDraft(n *chain.Network, terms order.Terms) *Draft {
	return &Draft{terms, checkpoint.Draft{Key: terms.Ref(n), Signatures: map[quorum.PublicKey][]byte{}}}
}

// current reports whether a draft counts, and lets the anchors do as much as one that is made now would.
func (d *Draft) current(n *chain.Network, now time.Time) bool {
	stops := d.Terms.Key.Expiry(n)
	if d.Terms.Refounds() {
		stops = d.Terms.Settled(n)
	}
	return d.Terms.InForce(n, now) && d.Terms.Issued.Before(stops) == now.Before(stops)
}

// Draft returns what to sign for a section that is Rescuable. That is an earlier operator's draft, which may be nil,
// if the finding bears it out: the key and the cure are the same, and all whom the draft calls absent still are.
func (f *Finding) Draft(n *chain.Network, now time.Time, earlier *Draft) *Draft {
	if earlier != nil && earlier.current(n, now) && earlier.Terms.Absent&^f.Absent == 0 {
		own := f.terms(n, earlier.Terms.Issued, earlier.Terms.Absent)
		if earlier.Terms.Next == nil && !own.Refounds() {
			own.Next = nil // The members have agreed since.
		}
		left := make(quorum.Roster, len(f.Roster)-own.Absent.Len())
		if own.Ref(n) == earlier.Key && (!own.Refounds() || f.Present() >= left.Quorum()) {
			return earlier
		}
	}
	return newDraft(n, f.terms(n, now, f.Absent))
}

type orderFile struct {
	Version int         `json:"version"`
	Network quorum.Hash `json:"network"`
	Entries []fileEntry `json:"entries"`
}

type fileEntry struct {
	Terms      []byte                      `json:"terms"`
	Signatures map[quorum.PublicKey][]byte `json:"signatures"`
}

// File returns the file that Parse reads.
func File(n *chain.Network, drafts []*Draft) ([]byte, error) {
	file := orderFile{Version: fileVersion, Network: n.ID}
	for _, d := range drafts {
		file.Entries = append(file.Entries, fileEntry{wire.Encode(&d.Terms), d.Signatures})
	}
	text, err := json.MarshalIndent(file, "", "  ")
	return append(text, '\n'), err
}

// Parse returns the drafts in a file, by the keys that they are for.
func Parse(n *chain.Network, text []byte) (map[chain.Ref]*Draft, error) {
	var file orderFile
	switch err := json.Unmarshal(text, &file); {
	case err != nil:
		return nil, fmt.Errorf("it is not a rescue order: %w", err)
	case file.Version != fileVersion:
		return nil, fmt.Errorf("its version is %d, and this program reads orders of version %d",
			file.Version, fileVersion)
	case file.Network != n.ID:
		return nil, errors.New("it is not a rescue order of this network")
	}
	drafts := map[chain.Ref]*Draft{}
	for i, entry := range file.Entries {
		var terms order.Terms
		if err := wire.Decode(entry.Terms, &terms); err != nil {
			return nil, fmt.Errorf("its entry %d is damaged: %w", i+1, err)
		}
		d := newDraft(n, terms)
		d.Adopt([]checkpoint.Draft{{Key: d.Key, Signatures: entry.Signatures}})
		drafts[terms.Key.Ref(n)] = d
	}
	return drafts, nil
}

// Delivery is what became of one entry.
type Delivery struct {
	Taken   int   // by so many members
	Refusal error // of one that did not take it
}

// Deliver hands all entries to the anchors, and each entry to the members of its section.
func (s *Survey) Deliver(ctx context.Context, entries []order.Entry) []Delivery {
	anchors := []string{s.anchor}
	for _, anchor := range s.net.Latest().Anchors {
		anchors = append(anchors, anchor.API)
	}
	each(s.nodes, anchors, func(api string) error {
		for page := range slices.Chunk(entries, order.MaxEntries) {
			if err := s.nodes.Rescue(ctx, api, page); err != nil {
				return err // Members show the anchor their entries when they need it.
			}
		}
		return nil
	})
	return each(s.nodes, entries, func(entry order.Entry) (d Delivery) {
		for _, api := range s.reached(entry.Key.Roster) {
			if err := s.nodes.Rescue(ctx, api, []order.Entry{entry}); err != nil {
				d.Refusal = err
			} else {
				d.Taken++
			}
		}
		return d
	})
}
