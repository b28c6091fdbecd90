package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// intruder is a stranger with no seat, who reads the section's public status five times a second.
type intruder struct {
	identities int
	redraws    bool // it has a new place each time that it has left
	audience   int  // how many members it knocks at; zero is all
	aims       bool // those are the last in line to lead
	informed   int  // how many members it gives notice to; zero is its audience
	admitted   func(at time.Duration)
}

// storm has an intruder join and leave "urgently", over and over, for some minutes of steady mail.
// It returns how many handovers there were, and how many places that took.
// The network is open, so they cost nothing here, and each stands for a ticket.
func (in intruder) storm(t *testing.T, batch time.Duration, minutes int) (handovers, tickets int) {
	params := Full()
	params.Batch = batch
	w := New(Setup{Seed: 1, Params: params, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Sections: []Section{{Prefix("*"), 25}}})
	s := w.NewApp(address.Prefix{}).Open(w.NewApp(address.Prefix{}))
	w.Run(10 * time.Second)
	witness, first, lastLeave := w.nodes[0], w.Section(address.Address{}), uint64(0)
	for range in.identities {
		n := w.addNode(quorum.NewSecret(w.dice.seed()), w.endpoint(len(w.nodes)), w.pool.NewMemory())
		n.hostile = true
		n.Start()
		n.machine = inert{}
		join, leave := &peer.Join{Contact: n.Contact}, &peer.Leave{Node: n.Contact.Key}
		draw := func() {
			join.Address = w.dice.seed()
			join.Signature = w.Network.Sign(n.secret, join.Digest(w.Network))
			leave.Signature = w.Network.Sign(n.secret, leave.Digest(w.Network, join.Address))
			tickets++
		}
		draw()
		var tick func()
		wasListed := false
		tick = func() {
			w.After(200*time.Millisecond, tick)
			status, _ := witness.Status()
			_, listed := status.Census.Find(n.Contact.Key)
			if wasListed && !listed && in.redraws {
				draw()
			}
			if listed && !wasListed && in.admitted != nil {
				in.admitted(w.now)
			}
			wasListed = listed
			var m peer.Message = join
			if listed {
				if lastLeave == status.Ref.Generation {
					return
				}
				m, lastLeave = leave, status.Ref.Generation
			}
			last := w.leaders(25)[25-in.audience:]
			for i, to := range status.Census.Members {
				heard := in.audience == 0 || (i+25-int(status.Ref.Generation+1)%25)%25 < in.audience
				if in.aims {
					heard = slices.Contains(last, w.byKey[to.Key])
				}
				if heard && (!listed || in.informed == 0 || slices.Contains(w.leaders(25)[:in.informed], w.byKey[to.Key])) {
					n.send(core.Send{To: to.Contact, Data: peer.Encode(m)})
				}
			}
		}
		tick()
	}
	for range 60 * minutes {
		s.Send(1, 100)
		w.Run(time.Second)
	}
	if violation := w.Result().Violation; violation != nil {
		t.Error(violation)
	}
	return int(w.Section(address.Address{}).Generation - first.Generation), tickets
}

// One ticket buys a link that admits, one that seats and one that lets go.
const eachTicket = 3

func TestAStrangerPaysForTheHandoversThatItCauses(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		intruder
		batch time.Duration
		most  int
	}{
		"one ticket":   {intruder{identities: 1}, 0, eachTicket},
		"four tickets": {intruder{identities: 4}, 0, 4 * eachTicket},
		// The wait after a handover that changed nothing doubles.
		"a ticket that half of the members see": {intruder{identities: 1, audience: 12}, 0, 10},
		"a ticket that leaders never see":       {intruder{identities: 1, audience: 12, aims: true}, 0, 10},
		// A new key rests for ten seconds. Batches help only so far, since each leaver's handover takes the waiting joins along.
		"tickets without end":               {intruder{identities: 4, redraws: true}, 0, 61},
		"tickets without end, with batches": {intruder{identities: 4, redraws: true}, 10 * time.Minute, 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			handovers, tickets := c.storm(t, c.batch, 10)
			if t.Logf("%d handovers for %d tickets", handovers, tickets); handovers > c.most || handovers == 0 {
				t.Errorf("want from 1 to %d", c.most)
			}
		})
	}
}

// A ticket can be used again, but only after a rest of fifteen minutes each time. So in 32 minutes it is used three times.
func TestATicketIsUsedAgainOnlyAfterEachRest(t *testing.T) {
	t.Parallel()
	for name, informed := range map[string]int{"all members have its notice": 0, "just over a third of them have that": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const uses, rest = 3, 15 * time.Minute
			var admitted []time.Duration
			in := intruder{identities: 1, informed: informed, admitted: func(at time.Duration) { admitted = append(admitted, at) }}
			handovers, _ := in.storm(t, 0, 32)
			if len(admitted) != uses || admitted[1]-admitted[0] < rest || admitted[2]-admitted[1] < rest || handovers > uses*eachTicket {
				t.Errorf("one ticket was admitted at %v, and bought %d handovers", admitted, handovers)
			}
		})
	}
}
