package delivery

import (
	"fmt"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

// answerClosed tells a client where its stream has ended, if its send can get no receipt, and reports whether the send is over.
// Only a member that is serving knows: it holds the root of a key that was born after the closing time, and that is final.
func (d *Desk) answerClosed(s *send) bool {
	entry := d.Ledger.Get(mail.Outbox, s.errand.stream)
	if _, serving := d.Atlas.Serving(); !serving || !d.Ledger.Closed(&entry.Stream) {
		return false
	}
	settled := d.Repair.Ending.Settled(&entry.Stream)
	switch receipt := entry.Attestation; {
	case s.last <= entry.Head.Number && !settled, s.last <= entry.Released.Number && receipt != nil && d.usable(receipt, s.known):
		return false
	case entry.Forked:
		d.refuse(s, errForked)
	case entry.Head.Number == 0 && d.Repair.Ending.Unknown(&entry.Stream):
		d.refuse(s, mail.ErrForgotten)
	case s.remote():
		d.refuse(s, stream.ErrClosed) // its member says so itself
	default:
		d.Env.Reply(s.id, call.Ended{Head: entry.Head, Settled: settled}, true)
		d.end(s)
		d.retire(s.errand)
	}
	return true
}

// takeMark takes a client's mark. It takes room on every disk, so it is rationed as a new stream is.
// It is in no hurry, and is left to repair. If members took marks from each other's messages, one could fill their reports with them.
func (d *Desk) takeMark(host quota.Host, mark *mail.Ack) error {
	old := d.Ledger.Get(mail.Inbox, mark.Stream).Head.Number
	if mark.Position.Number <= old {
		return nil
	}
	if old == 0 && !d.Space.MayOpen(mark.Stream.Sender) {
		return errNoStreams
	}
	if err := d.hosts.open(d.Env.Now, host); err != nil {
		return err
	}
	if !d.Ledger.Mark(mark) {
		return fmt.Errorf("%w, or the mark is too far ahead", mail.ErrSignature)
	}
	return nil
}
