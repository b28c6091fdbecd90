package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// tell gives the node a frame from a remote host, and returns how many messages it then sends to anyone.
func (v *watched) tell(from quorum.PublicKey, at quota.Host, messages ...peer.Message) (sent int) {
	for _, send := range v.w.turn(v.node, core.Frame{From: from, Host: at, Data: peer.Encode(messages...)}).Sends {
		decoded, _ := peer.Decode(send.Data)
		sent += len(decoded)
	}
	v.w.flying = nil
	return sent
}

// For a second, one host sends a frame of 100 messages every 10 ms, each under a new key.
func TestAStrangersHostGetsOnlyItsShareOfANodesTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		message func(w *network, salt int) peer.Message
		most    int
	}{
		"questions": {func(w *network, _ int) peer.Message { return &peer.Ask{Address: w.nodes[0].Address, Census: true} }, 700},
		"packets": {func(w *network, salt int) peer.Message {
			return &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: w.nodes[seats].Address, Salt: uint64(salt)}
		}, 700},
		"wide packets": {func(w *network, salt int) peer.Message {
			return &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: w.nodes[seats].Address, Salt: uint64(salt), Attempt: 6}
		}, 100},
	} {
		w := newNetwork(t, 1)
		victim, sent := w.monitor(w.nodes[0]), 0
		for i := range 100 {
			var frame []peer.Message
			for k := range 100 {
				frame = append(frame, c.message(w, 100*i+k))
			}
			sent += victim.tell(secret("stranger", i).Public(), host(1), frame...)
			w.run(10 * time.Millisecond)
		}
		if sent == 0 || sent > c.most || len(victim.paused) == 0 {
			t.Errorf("%s: the node sent %d messages for them, and paused %d connections", name, sent, len(victim.paused))
		}
		pings := slices.Repeat([]peer.Message{&peer.Ping{}}, 1000)
		if victim.tell(secret("newcomer").Public(), host(2), pings[0]) == 0 || victim.tell(w.nodes[seats].Key, host(1), pings...) < len(pings) {
			t.Errorf("%s: a newcomer elsewhere, or a neighbour on the same host, is not heard", name)
		}
	}
}

func TestAMemberThatSendsForgeriesIsSlowedButHeard(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim, hostile, owner := w.monitor(w.nodes[0]), w.nodes[1].Key, secret("owner")
	s := w.fill(owner, 1)[0]
	forged := mail.NewAck(w.Network, owner, s.stream, s.at)
	forged.Signature[0]++
	release := &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Ack: &forged}}}
	const frames = 10
	for range frames {
		victim.tell(hostile, host(1), slices.Repeat([]peer.Message{release}, 1000)...)
	}
	if checked := w.status(victim.node).Counters.Rejected; checked == 0 || checked > frames*100 || victim.paused[hostile] == 0 {
		t.Errorf("the node rejected %d forgeries, and paused their sender %d times", checked, victim.paused[hostile])
	}
	if victim.tell(hostile, host(1), &peer.Ping{}) == 0 {
		t.Error("the member is not heard")
	}
}

func TestCallsThatSetOtherNodesToWorkCostMore(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	member := w.monitor(w.nodes[0])
	member.call(host(1), call.Prove{Address: member.Address})
	member.call(host(2), call.Prove{Address: w.nodes[3*seats].Address, Checkpoint: true})
	if near, far := member.charged[host(1)], member.charged[host(2)]; near <= 0 || far < 10*near {
		t.Errorf("a question about its own section cost %v, and one that it must route %v", near, far)
	}
}

