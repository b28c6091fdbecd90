package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func TestAFalseAlarmCostsFewProbesAndNoSeat(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	liar, accused := w.nodes[0], w.nodes[1]
	before, probes := w.status(liar).Ref, 0
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if hello, ok := m.(*peer.Hello); ok && hello.Answer && from == w.nodes[2] && to == accused.Key {
			probes++
		}
		return true
	}
	const alarms = 300
	for range alarms {
		for _, n := range w.nodes[1:] {
			w.send(liar.Key, n.Key, &peer.Hello{Head: before, Missing: []quorum.PublicKey{accused.Key}})
		}
		w.run(time.Second)
	}
	if after := w.status(liar).Ref; after != before || probes > alarms/5 {
		t.Errorf("one member made %d probes, and the key went from %v to %v", probes, before, after)
	}
}
