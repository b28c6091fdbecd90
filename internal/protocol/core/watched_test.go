package core_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// watched is a node under attack, whose work is counted.
type watched struct {
	*node
	core.Machine
	kv.Store
	w *network

	scanned, mostScanned int // records, in this turn and in the worst
	charged              map[quota.Host]time.Duration
	paused               map[quorum.PublicKey]int
}

// monitor restarts a node with counters round its machine and its disk.
func (w *network) monitor(n *node) *watched {
	v := &watched{node: n, Store: n.store, w: w, charged: map[quota.Host]time.Duration{}, paused: map[quorum.PublicKey]int{}}
	var err error
	config := core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, Entropy: sha256.Sum256(n.Key[:])}
	if v.Machine, err = core.New(config, v, w.now); err != nil {
		w.Fatal(err)
	}
	n.machine = v
	w.turn(n)
	w.run(5 * time.Second)
	return v
}

func (v *watched) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	v.Store.Scan(lo, hi, func(key, value []byte) bool {
		v.scanned++
		return visit(key, value)
	})
}

func (v *watched) Flush(now time.Time) core.Effects {
	effects := v.Machine.Flush(now)
	v.scanned, v.mostScanned = 0, max(v.mostScanned, v.scanned)
	for _, charge := range effects.Charges {
		v.charged[charge.Host] += charge.Work
	}
	for _, pause := range effects.Pauses {
		v.paused[pause.Peer]++
	}
	return effects
}

func host(i int) quota.Host { return quota.HostOf(fmt.Sprintf("192.0.%d.%d:1", i>>8, i&255)) }

// call makes a call from a remote host.
func (v *watched) call(from quota.Host, request call.Request) call.ID {
	v.w.calls++
	v.w.turn(v.node, core.Call{ID: v.w.calls, Host: from, Request: request})
	return v.w.calls
}

// read subscribes with a pass that is dated some milliseconds ago, and so differs from others.
func (v *watched) read(from quota.Host, holder *quorum.Secret, age int) call.ID {
	return v.call(from, call.Read{Pass: mail.NewPass(v.w.Network, holder, v.Key, v.w.now.Add(-time.Duration(age)*time.Millisecond))})
}

// between returns a writer of one of many streams from one identity to another.
func (w *network) between(sender, recipient *quorum.Secret, i int) *writer {
	s := &writer{net: w.Network, secret: sender, stream: mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(recipient.Public())}}
	binary.BigEndian.PutUint64(s.stream.Nonce[:], uint64(i))
	return s
}

// fill gives an identity one byte from itself on each of many streams, and returns those.
func (w *network) fill(owner *quorum.Secret, streams int) (writers []*writer) {
	var sends []core.Input
	for i := range streams {
		writers, w.calls = append(writers, w.between(owner, owner, i)), w.calls+1
		sends = append(sends, core.Call{ID: w.calls, Request: call.Send{Messages: writers[i].write(1, 1)}})
		if len(sends) == 250 || i == streams-1 {
			w.turn(w.nodes[0], sends...)
			w.run(time.Second)
			sends = nil
			if err := w.outcome(w.calls); err != nil {
				w.Fatalf("stream %d: %v", i, err)
			}
		}
	}
	w.run(5 * time.Second)
	clear(w.events)
	return writers
}

// drain takes all that a subscription has to give, and returns the messages and whether it has caught up.
func (v *watched) drain(id call.ID) (messages []mail.Message, caughtUp bool) {
	for v.w.run(time.Second); len(v.w.events[id]) > 0; v.await(id) {
		events := v.w.events[id]
		delete(v.w.events, id)
		for _, event := range events {
			switch event := event.(type) {
			case call.Mail:
				for _, run := range event.Runs {
					messages = append(messages, run.Messages...)
				}
				v.w.turn(v.node, core.Call{ID: id, Request: call.More{}})
			case call.CaughtUp:
				caughtUp = true
			case call.Refused:
				v.w.Fatalf("the reader was refused: %v", event.Reason)
			}
		}
	}
	return messages, caughtUp
}

// await lets time pass until a call has an event, but for at most two seconds.
func (v *watched) await(id call.ID) {
	for i := 0; i < 20 && len(v.w.events[id]) == 0; i++ {
		v.w.run(100 * time.Millisecond)
	}
}
