package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Of seven members, the nearest say that they were restored, and the furthest are dead.
func TestADrainInASectionThatKnowsOfItsRestore(t *testing.T) {
	for name, c := range map[string]struct {
		restored, dead     int
		incomplete, itsEnd bool
	}{
		"a hostile third says so":      {restored: 2},
		"a minority":                   {restored: 3},
		"a minority beside a dead one": {restored: 3, dead: 1},
		"over half beside a dead one":  {restored: 4, dead: 1, incomplete: true, itsEnd: true},
		"a quorum":                     {restored: 5, incomplete: true, itsEnd: true},
		"all":                          {restored: 7, incomplete: true, itsEnd: true},
		"the dead may have been too":   {restored: 3, dead: 2, incomplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.post("1")
				members, at := w.members(bob()), time.Now().Truncate(time.Second)
				w.do(func() {
					for _, m := range members[:c.restored] {
						m.conduct = altering(func(e call.CaughtUp) call.Event {
							e.Restored = at
							return e
						})
					}
					for _, m := range members[seats-c.dead:] {
						m.dead = true
					}
				})
				letters := 0
				var err error
				for _, err = range w.open(client.Config{Secret: bob()}).Drain(w.within(2 * time.Minute)) {
					if err == nil {
						letters++
					}
				}
				restored, said := errors.AsType[*client.RestoredError](err)
				if letters != 1 || (err != nil) != c.incomplete || errors.Is(err, client.ErrIncomplete) != c.incomplete {
					w.Fatalf("after %d letters the drain ends with: %v", letters, err)
				}
				if said != c.itsEnd || said && !restored.Until.Equal(at.Add(2*w.chain.Network.Params.Renewal)) {
					w.Errorf("it ends with: %#v", err)
				}
			})
		})
	}
}
