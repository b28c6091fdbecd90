package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
)

// roomWait is how long a message waits for room in a client that has very many for the same recipient.
const roomWait = 5 * time.Second

var errBacklog = errors.New("too many messages to this recipient have no receipt yet, or a file to it has none")

// sender has the client sign one identity's pending records, and tells the log of their receipts.
type sender struct {
	config  *Config
	log     *slog.Logger
	journal *journal
	client  *client.Client
	keys    *keyView
	metrics *metrics

	turns      turns
	sendings   sync.Map // of *client.Sending by idempotency key, until they end
	signed     sync.Map // of their *record by sent.Letter
	diagnosing sync.Mutex
}

func byRecipient(sendings []*client.Sending) map[address.Address][]*client.Sending {
	lines := map[address.Address][]*client.Sending{}
	for _, sending := range sendings {
		to := sending.Message.Stream.Recipient
		lines[to] = append(lines[to], sending)
	}
	return lines
}

func letterOf(s *client.Sending) sent.Letter {
	return sent.Letter{To: s.Message.Stream.Recipient, Number: s.Number}
}

// resume takes on the client's messages, and has it sign the pending records that have none.
func (s *sender) resume() error {
	if !s.journal.aligned {
		if err := s.align(); err != nil {
			return err
		}
	}
	restored := map[sent.Letter]*client.Sending{}
	for _, sending := range s.client.Pending() {
		restored[letterOf(sending)] = sending
	}
	var records []*record
	err := cmp.Or(s.client.Records.Sync(), s.journal.view(func(b books) (err error) {
		records, err = b.queue(nil)
		return err
	}))
	if err != nil {
		return err
	}
	s.bodies().sweep(records)
	queues := map[client.Identity][]held{}
	for _, r := range records {
		if r.Stamp != 0 && !s.config.sharesLog() {
			s.keys.keyLog.former[r.Key] = r.formerUse
		}
		letter := sent.Letter{To: r.kept.Address, Number: r.kept.Number}
		queues[r.To] = append(queues[r.To], held{r, restored[letter], s})
		delete(restored, letter)
	}
	for to, queue := range queues {
		if err := s.resumeQueue(to, queue); err != nil {
			return err
		}
	}
	for _, sending := range restored { // these have had their outcomes
		sending.Release()
	}
	return nil
}

func (s *sender) resumeQueue(to client.Identity, queue []held) error {
	defer s.turns.take(to)()
	for ; len(queue) > 0 && queue[0].sending != nil; queue = queue[1:] {
		h := queue[0]
		if err := s.mend(h.record, h.sending); errors.Is(err, client.ErrCopyLost) {
			s.log.Warn("the gateway's state lacks the content of a file, and it sends no more of that", "key", h.record.Key)
			if _, err := h.sending.Withdraw(); err != nil {
				return err
			}
			break
		} else if err != nil {
			return err
		}
		s.watch(h.record, h.sending)
	}
	unsigned := make([]*record, len(queue))
	for i, h := range queue {
		unsigned[i] = h.record
	}
	return s.handOn(to, unsigned)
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
		} else if err := s.refuse(err, r); err != nil {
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
	s.sendings.Store(r.Key, sending)
	s.signed.Store(letterOf(sending), r)
	s.metrics.pending.Inc()
	s.keys.chores.add(func(c *chores) { c.held = append(c.held, held{r, sending, s}) })
	go func() {
		_, _ = sending.Delivered(context.Background()) // the record has the outcome
		_ = s.journal.mustSave(s.client.Records.Sync())
		s.sendings.CompareAndDelete(r.Key, sending)
		s.signed.CompareAndDelete(letterOf(sending), r)
		s.metrics.pending.Dec()
		s.dropBody(r.Key, r.Body)
	}()
}

// ended has the log told of receipts, in the order of their streams. The client saves them meanwhile.
func (s *sender) ended(outcomes []client.Outcome) error {
	var receipts []keylog.Entry
	var keys []string
	for i := range outcomes {
		o := &outcomes[i]
		if r, signed := s.signed.Load(sent.Letter{To: o.Message.Stream.Recipient, Number: o.Number}); signed && o.Err == nil {
			e := s.keys.entry(r.(*record))
			e.Receipt = receiptOf(&o.Delivery, o.Delivery.Receipt.Message)
			receipts, keys = append(receipts, e), append(keys, r.(*record).Key)
		}
	}
	if len(receipts) > 0 {
		s.keys.chores.add(func(c *chores) { c.receipts = append(c.receipts, receipts...) })
		s.keys.reconciler.add(keys...)
	}
	return nil
}

// takeBack withdraws a message whose key is taken, and with it all later ones to its recipient.
// Those of them whose keys are free are signed anew.
func (s *sender) takeBack(r *record, first *client.Sending) error {
	defer s.turns.take(r.To)()
	withdrawn, err := first.Withdraw()
	if err != nil || len(withdrawn) == 0 { // it has been taken back before
		return err
	}
	return s.takeOverQueue(r.To)
}

// signAnew ends those of a recipient's unsigned records whose keys are in the log, and hands the others on.
func (s *sender) signAnew(to client.Identity) error {
	records, err := s.journal.takeBack(to, s.keys.inLog)
	if err != nil {
		return s.journal.mustSave(err)
	}
	return s.handOn(to, records)
}
