package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

func TestOnlyAFollowedKeyThatCountsStartsATrail(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	own, distant := b.At("000"), b.At("110")
	next := b.Renew(distant)
	add(t, v, b.Now, chain.Proof{Links: last(b, 1), Trail: b.Trail(home, next.Ref)}, "accepted")
	key := b.Renew(b.At("111"))
	expect(t, v, b.Now, distant, "accepted")
	add(t, v, b.Now, chain.Proof{Links: last(b, 1), Trail: []chain.Vouch{b.Vouch(distant, key.Ref)}}, "needs a trail")

	b.Now = own.Expiry(b.Network)
	key = b.Renew(b.At("100"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1), Trail: []chain.Vouch{b.Vouch(own, key.Ref)}}, "needs a checkpoint")
}

func TestTrailsShareTheChecksOfTheirCommonPart(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	near, far := b.At("110"), b.At("111")
	check := func(key chain.Trusted, trail []chain.Vouch, want string) int {
		return cost(b, func() {
			if err := v.CheckTrail(b.Now, key.Ref, trail); verdict(err) != want {
				t.Errorf("the trail to %v: got %v, want %s", key.Ref, err, want)
			}
		})
	}
	common := b.Trail(home, near.Ref)
	check(near, common, "accepted")
	longer := append([]chain.Vouch{b.Vouch(near, far.Ref)}, common...)
	if got := check(far, longer, "accepted"); got != 1 {
		t.Errorf("one more vouch costs %d certificates", got)
	}
	// Relays pass on what they have checked, so a spoilt copy of a good vouch must not pass.
	longer[0].Certificate.Signatures[0][0] ^= 1
	check(far, longer, "invalid")
}

func TestAVouchThatLeadsNoCloser(t *testing.T) {
	b := newBuilder()
	zero, key := b.Split(b.Genesis())
	own, next := b.Split(zero)
	trail := []chain.Vouch{b.Vouch(next, key.Ref), b.Vouch(own, next.Ref)}
	if err := b.Verifier(home, chain.Home).CheckTrail(b.Now, key.Ref, trail); verdict(err) != "invalid" {
		t.Errorf("got %v", err)
	}
}

func TestOneMemberInEverySeatSignsNothing(t *testing.T) {
	b := newBuilder()
	zero, one := b.Split(b.Genesis())
	alone := *zero.Key
	alone.Roster = slices.Repeat(quorum.Roster{zero.Roster[0]}, 4)
	key := chain.Trusted{Key: &alone, Ref: alone.Ref(b.Network)}
	if vouch := b.Vouch(key, one.Ref); verdict(vouch.Check(b.Network)) != "invalid" {
		t.Error("its vouch is taken")
	}
	b.Renew(key)
	b.Ask(key)
	if _, err := (&chain.Fork{Key: alone, Links: [2]chain.Link(last(b, 2))}).Check(b.Network); verdict(err) != "invalid" {
		t.Error("its fork is taken")
	}
}

func TestAKeyWithARivalStillVouchesAndIsFollowedButItsRivalIsNot(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Neighbourhood)
	attacker := b.Branch()
	rival, held := attacker.Change(b.At("100")), b.Renew(b.At("100"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted")
	add(t, v, b.Now, chain.Proof{Links: last(attacker, 1), Checkpoint: b.Checkpoint(rival.Ref)}, "confirmed fork")
	key := b.Renew(b.At("111"))
	between := b.Renew(b.At("110"))
	byRival := []chain.Vouch{b.Vouch(between, key.Ref), b.Vouch(rival, between.Ref)}
	add(t, v, b.Now, chain.Proof{Links: last(b, 2)[:1], Trail: byRival}, "needs a trail")
	same(t, add(t, v, b.Now, chain.Proof{Trail: b.Trail(home, key.Ref)}, "accepted"), key)
	attacker.Renew(rival)
	same(t, add(t, v, b.Now, chain.Proof{Links: last(attacker, 1)}, "needs a trail"))
	next := b.Renew(held)
	same(t, add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted"), next)
}

func TestWhatIsBornInTheFutureWaits(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	now := b.Now
	b.Advance(time.Hour)
	own, inherited := b.Renew(b.At("000")), b.Renew(b.At("111"))
	v.Inherit([]*chain.Key{inherited.Key})
	expect(t, v, now, inherited, "needs a trail")
	add(t, v, now, chain.Proof{Links: last(b, 2)[:1]}, "needs a trail")
	same(t, add(t, v, b.Now, chain.Proof{}, "accepted"), own)
	expect(t, v, b.Now, inherited, "accepted")
}

func TestConfirmationsWithoutLinksAreBounded(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	key := b.Renew(b.At("111"))
	add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(key.Ref)}, "needs links")
	for generation := range uint64(256) {
		add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(chain.Ref{Prefix: key.Prefix, Generation: generation})}, "needs links")
	}
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a trail")
	add(t, v, b.Now, chain.Proof{Checkpoint: b.Checkpoint(key.Ref)}, "accepted")
}

func TestWhereATrailMayStart(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Neighbourhood)
	key := b.Renew(b.At("111"))
	trail := b.Trail(home, key.Ref) // by 110, 100 and 000
	check := func(note string, trail []chain.Vouch, want string) {
		t.Helper()
		if got := verdict(v.CheckTrail(b.Now, key.Ref, trail)); got != want {
			t.Errorf("%s: %s, want %s", note, got, want)
		}
	}
	check("at a neighbour", trail[:2], "accepted")
	check("at a trusted key that is not followed", trail[:1], "needs a trail")
	check("nowhere", nil, "needs a trail")
	check("for another key", trail[1:], "invalid")
	expect(t, v, b.Now, key, "needs links")

	b.Renew(b.At("100"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "accepted")
	check("at a neighbour in its grace", trail[:2], "accepted")
	b.Advance(b.Network.Params.Grace)
	check("at a neighbour that has retired", trail[:2], "needs a trail")
	check("through it", trail, "needs a trail")

	trail = b.Trail(home, key.Ref)
	check("at its successor", trail, "accepted")
	v.Inherit([]*chain.Key{b.Renew(b.At("110")).Key})
	b.Advance(b.Network.Params.Grace)
	check("through a distant key that is known to have retired", trail, "needs a trail")

	skipped := b.Renew(b.At("110"))
	trail = b.Trail(home, key.Ref)
	v.Inherit([]*chain.Key{b.Renew(skipped).Key})
	b.Advance(b.Network.Params.Grace)
	check("through a key that was never seen, and is older than the head", trail, "needs a trail")
}

func TestAProofMayBringOrRetireTheStartOfItsTrail(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	key := b.Renew(b.At("111"))
	stale := b.Trail(home, key.Ref)
	b.Renew(b.At("000"))
	b.Advance(time.Hour)
	add(t, v, b.Now, chain.Proof{Links: last(b, 2), Trail: stale}, "needs a trail")

	own := b.Renew(b.At("000"))
	same(t, add(t, v, b.Now, chain.Proof{Links: last(b, 1), Trail: b.Trail(home, key.Ref)}, "accepted"), own, key)
}
