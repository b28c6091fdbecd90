package core_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// restoring is two sections of 25 under the real rules. The first only sends, and the second is tried.
// A quorum there is 17: the forgetful and the holders sign, while the absent are cut off for some seconds.
type restoring struct {
	*network
	tried, forgetful, holders, absent []*node
	backups                           map[*node]*kv.Memory
	twins                             map[*node]node
	hostile                           []quorum.PublicKey
	cut                               []*node
}

// restoringNetwork starts sections of some size under each prefix of some length.
func restoringNetwork(t *testing.T, depth, size int) *network {
	return restoringNetworkWith(t, depth, size, chain.DefaultParams())
}

func restoringNetworkWith(t *testing.T, depth, size int, params chain.Params) *network {
	if params.Batch = 0; size < params.MinSeats {
		params.MinSeats, params.SplitSeats, params.MaxSeats = size-2, size, size+1
	}
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "disks", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range size << depth {
		n := w.add(address.Address{byte(i / size << (8 - depth)), byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0})
	}
	w.found(config)
	return w
}

// startUnder starts a node whose next place, should it need one, lies under a prefix. In a large network that is another section.
func (w *network) startUnder(n *node, within address.Prefix) {
	w.startWith(n, core.Config{Within: within})
}

// startWith starts a node that is no anchor, with some settings of its own.
func (w *network) startWith(n *node, config core.Config) {
	var err error
	config.Network, config.Secret, config.Endpoint, config.Entropy = w.Network, n.secret, n.Endpoint, sha256.Sum256(fmt.Append(n.Key[:], w.now))
	if n.machine, err = core.New(config, n.store, w.now); err != nil {
		w.Fatal(err)
	}
	w.turn(n)
}

func newRestoring(t *testing.T) *restoring { return restoringIn(restoringNetwork(t, 1, 25), 9, 8) }

func restoringIn(w *network, forgetful, holders int) *restoring {
	r := &restoring{network: w, backups: map[*node]*kv.Memory{}, twins: map[*node]node{}}
	r.tried = r.nodes[len(r.nodes)/2:]
	r.forgetful, r.holders, r.absent = r.tried[:forgetful], r.tried[forgetful:][:holders], r.tried[forgetful+holders:]
	for _, n := range r.holders {
		r.startUnder(n, address.Prefix{}.Child(0))
	}
	r.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		// The hostile show nobody a mark, and take no notice of their own.
		if slices.Contains(r.hostile, from.Key) || slices.Contains(r.hostile, to) {
			if contents, ok := m.(*peer.Contents); ok {
				contents.Mark = nil
			} else if is[*peer.Marked](m) {
				return false
			}
		}
		return slices.Contains(r.cut, from) == slices.ContainsFunc(r.cut, func(n *node) bool { return n.Key == to })
	}
	r.run(10 * time.Second)
	for _, n := range r.forgetful {
		r.backups[n] = n.store.Clone()
	}
	r.run(2 * time.Minute)
	return r
}

// twin has hostile members sign with second copies of themselves, so that they can deny it later.
func (r *restoring) twin(hostile []*node) {
	r.hostile = keysOf(hostile)
	for _, n := range hostile {
		r.twins[n], n.store = *n, n.store.Clone()
		r.start(n)
		r.run(time.Second)
	}
}

// comeBack restarts the honest among the forgetful, with their backups or with the disks that they had. The hostile drop their twins.
func (r *restoring) comeBack(restored bool) {
	for _, n := range r.forgetful {
		if innocent, hostile := r.twins[n]; hostile {
			*n = innocent
			continue
		}
		if restored {
			n.store = r.backups[n]
		}
		r.start(n)
	}
}

var restoringCases = []struct {
	name     string
	hostile  int
	restored bool
}{
	{"control, nine plain restarts", 0, false},
	{"control, a hostile third and one plain restart", 8, false},
	{"nine old disks and no attacker", 0, true},
	{"a hostile third and one old disk", 8, true},
}

// emptyMailbox counts the members that tell a reader, as members that serve, that there is no mail.
func (r *restoring) emptyMailbox() (count int) {
	var ids []call.ID
	for _, n := range r.tried {
		ids = append(ids, r.call(n, call.Read{Pass: mail.NewPass(r.Network, application("recipient", 3), n.Key, r.now)}))
	}
	r.run(2 * time.Second)
	for i, id := range ids {
		if events := r.events[id]; len(events) > 0 {
			if done, ok := events[0].(call.CaughtUp); ok && done.Serving != (chain.Ref{}) {
				count++
			}
		}
		r.turn(r.tried[i], core.Call{ID: id, Request: call.Hangup{}})
	}
	return count
}

