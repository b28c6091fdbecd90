package core_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// In these tests one member tries to make another do or hold far more than it has been sent.

// metered counts what is done to a store.
type metered struct {
	kv.Store
	reads, written int
}

func (m *metered) Get(key []byte) ([]byte, bool) {
	m.reads++
	return m.Store.Get(key)
}

func (m *metered) Put(key, value []byte) {
	m.written += len(key) + len(value)
	m.Store.Put(key, value)
}

// meter restarts a node on a metered store.
func (w *network) meter(n *node) *metered {
	store := &metered{Store: n.store}
	var err error
	if n.machine, err = core.New(core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint}, store, w.now); err != nil {
		w.Fatal(err)
	}
	w.turn(n)
	w.run(10 * time.Second)
	return store
}

// lure has a victim copy a tree of invented inboxes from a hostile member, until it asks for no more nodes.
// It returns that Fetch. Until then each answer has what pieces makes of the question.
func (w *network) lure(victim, hostile *node, count int, pieces func(*peer.Fetch) []peer.Piece) *peer.Fetch {
	var boxes []*stream.Record
	facade, s := attack.NewFacade(kv.NewMemory()), w.writer(0)
	for i := range count {
		s.stream.Nonce = [8]byte{byte(i), byte(i >> 8)}
		boxes = append(boxes, &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: mail.Position{Number: 1}}})
		facade.Add(boxes[i], stream.Update{})
	}
	behind := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: boxes[0].Head}
	compare := only[*peer.Compare](w.tell(victim, hostile.Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{behind}}))[0]
	var answer peer.Message = &peer.Contents{Session: compare.Session, Root: facade.Over(quorum.Hash{})}
	for {
		fetch := only[*peer.Fetch](w.tell(victim, hostile.Key, answer))[0]
		if len(fetch.Nodes) == 0 {
			return fetch
		}
		answer = &peer.Fetched{Session: fetch.Session, Nodes: facade.Answer(fetch).Nodes, Pieces: pieces(fetch)}
	}
}

func TestAnswersThatBringNothingCostNothing(t *testing.T) {
	t.Parallel()
	const answers = 100
	w := newNetwork(t, 0)
	victim, hostile := w.nodes[1], w.nodes[3]
	store := w.meter(victim)
	s := w.writer(0)
	ballast := s.write(16, mail.MaxPayload) // so that the victim does not give up on the source
	session := w.lure(victim, hostile, 1000, func(fetch *peer.Fetch) (pieces []peer.Piece) {
		for _, want := range fetch.Boxes[:min(1, len(fetch.Boxes))] {
			pieces = append(pieces, peer.Piece{Slot: want.Slot, Messages: ballast})
		}
		return pieces
	}).Session
	late := slices.Repeat([]peer.Message{&peer.Fetched{Session: session - 1}}, answers)
	store.reads = 0
	began := time.Now()
	w.tell(victim, hostile.Key, late...)
	if store.reads > 100*answers {
		t.Errorf("a frame of %d bytes caused %d reads of the disk, and a turn of %v", len(peer.Encode(late...)), store.reads, time.Since(began))
	}
}

// The evidence is under a key that the source never shows, so the copy waits. It is not parallel, since it measures the heap.
func TestACopyThatWaitsForKeysHoldsLittle(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	w := newNetwork(t, 0)
	victim, hostile, s := w.nodes[1], w.nodes[3], w.writer(0)
	w.run(10 * time.Second)
	ballast, before, answers := s.write(32, mail.MaxPayload), heap(), 0
	streams := map[stream.Slot]mail.Stream{}
	for i := range 100 {
		s.stream.Nonce = [8]byte{byte(i)}
		streams[stream.SlotOf(mail.Inbox, s.stream)] = s.stream
	}
	first := func(fetch *peer.Fetch) []peer.Piece {
		if len(fetch.Boxes) == 0 {
			return nil
		}
		answers++
		want := fetch.Boxes[0]
		claim := mail.Claim{Box: mail.Outbox, Stream: streams[want.Slot], Position: want.Mark}
		evidence := stream.Evidence{Attestation: &mail.Attestation{Claim: claim, Key: chain.Ref{ID: quorum.Hash{1}}, Certificate: w.attest(mail.Outbox, &s).Certificate}}
		return []peer.Piece{{Slot: want.Slot, Messages: ballast, Evidence: evidence}}
	}
	for fetch := w.lure(victim, hostile, len(streams), first); len(fetch.Boxes) > 0; {
		fetch = only[*peer.Fetch](w.tell(victim, hostile.Key, &peer.Fetched{Session: fetch.Session, Pieces: first(fetch)}))[0]
	}
	if grown := heap() - before; grown > 32<<20 || answers != len(streams) {
		t.Errorf("%d answers have left %d MiB in memory", answers, grown>>20)
	}
	runtime.KeepAlive(w)
}

