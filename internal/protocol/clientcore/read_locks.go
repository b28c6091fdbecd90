package clientcore

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
)

// A device with a key of its own opens a letter with the secret from an unlock (package secrecy). No application sees
// an unlock. The inbox acknowledges each once the device is done with its letters.

// locks is what such a device has learnt from its lists and its unlocks.
type locks struct {
	in      *inbox
	ring    secrecy.Ring
	secrets map[secretName]secrecy.Secret
	unacked map[mail.Stream][]takenUnlock // by the stream that has brought them, in order
	needed  map[mail.Stream][]mail.Stream // those streams, by the stream that their first unlock opens

	// begun counts the fetchings of the lists that were for the ring's sake, and ended is the last that has brought any.
	begun, ended int
	fetching     bool
	fetchAgain   bool
	fetched      time.Time

	drain lockedDrain
}

// secretName says which message a secret opens.
type secretName struct {
	stream       mail.Stream
	encapsulated secrecy.Public
}

// nameOfSecret returns what opens a message, or reports that the message is not encrypted.
func nameOfSecret(m *mail.Message) (_ secretName, encrypted bool) {
	key, encrypted := secrecy.Encapsulated(m.Payload)
	return secretName{m.Stream.Original(), key}, encrypted
}

type takenUnlock struct {
	position        mail.Position
	*secrecy.Unlock // nil if it opens nothing
}

func newLocks(in *inbox) *locks {
	return &locks{
		in: in, ring: secrecy.Ring{}, secrets: map[secretName]secrecy.Secret{},
		unacked: map[mail.Stream][]takenUnlock{}, needed: map[mail.Stream][]mail.Stream{},
	}
}

// secretFor returns what opens a message, or nil.
func (l *locks) secretFor(m *mail.Message) *secrecy.Secret {
	if l == nil {
		return nil
	}
	name, _ := nameOfSecret(m)
	if secret, known := l.secrets[name]; known {
		return &secret
	}
	return nil
}

// takeLists takes the secrets in the identity's lists.
func (l *locks) takeLists(lists mail.KeyLists) {
	for _, list := range lists {
		l.ring.Take(l.in.identity.Secret, list)
	}
	stirLocked(l.in.reader)
}

// fetch asks for the lists, and returns the count of a fetching that begins from now on.
func (l *locks) fetch() int {
	if l.fetching {
		l.fetchAgain = true
		return l.begun + 1
	}
	l.begun, l.fetching, l.fetchAgain = l.begun+1, true, false
	b := l.in.background(func(err error) {
		l.fetching = false
		if r := l.in.reader; r != nil {
			r.end(err)
		}
	})
	l.in.m.steps.after(b.task, l.fetched.Add(relistPause).Sub(l.in.m.now), func() {
		deviceEditor{b}.fetchListing(func(agreed listing) {
			if l.fetching, l.fetched = false, l.in.m.now; len(agreed.keyLists()) > 0 {
				l.ended = l.begun
			}
			if b.succeed(); l.fetchAgain {
				l.fetch()
			}
		})
	})
	return l.begun
}

// doubt has a quorum asked, if a member says that the device has been removed.
func (l *locks) doubt(refusal error) {
	if l != nil && errors.Is(refusal, mail.ErrRemoved) && !l.fetching {
		l.fetch()
	}
}

// takeUnlock takes a verified message of a stream that Unlocks, which the cursor has just passed.
func takeUnlock(in *inbox, letter *Signed) {
	name, l := letter.Message.Stream, in.locks
	if l == nil { // the identity's own key opens all mail
		ackUnlock(in, name, letter.Position)
		return
	}
	unlock := l.ring.Open(in.m.network, &letter.Message)
	if unlock != nil {
		for _, secret := range unlock.Secrets {
			if key := (secretName{unlock.Stream, secret.Encapsulated}); !l.secrets[key].Shared {
				l.secrets[key] = secret
			}
		}
	}
	if l.unacked[name] = append(l.unacked[name], takenUnlock{letter.Position, unlock}); len(l.unacked[name]) == 1 {
		l.release(name, nil)
	}
}

func ackUnlock(in *inbox, name mail.Stream, position mail.Position) {
	if in.identity.Acking != AsNobody {
		in.ack(name, position, true, nil)
	}
}

// doneWith returns how far the device is done with a stream, as its sender numbers it.
func (l *locks) doneWith(original mail.Stream) (number uint64) {
	number = l.in.cursors[original].done().Number
	for _, sequel := range l.in.sequels[original] {
		if done := l.in.cursors[sequel].done().Number; done > 0 {
			number = max(number, sequel.Base.Number+done)
		}
	}
	return number
}

// acknowledged follows the device's acknowledgement of a stream. A quorum may have said that some others are done with.
func (l *locks) acknowledged(name mail.Stream, recalled map[mail.Stream]uint64) {
	if l == nil || name.Unlocks {
		return
	}
	waiting := l.needed[name.Original()]
	delete(l.needed, name.Original())
	for _, unlocks := range waiting {
		l.release(unlocks, recalled)
	}
}

// release acknowledges the first unlocks of a stream, as far as they are needed no longer.
func (l *locks) release(name mail.Stream, recalled map[mail.Stream]uint64) {
	for len(l.unacked[name]) > 0 {
		first := l.unacked[name][0]
		if u := first.Unlock; u != nil {
			if max(l.doneWith(u.Stream), recalled[u.Stream]) < u.Last {
				l.needed[u.Stream] = append(l.needed[u.Stream], name)
				return
			}
			for _, secret := range u.Secrets {
				delete(l.secrets, secretName{u.Stream, secret.Encapsulated})
			}
		}
		l.unacked[name] = l.unacked[name][1:]
		ackUnlock(l.in, name, first.position)
	}
	delete(l.unacked, name)
}

// unmet returns the streams whose letters some unlock waits for, and that the device has not had so far. Those letters
// may have left the mailbox.
func (l *locks) unmet() []mail.Stream {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(l.needed), compareStreams), func(opened mail.Stream) bool {
		return !slices.ContainsFunc(l.needed[opened], func(name mail.Stream) bool {
			return l.unacked[name][0].Last > l.in.cursors[opened].yielded.Number
		})
	})
}
