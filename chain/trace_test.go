package chain_test

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// counted is an archive that counts its reads.
type counted struct {
	chain.Archive
	reads int
}

func (c *counted) Get(key []byte) ([]byte, bool) {
	c.reads++
	return c.Archive.Get(key)
}

func TestAProverWalksALongChainOnlyOnce(t *testing.T) {
	b := newBuilder()
	key := renew(b, b.Genesis(), 400)
	archive := &counted{Archive: kv.NewMemory()}
	prover := open(t, b, archive, chain.Home)
	if err := prover.Adopt(b.Links); err != nil {
		t.Fatal(err)
	}
	known := open(t, b, kv.NewMemory(), chain.Home).Known(key.Prefix)
	prover.Prove(key.Ref, known)
	archive.reads = 0
	if proof, _ := prover.Prove(key.Ref, known); len(proof.Links) != chain.PageLinks || archive.reads > 2*chain.PageLinks {
		t.Errorf("a page of %d links took %d reads", len(proof.Links), archive.reads)
	}
}

func TestAProverKnowsOfTheGapThatItHasPruned(t *testing.T) {
	b := newBuilder()
	b.Split(renew(b, b.Genesis(), 200))
	key := renew(b, b.At("1"), 20)
	v := open(t, b, kv.NewMemory(), chain.Home)
	if err := v.Adopt(b.Links); err != nil {
		t.Fatal(err)
	}
	// The first page is of the followed keys' ancestry, which stays, and the gap lies beyond it.
	known := open(t, b, kv.NewMemory(), chain.Home).Known(key.Prefix)
	if _, ok := v.Prove(key.Ref, known); !ok {
		t.Fatal("no proof before pruning")
	}
	v.Prune(b.Now)
	if _, ok := v.Prove(key.Ref, known); ok {
		t.Error("a pruned chain is proved")
	}
}
