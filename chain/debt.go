package chain

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
)

// MaxDebts bounds the debts of one key, to about 700 bytes.
const MaxDebts = 64

// Debt says that a section has, or lately had, closed streams without receipts for recipients under a prefix.
// Their sections must not forget its streams yet. A verifier only carries debts from a link to its keys.
type Debt struct {
	Prefix address.Prefix
	// Until is after the birth of every key so far under which the section may have offered such a stream.
	Until time.Time
}

// Code implements the canonical encoding.
func (d *Debt) Code(c *wire.Coder) {
	d.Prefix.Code(c)
	c.Time(&d.Until)
}

// Equal reports whether two debts say the same.
func (d Debt) Equal(other Debt) bool { return d.Prefix == other.Prefix && d.Until.Equal(other.Until) }
