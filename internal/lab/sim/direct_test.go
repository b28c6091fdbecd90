package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/core"
)

// strangers returns a stream between two sections that are not neighbours, on which nothing has been sent.
// Both have run rounds, since a leader's first ends in a list of signatures, which is too large for a datagram.
func strangers() (*World, *Stream) {
	w, there := sectionsOf25(1, 0, "00", "01", "00", "01", "10", "11")
	back := w.NewApp(Prefix("10")).Open(w.NewApp(Prefix("11")))
	for range 5 {
		there.Send(1, 200)
		back.Send(1, 200)
		w.Run(time.Second)
	}
	return w, w.NewApp(Prefix("00")).Open(w.NewApp(Prefix("11")))
}

func (w *World) connected(a, b string) bool {
	for _, n := range w.Members(Prefix(a).First()) {
		for _, other := range w.Members(Prefix(b).First()) {
			if n.conns[other.Contact.Key] != nil {
				return true
			}
		}
	}
	return false
}

func TestDistantLeadersNeedNoConnectionAndNoUDP(t *testing.T) {
	t.Parallel()
	for _, blocked := range []string{"", "00", "11"} {
		w, s := strangers()
		if blocked != "" {
			for _, n := range w.Members(Prefix(blocked).First()) {
				n.BlockUDP()
			}
		}
		before := w.spent()
		s.Send(1, 200)
		w.Await("the receipt", Deadline, func() bool { return s.Pending() == 0 })
		retries := w.spent().since(before, 1).Retries
		if w.failed() || retries > 0 || w.connected("00", "11") != (blocked != "") {
			t.Errorf("with %q blocked: %v retries, connected is %v, and the checks say %v", blocked, retries, w.connected("00", "11"), w.violation)
		}
	}
}

func TestANodeKeepsFewConnectionsToStrangers(t *testing.T) {
	t.Parallel()
	var prefixes []string
	for i := range 16 {
		prefixes = append(prefixes, fmt.Sprintf("%04b", i))
	}
	w, _ := sectionsOf25(1, 0, "0000", "1111", prefixes...)
	n := w.ordinary("0000")[0]
	fellow := w.ordinary("0000", n)[0]
	had := n.conns[fellow.Contact.Key]
	for _, other := range w.Nodes() {
		if other != fellow {
			n.send(core.Send{To: other.Contact})
			w.Run(50 * time.Millisecond)
		}
	}
	count := 0
	for key, c := range n.conns {
		if !c.kept {
			count++
		}
		if c.process.conns[n.Contact.Key] == nil {
			t.Errorf("%v has closed its end alone", key)
		}
	}
	if count != core.Strangers || had == nil || n.conns[fellow.Contact.Key] != had || w.failed() {
		t.Errorf("it has %d connections to strangers, or has hung up on a fellow; the checks say %v", count, w.violation)
	}
}
