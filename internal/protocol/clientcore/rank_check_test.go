package clientcore

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

// Two liars and two members that lag know of no higher rank. Only a quorum has an honest member that does.
func TestOnlyAQuorumClearsARank(t *testing.T) {
	roster := make(quorum.Roster, 7)
	for clearing, want := range map[int]uint64{4: 0, 5: 3} {
		tally := &rankTally{
			stream: new(Stream), roster: roster, floor: 10, first: 1, last: 3, clears: map[quorum.PublicKey]uint64{},
		}
		for seat := range roster {
			var word call.Word
			if seat >= clearing {
				word.Past.Top.Rank = 11
			}
			tally.add(quorum.PublicKey{byte(seat)}, &word)
		}
		if got := tally.cleared(); got != want {
			t.Errorf("%d members of 7 clear %d messages, want %d", clearing, got, want)
		}
	}
}
