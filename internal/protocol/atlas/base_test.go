package atlas_test

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

var home address.Address

// open returns the atlas, at some time, of a node in the first section that has accepted all of b's links.
func open(t *testing.T, b *chaintest.Builder, self quorum.PublicKey, now time.Time) *atlas.Atlas {
	t.Helper()
	e := &env.Env{Net: b.Network, Store: kv.NewMemory(), Now: now, Self: chain.Contact{Key: self}, Log: slog.New(slog.DiscardHandler)}
	if anchor := b.Network.Latest().Anchors[0]; anchor.Key == self {
		e.Anchor = b.Secret(anchor.Signer)
	}
	a, err := atlas.Open(e)
	if err == nil {
		err = a.Adopt(b.Links)
	}
	if err != nil {
		t.Fatal(err)
	}
	a.Move(home, chain.Neighbourhood)
	return a
}

func fourSections() *chaintest.Builder {
	b := chaintest.New(chaintest.Config{})
	b.SplitTo(2)
	return b
}

func TestOnlyANewcomerTakesTheAnchorsWordAlone(t *testing.T) {
	b := fourSections()
	later := b.Branch()
	later.Advance(7 * time.Hour)
	key := later.Change(later.Change(later.At("00")))
	for name, self := range map[string]quorum.PublicKey{"newcomer": {1}, "member": b.At("00").Roster[0], "anchor": b.Network.Latest().Anchors[0].Key} {
		a := open(t, b, self, later.Now)
		a.Learn(later.Start(key))
		if started := a.Own().Ref == key.Ref; started != (name == "newcomer") {
			t.Errorf("whether the %s has started at a checkpoint: %v", name, started)
		}
	}
}

func TestANodeWithoutAPlaceTakesNothingFromTheTableOfTheSectionThatItVisits(t *testing.T) {
	b := fourSections()
	a, visited := open(t, b, quorum.PublicKey{1}, b.Now), b.At("00")
	a.Move(home, chain.Home)
	fake := b.Change(b.At("11"))
	if a.Learn(&chain.Proof{Bases: []chain.Base{b.Certified(visited, visited.Roster.Quorum(), fake)}}) {
		t.Error("it trusts a key on that section's word")
	}
}

func TestNoNodeTakesADistantLinkOnSight(t *testing.T) {
	b := fourSections()
	later := b.Branch()
	later.Advance(5 * time.Hour)
	key := later.Renew(later.At("11"))
	for _, self := range []quorum.PublicKey{b.Network.Latest().Anchors[0].Key, {1}} {
		a := open(t, b, self, later.Now)
		if a.Learn(&chain.Proof{Links: []chain.Link{later.Last()}}) || a.Counts(key.Ref) {
			t.Error("a link was taken on its certificate alone")
		}
	}
}

func TestAnAnchorTakesAnUnopposedLinkJustWhileItsParentIsLive(t *testing.T) {
	for left, want := range map[time.Duration]bool{time.Hour: true, time.Millisecond: true, 0: false} {
		b := fourSections()
		later := b.Branch()
		later.Now = b.At("11").Expiry(b.Network).Add(-left)
		key := later.Renew(later.At("11"))
		a := open(t, b, b.Network.Latest().Anchors[0].Key, later.Now)
		a.Learn(&chain.Proof{Links: []chain.Link{later.Last()}})
		a.TakeUnopposed(key.Ref)
		if _, linked := a.Successor(later.Last().Parent); a.Counts(key.Ref) != want || linked != want {
			t.Errorf("with %v left, the key counts: %v, and its link is kept: %v", left, a.Counts(key.Ref), linked)
		}
	}
}

// The other side's whole chain would come with a start at one side.
func TestACheckpointFromBeforeAMergeIsNoStart(t *testing.T) {
	b := fourSections()
	side := b.Renew(b.At("00"))
	merged := b.Merge(side, b.At("01"))
	next := b.Renew(merged)
	a := open(t, b, quorum.PublicKey{1}, b.Now)
	if _, ok := a.StartFrom(b.Now, b.Checkpoint(side.Ref), next.Ref); ok {
		t.Error("it starts at one side")
	}
	if proof, ok := a.StartFrom(b.Now, b.Checkpoint(merged.Ref), next.Ref); !ok || len(proof.Links) != 1 {
		t.Errorf("a start at the merged key has %d links", len(proof.Links))
	}
}

func TestAStartIsPassedOnOnlyAsFarAsItWasChecked(t *testing.T) {
	b := fourSections()
	b.Advance(7 * time.Hour)
	base := b.Renew(b.At("11"))
	key, at := b.Renew(base), base.Prefix.First()
	a := open(t, b, quorum.PublicKey{1}, b.Now)
	padded := b.Start(base, b.Last())
	padded.Trail = []chain.Vouch{{By: *b.At("10").Key, For: key.Ref}}
	if _, proof, ok := a.CheckStart(at, key.Ref, padded); !ok || len(proof.Trail) > 0 || len(proof.Links) != 1 {
		t.Errorf("a good start with an unsigned vouch becomes %d links and %d vouches", len(proof.Links), len(proof.Trail))
	}
	unsigned := b.Start(base, b.Last())
	unsigned.Checkpoint.Certificate = b.Checkpoint(key.Ref).Certificate
	for _, proof := range []*chain.Proof{unsigned, b.Start(base), b.Start(b.Renew(b.At("10")))} {
		if _, _, ok := a.CheckStart(at, key.Ref, proof); ok {
			t.Error("a start that does not prove the key is passed on")
		}
	}
}

