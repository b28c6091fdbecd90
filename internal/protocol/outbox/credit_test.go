package outbox

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
)

// Otherwise one host's burst would keep every other host's mail for that section waiting until all of it had gone.
func TestOneSendJoinsABlockedBacklogForEachTwoThatLeave(t *testing.T) {
	c, dark, burst := newCredit(), address.Prefix{}, make([]send, 10)
	for i := range burst {
		c.spend(&burst[i], dark)
		c.block(time.Time{}, &burst[i], dark)
	}
	for gone := range 3 {
		if c.allows(dark) != (gone == 2) {
			t.Errorf("after %d have left, it lets another through: %v", gone, c.allows(dark))
		}
		c.refund(time.Time{}, &burst[gone])
	}
}
