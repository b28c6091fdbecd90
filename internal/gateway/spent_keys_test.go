package gateway

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// At most 500 keys are in use at a time. In all there are twice as many as the log has room for at 16 bytes each.
func TestDeletedRandomKeysNeverFillTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a mailbox")
	}
	const room = 1 << 20
	withUser(t, room, func(u *user) {
		for len(u.spent) < room/8 && u.use(randomKeys(500)...) > 0 {
			u.forget(len(u.live))
			time.Sleep(time.Minute)
		}
		full := knownbug.If(u.log.isFull(), "the log is full, though all its %d keys are deleted", len(u.spent))
		knownbug.Expect(u.t, "KN12", "the log is full", full)
	})
}
