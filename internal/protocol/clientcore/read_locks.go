package clientcore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/secrecy"
	"github.com/lanternet/lanternet/mail"
)

// A device with a key of its own opens a letter with the secret from an unlock (package secrecy). No application sees
// an unlock. The inbox acknowledges each once the device is done with its letters.

// locks is what such a device has learnt from its lists and its unlocks.
type locks struct {
	in       *inbox
	ring     secrecy.Ring
	secrets  map[secretName]heldSecret
	unacked  map[mail.Stream][]takenUnlock // by the stream that has brought them, in order
	needed   map[mail.Stream][]mail.Stream // those streams, by the stream that their first unlock opens
	recalled map[mail.Stream]uint64        // how far a quorum has said that the device is done with some streams

	// An unlock whose lock the ring lacks waits for one fetching of the lists that begins after it has come. These say
	// up to which number each stream's unlocks wait for the next fetching, and have had theirs.
	unsettled, settled map[mail.Stream]uint64
	fetching           bool
	fetched            time.Time

	drain lockedDrain
}

// secretName says which message a secret opens.
type secretName struct {
	stream       mail.Stream
	encapsulated secrecy.Public
}

type heldSecret struct {
	secrecy.Secret
	last uint64 // of its unlock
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
		in: in, ring: secrecy.Ring{}, secrets: map[secretName]heldSecret{},
		unacked: map[mail.Stream][]takenUnlock{}, needed: map[mail.Stream][]mail.Stream{},
		unsettled: map[mail.Stream]uint64{}, settled: map[mail.Stream]uint64{}, recalled: map[mail.Stream]uint64{},
	}
}

// secretFor returns what opens a message, or nil.
func (l *locks) secretFor(m *mail.Message) *secrecy.Secret {
	if l == nil {
		return nil
	}
	name, _ := nameOfSecret(m)
	held, known := l.secrets[name]
	later := m.Stream.OriginalPosition(m.After).Number >= held.last
	if !known || held.IsVoid() && later { // a later message with the same key may be a ciphertext
		return nil
	}
	return &held.Secret
}

// takeLists takes the secrets in the identity's lists.
func (l *locks) takeLists(lists mail.KeyLists) {
	for _, list := range lists {
		l.ring.Take(l.in.identity.Secret, list)
	}
	stirLocked(l.in.reader)
}

// settle has the lists fetched for an unlock that has come.
func (l *locks) settle(name mail.Stream, number uint64) {
	l.unsettled[name] = max(l.unsettled[name], number)
	l.fetch()
}

// fetch asks for the lists, unless that is under way.
func (l *locks) fetch() {
	if l.fetching {
		return
	}
	l.fetching = true
	b := l.in.background(func(err error) {
		l.fetching = false
		if r := l.in.reader; r != nil {
			r.end(err)
		}
	})
	l.in.m.steps.after(b.task, l.fetched.Add(relistPause).Sub(l.in.m.now), func() {
		waiting := l.unsettled
		l.unsettled = map[mail.Stream]uint64{}
		deviceEditor{b}.fetchListing(func(agreed listing) {
			if l.fetching, l.fetched = false, l.in.m.now; len(agreed.keyLists()) > 0 {
				for name, number := range waiting {
					l.settled[name] = max(l.settled[name], number)
				}
			}
			if b.succeed(); len(l.unsettled) > 0 {
				l.fetch()
			}
		})
	})
}

// doubt has a quorum asked, if a member says that the device has been removed.
func (l *locks) doubt(refusal error) {
	if l != nil && errors.Is(refusal, mail.ErrRemoved) {
		l.fetch()
	}
}

// takeUnlock takes a verified message of a stream that Unlocks, which the cursor has just passed. It returns the
// unlock, unless that opens nothing here.
func takeUnlock(in *inbox, letter *Signed) *secrecy.Unlock {
	name, l := letter.Message.Stream, in.locks
	if l == nil { // the identity's own key opens all mail
		ackUnlock(in, name, letter.Position)
		return nil
	}
	unlock := l.ring.Open(in.m.network, &letter.Message)
	if unlock != nil {
		for _, secret := range unlock.Secrets {
			key := secretName{unlock.Stream, secret.Encapsulated}
			if held, known := l.secrets[key]; !known || held.IsVoid() {
				l.secrets[key] = heldSecret{secret, max(held.last, unlock.Last)}
			}
		}
	}
	if l.unacked[name] = append(l.unacked[name], takenUnlock{letter.Position, unlock}); len(l.unacked[name]) == 1 {
		l.release(name)
	}
	return unlock
}

func ackUnlock(in *inbox, name mail.Stream, position mail.Position) {
	if in.identity.Acking != AsNobody {
		in.ack(name, position, true, nil)
	}
}

// isSpent reports whether the device is done with each letter of an unlock, under some name of their stream.
// The letters in the gap before a sequel are not done with, since they may return.
func (l *locks) isSpent(u *secrecy.Unlock) bool {
	names := append([]mail.Stream{u.Stream}, l.in.sequels[u.Stream]...)
	slices.SortFunc(names, func(a, b mail.Stream) int { return cmp.Compare(a.Base.Number, b.Base.Number) })
	reached := beyond(u.Last, uint64(len(u.Secrets)))
	for _, name := range names {
		if name.Base.Number <= reached {
			reached = max(reached, name.Base.Number+max(l.in.cursors[name].done().Number, l.recalled[name]))
		}
	}
	return reached >= u.Last
}

// acknowledged follows the device's acknowledgement of a stream, or a quorum's word of that.
func (l *locks) acknowledged(name mail.Stream) {
	if l == nil || name.Unlocks {
		return
	}
	waiting := l.needed[name.Original()]
	delete(l.needed, name.Original())
	for _, unlocks := range waiting {
		l.release(unlocks)
	}
}

// release acknowledges the first unlocks of a stream, as far as they are needed no longer.
func (l *locks) release(name mail.Stream) {
	for len(l.unacked[name]) > 0 {
		first := l.unacked[name][0]
		if u := first.Unlock; u != nil {
			if !l.isSpent(u) {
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
func (l *locks) unmet() (streams []mail.Stream) {
	for _, taken := range l.unacked {
		for _, u := range taken {
			if u.Unlock != nil && u.Last > max(l.in.cursors[u.Stream].yielded.Number, l.recalled[u.Stream]) {
				streams = append(append(streams, u.Stream), l.in.sequels[u.Stream]...)
			}
		}
	}
	slices.SortFunc(streams, compareStreams)
	return slices.Compact(streams)
}