// The first page of a chain is found by walking back over all of it, and the question takes a few bytes.
func TestAQuestionCostsAsMuchAsTheChainThatItMakesANodeRead(t *testing.T) {
	t.Parallel()
	const links = 1500
	w := newAgedNetwork(t, 0, links)
	member := w.monitor(w.nodes[0])
	for range 2 {
		clear(member.charged)
		if member.call(host(1), call.Prove{Address: member.Address}); member.charged[host(1)] < links*quota.Lookup {
			t.Errorf("a client paid %v", member.charged[host(1)])
		}
	}
	questions := slices.Repeat([]peer.Message{&peer.Ask{Address: member.Address}}, 100)
	for name, from := range map[string]quorum.PublicKey{"stranger": secret("stranger").Public(), "member": w.nodes[1].Key} {
		if answers := member.tell(from, host(2), questions...); answers != 1 || member.paused[from] == 0 {
			t.Errorf("a %s got %d answers for one frame, and was paused %d times", name, answers, member.paused[from])
		}
	}
}

// A stranger pays only for the packet, and at another node. Here an honest member hands on 200 in a second.
func TestRoutedQuestionsForALongChainShareATenthOfANodesTime(t *testing.T) {
	t.Parallel()
	w := newAgedNetwork(t, 0, 1500)
	member, relay := w.monitor(w.nodes[0]), w.nodes[1].Key
	route := func(salt int, known chain.Known) int {
		ask := &peer.Ask{Address: member.Address, Known: known, Long: true}
		return member.tell(relay, host(1), &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(ask)}, To: member.Address, Salt: uint64(salt)})
	}
	parent := w.events[w.call(member.node, call.History{})][0].(call.Steps).Steps[0].Parent.Ref(w.Network)
	// The second has the ID of a key that is near, which must not pass for that key, and the third only the newest generation.
	for i, heads := range [][]chain.Ref{nil, {{ID: parent.ID}}, {{Generation: parent.Generation + 1}}} {
		answers := 0
		for salt := range 200 {
			answers += route(200*i+salt, chain.Known{Heads: heads})
			w.run(5 * time.Millisecond)
		}
		if answers == 0 || answers > 10 || len(member.paused) > 0 {
			t.Errorf("from %v, the node walked its chain %d times, and paused %d connections", heads, answers, len(member.paused))
		}
	}
	if route(600, chain.Known{Heads: []chain.Ref{parent}}) == 0 {
		t.Error("a question for one link is not answered meanwhile")
	}
}

// A few bytes ask for a distant chain from its first key on, and the node must fetch all of it to answer.
func TestFetchingADistantChainIsChargedToWhoeverAsked(t *testing.T) {
	t.Parallel()
	const links = 2000
	for _, asker := range []string{"client", "stranger"} {
		w := newAgedNetwork(t, 2, links)
		member, far, fetched := w.monitor(w.nodes[0]), w.nodes[3*seats].Address, map[chain.Ref]bool{}
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			if packet, ok := m.(*peer.Packet); ok && from == member.node {
				if ask, ok := peer.DecodeAs[*peer.AskHistory](packet.Body); ok {
					fetched[ask.Key] = true
				}
			}
			return true
		}
		if asker == "client" {
			member.call(host(1), call.Prove{Address: far})
		} else {
			w.turn(member.node, core.Frame{From: secret("stranger").Public(), Host: host(1), Data: peer.Encode(&peer.Ask{Address: far, Forward: true})})
		}
		w.run(10 * time.Millisecond)
		early := len(fetched)
		if w.run(10 * time.Second); early == 0 || early > len(fetched)*2/3 || member.charged[host(1)] < links*quota.Signature/2 {
			t.Errorf("a %s had %d of %d pages fetched at once, and paid %v", asker, early, len(fetched), member.charged[host(1)])
		}
	}
}

func TestOneHostCannotTakeAllThePlacesForQuestionsAboutOtherSections(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	member, question := w.monitor(w.nodes[0]), call.Prove{Address: w.nodes[3*seats].Address, Checkpoint: true}
	for range 300 {
		member.call(host(1), question)
	}
	id := member.call(host(2), question)
	if len(w.events[id]) > 0 {
		t.Fatalf("another host got %v", w.events[id])
	}
	w.run(15 * time.Second)
	if _, proved := w.events[id][0].(call.Proved); !proved {
		t.Errorf("another host got %v", w.events[id])
	}
}
