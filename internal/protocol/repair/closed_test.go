package repair

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// roots is the states of all the sections of a network, in the order of their prefixes.
type roots struct {
	*testing.T
	*States
	dice     *rand.Rand
	network  *chain.Network
	epoch    mail.Epoch
	sections []rootOf
}

type rootOf struct {
	address.Prefix
	root quorum.Hash
}

func newRoots(t *testing.T, seed uint64) *roots {
	network := chaintest.New(chaintest.Config{Seats: 1}).Network
	ledger := stream.Open(network, kv.NewMemory())
	return &roots{
		T: t, States: &States{view: &view{ledger: ledger, trees: ledger.Versions.Trees()}},
		dice: rand.New(rand.NewPCG(seed, 0)), network: network, epoch: 200, sections: []rootOf{{}},
	}
}

func (r *roots) now() time.Time { return r.epoch.Start(r.network) }

func (r *roots) must(root quorum.Hash, err error) quorum.Hash {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
	return root
}

// oldStream names one that may be closed.
func (r *roots) oldStream() (name mail.Stream) {
	binary.BigEndian.PutUint64(name.Sender[:], r.dice.Uint64())
	name.Nonce = mail.Dated(name.Nonce, mail.OldestKept(r.network, r.now())-1-mail.Epoch(r.dice.IntN(100)))
	return name
}

// handOver has every section do so, and close its own of some streams.
func (r *roots) handOver(due ...mail.Stream) {
	r.epoch++
	for i, s := range r.sections {
		var boxes []merkle.Record
		for _, name := range due {
			var box stream.Record
			box.Stream, box.Head.Number, box.Released.Number, box.Ends = name, 1, 1, stream.Due
			if s.Contains(name.Owner(mail.Outbox)) {
				boxes = append(boxes, merkle.Record{Key: stream.KeyOf(box.Slot()), Value: wire.Encode(&box)})
			}
		}
		slices.SortFunc(boxes, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
		r.sections[i].root = r.must(r.Prune(r.must(r.trees.Update(s.root, boxes)), s.Prefix, r.now()))
	}
}

// reshape splits a section, or has it merge with the next, in either direction.
func (r *roots) reshape() {
	i := r.dice.IntN(len(r.sections))
	s := r.sections[i]
	switch {
	case i+1 < len(r.sections) && r.sections[i+1].Prefix == s.Sibling():
		side := r.dice.IntN(2)
		own, other := r.sections[i+side], r.sections[i+1-side]
		root := r.must(r.Absorb(own.root, other.root, other.Prefix, r.now()))
		r.sections = slices.Replace(r.sections, i, i+2, rootOf{s.Parent(), root})
	case s.Len() < 3:
		half := func(side int) rootOf { return rootOf{s.Child(side), r.must(r.Select(s.root, s.Child(side)))} }
		r.sections = slices.Replace(r.sections, i, i+1, half(0), half(1))
	}
}

func (r *roots) refuses(name mail.Stream) bool {
	i := slices.IndexFunc(r.sections, func(s rootOf) bool { return s.Contains(name.Owner(mail.Outbox)) })
	list, err := r.listIn(r.sections[i].root)
	r.must(list.Root, err)
	closed, err := list.Matches(name)
	r.must(list.Root, err)
	return closed
}

func (r *roots) takes(name mail.Stream) bool { return !r.refuses(name) }

// Sections close streams, split and merge at random, for twice as long as they keep fingerprints.
func TestJustTheClosedStreamsStayClosed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r := newRoots(t, seed)
		var closed []mail.Stream
		for range 60 {
			var due []mail.Stream
			for range r.dice.IntN(6) {
				due = append(due, r.oldStream())
			}
			r.handOver(due...)
			r.reshape()
			if closed = append(closed, due...); slices.ContainsFunc(closed, r.takes) {
				t.Fatalf("seed %d: a closed stream is open again in epoch %d", seed, r.epoch)
			}
			if r.refuses(r.oldStream()) {
				t.Fatalf("seed %d: a new stream is refused in epoch %d", seed, r.epoch)
			}
			r.epoch += 2 * stream.EpochsADay
		}
		r.epoch += (stream.ListedDays + 1) * stream.EpochsADay
		r.handOver()
		if left := r.trees.Count(r.sections[0].root); left > 2 {
			t.Errorf("seed %d: %d records are left, where the horizon and the floor will do", seed, left)
		}
	}
}

func TestTheListOfClosedStreams(t *testing.T) {
	t.Parallel()
	// flood closes streams of one epoch, from one sender or each from its own, and returns one more of them.
	flood := func(r *roots, oneSender bool) mail.Stream {
		streams := slices.Repeat([]mail.Stream{r.oldStream()}, 2100)
		for i := range streams {
			binary.BigEndian.PutUint32(streams[i].Nonce[4:], uint32(i))
			if !oneSender {
				streams[i].Sender = r.oldStream().Sender
			}
		}
		r.handOver(streams[2:]...)
		r.handOver(streams[1])
		for range 8 {
			r.reshape()
		}
		if slices.ContainsFunc(streams[1:], r.takes) {
			r.Fatal("a closed stream is open again")
		}
		return streams[0]
	}
	t.Run("ManySenders", func(t *testing.T) { flood(newRoots(t, 0), false) })
	t.Run("FullPage", func(t *testing.T) {
		r := newRoots(t, 0)
		if r.takes(flood(r, true)) {
			t.Error("a full page takes a stream that it cannot tell from a closed one")
		}
	})
	t.Run("Expired", func(t *testing.T) {
		r := newRoots(t, 0)
		closed, saved := r.oldStream(), r.oldStream()
		r.handOver(closed)
		r.epoch += stream.ListedDays * stream.EpochsADay
		if r.handOver(r.oldStream()); r.takes(closed) || r.takes(saved) {
			t.Error("a stream is taken that is older than the list")
		}
	})
	t.Run("HorizonWithoutAList", func(t *testing.T) {
		for seed := range uint64(4) { // either half absorbs the other
			r := newRoots(t, seed)
			closed := r.oldStream()
			r.reshape()
			home := &r.sections[closed.Owner(mail.Outbox).Prefix(1).Bit(0)]
			home.root = r.must(r.withHorizon(home.root, stream.Horizon{Since: [2]mail.Epoch{closed.Epoch() + 1}}))
			for range 8 {
				r.reshape()
				if r.handOver(r.oldStream(), r.oldStream()); r.takes(closed) {
					t.Fatal("a closed stream is open again")
				}
			}
		}
	})
}
