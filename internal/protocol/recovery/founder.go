package recovery

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/trust"
)

const (
	// callEvery is how often a network calls its lone founder.
	callEvery = 2 * time.Second
	// callWait is how long a lone member waits for such a call. It allows for the pause between two dials.
	callWait = 5 * time.Second
)

// founderCall calls the lone founder of a trial network. A directory from when that was alone names no other node, so
// the founder can learn of its network only by being called. KeyCheck has it wait for the call.
type founderCall struct {
	env   *env.Env
	atlas *atlas.Atlas
	trust *trust.Trust

	timer env.Timer
}

func (f *founderCall) start() {
	if len(f.env.Net.Genesis().Roster) == 1 {
		f.env.Set(&f.timer, callEvery, f.call)
	}
}

// call has over a third of the first section's members call, for as long as the network file says where the founder is.
func (f *founderCall) call() {
	f.start()
	own, founder := f.atlas.Own(), f.env.Net.Genesis().Roster[0]
	first := own.Prefix.Contains(f.env.Net.Genesis().Prefix.First()) && own.Roster.Has(f.env.Self.Key)
	if !first || founder == f.env.Self.Key || trust.Rank(own.Roster, f.env.Self.Key, founder) > own.Roster.Witnesses() {
		return
	}
	for _, anchor := range f.env.Net.Latest().Contacts() {
		if anchor.Key == founder {
			f.env.Send(anchor, f.trust.NewHello(false))
		}
	}
}
