package flow

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"
)

// pair is two ends, with a path that may drop, repeat and reorder datagrams, and a connection that does not.
type pair struct {
	ends     [2]*Flow
	now      time.Time
	fate     func() (copies int, late bool)
	inFlight []flight
	got      [2]map[uint64]int
	frames   uint64
	// Packets so far: datagrams, and writes to the connection.
	datagrams, writes int
}

type flight struct {
	to       int
	datagram []byte
}

func newPair() *pair {
	secret := [SecretBytes]byte{1, 2, 3}
	return &pair{
		ends: [2]*Flow{New(secret, true, 1200), New(secret, false, 1200)}, now: time.Unix(1e9, 0),
		fate: func() (int, bool) { return 1, false }, got: [2]map[uint64]int{{}, {}},
	}
}

func (p *pair) do(from int, w Work) {
	for _, lost := range w.Lost {
		p.writes++
		p.receive(1-from, lost, true)
	}
	if w.Datagram == nil {
		return
	}
	p.datagrams++
	for copies, late := p.fate(); copies > 0; copies-- {
		if late {
			p.inFlight = append(p.inFlight, flight{1 - from, w.Datagram})
		} else {
			p.receive(1-from, w.Datagram, false)
		}
	}
}

func (p *pair) receive(to int, datagram []byte, resent bool) {
	frame, w, _ := p.ends[to].Receive(p.now, datagram, resent)
	if frame != nil {
		p.got[to][binary.BigEndian.Uint64(frame)]++
	}
	p.do(to, w)
}

func (p *pair) send(from int) {
	p.frames++
	w, taken := p.ends[from].Send(p.now, binary.BigEndian.AppendUint64(nil, p.frames))
	if p.do(from, w); !taken {
		p.writes++
		p.got[1-from][p.frames]++
	}
}

// run lets some seconds pass, in each of which some ends send four frames.
func (p *pair) run(seconds int, senders ...int) {
	for tick := range 4 * seconds {
		p.now = p.now.Add(time.Second / 4)
		late := p.inFlight
		p.inFlight = nil
		for _, from := range senders {
			p.send(from)
		}
		for _, f := range late {
			p.receive(f.to, f.datagram, false)
		}
		for end := 0; end < 2 && tick%4 == 0; end++ {
			p.do(end, p.ends[end].Tend(p.now))
		}
	}
}

func TestABusyPairNeedsHardlyAPacketMoreThanItsFrames(t *testing.T) {
	for name, c := range map[string]struct {
		senders []int
		most    float64
	}{"both ways": {[]int{0, 1}, 1.02}, "one way": {[]int{1}, 1.25}} {
		p := newPair()
		p.run(100, c.senders...)
		if each := float64(p.datagrams+2*p.writes) / float64(p.frames); each > c.most {
			t.Errorf("%s: %.2f packets a frame", name, each)
		}
	}
}

func TestEveryFrameArrivesOnceWhateverThePathDoes(t *testing.T) {
	for seed := range uint64(200) {
		p, dice := newPair(), rand.New(rand.NewPCG(seed, 0))
		for range 10 {
			loss := []float64{0, 0.01, 0.3, 1}[dice.IntN(4)]
			p.fate = func() (int, bool) {
				if dice.Float64() < loss {
					return 0, false
				}
				return 1 + dice.IntN(2), dice.Float64() < loss
			}
			p.run(dice.IntN(40), []int{0, 1}[dice.IntN(2):]...)
			p.run(dice.IntN(7))
		}
		p.run(6)
		for frame := uint64(1); frame <= p.frames; frame++ {
			if n := p.got[0][frame] + p.got[1][frame]; n != 1 {
				t.Fatalf("seed %d: frame %d arrived %d times", seed, frame, n)
			}
		}
	}
}

func TestAPathThatDropsDatagramsDelaysNothing(t *testing.T) {
	p := newPair()
	p.fate = func() (int, bool) { return 0, false }
	if p.run(100, 0); len(p.got[1]) != int(p.frames) || p.datagrams > 4 {
		t.Errorf("%d of %d frames arrived, after %d datagrams", len(p.got[1]), p.frames, p.datagrams)
	}
}

func TestForgedAndReflectedDatagramsAreRefused(t *testing.T) {
	p := newPair()
	p.run(5, 0)
	w, _ := p.ends[0].Send(p.now, []byte("a frame"))
	if _, _, ok := p.ends[0].Receive(p.now, w.Datagram, false); ok {
		t.Error("an end took its own datagram")
	}
	for i := idBytes; i < len(w.Datagram); i++ {
		w.Datagram[i] ^= 0x80
		_, _, changed := p.ends[1].Receive(p.now, w.Datagram, false)
		w.Datagram[i] ^= 0x80
		if _, _, cut := p.ends[1].Receive(p.now, w.Datagram[:i], false); changed || cut {
			t.Errorf("a datagram spoilt at byte %d was taken", i)
		}
	}
	if _, _, ok := p.ends[1].Receive(p.now, w.Datagram, false); !ok {
		t.Error("the genuine one was refused")
	}
	p.run(30, 0)
	if _, _, ok := p.ends[1].Receive(p.now, w.Datagram, false); ok {
		t.Error("an old datagram was taken again")
	}
}
