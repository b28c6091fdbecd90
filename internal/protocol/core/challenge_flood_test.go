package core_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/quorum"
)

// besieged has four anchors in sections that are no neighbours. Each node has a host of its own, and
// the questions to the anchors wait on their connections while those are paused, as under a real driver.
type besieged struct {
	*network
	anchors []*node
	lines   []*uplink
	apis    map[*node]quota.Work[quota.Host]
	asked   map[call.ID]*chain.Challenge
	// floodOff and honestOff are how far the flood's clocks are out, and the new client's.
	floodOff  []time.Duration
	honestOff time.Duration
}

type uplink struct {
	from, to *node
	host     quota.Host
	queue    []peer.Message
	resumes  time.Time
}

func newBesieged(t *testing.T) *besieged {
	seated := []int{0, 3 * seats, 5 * seats, 6 * seats}
	w := &besieged{apis: map[*node]quota.Work[quota.Host]{}, asked: map[call.ID]*chain.Challenge{}, floodOff: []time.Duration{0}}
	w.network = newAlteredNetwork(t, 3, func(config *genesis.Config) {
		for _, i := range seated {
			config.Nodes[i].Anchor = true
		}
	})
	lines := map[[2]quorum.PublicKey]*uplink{}
	for _, i := range seated {
		w.anchors = append(w.anchors, w.nodes[i])
	}
	for i, n := range w.nodes {
		w.apis[n] = quota.NewWork[quota.Host]()
		for _, anchor := range w.anchors {
			if anchor != n {
				l := &uplink{from: n, to: anchor, host: quota.HostOf(fmt.Sprintf("198.51.100.%d:1", i))}
				w.lines, lines[[2]quorum.PublicKey{n.Key, anchor.Key}] = append(w.lines, l), l
			}
		}
	}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		l := lines[[2]quorum.PublicKey{from.Key, to}]
		if l == nil || !is[*peer.AskAnchor](m) {
			return true
		}
		l.queue = append(l.queue, m)
		return false
	}
	return w
}

const siegeStep = 50 * time.Millisecond

func (w *besieged) step() {
	for _, l := range w.lines {
		for len(l.queue) > 0 && !l.resumes.After(w.now.Add(siegeStep)) {
			frame := core.Frame{From: l.from.Key, Host: l.host, Data: peer.Encode(l.queue[0])}
			l.queue = l.queue[1:]
			for _, pause := range w.turn(l.to, frame).Pauses {
				l.resumes = w.now.Add(pause.For)
			}
		}
	}
	w.run(siegeStep)
}

// challenge has a new client ask a node, and charges its host as the API would.
func (w *besieged) challenge(n *node, host quota.Host, off time.Duration) call.ID {
	w.calls++
	c := &chain.Challenge{Nonce: sha256.Sum256(fmt.Append(nil, w.calls)), Time: chain.Millis(w.now.Add(off)), Ahead: chain.Millis(w.now)}
	w.asked[w.calls] = c
	w.apis[n].Charge(w.now, host, quota.Call)
	for _, charge := range w.turn(n, core.Call{ID: w.calls, Host: host, Request: call.Prove{Challenge: c}}).Charges {
		w.apis[n].Charge(w.now, charge.Host, charge.Work)
	}
	return w.calls
}

func (w *besieged) confirmed(id call.ID) bool {
	if !has[call.Proved](w.network, id) {
		return false
	}
	proved := w.events[id][0].(call.Proved)
	return w.asked[id].Answered(w.Network, proved.Answer, proved.Among)
}

// flood has some hosts ask some nodes so many times a second, as far as the API allows.
// After a while a new client asks each anchor, and it returns how many answer.
func (w *besieged) flood(nodes []*node, hosts, rate int, while time.Duration) (answered int) {
	var honest []call.ID
	for passed := time.Duration(0); passed < while+6*time.Second; passed += siegeStep {
		for i := range hosts * rate {
			host, due := quota.HostOf(fmt.Sprintf("203.0.113.%d:1", i%hosts)), time.Duration(i)*siegeStep%time.Second == passed%time.Second
			for _, n := range nodes {
				if due && !w.apis[n].Spent(w.now, host) {
					w.challenge(n, host, w.floodOff[i%len(w.floodOff)])
				}
			}
		}
		if passed == while {
			for _, anchor := range w.anchors {
				honest = append(honest, w.challenge(anchor, quota.HostOf("192.0.2.1:1"), w.honestOff))
			}
		}
		w.step()
	}
	for _, id := range honest {
		if w.confirmed(id) {
			answered++
		}
	}
	return answered
}

func TestOneHostsChallengesKeepNoNewClientFromStarting(t *testing.T) {
	t.Parallel()
	w := newBesieged(t)
	if answered := w.flood(w.nodes, 1, 100, 3*time.Second); answered < len(w.anchors) {
		t.Errorf("a new client is answered by %d of the anchors", answered)
	}
}

// The anchors do not answer these, so each waits out its time. The last are at the edge, where the node cannot tell.
func TestChallengesWithWrongTimesKeepNoNewClientFromStarting(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{time.Hour, -time.Hour, -chain.DefaultParams().Skew} {
		w := newBesieged(t)
		w.floodOff = []time.Duration{off}
		if answered := w.flood(w.anchors, 100, 1, 6*time.Second); answered < len(w.anchors) {
			t.Errorf("while clocks are out by %v, a new client is answered by %d of %d anchors", off, answered, len(w.anchors))
		}
	}
}

// The flood has the right time. Or it has times in every band, some of which the anchors will dispute, and the new client's clock is out too.
func TestManyHostsChallengesKeepNoNewClientFromStarting(t *testing.T) {
	t.Parallel()
	wrong := []time.Duration{0, -3 * time.Minute, 3 * time.Minute, -5 * time.Minute, 5 * time.Minute, time.Hour}
	for _, c := range []struct {
		flood  []time.Duration
		honest time.Duration
	}{{wrong[:1], 0}, {wrong, 0}, {wrong, -4 * time.Minute}} {
		if answeredInASiege(t, c.flood, c.honest) == 0 {
			t.Errorf("with clocks that are out by %v, no anchor answers a new client", c)
		}
	}
}

func answeredInASiege(t *testing.T, floodOff []time.Duration, honestOff time.Duration) int {
	w := newBesieged(t)
	w.floodOff, w.honestOff = floodOff, honestOff
	junk := []peer.Message{&peer.AskAnchor{Bundle: &chain.Bundle{Earliest: w.Founded, Latest: w.Founded}}}
	for i := range 100 { // these ask the anchors themselves, which leaves each host a hundredth of their time
		stranger := &node{Node: chain.Node{Contact: chain.Contact{Key: secret("stranger", i).Public()}}}
		for _, anchor := range w.anchors {
			w.lines = append(w.lines, &uplink{from: stranger, to: anchor, host: quota.HostOf(fmt.Sprintf("10.0.0.%d:1", i)), queue: slices.Repeat(junk, 300)})
		}
	}
	return w.flood(w.anchors, 16, 2, 12*time.Second)
}
