package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func (u *user) answer(from client.Identity, ids ...quorum.Hash) {
	var answers []keylog.Answer
	for _, id := range ids {
		answers = append(answers, keylog.Answer{Pair: keylog.Pair{Scope: "", To: from}, ID: id, Kind: keylog.ReplyKind})
	}
	u.check(u.log.markAnswers(u.ctx, answers))
	u.settle(nil)
}

func (u *user) marks() int { return len(u.log.keys.UpTo(^uint64(0)).Marks) }

// The answer comes to a copy that has not read of the message.
func TestAnAnswersMarkLastsAsLongAsItsKey(t *testing.T) {
	id := quorum.Hash{1}
	message := &keylog.Place{Position: mail.Position{Number: 1, Hash: id}}
	for name, c := range map[string]struct {
		place *keylog.Place
		early bool
	}{
		"AfterTheReceipt": {message, false}, "BeforeTheReceipt": {message, true}, "BeforeAFilesReceipt": {new(keylog.Place), true},
	} {
		t.Run(name, func(t *testing.T) {
			withUser(t, LeastMailbox, func(u *user) {
				reader := &user{fakeMailbox: u.fakeMailbox, t: t}
				reader.restart()
				u.settle([]keylog.Offer{{Entry: keylog.Entry{Key: "a", To: bob, Place: c.place}}})
				steps := []func(){func() {
					u.log.Receipts["a"] = keylog.Entry{
						Key: "a", To: bob, Receipt: &keylog.Receipt{ID: id, Verified: time.Now()},
					}
					u.settle(nil)
				}, func() { reader.answer(bob, id) }}
				if c.early {
					slices.Reverse(steps)
				}
				steps[0]()
				steps[1]()
				for last := u.letters[len(u.letters)-1]; u.acked[last.Message.Stream] < last.Position.Number; {
					u.use(randomKeys(100)...) // until the mark's page has been cleaned
					u.forget(100)
				}
				u.restart()
				if !u.log.keys.HasMark(keylog.MarkOf("a", id, keylog.ReplyKind)) || u.marks() != 1 {
					t.Errorf("the log lacks the mark, or has others: %d", u.marks())
				}
				u.live = []string{"a"}
				u.forget(1)
				if u.restart(); u.marks() > 0 {
					t.Error("the mark outlasts its key")
				}
			})
		})
	}
}

func TestAnswersToNoKeyTakeBoundedRoomInTheLog(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		id, filesRecipient := quorum.Hash{1}, client.Identity{7}
		u.settle([]keylog.Offer{
			{
				Entry: keylog.Entry{Key: "a", To: bob, Place: &keylog.Place{Position: mail.Position{Number: 1, Hash: id}}},
			},
			{Entry: keylog.Entry{Key: "file", To: filesRecipient, Place: new(keylog.Place)}},
		})
		u.answer(client.Identity{9}, id)
		if u.answer(bob, quorum.Hash{2}); u.marks() > 0 {
			t.Error("a stranger's answer, or one to another message, has a mark")
		}
		for i := range byte(100) {
			u.answer(filesRecipient, quorum.Hash{3, i}, quorum.Hash{4, i})
		}
		if u.marks() != keylog.MaxMarks {
			t.Errorf("a file has %d marks", u.marks())
		}
	})
}

func TestAMarkThatARollbackLosesIsWrittenAgain(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.settle([]keylog.Offer{{Entry: keylog.Entry{Key: "file", To: bob, Place: new(keylog.Place)}}})
		rollBack := u.backUp()
		u.answer(bob, quorum.Hash{1})
		rollBack()
		u.settle(nil)
		if u.restart(); u.marks() != 1 {
			t.Errorf("the log has %d marks", u.marks())
		}
	})
}

func TestAnAcknowledgementWaitsForItsMark(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.settle([]keylog.Offer{{Entry: keylog.Entry{Key: "file", To: bob, Place: new(keylog.Place)}}})
		k := &keeper{keyLog: u.log, chores: newChoreList(), keeping: u.ctx}
		letter := &client.Letter{From: bob, Proof: client.BySection, Envelope: mail.Envelope{Answers: quorum.Hash{1}}}
		a, _ := answerIn(letter, "")
		k.noteAnswer(a)
		began := time.Now()
		if k.awaitMark(letter, ""); time.Since(began) != briefWait { // the keeper is not running yet
			t.Errorf("a log that is out of reach holds it up for %v", time.Since(began))
		}
		knownbug.Expect(t, "WA54", "no mark", knownbug.If(u.marks() == 0, "the answer is acknowledged with no mark"))
		go k.keepKeys()
		time.Sleep(time.Minute)
		letter.Answers[0]++
		a, _ = answerIn(letter, "")
		k.noteAnswer(a)
		if k.awaitMark(letter, ""); u.marks() != 2 {
			t.Errorf("the log has %d marks", u.marks())
		}
	})
}

// As after an upgrade, or a kill before the mark was written.
func TestTheAnswersOfAJournalAreMarked(t *testing.T) {
	g := open(t, offline(t))
	e := receiptOfA.Entries[0]
	e.Receipt = &keylog.Receipt{ID: quorum.Hash{1}}
	g.hear(keylog.Contents{Entries: []keylog.Entry{e}})
	check(t, g.journal.adopt(&e))
	check(t, g.journal.keepAnswer(e.Receipt.ID, bob, keylog.ReplyKind, []byte("{}")))
	_, err := g.keys.reconciler.sift([]keylog.Entry{e})
	check(t, err)
	if due := g.keys.chores.take().answers; len(due) != 1 || !due[keylog.Answer{
		Pair: e.Pair(), ID: e.Receipt.ID, Kind: keylog.ReplyKind,
	}] {
		t.Errorf("marks are due for %v", due)
	}
}
