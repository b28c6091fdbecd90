package gateway

import (
	"context"
	"math"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The network drops an answer once it is acknowledged, and then only one journal has it. So the log gets a mark first,
// by which any other copy of the gateway knows that the answer has come. A key's marks go when the key is deleted.

// maxMarks bounds a key's marks. A file has no ID before its receipt, so any answer of its recipient may be to it.
const maxMarks = 16

type answerKind uint8

const (
	replyKind answerKind = iota
	confirmationKind
)

func (k answerKind) String() string { return [...]string{"reply", "confirmation"}[k] }

// bucket is where a journal has the answers of a kind.
func (k answerKind) bucket() []byte { return [...][]byte{replyBucket, confirmationBucket}[k] }

// answer names what a letter answers, if the letter comes from that message's recipient.
type answer struct {
	pair
	id   quorum.Hash
	kind answerKind
}

// answerIn returns what a letter to some scope's identity answers, unless it is no answer.
func answerIn(letter *client.Letter, scope string) (answer, bool) {
	if f := letter.Confirmation; f != nil {
		return answer{pair{scope, client.Identity(f.Recipient)}, f.Letter, confirmationKind}, true
	}
	return answer{pair{scope, letter.From}, letter.Answers, replyKind}, isReply(letter)
}

// answerMark says that a key's message has been answered, if the message's ID starts so.
type answerMark struct {
	Block  blockID
	Number int // of the key, in its block
	Kind   answerKind
	ID     [8]byte
}

func markOf(key string, id quorum.Hash, kind answerKind) answerMark {
	block, number := locate(key)
	return answerMark{block, number, kind, [8]byte(id[:])}
}

// Code implements the canonical encoding.
func (m *answerMark) Code(c *wire.Coder) {
	c.Fixed(m.Block[:])
	wire.Small(c, &m.Number, blockSize-1)
	wire.Small(c, &m.Kind, confirmationKind)
	c.Fixed(m.ID[:])
}

type keptMark struct {
	answerMark
	edition uint64
}

func indexOfMark(marks []keptMark, m answerMark) int {
	return slices.IndexFunc(marks, func(kept keptMark) bool { return kept.answerMark == m })
}

func (s *keySet) addMark(m answerMark, edition uint64) {
	marks := s.marks[m.Block]
	if i := indexOfMark(marks, m); i >= 0 {
		marks[i].edition = max(marks[i].edition, edition)
	} else if !s.spent[m.Block].numbers.has(m.Number) {
		s.marks[m.Block] = append(marks, keptMark{m, edition})
		s.factSize += len(wire.Encode(&m))
	}
}

// dropMarks forgets those of some spent keys.
func (s *keySet) dropMarks(spent block) {
	s.marks[spent.ID] = slices.DeleteFunc(s.marks[spent.ID], func(m keptMark) bool {
		gone := spent.Numbers.has(m.Number)
		if gone {
			s.factSize -= len(wire.Encode(&m.answerMark))
		}
		return gone
	})
	if len(s.marks[spent.ID]) == 0 {
		delete(s.marks, spent.ID)
	}
}

// lacks reports whether a mark is news. That of a spent key is not.
func (s *keySet) lacks(m answerMark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return indexOfMark(s.marks[m.Block], m) < 0 && !s.spent[m.Block].numbers.has(m.Number)
}

func (s *keySet) hasMark(m answerMark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return indexOfMark(s.marks[m.Block], m) >= 0
}

func (s *keySet) countMarks(key string) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	block, number := locate(key)
	for _, m := range s.marks[block] {
		if m.Number == number {
			count++
		}
	}
	return count
}

// markAnswers makes the marks of some answers due. An answer to no key gets none, so strangers cannot fill the log.
func (l *keyLog) markAnswers(ctx context.Context, answers []answer) error {
	if answers = l.markKnown(answers); len(answers) == 0 {
		return nil
	}
	if err := l.refresh(ctx); err != nil { // every message is in the log before it leaves
		return err
	}
	answers = l.markKnown(answers)
	for _, claim := range l.keys.claimsUpTo(math.MaxUint64).Entries {
		if claim.Place == nil || !claim.Place.isFile() {
			continue
		}
		room := maxMarks - l.keys.countMarks(claim.Key)
		for _, a := range answers {
			if room > 0 && a.pair == claim.pair() {
				l.marks[markOf(claim.Key, a.id, a.kind)] = true
				room--
			}
		}
	}
	return nil
}

// markKnown is markAnswers for those whose IDs a receipt or a claim has. It returns the others.
func (l *keyLog) markKnown(answers []answer) (others []answer) {
	var unlogged map[quorum.Hash]entry
	for _, a := range answers {
		e, found := l.keys.withReceipt(a.id)
		if !found {
			if unlogged == nil {
				unlogged = l.unloggedByID()
			}
			e, found = unlogged[a.id]
		}
		if !found {
			others = append(others, a)
		} else if e.pair() == a.pair {
			l.marks[markOf(e.Key, a.id, a.kind)] = true
		}
	}
	return others
}

// unloggedByID returns the claims that have IDs, and the receipts that are yet to be written.
func (l *keyLog) unloggedByID() map[quorum.Hash]entry {
	entries := map[quorum.Hash]entry{}
	for _, e := range l.keys.claimsUpTo(math.MaxUint64).Entries {
		if e.Place != nil && !e.Place.isFile() {
			entries[e.Place.Position.Hash] = e
		}
	}
	for _, e := range l.receipts {
		entries[e.Receipt.ID] = e
	}
	return entries
}

// noteAnswer has an answer's mark written, unless the log has it.
func (k *keeper) noteAnswer(a answer) {
	if e, found := k.keyLog.keys.withReceipt(a.id); !found || k.keyLog.keys.lacks(markOf(e.Key, a.id, a.kind)) {
		k.chores.add(func(c *chores) { c.answers[a] = true })
	}
}

// awaitMark comes before a letter's acknowledgement. A log that is full or out of reach holds no mail up, and gets the
// mark later.
func (k *keeper) awaitMark(letter *client.Letter, scope string) {
	a, isAnswer := answerIn(letter, scope)
	if !isAnswer {
		return
	}
	if settled := k.chores.settling(a); settled != nil {
		k.waitBriefly(k.keeping, func() { _ = k.awaitKeys(k.keeping, settled) }) // it fails only as the gateway ends
	}
}
