package mailbox

import (
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/stream"
)

// withhold takes a box out of a reader's backlog if all that is left of it is unverified, and names it for CaughtUp.
// Only its source can settle that mail, and may never. The box is still tried again for as long as the reader stays.
func (mb *Mailbox) withhold(r *reader, slot stream.Slot) {
	box := r.boxes[slot]
	e, ok := mb.Ledger.At(slot)
	if !ok || !e.Unverified || !box.backlog || len(r.withheld) == call.MaxWithheld {
		return
	}
	if _, acknowledged := (keyed{mb}).acknowledged(r, e); max(box.sent, acknowledged) >= e.Witnessed().Number {
		box.backlog, r.backlog, r.withheld = false, r.backlog-1, append(r.withheld, e.Stream)
	}
}
