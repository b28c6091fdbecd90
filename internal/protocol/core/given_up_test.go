package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Eight liars and nine honest members have signed a receipt. The liars deny the mail, some of the nine restart with old
// disks, and the rest of them are cut off. A liar keeps asking for the stream to be given up, with the source's true word.
func TestAMinorityOfLiarsAndOldDisksHasNoStreamGivenUp(t *testing.T) {
	t.Parallel()
	const third = realSeats / 3
	for name, c := range map[string]struct {
		oldDisks int
		givenUp  bool
		sequel   bool // the liar asks for the gap to be passed over
	}{
		"one old disk": {1, false, false}, "a minority": {4, false, false}, "control, a majority": {5, true, false},
		"a sequel, and a minority": {4, false, true}, "control, a sequel and a majority": {5, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newRealNetwork(t, 1, 1)
			s, far := w.writer(0), w.nodes[realSeats:]
			liar, honest, holders := far[0], far[third:2*third+c.oldDisks], far[2*third+c.oldDisks:]
			w.record(holders, &s, s.write(1, 1))
			sequel := w.sequelItem(s, 1)
			s.at = mail.ReleasedPosition(1)
			item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: mail.LostPosition(1)}
			item.Attestation, item.Full = w.attest(mail.Outbox, &s), true
			if c.sequel {
				item = sequel
			}
			voters := map[*node]bool{}
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if is[*peer.Vote](m) && slices.Contains(honest, from) {
					voters[from] = true
				}
				return slices.Contains(holders, from) == among(holders, to)
			}
			w.startAll(honest[third:])
			for round := range uint64(24) {
				m, _ := w.attempt(w.status(liar).Ref, realSeats, item)
				m.Round = round + 1
				for _, n := range honest {
					w.send(liar.Key, n.Key, m)
				}
				w.run(5 * time.Second)
			}
			if givenUp := third+len(voters) > 2*third; givenUp != c.givenUp {
				t.Errorf("%d honest members have voted for it", len(voters))
			}
		})
	}
}
