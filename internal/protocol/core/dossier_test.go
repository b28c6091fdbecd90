package core_test

import (
	"flag"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

var receiptLinks = flag.Int("receipt-links", 300, "the age of the sections in TestAReceiptFileTakesNoLinksFromBeforeItsKey")

// It asks one member of the sender's section as Client.Complete does, which knows the key that signed.
func TestAReceiptFileTakesNoLinksFromBeforeItsKey(t *testing.T) {
	t.Parallel()
	w := newAgedNetwork(t, 2, *receiptLinks)
	far := w.nodes[3*seats]
	key := w.status(far).Ref
	id := w.call(w.nodes[1], call.Prove{Address: far.Address, Known: chain.Known{Heads: []chain.Ref{w.Network.Genesis().Ref(w.Network)}, Tips: []chain.Ref{key}}, Checkpoint: true})
	w.run(8 * time.Second)
	if !has[call.Proved](w, id) {
		t.Fatalf("the answer is %v", w.events[id])
	}
	if proof := w.events[id][0].(call.Proved).Proof; len(proof.Links) > 0 || proof.Checkpoint == nil || proof.Checkpoint.For != key {
		t.Errorf("the answer has %d links, and the checkpoint %v", len(proof.Links), proof.Checkpoint)
	}
}

// It asks one member of the sender's section for the recipient's chain, as Client.Complete does if it does not know the key that signed.
func TestAMemberServesTheWholeChainForAReceiptFile(t *testing.T) {
	t.Parallel()
	w := newAgedNetwork(t, 2, 300)
	v, _ := chain.NewVerifier(w.Network, kv.NewMemory())
	pages := 0
	for failures := 0; failures < 3; {
		id := w.call(w.nodes[1], call.Prove{Address: w.nodes[3*seats].Address, Known: v.Known(address.Prefix{}), Checkpoint: true})
		for i := 0; i < 80 && len(w.events[id]) == 0; i++ {
			w.run(100 * time.Millisecond)
		}
		if !has[call.Proved](w, id) {
			failures++
			continue
		}
		page := w.events[id][0].(call.Proved)
		pages++
		if _, err := v.Add(w.now, &page.Proof); !atlas.Missing(err) {
			if _, err := v.Key(w.now, page.Key); err != nil {
				t.Fatal(err)
			}
			return
		}
	}
	t.Errorf("three questions were refused or not answered, and %d pages came", pages)
}
