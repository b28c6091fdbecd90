package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// The reader has had three letters, and reads on. The rivals end before its cursor, at it, or beyond it.
func TestARunningReaderIsGivenTheRivalsOfWhatItHasRead(t *testing.T) {
	for count := 1; count <= 3; count++ {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			inWorld(t, func(w *world) {
				want, rivals := []string{"1", "2", "3"}, []string{"b", "c", "d"}[:count]
				read := w.chainOf(1, 0, nil, want...)
				w.hold(read, 0, len(read))
				want = append(want, rivals...)
				var got []string
				for letter, err := range w.open(client.Config{Secret: bob()}).Receive(w.within(10 * time.Minute)) {
					if err != nil {
						w.Fatalf("after %q: %v", got, err)
					}
					got = append(got, string(letter.Payload))
					if len(got) == len(want) {
						break
					}
					if len(got) == len(read) {
						w.do(func() { delete(w.boxes, read[0].Stream) })
						w.hold(w.chainOf(1, 0, read[:1], rivals...), 0, 1+count)
					}
				}
				if !slices.Equal(got, want) {
					w.Errorf("the reader gets %q, want %q", got, want)
				}
			})
		})
	}
}
