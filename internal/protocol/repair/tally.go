package repair

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// manyBoxes bounds what is read to decide on a tally. A recipient among so many boxes gets one in any case.
const manyBoxes = 64

// withTallies returns a state whose tallies also count so many messages for each of some recipients.
func (s *States) withTallies(state quorum.Hash, forgotten map[address.Address]uint64) (quorum.Hash, error) {
	var tallies []merkle.Record
	for recipient, messages := range forgotten {
		key := stream.KeyOf(stream.SlotOf(mail.Inbox, stream.TallyOf(recipient)))
		value, err := s.trees.Get(state, key)
		lasts := len(value) > 0
		if err == nil && !lasts {
			lasts, err = s.lasts(state, recipient)
		}
		if err != nil {
			return state, err
		}
		if lasts {
			before, _ := stream.ParseRecord(key, value)
			after := stream.NewTally(recipient, max(before.Head.Number+messages, 1)) // forged numbers may add up to 0
			tallies = append(tallies, merkle.Record{Key: key, Value: wire.Encode(after)})
		}
	}
	slices.SortFunc(tallies, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	return s.trees.Update(state, tallies)
}

// lasts reports whether a recipient takes room for good already, as one does that lists a device. Only such a one
// gets a tally, so that identities which are used once leave nothing behind.
func (s *States) lasts(state quorum.Hash, recipient address.Address) (lasts bool, err error) {
	boxes, nearby := 0, stream.Range(recipient.Prefix(chain.MaxDepth))
	whole := s.trees.Compare(quorum.Hash{}, state, nearby, func(d merkle.Difference) bool {
		box, _ := stream.ParseRecord(d.Key, d.To)
		boxes++
		lasts = boxes == manyBoxes || box.Stream.Epoch() == 0 && box.Stream.Owner(box.Box) == recipient
		return !lasts
	})
	if !whole && !lasts {
		return false, merkle.ErrMissing
	}
	return lasts, nil
}
