package attack

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// planter watches distant sections for new keys, as any client may, and brings each to its fellows before mail
// does. First comes the real trail with a link that leads nowhere, and then the real links with a trail that nobody
// signed. A member that stores that trail, because the key is already confirmed, hands its clients an invalid proof.
type planter struct {
	*agent
	asking bool
}

func (p *planter) tick() {
	if p.asking || !p.seated() {
		return
	}
	far := address.Address(p.junk())
	head := p.atlas().Head(far)
	if head.Prefix.Overlaps(p.own().Prefix) {
		return
	}
	p.asking = true
	p.count("sections watched")
	p.consult(call.Prove{Address: far, Known: p.atlas().Known(head.Prefix)}, func(event call.Event) {
		p.asking = false
		if proved, ok := event.(call.Proved); ok && len(proved.Proof.Links) > 0 {
			p.plant(&proved)
		}
	})
}

func (p *planter) plant(proved *call.Proved) {
	own := p.own()
	orphan := chain.Link{Statement: chain.Statement{Parent: p.junk(), Birth: chain.Millis(p.now)}}
	unsigned := []chain.Vouch{{By: *own.Key, For: proved.Key}}
	p.sendAll("trails planted", own.Members,
		Hand(own.Prefix, chain.Proof{Links: []chain.Link{orphan}, Trail: proved.Proof.Trail}),
		Hand(own.Prefix, chain.Proof{Links: proved.Proof.Links, Trail: unsigned}))
}
