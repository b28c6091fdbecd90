package round

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/quorum"
)

func TestARoundAsksAQuorumAndTwoSparesThatAnswer(t *testing.T) {
	own := &atlas.Section{Trusted: chain.Trusted{Key: new(chain.Key), Ref: chain.Ref{ID: quorum.Hash{1}}}}
	now := time.Unix(1000, 0)
	p := panel{members: map[quorum.PublicKey]*panelist{}, rounds: firstRounds, everyone: now}
	for seat := range 30 {
		own.Roster = append(own.Roster, quorum.PublicKey{byte(seat)})
		p.member(own.Roster[seat]).voted(time.Time{}, time.Duration(seat)*time.Millisecond, nil)
	}
	expect := func(when string) quorum.Seats {
		t.Helper()
		signers, asked, _ := p.choose(now, own)
		if signers.Len() != 21 || asked.Len() != 23 {
			t.Errorf("%s: %d sign and %d are asked, want 21 and 23", when, signers.Len(), asked.Len())
		}
		return asked
	}
	if !expect("at first").Has(3) {
		t.Error("a near member is not asked")
	}
	p.member(own.Roster[3]).owing, now = now, now.Add(2*time.Second)
	if expect("with a member gone").Has(3) {
		t.Error("the silent member is still asked")
	}
}
