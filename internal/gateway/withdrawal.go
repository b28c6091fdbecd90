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
// saved, and has not offered to the log, can be withdrawn. The keeper offers all that it takes from its chores.

var errSeen = problem{
	errors.New("the message cannot be withdrawn, since the network or another copy of the gateway may have it"),
	http.StatusConflict,
}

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

// retract keeps a key's message from the keeper, with the later ones to its recipient, unless it has been offered.
// It returns that message, or nil if none is signed.
func (l *choreList) retract(owner *sender, r *record) (first *client.Sending, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.unoffered[owner.keys.scope+r.Key] {
		return nil, errSeen
	}
	delete(l.unoffered, owner.keys.scope+r.Key)
	l.next.held = slices.DeleteFunc(l.next.held, func(h held) bool {
		if h.owner != owner || h.record.To != r.To || hasEnded(h.sending) {
			return false
		}
		if h.record.Key == r.Key {
			first = h.sending
		}
		return first != nil
	})
	return first, nil
}

// withdraw erases a pending record, and spends its key. Later messages to its recipient are signed anew.
// It succeeds only if the message never arrives, so it leaves a record that is delivered or unknown.
func (s *sender) withdraw(ctx context.Context, key string) error {
	r, err := s.keys.lookUp(ctx, key)
	switch {
	case err != nil:
		return err
	case r.State == refused:
		return s.journal.forgetRefused(key)
	case r.State != pending:
		return problem{fmt.Errorf("the message cannot be withdrawn, since it is %v", r.State), http.StatusConflict}
	}
	if err := s.withdrawInTurn(r); err != nil {
		return err
	}
	s.dropBody(key, r.Body)
	logged := s.keys.chores.add(func(c *chores) { c.deletions = append(c.deletions, s.keys.scope+key) })
	s.keys.waitBriefly(ctx, func() { _ = s.keys.awaitKeys(s.keys.open, logged) }) // it fails only as the gateway ends
	return nil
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
	first, err := s.keys.chores.retract(s, r)
	if err != nil {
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
