package client

import (
	"fmt"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// ErrRolledBack ends a message that was on its way when a section lost its stream in a Rollback.
// The message may have been read, so the client does not send it again. The error matches mail.ErrConflict too.
var ErrRolledBack = clientcore.ErrRolledBack

// Rollback says that a quorum of a section lacks messages that a quorum once had, as after its members were restored
// from backups. Any other mail that the section recorded in that time may be lost too. The client goes on.
type Rollback struct {
	// Stream names the sender and the recipient. First and Last are the missing messages' numbers in it, as in their receipts.
	Stream      mail.Stream
	First, Last uint64
	// Incoming says that this client has read the messages. Otherwise it has sent them, and they may never be read in spite of their receipts.
	Incoming bool
	// Base, added to the number of a message that was sent, gives its Sending.Number.
	Base uint64
	// AtRecipient says that the section is that of the messages' recipient. Otherwise it is the client's own.
	AtRecipient bool
}

func (r Rollback) String() string {
	what := "the section has been rolled back"
	if r.AtRecipient {
		what = "the recipient's section has been rolled back"
	}
	if r.Incoming {
		return fmt.Sprintf("%s: it lacks %s that %v sent in stream %x, so other mail from that time may be lost unread",
			what, messages("letter", r.First, r.Last), Identity(r.Stream.From()), r.Stream.Nonce)
	}
	return fmt.Sprintf("%s: %s to address %v (from number %d of stream %x) may be lost, in spite of any receipt, "+
		"and so may all other mail from that time",
		what, messages("message", r.Base+r.First, r.Base+r.Last), r.Stream.Recipient, r.First, r.Stream.Nonce)
}

func messages(noun string, first, last uint64) string {
	if first == last {
		return fmt.Sprintf("%s %d", noun, first)
	}
	return fmt.Sprintf("%ss %d to %d", noun, first, last)
}

// rolledBack tells the application and the log.
func (c *Config) rolledBack(found *clientcore.RolledBack) {
	r := Rollback{found.Stream, found.First, found.Last, found.Box == mail.Inbox, found.Base, found.AtRecipient}
	c.Log.Error(r.String())
	if c.RolledBack != nil {
		c.RolledBack(r)
	}
}
