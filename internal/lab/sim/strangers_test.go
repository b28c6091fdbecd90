package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
)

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