// A leaf is written again for each change to it, and the sender chooses how large the leaves of the base are.
func TestDescriptionsOfTreesFillNoDisk(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1 << 10, merkle.MaxValue} {
		describeTreesOf(t, size)
	}
}

// describeTreesOf starts from a base of 4 MiB, in values of some size.
func describeTreesOf(t *testing.T, size int) {
	c := newClosing(t)
	store := c.meter(c.victim)
	c.request()
	changes := func(value []byte, each int) (records []merkle.Record) {
		for leaf := range 512 << 10 / size {
			for i := range each {
				records = append(records, merkle.Record{Key: merkle.Key{0, byte(leaf >> 8), byte(leaf), byte(i)}, Value: value})
			}
		}
		return records
	}
	junk := changes(make([]byte, size), 8)
	base, _ := merkle.Open(kv.NewMemory()).Update(quorum.Hash{}, junk)
	prepares := []peer.Message{&peer.Prepare{Key: c.key.Ref, Snapshot: peer.Tree{Root: base, Changes: junk}}}
	for i := range byte(100) {
		prepares = append(prepares, &peer.Prepare{Key: c.key.Ref, Snapshot: peer.Tree{Root: quorum.Hash{1, i}, Base: base, Changes: changes([]byte{i}, 1)}})
	}
	store.written = 0
	c.tell(c.victim, c.leader.Key, prepares...)
	if sent := len(peer.Encode(prepares...)); store.written > 4*sent {
		t.Errorf("a frame of %d KiB put %d KiB on the disk", sent>>10, store.written>>10)
	}
}

// Each of these messages names a tree, and has the victim compare that with its own large state.
func TestNamingTreesAgainAndAgainCostsLittle(t *testing.T) {
	t.Parallel()
	const messages = 100
	for name, naming := range map[string]func(c *closing, tree quorum.Hash) peer.Message{
		"snapshots": func(c *closing, tree quorum.Hash) peer.Message {
			return &peer.Prepare{Key: c.key.Ref, Snapshot: peer.Tree{Root: tree}}
		},
		"requests to close": func(c *closing, tree quorum.Hash) peer.Message {
			readies := c.readies
			c.readies = nil // a sealed member asks for none
			return &peer.Close{Key: c.key.Ref, Snapshot: tree, Readies: readies}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClosing(t)
			ledger := stream.Open(c.Network, c.victim.store)
			for i := range peer.MaxChanges + 1 {
				s := c.writer(0)
				s.stream.Nonce = [8]byte{1, byte(i), byte(i >> 8)}
				r := &stream.Record{Summary: stream.Summary{Stream: s.stream, Head: c.item.Position, Released: c.item.Position}}
				ledger.Set(r.Slot(), r)
			}
			store := c.meter(c.victim)
			notice := &peer.Leave{Node: c.leader.Key}
			notice.Signature = c.Sign(c.leader.secret, notice.Digest(c.Network, c.leader.Address))
			c.tell(c.victim, c.leader.Key, notice)
			for _, n := range c.honest() {
				ready := peer.Ready{Node: n.Key}
				ready.Signature = c.Sign(n.secret, ready.Digest(c.Network, c.key.Ref.ID))
				c.readies = append(c.readies, ready)
			}
			cost := func(count int) int {
				var frame []peer.Message
				for i := range count {
					frame = append(frame, naming(c, []quorum.Hash{{}, c.key.Root}[i%2]))
				}
				store.reads = 0
				began := time.Now()
				c.tell(c.victim, c.leader.Key, frame...)
				t.Logf("%d bytes caused %d reads of the disk, and a turn of %v", len(peer.Encode(frame...)), store.reads, time.Since(began))
				return store.reads
			}
			if two, many := cost(2), cost(messages); many > 10*two {
				t.Errorf("%d of them cost %d times as much as two", messages, many/two)
			}
		})
	}
}
