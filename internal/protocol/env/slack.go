package env

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/load"
)

// LoadSlack is what load adds to a timeout while the section is overloaded, and is otherwise zero.
func (e *Env) LoadSlack() time.Duration {
	if !e.Loaded() {
		return 0
	}
	return e.Timeout() - load.Timeout(0)
}
