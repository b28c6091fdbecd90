package ticket

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// authority is a network with four anchors, three of which make a certificate.
type authority struct {
	*chaintest.Builder
	*Rules
	anchors []*anchor
}

type anchor struct {
	signer   *quorum.Secret
	secrets  Secrets
	accounts map[IP]*Account
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newAuthority(seed byte) *authority {
	a := &authority{Builder: chaintest.New(chaintest.Config{})}
	a.Revise(func(t *chain.Terms) {
		t.Anchors, t.Threshold, t.Expires = nil, 3, a.Now.AddDate(2, 0, 0)
		for i := range byte(4) {
			signer := quorum.NewSecret([32]byte{i, seed})
			a.anchors = append(a.anchors, &anchor{signer: signer, accounts: map[IP]*Account{}})
			t.Anchors = append(t.Anchors, chain.Anchor{Signer: signer.Public(), Contact: a.NewNode(address.Prefix{}).Contact})
		}
		if err := Deal(t, DefaultLimits(), [32]byte{seed}); err != nil {
			panic(err)
		}
	})
	a.Rules = must(Of(a.Network.Latest()))
	for seat, each := range a.anchors {
		each.secrets = must(a.Open(seat, each.signer))
	}
	return a
}

// answer lets some time pass, in which every anchor can dial some addresses back.
func (a *authority) answer(span time.Duration, ips ...IP) {
	for end := a.Now.Add(span); ; a.Advance(a.Lapse()) {
		for _, each := range a.anchors {
			for _, ip := range ips {
				if each.accounts[ip] == nil {
					each.accounts[ip] = new(Account)
				}
				each.accounts[ip].Answered(a.Limits, a.Now)
			}
		}
		if !a.Now.Before(end) {
			return
		}
	}
}

// certify shows a claim to some honest anchors. If there is a hostile one, that signs whatever it is.
func (a *authority) certify(claim Claim, hostile int, honest ...int) (t Ticket, ok bool) {
	digest := claim.Digest(a.Network)
	tally := a.Network.NewTally(a.Network.Latest().Signers(), digest)
	for seat, each := range a.anchors {
		signs := seat == hostile
		if slices.Contains(honest, seat) {
			each.accounts[claim.IP].Spend(a.Network, a.Limits, a.Now, claim)
			paid, _ := each.accounts[claim.IP].Paid(claim.Node)
			signs = paid == claim
		}
		if signs {
			tally.Add(each.signer.Public(), a.Network.Sign(each.signer, digest))
		}
	}
	certificate, _ := tally.Certificate(1)
	return Ticket{Claim: claim, Certificate: certificate}, certificate.Signers.Len() >= 3
}

// draw asks some anchors for their proofs, and reports whether that gave all.
func (a *authority) draw(t *Ticket, anchors ...int) (whole bool) {
	for _, seat := range anchors {
		if drawn, err := a.anchors[seat].secrets.Draw(a.Network, a.Now, *t); err == nil {
			whole = t.Gather(a.Network, a.Rules, drawn.Proofs)
		}
	}
	return whole
}

var host = IP{198, 51, 100, 1}

const nobody = -1

func (a *authority) claim(node, slot int) Claim {
	return a.NewClaim(a.Network, a.Now, quorum.PublicKey{byte(node), byte(node >> 8)}, host, slot)
}

func (a *authority) ticket() Ticket {
	a.answer(a.DialBack, host)
	t, _ := a.certify(a.claim(1, 0), nobody, 0, 1, 2)
	a.draw(&t, 0, 1)
	return t
}

// The library was written for a draft, so this is example 19 of the RFC itself.
func TestTheVRFIsThatOfRFC9381(t *testing.T) {
	secret := ed25519.NewKeyFromSeed(must(hex.DecodeString("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")))
	proof := ecvrf.Prove(secret, nil)
	_, output := ecvrf.Verify(ed25519.PublicKey(secret[32:]), proof, nil)
	const (
		pi = "7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f14adf9a3cd8b8412d9038531e865c341" +
			"cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501"
		beta = "9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cccf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54"
	)
	if hex.EncodeToString(proof) != pi || hex.EncodeToString(output) != beta {
		t.Errorf("the proof is %x, and the output %x", proof, output)
	}
}

func TestOneAnchorCanNeitherWithholdAPlaceNorForeseeIt(t *testing.T) {
	for absent := range 4 {
		a := newAuthority(0)
		a.answer(a.DialBack, host)
		others := slices.DeleteFunc([]int{0, 1, 2, 3}, func(seat int) bool { return seat == absent })
		certified, ok := a.certify(a.claim(1, 0), nobody, others...)
		if !ok {
			t.Fatalf("there is no certificate without anchor %d", absent)
		}
		places := map[address.Prefix]bool{}
		for pair := range 16 {
			drawn, i, j := certified, pair/4, pair%4
			a.draw(&drawn, i, j)
			place, err := drawn.Place(a.Network, a.Now)
			if (err == nil) != (i != j) {
				t.Fatalf("with the proofs of anchors %d and %d, the error is %v", i, j, err)
			} else if err == nil {
				places[place] = true
			}
		}
		if len(places) != 1 {
			t.Errorf("one claim has %d places", len(places))
		}
	}
}

// For six days the host tries every slot and one more, with every date, on each pair of honest anchors in turn, and
// each way of leaving proofs out. A hostile anchor signs all that it asks. It also tries to look at places that it has not paid for.
func TestAHostWithAHostileAnchorSeesFourPlaces(t *testing.T) {
	a, places, node := newAuthority(0), map[address.Prefix]bool{}, 0
	for range 6 * 24 / 4 {
		a.answer(a.DialBack, host)
		node++
		peek, _ := a.certify(a.claim(node, 0), 0)
		if a.draw(&peek, 1, 2, 3) {
			t.Fatal("a place was shown before its slot was spent")
		}
		for _, back := range []time.Duration{a.Lifetime - time.Hour, a.DialBack, 0} {
			for slot := a.Slots; slot >= 0; slot-- {
				for try := range 6 {
					node++
					claim := a.NewClaim(a.Network, a.Now.Add(-back), quorum.PublicKey{byte(node), byte(node >> 8)}, host, slot)
					if try < 3 {
						claim.Expires = claim.Expires.Add(a.Lifetime)
					}
					drawn, ok := a.certify(claim, 0, 1+node%3, 1+(node+1)%3)
					if !ok || !a.draw(&drawn, 0, 1) {
						continue
					}
					if drawn.Expires.After(a.Now.Add(a.Lifetime)) || back > a.DialBack {
						t.Fatalf("a ticket from %v to %v was issued at %v", drawn.Issued, drawn.Expires, a.Now)
					}
					for kept := range len(drawn.Proofs) + 1 {
						less := drawn
						less.Proofs = less.Proofs[:kept]
						if place, err := less.Place(a.Network, a.Now); err == nil {
							places[place] = true
						}
					}
				}
			}
		}
	}
	if len(places) != a.Slots {
		t.Errorf("it saw %d places", len(places))
	}
}

func TestEachTicketTakesItsOwnHoursOfAnswering(t *testing.T) {
	a := newAuthority(0)
	gets := func(node, slot int) bool {
		_, ok := a.certify(a.claim(node, slot), nobody, 0, 1, 2, 3)
		return ok
	}
	// It answers only now and then, as an address would that is rented for a minute at a time.
	for range 100 {
		a.Advance(a.Lapse() + time.Second)
		a.answer(0, host)
	}
	if a.answer(a.DialBack-a.Lapse(), host); gets(1, 0) {
		t.Error("a ticket came early")
	}
	if a.answer(24*time.Hour, host); !gets(1, 0) || gets(2, 1) {
		t.Error("a day of answering must buy one ticket at once, and no more")
	}
	if a.answer(a.DialBack, host); gets(2, 0) || !gets(2, 1) {
		t.Error("the second ticket must have the second slot")
	}
	account := a.anchors[0].accounts[host]
	if a.answer(a.Lifetime-a.DialBack+a.Lapse(), host); gets(3, 1) || !gets(3, 0) || account.Idle(a.Limits, a.Now.Add(a.Lifetime)) {
		t.Error("a slot must be free a week later, and not before")
	}
	if !account.Idle(a.Limits, a.Now.Add(2*a.Lifetime)) {
		t.Error("the account is kept for ever")
	}
}

func TestNoByteOfATicketCanBeChanged(t *testing.T) {
	a := newAuthority(0)
	good := a.ticket()
	must(good.Place(a.Network, a.Now))
	for i := range wire.Encode(&good) {
		data := wire.Encode(&good)
		data[i] ^= 1
		var changed Ticket
		if wire.Decode(data, &changed) != nil {
			continue
		}
		if _, err := changed.Place(a.Network, a.Now); err == nil {
			t.Errorf("it is good with byte %d changed", i)
		}
	}
}

func TestATicketEndsWithItsWeekOrWithItsRevision(t *testing.T) {
	a := newAuthority(0)
	held := a.ticket()
	goodAt := func(at time.Time) bool {
		_, err := held.Place(a.Network, at)
		return err == nil
	}
	if end := a.Now.Add(a.Lifetime); !goodAt(end.Add(-time.Millisecond)) || goodAt(end) {
		t.Error("it does not last for just a week")
	}
	retires := a.Now.Add(time.Hour)
	a.Revise(a.NewAnchors, func(t *chain.Terms) { t.Retires = retires })
	if !goodAt(a.Now) || goodAt(retires) {
		t.Error("it does not last for just as long as its anchors count")
	}
	if _, err := Of(a.Network.Latest()); err == nil {
		t.Error("keys that were dealt to four anchors do for three others")
	}
}

func TestKeysAreDealtToAnyNumberOfAnchors(t *testing.T) {
	for _, count := range []int{1, 2, 3, 4, 5, 9, 16} {
		var terms chain.Terms
		var signers []*quorum.Secret
		for i := range count {
			signers = append(signers, quorum.NewSecret([32]byte{byte(i)}))
			terms.Anchors = append(terms.Anchors, chain.Anchor{Signer: signers[i].Public()})
		}
		if err := Deal(&terms, DefaultLimits(), [32]byte{1}); err != nil || wire.Decode(wire.Encode(&terms), new(chain.Terms)) != nil {
			t.Fatalf("%d anchors: the error is %v, or the rules do not fit", count, err)
		}
		rules := must(Of(&terms))
		for seat, signer := range signers {
			held := slices.DeleteFunc(must(rules.Open(seat, signer)), func(k ed25519.PrivateKey) bool { return k == nil })
			if len(held) != max(len(rules.Keys)-1, 1) {
				t.Errorf("anchor %d of %d holds %d keys of %d", seat, count, len(held), len(rules.Keys))
			}
			if _, err := rules.Open(seat, quorum.NewSecret([32]byte{99})); err == nil {
				t.Error("a stranger opened an anchor's share")
			}
		}
	}
}

func BenchmarkTicket(b *testing.B) {
	a := newAuthority(0)
	t := a.ticket()
	b.Run("draw", func(b *testing.B) {
		for b.Loop() {
			must(a.anchors[0].secrets.Draw(a.Network, a.Now, t))
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			must(t.Place(a.Network, a.Now))
		}
		b.ReportMetric(float64(len(wire.Encode(&t))), "bytes")
	})
}

// A revision has ended the first ticket, and has shortened the life of the next.
func TestANodeGetsTheTicketThatItPaidForLast(t *testing.T) {
	a := newAuthority(0)
	first := a.ticket()
	a.anchors[0].accounts[host].Keep(a.Network, a.Now, first)
	a.Lifetime /= 2
	a.answer(a.DialBack, host)
	if _, ok := a.certify(a.claim(1, 1), nobody, 0, 1, 2); !ok {
		t.Error("an anchor signs for the first, since that expires later")
	}
}
