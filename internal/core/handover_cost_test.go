package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAnOrdinarySplitOffersNoMailThoughFurtherKeysFollow(t *testing.T) {
	t.Parallel()
	w, offers := newNetwork(t, 1), 0
	s := w.writer(0)
	w.must("the mail", w.try(s.write(2, 1)))
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Bequest](m) {
			offers++
		}
		return true
	}
	join := func(side int) {
		w.startUnder(w.add(address.Address{}), address.Address{byte(2+side) << 6}.Prefix(2))
		w.run(15 * time.Second)
	}
	for i := 0; w.status(w.nodes[seats]).Key.Prefix.Len() < 2; i++ {
		join(i % 2)
	}
	join(0)
	join(1)
	if w.run(2 * time.Minute); offers > 0 {
		t.Errorf("%d offers of mail that the closing state had", offers)
	}
	for _, n := range w.nodes[seats:] {
		if home := w.status(n).Key.Prefix.Contains(s.stream.Recipient); home != (w.box(n, mail.Inbox, &s).Held() > 0) {
			t.Errorf("%s is of the recipient's half: %v, and holds the mail: %v", n.Endpoint, home, !home)
		}
	}
}

func TestALateHandoverIsAskedForEverMoreRarely(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	notices := 0
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Leave](m) && to == w.nodes[0].Key {
			notices++
		}
		return !is[*peer.Ready](m)
	}
	leaver := w.nodes[seats-1]
	w.turn(leaver, core.Leave{})
	if w.run(time.Minute); notices < 2 || notices > 10 {
		t.Errorf("a member had %d notices in a minute", notices)
	}
	w.pass = nil
	if w.run(30 * time.Second); w.status(w.nodes[0]).Key.Roster.Has(leaver.Key) {
		t.Error("the leaver keeps its seat")
	}
}

func TestStrainedMembersReportOnlyToLeaders(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
	var first *node
	asked := map[quorum.PublicKey]bool{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if first == nil && is[*peer.Close](m) {
			first = from
		}
		if is[*peer.Report](m) {
			asked[to] = true
		}
		return !is[*peer.Report](m) || to != first.Key
	}
	w.runStrained(2*lag.Busy, 4*time.Second, members...)
	w.turn(members[seats-1], core.Leave{})
	if w.runStrained(2*lag.Busy, 2*time.Minute, members[:seats-1]...); w.status(members[0]).Ref == before {
		t.Fatal("there is no handover")
	}
	if len(asked) > 3 {
		t.Errorf("%d members were sent reports, though only two led and one is calm", len(asked))
	}
}
