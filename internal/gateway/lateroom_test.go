package gateway

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

func TestAFullLogHasRoomAsSoonAsItsKeysAreDeleted(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.fillWithABacklog(1, func() {
			knownbug.Expect(u.t, "HG65", "still full", knownbug.If(u.log.isFull(), "the log is still full"))
			u.rest()
		})
	})
}
