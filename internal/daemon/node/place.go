package node

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// place keeps the transport told where this node may rightly be dialled, and which contacts are an operator's word.
type place struct {
	identity *transport.Identity
	seeds    []chain.Contact

	endpoint, listing string
	network           *chain.Network
}

// update takes what has changed in a turn.
func (p *place) update(inputs []core.Input, effects core.Effects) {
	before := *p
	for _, in := range inputs {
		if moved, ok := in.(core.Moved); ok {
			p.endpoint = moved.Endpoint
		}
	}
	// While the census of a new key is being fetched, others still hold the last.
	if effects.Listing != "" {
		p.listing = effects.Listing
	}
	if effects.Network != nil {
		p.network = effects.Network
	}
	if p.endpoint != before.endpoint || p.listing != before.listing || p.network != before.network {
		p.identity.SetEndpoints(transport.Endpoints{Own: []string{p.endpoint, p.listing}, Given: slices.Concat(p.seeds, p.network.Latest().Contacts())})
	}
}
