package chain_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

func withRegister() *chaintest.Builder {
	return chaintest.New(chaintest.Config{Scheme: new(counter), Register: true})
}

// entered returns a renewal of a key whose certificate is the entry of so many anchors.
func entered(b *chaintest.Builder, key chain.Trusted, anchors int) chain.Link {
	link := chain.Link{Statement: chain.Statement{Parent: key.Ref.ID, Birth: b.Now}, Entered: true}
	digest := chain.EntryDigest(b.Network, link.Digest(b.Network))
	link.Certificate = b.Certify(b.Network.Latest().Signers(), anchors, digest)
	return link
}

func TestAnEntryTakesEnoughAnchorsOfTheKeysOwnRegister(t *testing.T) {
	b, unbound := withRegister(), newBuilder()
	key := b.Genesis()
	good, short, bare := entered(b, key, 3), entered(b, key, 2), entered(b, key, 3)
	bare.Certificate = b.Certify(b.Network.Latest().Signers(), 3, bare.Digest(b.Network))
	b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Threshold = 3 })
	if err := reread(t, &good).Certified(b.Network, key.Key); err != nil {
		t.Errorf("the entry of anchors that have since retired: %v", err)
	}
	for name, link := range map[string]chain.Link{
		"too few anchors": short, "signed as a link": bare, "later anchors": entered(b, key, 3),
	} {
		if err := link.Certified(b.Network, key.Key); verdict(err) != "invalid" {
			t.Errorf("%s: the entry is %s", name, verdict(err))
		}
	}
	link := entered(unbound, unbound.Genesis(), 3)
	if err := link.Certified(unbound.Network, unbound.Genesis().Key); verdict(err) != "invalid" {
		t.Errorf("without a register: the entry is %s", verdict(err))
	}
}

func TestAnEntryStandsInForTheMembersOnlyOnceTheirKeyHasExpired(t *testing.T) {
	b := withRegister()
	key, link := b.Genesis(), entered(b, b.Genesis(), 3)
	v := b.Verifier(home, chain.Neighbourhood)
	v.Add(b.Now, &chain.Proof{Links: []chain.Link{link}})
	if _, linked := v.Successor(key.Ref.ID); linked {
		t.Fatal("the anchors alone have succeeded a live key")
	}
	b.Advance(b.Network.Params.Lifetime)
	link = entered(b, key, 3)
	children, _ := link.Apply(b.Network, key.Key)
	proof := chain.Proof{Links: []chain.Link{link}, Checkpoint: b.Checkpoint(children[0].Ref(b.Network))}
	add(t, v, b.Now, proof, "accepted")
}

func TestAKeyIsBoundUntilItsAnchorsRetire(t *testing.T) {
	b := withRegister()
	key := b.Genesis().Key
	b.Revise()
	if _, id := b.Network.Registrar(b.Now, key); id != b.Network.LatestID() {
		t.Error("a revision that keeps the anchors does not keep the register")
	}
	kept, retires := b.Network.LatestID(), b.Now.Add(time.Hour)
	b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Threshold, t.Retires = 3, retires })
	n := b.Network
	if _, id := n.Registrar(b.Now, key); id != kept || !n.Bound(b.Now, key) {
		t.Error("the register has moved while its anchors count")
	}
	if n.Bound(retires, key) {
		t.Error("the key is bound to anchors that have retired")
	}
	if !n.Bound(retires, &chain.Key{Register: n.Latest().Number + 1}) || n.Bound(b.Now, new(chain.Key)) {
		t.Error("a key of an unknown register must be bound, and one of none must not")
	}
}

func TestARefoundingTakesTheAnchorsAndAnExpiredKey(t *testing.T) {
	b := newBuilder()
	key := b.Genesis()
	check := func(name string, link chain.Link, want string) {
		t.Helper()
		if err := reread(t, &link).Certified(b.Network, key.Key); verdict(err) != want {
			t.Errorf("%s: the refounding is %s, want %s", name, verdict(err), want)
		}
	}
	b.Advance(b.Network.Params.Lifetime)
	good := b.Refounding(key, 2)
	check("genuine", good, "accepted")

	changed := good
	changed.Birth = key.Birth
	check("of a live key", changed, "invalid")
	changed = good
	changed.Under = quorum.Hash{1}
	check("under no revision", changed, "invalid")
	changed = good
	changed.Certificate = b.Certify(key.Roster, len(key.Roster), good.Digest(b.Network))
	check("by the members", changed, "invalid")
	changed = good
	changed.Children = []chain.Diff{{Kept: good.Children[0].Kept, Added: quorum.Roster{b.NewNode(everywhere).Key}}}
	if _, err := changed.Apply(b.Network, key.Key); verdict(err) != "invalid" {
		t.Errorf("with a stranger: the refounding is %s", verdict(err))
	}
}

func TestARefoundedSectionSaysSoAndContinuesItsOldState(t *testing.T) {
	b := newBuilder()
	b.Rooted = true
	key := b.Change(b.Genesis())
	v, since := b.Verifier(home, chain.Neighbourhood), len(b.Links)
	b.Advance(b.Network.Params.Lifetime)
	interim := b.Refound(key, 3)
	if !interim.Interim() || interim.Live(b.Network, b.Now) {
		t.Fatal("an interim key is live")
	}
	next := b.Change(interim)
	add(t, v, b.Now, chain.Proof{Links: b.Links[since:], Checkpoint: b.Checkpoint(next.Ref)}, "accepted")
	if got := v.Refoundings(); len(got) != 1 || !got[0].At.Equal(b.Now) {
		t.Errorf("the refoundings are %v", got)
	}
	if !next.HandInEnds(b.Network).After(b.Now) || key.HandInEnds(b.Network).After(b.Now) {
		t.Error("only the refounded section must wait for its lost members")
	}
	same(t, []chain.Trusted{v.Continued(interim), v.Continued(next)}, key, next)
}
