package mailbox

import (
	"fmt"
	"math"

	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

var (
	errUnconfirmed  = fmt.Errorf("%w: too few members confirm that the device is still listed", mail.ErrUnavailable)
	errKeyedSalvage = fmt.Errorf("%w: only an identity's own key may salvage its mail", mail.ErrSignature)
)

// keyed is the part of a Mailbox that tells devices with keys of their own from other readers.
type keyed struct{ *Mailbox }

// confirmListed goes on once a quorum knows of no removal of a reader's device, and otherwise ends the reader.
// The round begins after the mail has come, so this member serves no mail that is later than a removal.
func (mb keyed) confirmListed(r *reader, then func()) {
	mb.Env.Charge(r.host, witnessWork)
	mb.Rounds.Ask(&round.Request{
		Stream:   mail.Stream{Sender: r.grant.Terms().Device, Grant: r.grant},
		Position: mail.ListedPosition(mb.Env.Rand.Uint64()), After: math.MaxUint64, Takeover: true,
		Done: func(_ *mail.Attestation, err error) {
			if mb.Space.Removed(r.grant) {
				mb.expel(r, mail.ErrRemoved)
			} else if err != nil {
				mb.expel(r, errUnconfirmed)
			}
			then()
		},
	})
}

// acknowledged returns the number up to which a reader needs none of an inbox's mail, and what shows that, or nil.
func (mb keyed) acknowledged(r *reader, e *stream.Entry) (*mail.Ack, uint64) {
	if r.grant.IsZero() {
		return e.Acknowledged(r.device)
	}
	return stream.Keyed{Ledger: mb.Ledger}.Passing(e, mail.PlaceOf(r.grant.Terms().Device))
}

// take takes an acknowledgement of a position that its inbox holds, and reports whether the signatures were good.
// A device's discard changes nothing before its round.
func (mb keyed) take(ack *mail.Ack) bool {
	if ack.Grant.IsZero() {
		return mb.Ledger.Acknowledge(ack)
	}
	if ack.CheckDevice(mb.Env.Net) != nil {
		return false
	}
	if ack.Passes() && !ack.Stream.IsRule() {
		stream.Keyed{Ledger: mb.Ledger}.Pass(ack)
	}
	return true
}
