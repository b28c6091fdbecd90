package repair

import (
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
)

// vetBatch is how many signatures make a batch as cheap for each as any larger one.
const vetBatch = 64

// vet checks the senders' signatures in the first few pieces together, since most pieces have only one.
// It returns how many pieces it has been through, which is at least one.
func (im *importer) vet(wants map[stream.Slot]*want, pieces []peer.Piece) (count int) {
	var updates []*stream.Update
	for messages := 0; count < len(pieces) && messages < vetBatch; count++ {
		if w, ok := wants[pieces[count].Slot]; ok && w.proved {
			run := pieces[count].Messages
			updates = append(updates, &stream.Update{Box: w.to.Box, Stream: w.to.Stream, Messages: run})
			messages += len(run)
		}
	}
	im.ledger.Signatures.Vet(updates...)
	return count
}

// vetWants is vet for what the first few wants are about to check: their top ranks, and the messages that came with
// their evidence.
func (im *importer) vetWants(c *Copy, wants []*want) (count int) {
	if c.trusted() || c.Purpose == Scan {
		return len(wants)
	}
	var updates []*stream.Update
	for signatures := 0; count < len(wants) && signatures < vetBatch; count++ {
		w := wants[count]
		if w.entry != nil {
			continue
		}
		update := &stream.Update{Box: w.to.Box, Stream: w.to.Stream}
		if !w.ranked && w.to.Top.Rank > 0 {
			update.Top, signatures = w.to.Top, signatures+1
		}
		if w.shown != nil {
			update.Messages = w.shown.Messages
		}
		updates, signatures = append(updates, update), signatures+len(update.Messages)
	}
	im.ledger.Signatures.Vet(updates...)
	return count
}
