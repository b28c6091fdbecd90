package call

import (
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/wire"
)

// Survey asks how the node's section stands. The event is Surveyed.
type Survey struct{ order.Question }

// Surveyed answers a Survey.
type Surveyed struct{ order.Answer }

// Rescue hands over entries of a rescue order. The event is Done or Refused.
type Rescue struct {
	Entries []order.Entry
	Page    *order.Page // for an anchor to show to the other operators
}

// Code implements the canonical encoding.
func (r *Rescue) Code(c *wire.Coder) {
	wire.List(c, &r.Entries, order.MaxEntries)
	wire.Optional(c, &r.Page)
}

func (Survey) request() {}
func (Rescue) request() {}
func (Surveyed) event() {}
