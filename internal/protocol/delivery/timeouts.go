package delivery

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
)

// OnTheSecond sets a timer so that the node wakes once for all that wait.
func (d *Member) OnTheSecond(timer *env.Timer, run func()) {
	d.Env.Set(timer, d.Env.UntilTheSecond(), run)
}

// Deferring is how long to leave some work to the member that should be doing it. On
// busy machines that one is more likely slow than gone, and to do its work again costs most.
func (d *Member) Deferring(calm time.Duration) time.Duration {
	return calm + 4*load.Stretch(d.Env.Peak())
}
