package peer

import (
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// MaxSubscriptions keeps an AskStatement to about 100 KB, and its answer to a few milliseconds of work.
const MaxSubscriptions = 1024

// AskStatement asks a member which of the asker's readers it has no mail for.
type AskStatement struct {
	ID            uint64
	Subscriptions []mail.Subscription
}

// Code implements the canonical encoding.
func (m *AskStatement) Code(c *wire.Coder) {
	c.Uint(&m.ID)
	wire.List(c, &m.Subscriptions, MaxSubscriptions)
}

// Stated answers an AskStatement. The asker makes the tree again, and gives each reader its own path.
type Stated struct {
	ID        uint64
	Statement mail.Statement // for no reader yet
	Empty     []byte         // a byte for each subscription, which is 1 if the mailbox is empty
}

// Code implements the canonical encoding.
func (m *Stated) Code(c *wire.Coder) {
	c.Uint(&m.ID)
	m.Statement.Code(c)
	c.Bytes(&m.Empty, MaxSubscriptions)
}
