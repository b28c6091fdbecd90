package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

func TestNoMemberCanHideThatAMailboxHasMore(t *testing.T) {
	inWorld(t, func(w *world) {
		sender, liar := w.post("1"), w.members(bob())[0]
		reader := w.connected(client.Config{Secret: bob()})
		stream := w.expect(reader.Drain(w.within(time.Minute)), "1")[0].Message.Stream
		w.delivered(w.send(sender, "2"), time.Minute)
		w.do(func() { liar.conduct = answering[call.List](call.Listed{}) })
		for known, want := range []bool{true, true, false} {
			got, err := reader.HasMore(w.within(time.Minute), map[mail.Stream]uint64{stream: uint64(known)})
			if err != nil || got != want {
				w.Errorf("beyond %d it says %v, %v", known, got, err)
			}
		}
	})
}