func TestAClientIsNotSentTheChainOfASiblingThatItsSectionMergesWith(t *testing.T) {
	b := fourSections()
	client := b.Verifier(home, chain.Home)
	for range 200 {
		b.Renew(b.At("01"))
	}
	merged := b.Merge(b.At("00"), b.At("01"))
	a, sent := open(t, b, quorum.PublicKey{1}, b.Now), 0
	for range 2 {
		proof, _ := a.MergeProof(home, client.Known(client.Head(home).Prefix))
		client.Add(b.Now, &proof)
		sent += len(proof.Links)
	}
	if client.Head(home).Ref != merged.Ref || sent > atlas.MaxPushed {
		t.Errorf("after %d links the client is at %v", sent, client.Head(home).Ref)
	}
	// A client that has said nothing of the sibling may hold those links.
	own := chain.Known{Scope: chaintest.Prefix("00"), Heads: []chain.Ref{fourSections().At("00").Ref}}
	if proof, _ := a.MergeProof(home, own); proof.Widen == nil || len(proof.Links) > 0 {
		t.Error("it is not asked what it holds")
	}
}

// A client that started at a checkpoint still has the network's first key as a head. That
// covers every address, but says nothing of what the client holds outside the scope that it describes.
func TestAClientThatStartedIsNotSentAPledgeThatItHolds(t *testing.T) {
	b := fourSections()
	b.Split(b.At("00"))
	client, err := chain.NewVerifier(b.Network, kv.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	client.Follow(home, chain.Home)
	client.Inherit([]*chain.Key{b.At("000").Key})
	b.Merge(b.At("000"), b.At("001"))
	b.Merge(b.At("00"), b.At("01"))
	far, from := b.Merge(b.At("10"), b.At("11")), len(b.Links)
	merged := b.Merge(b.At("0"), far)
	client.Inherit([]*chain.Key{far.Key})
	pledge := from + slices.IndexFunc(b.Links[from:], func(link chain.Link) bool { return link.Parent == far.Ref.ID })
	if err := client.Adopt(b.Links[pledge : pledge+1]); err != nil {
		t.Fatal(err)
	}
	a, section := open(t, b, quorum.PublicKey{1}, b.Now), client.Head(home).Prefix
	for range 4 { // once to widen the scope, and once for each merge
		proof, _ := a.MergeProof(home, client.Known(section))
		if slices.ContainsFunc(proof.Links, func(link chain.Link) bool { return link.Parent == far.Ref.ID }) {
			t.Fatal("it is sent the far side's pledge again")
		}
		if client.Add(b.Now, &proof); proof.Widen != nil {
			section = *proof.Widen
		}
	}
	if client.Head(home).Ref != merged.Ref {
		t.Errorf("the client is at %v", client.Head(home).Ref)
	}
}

func TestANewMemberPassesOnNoLinkFromBeforeItHadItsSeat(t *testing.T) {
	b := fourSections()
	later := b.Branch()
	later.Advance(time.Minute)
	key := later.Renew(later.At("11"))
	distant := later.Last()
	later.Advance(time.Minute)
	roster := later.Change(later.At("00")).Roster
	for self, want := range map[quorum.PublicKey]int{roster[0]: 1, roster[len(roster)-1]: 0} {
		a := open(t, b, self, later.Now)
		a.Learn(&chain.Proof{Links: []chain.Link{later.Last()}})
		arrived := a.Arrived([]chain.Link{distant})
		a.Learn(&chain.Proof{Trail: later.Trail(home, key.Ref)})
		if got := len(cmp.Or(a.News(key.Ref, arrived), new(chain.Proof)).Links); got != want {
			t.Errorf("seat %d passes on %d links, want %d", roster.Seat(self), got, want)
		}
	}
}

func TestALinkThatTwoMessagesBringIsPassedOnOnce(t *testing.T) {
	b := fourSections()
	later := b.Branch()
	later.Advance(time.Minute)
	key := later.Renew(later.Renew(later.At("11")))
	links := later.Links[len(later.Links)-2:]
	a := open(t, b, b.At("00").Roster[0], later.Now)
	first, second := a.Arrived(links[1:]), a.Arrived(links)
	a.Learn(&chain.Proof{Trail: later.Trail(home, key.Ref)})
	if a.News(key.Ref, second) == nil || a.News(key.Ref, first) != nil {
		t.Error("the links are not passed on exactly once")
	}
}
