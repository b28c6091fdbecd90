package clientcore

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// Each reading brings one new letter. A new onlooker first reads all that are in the mailbox.
func TestAnOnlookerIsReplacedInProportionToItsMailbox(t *testing.T) {
	const letters = 100_000
	for name, acknowledged := range map[string]bool{"the mail stays": false, "the mail is acknowledged": true} {
		var l Lookout
		read, waiting := 0, 0
		for range letters {
			if acknowledged {
				waiting = 0
			}
			waiting++
			fresh := 1
			if read == 0 || l.IsWorn() {
				l.Begin()
				fresh = waiting
			}
			for range fresh {
				l.Pass()
			}
			l.Pause()
			if read += fresh; l.passed > 2*waiting+leastLetters+1 {
				t.Fatalf("%s: it knows of %d letters, of which %d wait", name, l.passed, waiting)
			}
		}
		if read > 3*letters {
			t.Errorf("%s: %d letters are read %d times", name, letters, read)
		}
	}
}

// Three readings go through one mailbox at their own paces, and onlookers begin again, while waits come and go.
func TestOnlyTheFirstAnswerIsKeptOrHandedOver(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		anyKey := func() AnswerKey {
			return AnswerKey{ID: quorum.Hash{byte(random.IntN(10))}, Confirmation: random.IntN(2) == 0}
		}
		var mailbox []AnswerKey
		for range 60 {
			mailbox = append(mailbox, anyKey())
		}
		var a Answers[int]
		var next [3]int
		for range 500 {
			key, reading := anyKey(), random.IntN(3)
			l, at := a.lookouts()[reading], next[reading]
			switch step := random.IntN(20); {
			case step == 0 && l != &a.Reader:
				l.Begin()
				next[reading] = 0
			case step < 4:
				a.Want(key)
			case step < 6:
				a.Unwant(key)
			case at < len(mailbox):
				next[reading]++
				first, _ := a.Add(l, mailbox[at], KeptAnswer[int]{Letter: at, Size: random.Int64N(2 << 20)})
				if first != (slices.Index(mailbox, mailbox[at]) == at) {
					t.Fatalf("seed %d: letter %d is the first: %v", seed, at, first)
				}
			}
			if letter, kept := a.Get(key); kept && letter != slices.Index(mailbox, key) {
				t.Fatalf("seed %d: letter %d is kept as the first", seed, letter)
			}
		}
	}
}

func TestAFullMailboxHidesNoAnswerFromAWait(t *testing.T) {
	var a Answers[int]
	early, late := AnswerKey{From: quorum.PublicKey{1}}, AnswerKey{From: quorum.PublicKey{2}}
	a.Want(early)
	for i := range uint64(maxPassed) {
		var key AnswerKey
		binary.BigEndian.PutUint64(key.ID[:], i)
		a.Follower.note(key)
		if i == 100_000 && a.Follower.Misses(late) {
			t.Error("a new wait would have the mailbox read again")
		}
	}
	if first, _ := a.Add(&a.Follower, early, KeptAnswer[int]{}); !first || !a.Follower.Misses(late) {
		t.Error("a reading that knows no more keys must serve just the waits that it had before")
	}
}
