package round

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/quorum"
)

func TestALeanRoundHasASecondSpareOnlyAfterAMemberHasGone(t *testing.T) {
	own := &atlas.Section{Trusted: chain.Trusted{Key: new(chain.Key), Ref: chain.Ref{ID: quorum.Hash{1}}}}
	now := time.Unix(1000, 0)
	p := panel{members: map[quorum.PublicKey]*panelist{}, rounds: firstRounds, everyone: now}
	for seat := range 30 {
		own.Roster = append(own.Roster, quorum.PublicKey{byte(seat)})
		p.member(own.Roster[seat]).voted(time.Time{}, time.Duration(seat)*time.Millisecond, nil)
	}
	expect := func(when string, lean bool, want int) quorum.Seats {
		t.Helper()
		signers, asked, _ := p.choose(now, own, lean)
		if signers.Len() != 21 || asked.Len() != want {
			t.Errorf("%s: %d sign and %d are asked, want 21 and %d", when, signers.Len(), asked.Len(), want)
		}
		return asked
	}
	expect("in a hurry", false, 21+spares)
	expect("lean", true, 22)
	p.member(own.Roster[3]).owing, now = now, now.Add(2*time.Second)
	if expect("with a member gone", true, 21+spares).Has(3) {
		t.Error("the silent member is still asked")
	}
	now = now.Add(sparesFor)
	expect("later", true, 22)
}
