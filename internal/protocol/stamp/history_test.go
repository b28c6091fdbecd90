package stamp

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// history is a network's life, with the receipt files made in it.
type history struct {
	*world
	random *rand.Rand
	key    chain.Trusted
	files  []*client.Dossier
	// other is the network file of someone who has taken each rival revision.
	other *chain.Network
}

func (h *history) check(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *history) makeReceipt() {
	h.run(time.Second)
	h.key = h.Renew(h.key)
	position := mail.Position{Number: 1, Hash: numbered(len(h.files))}
	a := mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Position: position}, Key: h.key.Ref}
	a.Certificate = h.Certify(h.key.Roster, h.key.Roster.Quorum(), a.Digest(h.Network))
	d := &client.Dossier{
		Network: h.Network.ID, Receipt: &mail.Receipt{Message: position, Attestation: a}, Key: h.key.Key, Made: h.Now,
		Pages: []chain.Proof{{Checkpoint: h.Checkpoint(h.key.Ref)}},
	}
	s := &stamped{digest: h.digest(d)}
	h.calls++
	s.call = h.calls
	h.member.Stamp(s.call, call.Stamp{Digest: s.digest})
	d.Stamp, d.Revisions = &chain.Timestamp{Stamp: h.collect(s).Stamp}, h.Network.Revisions()
	h.files = append(h.files, d)
}

func (h *history) digest(d *client.Dossier) quorum.Hash {
	bare := *d
	bare.Revisions = nil
	var file struct{ Dossier []byte }
	h.check(json.Unmarshal(bare.File(), &file))
	return h.Network.Digest("dossier", wire.Func(func(c *wire.Coder) { c.Fixed(file.Dossier) }))
}

// revise drafts a revision, makes a receipt while that is signed, and publishes it.
func (h *history) revise(withRival bool, changes ...func(*chain.Terms)) {
	before := h.Network
	r := h.Revise(append(changes, sealing(h.anchors()...))...)
	after := h.Network
	h.Network = before
	h.makeReceipt()
	if withRival {
		r = h.Revise(sealing(h.anchors()...))
		if h.random.IntN(2) == 0 { // or else the anchors never hear of it
			h.rivals = append(h.rivals, *r)
		}
	}
	h.Network = after
	h.publish()
	var err error
	h.other, err = h.other.Revise(r)
	h.check(err)
}

func (h *history) fetchSeal(d *client.Dossier, n *chain.Network) {
	h.calls++
	h.member.Seal(h.calls, call.Seal{Digest: h.digest(d), Stamp: d.Stamp.Stamp})
	d.Stamp, d.Revisions = new(h.await(h.calls).(call.Sealing).Timestamp), n.Revisions()
}

// audit demands that no file is invalid, and that each is proof as it is, or once its seal is fetched.
func (h *history) audit(n *chain.Network) {
	h.Helper()
	for i, file := range h.files {
		d := *file
		finding, err := d.Verify(n)
		if err == nil && !finding.Expiry.After(h.Now) {
			h.fetchSeal(&d, n)
			finding, err = d.Verify(n)
		}
		if err != nil || finding.Recorded.IsZero() || !finding.Expiry.After(h.Now) {
			h.Fatalf("receipt %d is dated %v, and is proof until %v: %v", i, finding.Recorded, finding.Expiry, err)
		}
	}
}

func TestAReceiptStaysProofThroughAnyHistory(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0))}
			h.key, h.other = h.Genesis(), h.Network
			steps := []func(){
				func() { h.revise(false) }, // a renewal that has retired its predecessor before it is published
				func() {
					old := h.anchors()
					h.revise(false, h.fourAnchors, overlap)
					stop(old...)
					h.Advance(8 * 24 * time.Hour)
				},
				func() {
					h.revise(true)
					h.makeReceipt()
					h.fetchSeal(h.files[h.random.IntN(len(h.files))], h.Network)
					h.revise(false) // the cure
				},
				func() {
					h.restart(h.anchors()[h.random.IntN(4)], kv.NewMemory())
					h.run(2 * time.Minute)
				},
				func() { h.fetchSeal(h.files[h.random.IntN(len(h.files))], h.Network) },
			}
			for range 10 {
				h.makeReceipt()
				steps[h.random.IntN(len(steps))]()
				h.settle()
				h.audit(h.Network)
				h.audit(h.other)
			}
		})
	}
}

// Each revision may change the number of anchors, and a store is lost while it is signed, or in its overlap.
func TestAReceiptStaysProofWheneverAStoreIsLost(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0))}
			h.key = h.Genesis()
			h.newSection()
			for range 6 {
				h.reviseLosingStores()
				h.wantCopied()
				h.audit(h.Network)
			}
		})
	}
}

func (h *history) mayLoseStore(nodes []*node) {
	if h.random.IntN(2) == 0 {
		h.restart(nodes[h.random.IntN(len(nodes))], kv.NewMemory())
	}
}

func (h *history) reviseLosingStores() {
	old := h.anchors()
	if len(old) > 1 {
		h.unequalLogs()
	}
	h.makeReceipt()
	draft := []func(*chain.Terms){sealing(old...), overlap}
	kind := h.random.IntN(3)
	if kind > 0 {
		draft = append(draft, []func(*chain.Terms){h.oneAnchor, h.fourAnchors}[kind-1])
	}
	h.mayLoseStore(old)
	h.mayLoseStore(h.section)
	h.makeReceipt()
	h.Revise(draft...)
	h.mayLoseStore(old)
	h.publish()
	h.makeReceipt()
	h.mayLoseStore(old)
	h.run(time.Minute)
	h.wantCopied()
	if kind > 0 {
		stop(old...)
	}
	h.mayLoseStore(h.anchors())
	h.Advance(8 * 24 * time.Hour)
	h.run(2 * time.Minute)
}

// Each side's anchors make receipts. The cure renews the side that is to go, and its successor replaces those anchors.
func TestAReceiptOutlastsARivalThatNamedOtherAnchors(t *testing.T) {
	h := &history{world: newWorld(t)}
	h.key = h.Genesis()
	h.makeReceipt()
	common := h.Network
	var sides []*chain.Network
	for range 2 {
		h.Network = common
		h.Revise(h.fourAnchors, overlap, sealing(h.byKey[common.Latest().Anchors[0].Key]))
		h.publish()
		h.makeReceipt()
		sides = append(sides, h.Network)
	}
	h.other = sides[0]
	kept, dropped := sides[0].Latest(), h.anchors()
	if _, err := h.files[2].Verify(h.other); err == nil {
		t.Fatal("a rival counts before any cure, so retired offline keys could forge receipts")
	}
	h.revise(false)
	h.revise(false, overlap, func(t *chain.Terms) { t.Anchors = kept.Anchors })
	for range 2 {
		h.audit(h.Network)
		h.audit(h.other)
		stop(dropped...)
		h.Advance(8 * 24 * time.Hour)
		h.settle()
	}
	h.revise(false, h.fourAnchors, overlap)
	h.Advance(8 * 24 * time.Hour)
	h.settle()
	h.audit(h.Network)
	h.audit(h.other)
}
