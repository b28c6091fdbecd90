package gateway

import (
	"context"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// answerIn returns what a letter to some scope's identity answers, unless it is no answer.
func answerIn(letter *client.Letter, scope string) (keylog.Answer, bool) {
	a := keylog.Answer{Pair: keylog.Pair{Scope: scope, To: letter.From}, ID: letter.Answers, Kind: keylog.ReplyKind}
	if f := letter.Confirmation; f != nil {
		a.To, a.ID, a.Kind = f.Recipient, f.Letter, keylog.ConfirmationKind
		return a, true
	}
	return a, isReply(letter)
}

// markAnswers makes the marks of some answers due. An answer to no key gets none, so strangers cannot fill the log.
func (l *keyLog) markAnswers(ctx context.Context, answers []keylog.Answer) error {
	if answers = l.MarkKnown(answers); len(answers) == 0 {
		return nil
	}
	if err := l.refresh(ctx); err != nil { // every message is in the log before it leaves
		return err
	}
	l.MarkFiles(l.MarkKnown(answers))
	return nil
}

// noteAnswer has an answer's mark written, unless the log has it.
func (k *keeper) noteAnswer(a keylog.Answer) {
	if e, found := k.keyLog.keys.WithReceipt(a.ID); !found || k.keyLog.keys.Lacks(keylog.MarkOf(e.Key, a.ID, a.Kind)) {
		k.chores.add(func(c *chores) { c.answers[a] = true })
	}
}

// awaitMark comes before a letter's acknowledgement. A log that is out of reach, or has no room even for marks, holds no
// mail up, and gets the mark later.
func (k *keeper) awaitMark(letter *client.Letter, scope string) {
	a, isAnswer := answerIn(letter, scope)
	if !isAnswer {
		return
	}
	if settled := k.chores.settling(a); settled != nil {
		k.waitBriefly(k.keeping, func() error { return k.awaitKeys(k.keeping, settled) })
	}
}