// A quorum's listings end a client's Mailbox, Discard and Reset.
func TestOldDisksDoNotListAMailboxAsEmpty(t *testing.T) {
	t.Parallel()
	r := newRestoring(t)
	r.cut = r.absent
	for _, n := range r.forgetful {
		r.backups[n] = n.store.Clone() // so late that the absent cannot tell that it is old
	}
	s := r.writer(0)
	id := r.call(r.nodes[0], call.Send{Messages: s.write(1, 1000)})
	r.run(12 * time.Second)
	r.must("the letter", r.outcome(id))
	r.cut = r.holders
	for _, n := range r.absent {
		r.start(n)
	}
	r.comeBack(true)
	for range 12 {
		r.run(5 * time.Second)
		empty := 0
		for _, n := range r.tried {
			id := r.call(n, call.List{Pass: mail.NewPass(r.Network, application("recipient", 3), n.Key, r.now)})
			if has[call.Listed](r.network, id) && len(r.events[id][0].(call.Listed).Boxes) == 0 {
				empty++
			}
		}
		if empty >= 17 {
			t.Fatalf("%d members of 25 list the mailbox as empty", empty)
		}
	}
}

func TestOldDisksLoseNoMailThatHasAReceipt(t *testing.T) {
	t.Parallel()
	for _, c := range restoringCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			r.twin(r.forgetful[:c.hostile])
			s := r.writer(0)
			r.cut = r.absent
			id := r.call(r.nodes[0], call.Send{Messages: s.write(1, 1000)})
			if r.run(8 * time.Second); r.outcome(id) != nil {
				t.Fatal(r.outcome(id))
			}
			r.run(4 * time.Second) // the sender's section drops its copies
			r.cut = r.holders
			r.comeBack(c.restored)
			r.run(5 * time.Second)
			if count := r.emptyMailbox(); count >= 17 {
				t.Errorf("%d members of 25 say that the mailbox is empty, which completes a drain", count)
			}
			r.run(time.Minute)
			r.cut = nil
			r.run(5 * time.Minute)
			copies := 0
			for _, n := range r.nodes {
				if stream.Open(r.Network, n.store).Get(mail.Inbox, s.stream).Head == s.at {
					copies++
				}
			}
			if copies == 0 {
				t.Error("five minutes after the cut has healed, no node of the network holds the message")
			}
			if err := r.sendOnce(1); err != nil {
				t.Errorf("the section takes no new mail: %v", err)
			}
		})
	}
}

func (w *network) sendOnce(nonce byte) error {
	s := w.writer(nonce)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(30 * time.Second)
	return w.outcome(id)
}

func TestOldDisksGiveAKeyNoSecondSuccessor(t *testing.T) {
	t.Parallel()
	for _, c := range restoringCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRestoring(t)
			r.twin(r.forgetful[:c.hostile])
			first := r.status(r.holders[0]).Ref
			// Seventeen hand over, because one of them leaves. Nobody else hears of it yet.
			r.cut = slices.Concat(r.forgetful, r.holders)
			r.turn(r.holders[7], core.Leave{})
			for i := 0; i < 80 && r.status(r.holders[0]).Ref == first; i++ {
				r.run(250 * time.Millisecond)
			}
			if r.status(r.holders[0]).Ref == first {
				t.Fatal("there was no handover")
			}
			r.cut = r.holders
			r.comeBack(c.restored)
			r.run(90 * time.Second)
			r.cut = nil
			r.run(time.Minute)
			ours, _ := r.reopen(r.holders[0]).Successor(first.ID)
			theirs, _ := r.reopen(r.absent[0]).Successor(first.ID)
			if ours == nil || theirs == nil {
				t.Fatalf("after the cut has healed, a member knows no successor: %v, %v", ours != nil, theirs != nil)
			}
			if ours.Digest(r.Network) != theirs.Digest(r.Network) {
				t.Errorf("two honest members, whose disks were never touched, have accepted different successors of %v", first)
			}
		})
	}
}

