package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/ticket"
)

func TestNodesAtOneAddressGetTheirTicketsOneAfterAnother(t *testing.T) {
	t.Parallel()
	limits := ticket.Limits{Slots: 16, DialBack: 2 * time.Second, Lifetime: 7 * 24 * time.Hour}
	w := ticketed(limits, Section{Prefix("*"), 6})
	var nodes []*Node
	for port := range 8 {
		nodes = append(nodes, joinAt(w, fmt.Sprint("198.51.100.1:", port+1)))
	}
	w.Run(time.Minute) // The address pays for eight tickets in 16 s.
	waiting := slices.DeleteFunc(nodes, func(n *Node) bool { return !n.admission().Expires.IsZero() })
	if len(waiting) > 0 {
		t.Errorf("%d nodes have no ticket, and one says %+v", len(waiting), waiting[0].admission())
	}
}
