package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// linksWith counts the links that have come with the receipts for some calls.
func (w *network) linksWith(ids ...call.ID) (count int) {
	w.Helper()
	for _, id := range ids {
		if err := w.outcome(id); err != nil {
			w.Fatal(err)
		}
		count += len(w.events[id][len(w.events[id])-1].(call.Delivered).Proof.Links)
	}
	return count
}

// A sender lacks one link, and has two calls open that say so.
func TestASendersCallsBringALinkOnlyOnce(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]int{"their receipts come apart": 1, "a later call shows that it has the link by now": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			s, far := w.writer(0), w.status(w.nodes[seats]).Ref
			known := w.clientAt(mail.AddressOf(s.stream.Sender), false).Known(far.Prefix)
			w.replace(w.nodes[2*seats-1])
			w.warm()
			n := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == w.status(w.nodes[0]).Leader })]
			var receipts []frame
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if is[*peer.Receipt](m) {
					receipts = append(receipts, frame{from.Key, to, peer.Encode(m)})
				}
				return !is[*peer.Receipt](m)
			}
			var ids []call.ID
			send := func() {
				ids = append(ids, w.call(n, call.Send{Messages: s.write(1, 1), Known: known}))
				w.run(200 * time.Millisecond)
			}
			send()
			if send(); want == 0 {
				known.Heads = append(known.Heads[:1:1], w.status(w.nodes[seats]).Ref)
				send()
			}
			w.pass, w.flying = nil, receipts
			w.run(time.Second)
			want *= int(w.status(w.nodes[seats]).Ref.Generation - far.Generation)
			if links := w.linksWith(ids...); links != want {
				t.Errorf("it is sent %d links, and lacks %d", links, want)
			}
		})
	}
}
