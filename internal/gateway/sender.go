package gateway

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// roomWait is how long a message waits for room in a client that has very many for the same recipient.
const roomWait = 5 * time.Second

var errBacklog = errors.New("too many messages to this recipient have no receipt yet, or a file to it has none")

// sender passes one identity's messages from the journal to the client, and their outcomes back. The package's comment
// says how the two are kept in step.
type sender struct {
	config    *Config
	log       *slog.Logger
	journal   *journal
	client    *client.Client
	keys      *keyView
	metrics   *metrics
	unstamped chan struct{} // is the stamper's

	turns      turns
	sendings   sync.Map // of *client.Sending by idempotency key, until they end
	salts      sync.Map // likewise, of those that this run has signed
	settled    sync.Map // has the salts of restored messages whose outcomes the journal has, until they end again
	diagnosing sync.Mutex
}

// resume gives the client the messages that are in the journal alone.
func (s *sender) resume() error {
	restored := map[address.Address][]*client.Sending{}
	for _, sending := range s.client.Pending() {
		to := sending.Message.Stream.Recipient
		restored[to] = append(restored[to], sending)
	}
	queues, err := s.journal.queues(maps.Keys(restored))
	if err != nil {
		return err
	}
	s.bodies().sweep(queues)
	for to, q := range queues {
		for _, r := range q.records {
			if r.Stamp != 0 && !s.config.sharesLog() {
				s.keys.keyLog.former[r.Key] = r.formerUse
			}
		}
		sendings := q.lastEnded.after(restored[to])
		restored[to] = restored[to][:len(restored[to])-len(sendings)]
		for _, sending := range restored[to] {
			s.settled.Store(sending.Message.Salt, true)
		}
		if !s.journal.united && len(sendings) > 0 {
			q.records, err = s.skipEnded(q, &sendings[0].Message)
			if err != nil {
				return err
			}
		}
		if err := s.resumeQueue(q.records, sendings); err != nil {
			return err
		}
	}
	for _, ended := range restored { // the journal has their outcomes, and the client is yet to find them again
		for _, sending := range ended {
			sending.Release()
		}
	}
	return s.journal.markUnited()
}

func (s *sender) resumeQueue(records []*record, sendings []*client.Sending) error {
	// The journal was the older file of a backup of format 4. What it lacks may be in no log, so it must not leave.
	if len(sendings) > len(records) {
		if _, err := sendings[len(records)].Withdraw(); err != nil {
			return err
		}
	}
	if len(records) == 0 {
		return nil
	}
	to, saved := records[0].To, min(len(records), len(sendings))
	defer s.turns.take(to)()
	for i, r := range records[:saved] {
		if err := s.mend(r, sendings[i]); errors.Is(err, client.ErrCopyLost) {
			s.log.Warn("the gateway's state lacks the content of a file, and it sends no more of that", "key", r.Key)
			if _, err := sendings[i].Withdraw(); err != nil {
				return err
			}
			return s.handOn(to, records[i:])
		} else if err != nil {
			return err
		}
		s.watch(r, sendings[i])
	}
	return s.handOn(to, records[saved:])
}

// handOn gives the client the end of a recipient's queue. Callers may have been told that it is pending, so what there is no room for waits.
func (s *sender) handOn(to client.Identity, records []*record) error {
	turn := s.turns.of(to)
	turn.unsent, turn.room = nil, 0
	var handed []held
	for i, r := range records {
		sending, err := s.queue(expired(errBacklog), r)
		if err == nil {
			handed = append(handed, held{r, sending, s})
		} else if !errors.Is(err, client.ErrIdentity) && !errors.Is(err, errBodyLost) {
			s.putOff(to, records[i:])
			break
		} else if err := s.journal.mustSave(s.journal.refuse(r, err)); err != nil {
			return err
		}
	}
	return s.saveAndWatch(handed)
}

func (s *sender) saveAndWatch(handed []held) error {
	for _, h := range handed {
		if err := s.journal.mustSave(h.sending.Save()); err != nil {
			return err
		}
		s.watch(h.record, h.sending)
	}
	return nil
}

func (s *sender) putOff(to client.Identity, records []*record) {
	s.turns.of(to).unsent = records
	time.AfterFunc(time.Second, func() {
		defer s.turns.take(to)()
		if s.keys.open.Err() == nil && !s.turns.of(to).repeating {
			_ = s.handOn(to, s.turns.of(to).unsent) // it fails only once the gateway is closed
		}
	})
}

// watch takes on a message that the client has saved.
func (s *sender) watch(r *record, sending *client.Sending) {
	key, body := r.Key, r.Body
	s.sendings.Store(key, sending)
	s.metrics.pending.Inc()
	s.keys.chores.add(func(c *chores) { c.held = append(c.held, held{r, sending, s}) })
	go func() {
		_, _ = sending.Delivered(context.Background()) // ended has the outcome
		s.sendings.CompareAndDelete(key, sending)
		s.salts.CompareAndDelete(key, sending.Message.Salt)
		s.metrics.pending.Dec()
		s.dropBody(key, body)
	}()
}

// ended saves outcomes, before the client forgets their messages.
func (s *sender) ended(outcomes []client.Outcome) error {
	outcomes = slices.DeleteFunc(slices.Clone(outcomes), func(o client.Outcome) bool {
		_, again := s.settled.LoadAndDelete(o.Message.Salt)
		return again
	})
	var receipts []keylog.Entry
	var keys []string
	err := s.journal.end(outcomes, func(r *record, outcome *client.Outcome) {
		if s.settle(r, outcome); r.State == delivered {
			receipts, keys = append(receipts, s.keys.entry(r)), append(keys, r.Key)
		}
	})
	if len(receipts) > 0 {
		s.keys.chores.add(func(c *chores) { c.receipts = append(c.receipts, receipts...) })
		s.keys.reconciler.add(keys...)
	}
	signal(s.unstamped)
	return s.journal.mustSave(err)
}

// settle fills in a record from its outcome. It gives no receipt without checking that it is for this very content.
func (s *sender) settle(r *record, outcome *client.Outcome) {
	delivery := &outcome.Delivery
	dossier, err := s.dossierOf(r, outcome)
	if err != nil {
		r.State, r.Reason = unknown, "outcome unknown: "+err.Error()
		return
	}
	r.State, r.Receipt = delivered, receiptOf(delivery, delivery.Receipt.Message)
	if len(delivery.Receipt.Later) > 0 {
		r.Run, r.later = &delivery.Receipt.Attestation.Position.Hash, delivery.Receipt.Later
	}
	r.setDossier(dossier)
}

// takeBack withdraws a message whose key is taken, and with it all later ones to its recipient.
// Those of them whose keys are free are signed anew.
func (s *sender) takeBack(r *record, first *client.Sending) error {
	defer s.turns.take(r.To)()
	withdrawn, err := first.Withdraw()
	if err != nil {
		return err
	}
	turn := s.turns.of(r.To)
	if turn.repeating { // so this message was withdrawn before
		return nil
	}
	return s.takeOverQueue(r.To, len(withdrawn)+len(turn.unsent))
}

// signAnew ends those of a recipient's last records whose keys are in the log, and hands the others on.
func (s *sender) signAnew(to client.Identity, count int) error {
	records, err := s.journal.takeBack(to, count, s.keys.inLog)
	if err != nil {
		return s.journal.mustSave(err)
	}
	return s.handOn(to, records)
}
