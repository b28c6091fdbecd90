package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// A message leaves only once the log has its claim, and other copies learn of it only there. So one that this run has
// saved, and has not offered to the log, can be withdrawn, unless the log has its key from another copy. The keeper
// offers all that it takes from its chores.

var (
	errSeen = problem{
		errors.New("the message cannot be withdrawn, since the network or another copy of the gateway may have it"),
		http.StatusConflict,
	}
	errNeverRead = problem{
		errors.New("the message cannot be withdrawn before the gateway has read its keys, since it may have been sent"),
		http.StatusConflict,
	}
)

// noteUnoffered follows the saving of posted records.
func (l *choreList) noteUnoffered(scope string, records []*record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range records {
		if !r.repeats {
			l.unoffered[scope+r.Key] = true
		}
	}
}

// noteEnded is for records that have ended without an offer.
func (l *choreList) noteEnded(scope string, records []*record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range records {
		delete(l.unoffered, scope+r.Key)
	}
}

// park keeps a key's message in the chores until release, with the later ones to its recipient.
func (l *choreList) park(key string) (release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.unoffered[key] {
		return nil, errSeen
	}
	l.parked[key]++
	return func() {
		l.add(func(*chores) {
			if l.parked[key]--; l.parked[key] == 0 {
				delete(l.parked, key)
			}
		})
	}, nil
}

// offer returns the messages that are not parked, which can then no longer be withdrawn. The caller holds the lock.
func (l *choreList) offer(all []held) (offered, parked []held) {
	stopped := map[keylog.Pair]bool{}
	for _, h := range all {
		scope := h.owner.keys.scope
		pair := keylog.Pair{Scope: scope, To: h.record.To}
		if stopped[pair] || l.parked[scope+h.record.Key] > 0 {
			stopped[pair], parked = true, append(parked, h)
		} else {
			delete(l.unoffered, scope+h.record.Key)
			offered = append(offered, h)
		}
	}
	return offered, parked
}

// retract keeps a parked key from the keeper for good. If it has a first message, the later ones to its recipient go too.
func (l *choreList) retract(owner *sender, r *record, first *client.Sending) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.unoffered[owner.keys.scope+r.Key] {
		return errSeen
	}
	delete(l.unoffered, owner.keys.scope+r.Key)
	reached := false
	l.next.held = slices.DeleteFunc(l.next.held, func(h held) bool {
		reached = reached || h.sending == first
		return reached && h.owner == owner && h.record.To == r.To
	})
	return nil
}

// withdraw erases a pending record, and spends its key. Later messages to its recipient are signed anew.
// It succeeds only if the message never arrives, so it leaves a record that is delivered or unknown.
// If it is unchecked, the log could not be read just now, and a copy that runs may have used the key.
func (s *sender) withdraw(ctx context.Context, key string) (unchecked bool, err error) {
	r, err := s.keys.lookUp(ctx, key)
	switch {
	case err != nil:
		return false, err
	case r.State == refused:
		return false, s.journal.forgetRefused(key)
	case r.State != pending:
		return false, problem{fmt.Errorf("the message cannot be withdrawn, since it is %v", r.State), http.StatusConflict}
	}
	release, err := s.keys.chores.park(s.keys.scope + key)
	if err != nil {
		return false, err
	}
	defer release()
	if unchecked = !s.keys.readBriefly(ctx); !s.keys.keyLog.wasRead.Load() {
		return false, errNeverRead
	}
	if err := s.withdrawInTurn(r); err != nil {
		return false, err
	}
	s.dropBody(key, r.Body)
	logged := s.keys.chores.add(func(c *chores) { c.deletions = append(c.deletions, s.keys.scope+key) })
	s.keys.waitBriefly(ctx, func() error { return s.keys.awaitKeys(s.keys.open, logged) })
	return unchecked, nil
}

func (s *sender) withdrawInTurn(r *record) error {
	defer s.turns.take(r.To)()
	now, err := s.journal.get(r.Key)
	if err != nil {
		return err
	}
	if _, stage := s.keys.inLog(r.Key); stage != keylog.Free || now.State != pending || now.To != r.To {
		return errSeen
	}
	first := s.signedUnder(r.Key)
	if err := s.keys.chores.retract(s, r, first); err != nil {
		return err
	}
	if first != nil {
		_, err = first.Withdraw()
	}
	if err == nil {
		err = s.journal.change(func(b books) error { return b.spend(r.Key) })
	}
	if err != nil {
		return s.journal.mustSave(err)
	}
	turn := s.turns.of(r.To)
	turn.unsent = slices.DeleteFunc(turn.unsent, func(other *record) bool { return other.Key == r.Key })
	if first == nil {
		return nil
	}
	return s.takeOverQueue(r.To)
}

// signedUnder returns a key's message, or nil if the client has none.
func (s *sender) signedUnder(key string) *client.Sending {
	if sending, signed := s.sendings.Load(key); signed && !hasEnded(sending.(*client.Sending)) {
		return sending.(*client.Sending)
	}
	return nil
}
