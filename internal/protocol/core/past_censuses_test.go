package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// turnover is a network whose third section has replaced all its members. The second section has not heard of that.
type turnover struct {
	*network
	source  []*node
	leader  *node                       // of the source
	past    []call.Status               // three live keys of the destination, all of whose members have left
	trails  map[chain.Ref][]chain.Vouch // to those keys, as the relay has kept them
	races   bool                        // a wide question gets a past census too, ahead of the true one
	answers []func()                    // to be given outside any machine's turn
}

func newTurnover(t *testing.T) *turnover {
	w := &turnover{network: newNetwork(t, 2).warm(), trails: map[chain.Ref][]chain.Vouch{}}
	founders := slices.Clone(w.nodes[2*seats : 3*seats])
	noteKey := func() {
		w.run(30 * time.Second)
		w.past = append(w.past, w.status(founders[1]))
		ask := &peer.Ask{Address: founders[1].Address}
		tell := only[*peer.Tell](w.tell(w.nodes[3*seats], secret("stranger").Public(), ask))[0]
		w.trails[tell.Key] = tell.Proof.Trail
	}
	noteKey()
	n := w.add(founders[0].Address)
	config := core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, Within: n.Address.Prefix(2)}
	var err error
	if n.machine, err = core.New(config, n.store, w.now); err != nil {
		t.Fatal(err)
	}
	w.turn(n)
	noteKey()
	w.turn(founders[0], core.Leave{})
	noteKey()
	stop(founders[:1])
	for _, member := range append(founders[1:], n) {
		w.replace(member)
	}
	w.source = w.nodes[seats : 2*seats]
	w.leader = w.leaderAmong(w.source)
	return w
}

// linksTo answers a question with the genuine links to a past key, and no further.
func (w *turnover) linksTo(key call.Status, ask peer.Ask) *peer.Tell {
	ask.Brief, ask.Forward = false, false
	whole := only[*peer.Tell](w.tell(w.nodes[len(w.nodes)-1], secret("stranger").Public(), &ask))[0]
	links := whole.Links()
	links = links[:max(len(links)-int(whole.Key.Generation-key.Ref.Generation), 0)]
	return &peer.Tell{ID: ask.ID, Key: key.Ref, Proof: chain.Proof{Links: links}}
}

// timeToReceipt sends a message by an honest member. It calls meddle ten times a second, with the time since then.
func (w *turnover) timeToReceipt(meddle func(time.Duration)) time.Duration {
	id, began := w.sendFar(w.source[(slices.Index(w.source, w.leader)+1)%seats]), w.now
	for w.outcome(id) != nil && w.now.Sub(began) < 2*time.Minute {
		meddle(w.now.Sub(began))
		w.run(100 * time.Millisecond)
		for _, answer := range w.answers {
			answer()
		}
		w.answers = nil
	}
	w.must("the message", w.outcome(id))
	w.Log("the message took", w.now.Sub(began))
	return w.now.Sub(began)
}

// besideLeader times a message whose leader carries nothing. If it lies, it passes on a past census every 14 s.
func (w *turnover) besideLeader(lies bool) time.Duration {
	const interval = 14 * time.Second
	key := w.past[0]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if ask, ok := m.(*peer.Ask); ok && lies && to == w.leader.Key {
			w.answers = append(w.answers, func() { w.send(to, from.Key, w.linksTo(key, *ask)) })
			return false
		}
		packet, ok := m.(*peer.Packet)
		return !ok || len(packet.Body) == 0 || from != w.leader
	}
	return w.timeToReceipt(func(elapsed time.Duration) {
		if !lies || elapsed%interval != 0 {
			return
		}
		key = w.past[min(int(elapsed/interval), len(w.past)-1)]
		for _, n := range w.source {
			if n != w.leader {
				w.send(w.leader.Key, n.Key, &peer.Tell{Key: key.Ref, Census: &key.Census})
			}
		}
	})
}

// besideRelay times a message whose leader carries nothing, and whose relay drops parcels.
// If the relay lies, it answers each search with the next past census.
func (w *turnover) besideRelay(lies bool) time.Duration {
	relay, given := w.nodes[3*seats], map[*node]int{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		raced := ok && w.races && packet.Attempt > 0 && slices.Contains(w.source, from)
		switch {
		case !ok || len(packet.Body) == 0:
			return true
		case from == w.leader:
			return false
		case to != relay.Key && !raced:
			return packet.Lane == 0 // or it would depend on the lane that an offer draws
		}
		w.send(to, from.Key, &peer.Confirm{Leader: to})
		ask, asks := peer.DecodeAs[*peer.Ask](packet.Body)
		if !asks || !lies || packet.Attempt > 0 && !raced {
			return asks
		}
		key := w.past[min(given[from], len(w.past)-1)]
		given[from]++
		w.answers = append(w.answers, func() {
			tell := w.linksTo(key, *ask)
			tell.Census = &key.Census
			answer := &peer.Answer{Packet: packet.ID(w.Network), Cargo: peer.Cargo{Body: peer.Encode(tell)}}
			answer.Subject, answer.Trail = &key.Ref, w.trails[key.Ref]
			if w.send(to, from.Key, answer); raced {
				w.send(from.Key, to, packet)
			}
		})
		return false
	}
	for _, n := range w.source { // so that each has met the relay
		w.tell(n, w.source[0].Key, &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: relay.Address})
	}
	w.run(5 * time.Second)
	return w.timeToReceipt(func(time.Duration) {})
}

func TestPastCensusesInTurnMakeNoMailLate(t *testing.T) {
	t.Parallel()
	for name, timeBeside := range map[string]func(*turnover, bool) time.Duration{
		"leader": (*turnover).besideLeader,
		"relay":  (*turnover).besideRelay,
		"relay that answers wide questions first": func(w *turnover, lies bool) time.Duration {
			w.races = true
			return w.besideRelay(lies)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if took := timeBeside(newTurnover(t), false); took > 10*time.Second {
				t.Errorf("without a lie the message took %v", took)
			}
			if took := timeBeside(newTurnover(t), true); took > 10*time.Second {
				t.Errorf("the message took %v", took)
			}
		})
	}
}
