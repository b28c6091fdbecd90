package clientcore_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

func TestStuckStreamsHoldUpNoOtherAndAllHaveTurns(t *testing.T) {
	const stuck, roundTrip = 1500, 500 * time.Millisecond
	for name, answer := range map[string]clientcore.Answer{
		"FullMailboxes": {Err: mail.ErrMailboxFull},
		"FullWindows":   {Err: mail.ErrWindowFull},
		"ADarkSection":  {Event: call.Waiting{}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clientcore.Identity{}, 1)
			r.proves = true
			// serve gives every Send the answer after a round trip, and returns the streams that were offered.
			serve := func(span time.Duration) map[uint64]bool {
				offered := map[uint64]bool{}
				for end := r.now.Add(span); r.now.Before(end); r.wait(roundTrip) {
					sends := made[call.Send](r)
					r.calls, r.trace, r.results = nil, nil, nil
					for _, c := range sends {
						offered[binary.BigEndian.Uint64(c.Request.(call.Send).Messages[0].Stream.Nonce[:])] = true
						answer.Call = c.ID
						r.step(answer)
					}
				}
				return offered
			}
			r.backlog(0, stuck)
			for healthy := stuck; healthy < stuck+3; healthy++ {
				r.backlog(healthy, 1)
				if !serve(5 * time.Second)[uint64(healthy)] {
					t.Fatalf("stream %d was not offered in 5 s", healthy)
				}
				serve(30 * time.Second)
			}
			if offered := len(serve(8 * time.Minute)); offered < stuck {
				t.Errorf("only %d of the streams were offered again", offered)
			}
		})
	}
}
