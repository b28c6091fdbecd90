package transport

import (
	"sync"
	"testing"
	"time"
)

func fewStrangers(n int) func(*limits) {
	return func(l *limits) { l.strangers, l.strangerIdle = n, 0 }
}

func TestOnlyTheIdlestStrangersAreHungUpOn(t *testing.T) {
	a, friend, regular := newParty(t, fewStrangers(3)), newParty(t, nil), newParty(t, nil)
	a.Keep(friend.contact.Key)
	exchange(t, a, friend, []byte("hello"))
	others := []*party{friend, regular}
	for i := range 20 {
		exchange(t, regular, a, []byte("again"))
		stranger := newParty(t, nil)
		if others = append(others, stranger); i%2 == 0 {
			exchange(t, a, stranger, []byte("once"))
		} else {
			exchange(t, stranger, a, []byte("once"))
		}
		eventually(t, "three strangers are left", func() bool { return a.Stats().Connections <= 4 })
	}
	if friend.Stats().Handshakes != 1 || regular.Stats().Handshakes != 1 || !a.Connected(friend.contact.Key) {
		t.Error("a connection that was wanted was closed")
	}
	for _, p := range append(others, a) {
		if len(p.lost) > 0 {
			t.Fatal("a loss was reported")
		}
	}
}

func TestAStrangerThatIsInUseIsKept(t *testing.T) {
	a := newParty(t, func(l *limits) { l.strangers, l.strangerIdle = 1, time.Hour })
	for range 5 {
		exchange(t, newParty(t, nil), a, []byte("hello"))
	}
	if a.trim(); a.Stats().Connections != 5 || a.Stats().Sent > 0 {
		t.Errorf("%+v", a.Stats())
	}
}

func TestGoodbyesThatCrossFramesLoseNothing(t *testing.T) {
	const frames = 300
	a, b := newParty(t, fewStrangers(0)), newParty(t, fewStrangers(0))
	var group sync.WaitGroup
	for _, pair := range [][2]*party{{a, b}, {b, a}} {
		group.Go(func() {
			for i := range frames {
				pair[0].Send(pair[1].contact, [][]byte{{byte(i)}})
				for range i % 5 {
					pair[0].trim()
					time.Sleep(100 * time.Microsecond)
				}
			}
		})
	}
	for got := 0; got < 2*frames; got++ {
		select {
		case <-a.frames:
		case <-b.frames:
		case <-time.After(patience):
			t.Fatalf("only %d frames came", got)
		}
	}
	if group.Wait(); len(a.lost)+len(b.lost) > 0 {
		t.Errorf("%d losses were reported", len(a.lost)+len(b.lost))
	}
	t.Log(a.Stats().Handshakes, "handshakes")
}

func TestThoseWhoAreNoStrangersHaveALimitOfTheirOwn(t *testing.T) {
	a := newParty(t, func(l *limits) { l.near, l.strangerIdle = 2, 0 })
	for range 6 {
		friend := newParty(t, nil)
		a.Keep(friend.contact.Key)
		exchange(t, a, friend, []byte("hello"))
	}
	if eventually(t, "two are left", func() bool { a.trim(); return a.Stats().Connections == 2 }); len(a.lost) > 0 {
		t.Error("a loss was reported")
	}
}
