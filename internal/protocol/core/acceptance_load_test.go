package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

func TestALoadedSectionAcceptsMailForASectionThatIsDown(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, justLoaded, 2 * load.Busy} {
		for _, survivors := range []int{0, seats / 2} {
			for _, called := range []int{0, 2} { // the leader, and a follower
				t.Run(fmt.Sprintf("lag %v, %d survivors, member %d", lag, survivors, called), func(t *testing.T) {
					t.Parallel()
					w := newNetwork(t, 2).warm()
					source, s := w.nodes[:seats], w.writer(0)
					for _, n := range w.nodes[3*seats+survivors:] {
						n.machine = nil
					}
					w.runStrained(lag, 5*time.Second, source...)
					id := w.call(source[called], call.Send{Messages: s.write(1, 1)})
					w.runStrained(lag, 15*time.Second, source...)
					if !w.promised(id) {
						t.Error("it is not accepted within 15 s")
					}
				})
			}
		}
	}
}
