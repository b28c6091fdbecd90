package order_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
)

func TestAnEntryCountsOnlyAsSignedAndInItsTime(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	n, params := b.Network, b.Network.Params
	unchanged := func(*order.Entry) {}
	oneAnchor := func(e *order.Entry) {
		e.Signed.Certificate = b.Certify(n.Latest().Signers(), 1, chain.CheckpointDigest(n, e.Ref(n)))
	}
	for name, c := range map[string]struct {
		change func(*order.Entry)
		age    time.Duration
		want   error
	}{
		"early by the skew":    {unchanged, -params.Skew, nil},
		"earlier":              {unchanged, -params.Skew - 1, order.ErrLapsed},
		"at its last moment":   {unchanged, 4*params.Lifetime - 1, nil},
		"after four lifetimes": {unchanged, 4 * params.Lifetime, order.ErrLapsed},
		"others absent":        {func(e *order.Entry) { e.Absent = e.Absent.With(1) }, 0, chain.ErrInvalid},
		"redated":              {func(e *order.Entry) { e.Issued = e.Issued.Add(time.Second) }, 0, chain.ErrInvalid},
		"too few anchors":      {oneAnchor, 0, chain.ErrInvalid},
	} {
		terms := order.Terms{Key: *b.Genesis().Key, Issued: b.Now.Add(time.Hour)}
		entry := order.Entry{Terms: terms, Signed: *b.Checkpoint(terms.Ref(n))}
		c.change(&entry)
		if err := entry.Check(n, terms.Issued.Add(c.age)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestOneSignatureInstructsOnlyItsOwnAnchorAndOnlyInALiveKey(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	n, signers := b.Network, b.Network.Latest().Signers()
	sign := func(terms order.Terms) *order.Entry {
		certificate := b.Certify(signers, 1, chain.CheckpointDigest(n, terms.Ref(n)))
		return &order.Entry{Terms: terms, Signed: chain.Checkpoint{For: terms.Ref(n), Certificate: certificate}}
	}
	key := *b.Genesis().Key
	genuine, altered := sign(order.Terms{Key: key}), sign(order.Terms{Key: key})
	altered.Key.Generation++
	own := signers.Members(genuine.Signed.Certificate.Signers)[0]
	for _, signer := range signers {
		if genuine.Instructs(n, b.Now, signer) != (signer == own) {
			t.Errorf("the entry of %v instructs %v: %v", own, signer, signer != own)
		}
	}
	if genuine.Instructs(n, key.Expiry(n), own) {
		t.Error("one signature has an expired key trusted")
	}
	for name, entry := range map[string]*order.Entry{
		"another key":    altered,
		"absent members": sign(order.Terms{Key: key, Absent: 1}),
		"a successor":    sign(order.Terms{Key: key, Next: &chain.Statement{Kind: chain.Refound, Children: []chain.Diff{{}}}}),
	} {
		if entry.Instructs(n, b.Now, own) {
			t.Errorf("one signature is enough for an entry with %s", name)
		}
	}
}

func TestTermsCoverTheirKeyAndOnlyTheSuccessorThatTheyName(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	key := b.Genesis()
	b.Advance(time.Hour)
	rival, next := b.Branch().Change(key), b.Renew(key)
	terms := order.Terms{Key: *key.Key, Next: new(b.Last().Statement)}
	if !terms.Covers(b.Network, key) || !terms.Covers(b.Network, next) {
		t.Error("the terms do not cover their own keys")
	}
	if terms.Covers(b.Network, rival) {
		t.Error("the terms cover a rival successor")
	}
}

func TestARefoundingIsEarlyUntilTheKeyHasExpiredByEveryClock(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	key, skew := b.Genesis(), b.Network.Params.Skew
	for after, early := range map[time.Duration]bool{2*skew - 1: true, 2 * skew: false} {
		terms := order.Terms{Key: *key.Key, Issued: key.Expiry(b.Network).Add(after)}
		terms.Next = &chain.Statement{Kind: chain.Refound}
		if terms.RefoundsEarly(b.Network) != early {
			t.Errorf("%v after the expiry, early is %v", after, !early)
		}
	}
}
