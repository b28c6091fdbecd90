package call_test

import (
	"testing"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

func TestANodeIsReadyOnlyWithItsPlaceItsMailAQuorumAndRoom(t *testing.T) {
	for name, c := range map[string]struct {
		status call.Status
		ready  bool
	}{
		"a member":     {call.Status{Stage: call.Member, Down: 2}, true},
		"a reserve":    {call.Status{Stage: call.Reserve}, true},
		"leaving":      {call.Status{Stage: call.Leaving}, false},
		"lacking mail": {call.Status{Stage: call.Member, Lacks: "mail"}, false},
		"no quorum":    {call.Status{Stage: call.Member, Down: 3}, false},
		"no room":      {call.Status{Stage: call.Member, Room: call.Room{Refusal: "full"}}, false},
	} {
		c.status.Key.Roster = make(quorum.Roster, 7)
		if c.status.Ready() != c.ready {
			t.Errorf("%s: ready is %v", name, !c.ready)
		}
	}
}

func TestABatchsSignatureBindsEachWordToItsQuestion(t *testing.T) {
	n := chaintest.New(chaintest.Config{}).Network
	questions, words, leaves := make([]call.Marks, 3), make([]call.Word, 3), make([]quorum.Hash, 3)
	for i := range leaves {
		questions[i].Nonce, words[i].AllDropped = uint64(i), call.Number(i)
		leaves[i] = words[i].Leaf(n, questions[i].Asked(n))
	}
	signed, paths := call.Batch(n, leaves)
	for q := range questions {
		for w := range words {
			answer := call.Answer{Word: words[w], Path: paths[1]}
			if fits := answer.Digest(n, questions[q].Asked(n)) == signed; fits != (q == 1 && w == 1) {
				t.Errorf("word %d to question %d, on the path of the second: fits is %v", w, q, fits)
			}
		}
	}
}

// Otherwise a member could collect answers to a question before its asker had put it, and replay them as fresh.
func TestAnAnswerNamesTheAskersSignature(t *testing.T) {
	n := chaintest.New(chaintest.Config{}).Network
	unsigned, signed := call.Marks{}, call.Marks{Signature: quorum.Signature{1}}
	if unsigned.Asked(n) == signed.Asked(n) {
		t.Error("a question can be answered before it is signed")
	}
}
