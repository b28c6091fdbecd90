package gateway

import (
	"testing"
	"time"
)

// At most 500 keys are in use at a time. In all there are twice as many as the log has room for at 16 bytes each.
func TestALogFillsRatherThanForgetDeletedKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a mailbox")
	}
	const room = 1 << 20
	withUser(t, room, func(u *user) {
		for len(u.spent) < room/8 && u.use(randomKeys(500)...) > 0 {
			u.forget(len(u.live))
			time.Sleep(time.Minute)
		}
		if !u.log.isFull() {
			u.t.Errorf("the log has room after %d deleted keys, so it has forgotten some", len(u.spent))
		}
	})
}
