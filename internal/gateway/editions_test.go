package gateway

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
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

// Two running copies have read the same letters. Each counts the whole reserve as its own, and writes on the strength of it.
func TestTwoCopiesDoNotSpendOneReserveTwice(t *testing.T) {
	pages := []page{{edition: edition{Count: 1}, entries: []entry{{Key: "kept"}}}, {edition: edition{Count: 2}, entries: []entry{{Key: "kept"}}}}
	first, second := logOf(pages...), logOf(pages...)
	knownbug.Expect(t, "GA15", "count on 2 bytes", knownbug.If(first.spare+second.spare > 1, "they count on %d bytes, and there is 1", first.spare+second.spare))
}

// An earlier run was refused at 1 MiB, and so kept 512 deletions at most. This one has only read the log.
func TestAGatewayThatHasJustStartedKeepsItsDeletionsWithinItsMailbox(t *testing.T) {
	var deletions []entry
	for i := range uint64(2600) {
		deletions = append(deletions, entry{Key: fmt.Sprint(i), Stage: deleted, Stamp: i + 1})
	}
	l := logOf(page{edition: edition{Count: 1}, entries: deletions})
	l.capacity, l.limited = 1<<20, time.Now()
	if l.nextHorizon() == 0 {
		t.Fatal("even the run that was refused keeps them all")
	}
	l.limited = time.Time{}
	knownbug.Expect(t, "KL4", "keeps all", knownbug.If(l.nextHorizon() == 0, "after a restart it keeps all of its deletions"))
}
