package gateway

import (
	"math"
	"testing"
)

// logOf reads some pages, each of one byte, and finds which are spare.
func logOf(pages ...page) *keyLog {
	l := newKeyLog(nil)
	for i, p := range pages {
		l.letters = append(l.letters, logLetter{serial: uint64(i + 1), size: 1})
		l.merge(p, uint64(i+1))
	}
	l.countSpare()
	return l
}

func TestTwoCopiesKeepTheSameLetter(t *testing.T) {
	a, b := page{edition: edition{5, 1}, entries: []entry{{Key: "kept"}}}, page{edition: edition{5, 2}, entries: []entry{{Key: "kept"}}}
	if first, second := logOf(a, b).spare, logOf(b, a).spare; first != 1 || second != 0 {
		t.Errorf("one copy would acknowledge %d letters, and the other %d", first, second)
	}
}

// A full mailbox has the log read while a letter waits for its receipt.
func TestALetterThatIsReadBeforeItsReceiptIsKept(t *testing.T) {
	p := page{edition: edition{5, 1}, entries: []entry{{Key: "kept"}}}
	l := logOf(p)
	l.merge(p, math.MaxUint64)
	if l.countSpare(); l.spare != 0 {
		t.Error("it would acknowledge the only letter that has the key")
	}
}

// One copy writes a key anew that another has just deleted.
func TestADeletionOutlastsALateCopyOfItsKey(t *testing.T) {
	if logOf(page{entries: []entry{deletion(900)}}, page{entries: []entry{{Key: "a", Use: 3}, horizonEntry(1000)}}).spare != 0 {
		t.Error("the deletion would go, and the key come back")
	}
}
