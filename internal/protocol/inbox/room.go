package inbox

import (
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
)

// Inquiry tells a source how much room a recipient has.
// It must show a message of the sender's, or anyone could find out whom a recipient knows and blocks.
func (in *Inbox) Inquiry(m *peer.Inquiry) {
	if in.Env.Cause.Overdrawn {
		return
	}
	in.Env.Cause.Wasted += quota.Signature
	if _, err := m.Header.Check(in.Env.Net, m.Stream); err == nil && in.Serves(m.Stream.Recipient) == nil {
		room := &peer.Room{Token: m.Token}
		if in.Leaders.QuorumHasRoom() {
			room.Bytes, room.Idle = in.Space.Room(&m.Stream), in.Space.Claims.Idle(&m.Stream)
		} else {
			in.Leaders.RecheckRoom()
		}
		in.Env.Send(in.VetContact(m.From, m.Signed), room)
	}
}

// Fullness returns the node's.
func (in *Inbox) Fullness() peer.Fullness {
	switch {
	case in.Space.InboxesClosed():
		return peer.SignsNone
	case in.Space.TurnsAway():
		return peer.OnlySigns
	}
	return peer.TakesParcels
}

// turnAway reports whether this node or its section has no room for a parcel, and then tells its source.
// What a member took beyond a quorum's room would get no receipt, and a handover could copy it to every disk.
func (in *Inbox) turnAway(a *arrival, number uint64) bool {
	hasRoom := !in.Space.TurnsAway() && in.Leaders.QuorumHasRoom()
	if hasRoom || number <= in.Ledger.Get(mail.Inbox, a.Stream).Head.Number {
		return false
	}
	if !in.Space.TurnsAway() {
		in.Leaders.RecheckRoom()
	}
	in.discard(a)
	in.Env.Send(a.From, &peer.Room{Token: a.Token})
	return true
}