// oneDisk runs a test for each disk that a member may come back with.
func oneDisk(t *testing.T, test func(t *testing.T, c *closing, comeBack func())) {
	t.Parallel()
	for _, disk := range []string{"control, its own disk", "an old disk", "an empty disk"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newClosing(t)
			if c.victim == c.nodes[0] {
				t.Fatal("the victim is the anchor")
			}
			backup := c.victim.store.Clone()
			c.run(2 * time.Minute)
			test(t, c, func() {
				switch disk {
				case "an old disk":
					c.victim.store = backup
				case "an empty disk":
					c.victim.store = kv.NewMemory()
				}
				c.start(c.victim)
				c.run(10 * time.Second)
			})
		})
	}
}

func (c *closing) votesFor(item peer.Item) bool {
	return len(only[*peer.Vote](c.tell(c.victim, c.leader.Key, &peer.Propose{Key: c.key.Ref, Voters: 1<<seats - 1, Items: []peer.Item{item}}))) > 0
}

// Nobody is cut off here, and the member copies all that the others hold. No copying can tell it of a vote that a coordinator keeps to itself.
func TestAMemberThatComesBackSignsNoSecondMessageForANumber(t *testing.T) {
	oneDisk(t, func(t *testing.T, c *closing, comeBack func()) {
		one, other := c.writer(7), c.writer(7)
		if !c.votesFor(peer.Item{Update: stream.Update{Stream: one.stream, Messages: one.write(1, 1)}, Position: one.at}) {
			t.Fatal("the member does not vote")
		}
		comeBack()
		if c.votesFor(peer.Item{Update: stream.Update{Stream: other.stream, Messages: other.write(1, 2)}, Position: other.at}) {
			t.Error("the member has signed two messages for one number, under one key")
		}
	})
}

func TestAMemberThatComesBackSignsNoMailUnderAKeyThatItHasSealed(t *testing.T) {
	oneDisk(t, func(t *testing.T, c *closing, comeBack func()) {
		c.seal()
		c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			return !is[*peer.Ballot](m) && !is[*peer.Close](m)
		}
		comeBack()
		s := c.writer(7)
		if c.votesFor(peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}) {
			t.Error("the member signs mail that its report does not cover")
		}
	})
}

// The operators do as docs/operating.md says of a corrupt store: they delete it, keep the key, and start the node.
func TestASectionGoesOnWhenAMinorityComesBackWithEmptyDisks(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]int{"control, eight of 25": 8, "nine of 25": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 25)
			if err := w.sendOnce(0); err != nil {
				t.Fatal(err)
			}
			for _, n := range w.nodes[25:][:wiped] {
				n.store = kv.NewMemory()
				w.startUnder(n, address.Prefix{}.Child(0))
			}
			w.run(15 * time.Minute)
			if err := w.sendOnce(1); err != nil {
				status := w.status(w.nodes[49])
				t.Errorf("all 25 nodes have been up for 15 minutes, and mail gets no receipt (%v); the section sees %v", err, status.Headcount())
			}
		})
	}
}

// This guards against a cure that is worse than the disease.
func TestMembersThatAreRestoredInTurnKeepAllMailAndAllAcknowledgements(t *testing.T) {
	t.Parallel()
	for _, handover := range []bool{false, true} {
		t.Run(fmt.Sprint("a handover since the backup: ", handover), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 25)
			tried, read, unread := w.nodes[25:49], w.writer(0), w.writer(1)
			w.call(w.nodes[0], call.Send{Messages: read.write(1, 1)})
			w.run(10 * time.Second)
			var backups []*kv.Memory
			for _, n := range tried {
				backups = append(backups, n.store.Clone())
			}
			if handover {
				w.turn(w.nodes[49], core.Leave{})
			}
			w.run(time.Minute)
			w.call(tried[0], call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, application("recipient", 3), read.stream, read.at)}})
			w.call(w.nodes[0], call.Send{Messages: unread.write(1, 1)})
			w.run(10 * time.Second)
			for i, n := range tried {
				n.store = backups[i]
				w.start(n)
				for wait := 0; wait < 300 && (wait == 0 || w.status(n).Stage != call.Member); wait++ {
					w.run(time.Second)
				}
				ledger := stream.Open(w.Network, n.store)
				if stage := w.status(n).Stage; stage != call.Member {
					t.Fatalf("member %d is %s after five minutes", i, stage)
				} else if ledger.Get(mail.Inbox, read.stream).Released != read.at || ledger.Get(mail.Inbox, unread.stream).Head != unread.at {
					t.Fatalf("member %d serves without the mail or the acknowledgement", i)
				}
			}
		})
	}
}
