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

// Until returns by when the draft must be whole. One that only ends a wait is of no use once its key has expired.
func (d *Draft) Until(n *chain.Network) time.Time {
	if expiry := d.Terms.Key.Expiry(n); !d.Terms.Refounds() && d.Terms.Issued.Before(expiry) {
		return expiry
	}
	return d.Terms.Until(n)
}

// current reports whether a draft counts, and can still bring the section back.
func (f *Finding) current(n *chain.Network, now time.Time, d *Draft) bool {
	if !d.Terms.InForce(n, now) || !now.Before(d.Until(n)) {
		return false
	}
	if !d.Terms.Refounds() && d.Terms.Issued.Before(f.Expiry(n)) {
		return f.endsWaits(n, d)
	}
	if !d.Terms.RefoundsEarly(n) || now.Before(d.Terms.Settled(n)) {
		return true
	}
	// The survivors may refuse an early order. So it is kept only to spare its signers, and until it has been tried.
	_, missing := d.Entry(n)
	return len(d.Signatures) > 0 && missing > 0 && !f.decided
}

// endsWaits reports whether a draft for a live key is still of use. Members that have started since will go on waiting.
// While it gathers signatures, it is given up only if the rest are no quorum, or one liar could void every draft.
func (f *Finding) endsWaits(n *chain.Network, d *Draft) bool {
	later := 0
	for _, started := range f.waiters {
		if started.After(d.Terms.Issued) {
			later++
		}
	}
	_, missing := d.Entry(n)
	return later == 0 || missing > 0 && f.Present()-later >= f.Roster.Quorum()
}

// Draft returns what to sign for a section that is Rescuable. That is an earlier operator's draft, which may be nil,
// if the finding bears it out: the key and the cure are the same, and all whom the draft calls absent still are.
func (f *Finding) Draft(n *chain.Network, now time.Time, earlier *Draft) *Draft {
	if earlier != nil && f.current(n, now, earlier) && earlier.Terms.Absent&^f.Absent == 0 {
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

// Instruct hands the entries of Untrusted sections to the anchors that have signed them, or to all if enough have.
// It then asks again which keys the anchors hold.
func (s *Survey) Instruct(ctx context.Context, entries []order.Entry) error {
	terms := s.net.Latest()
	refusals := each(s.nodes, s.listed, func(anchor chain.Anchor) error {
		seat := terms.Signers().Seat(anchor.Signer)
		theirs := slices.DeleteFunc(slices.Clone(entries), func(entry order.Entry) bool {
			signers := entry.Signed.Certificate.Signers
			return !signers.Has(seat) && signers.Len() < terms.Threshold
		})
		if err := s.hand(ctx, s.apiOf(anchor), theirs); anchor.Key == s.ownNode {
			return err
		}
		return nil // Any other may be down.
	})
	s.askAnchors(ctx)
	return errors.Join(refusals...)
}

func (s *Survey) hand(ctx context.Context, api string, entries []order.Entry) error {
	for page := range slices.Chunk(entries, order.MaxEntries) {
		if err := s.nodes.Rescue(ctx, api, page); err != nil {
			return err
		}
	}
	return nil
}

// Deliver hands all entries to the anchors, and each entry to the members of its section.
func (s *Survey) Deliver(ctx context.Context, entries []order.Entry) []Delivery {
	anchors := []string{s.anchor}
	for _, anchor := range s.listed {
		anchors = append(anchors, anchor.API)
	}
	// Members show their entries to an anchor that misses them.
	each(s.nodes, anchors, func(api string) error { return s.hand(ctx, api, entries) })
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
