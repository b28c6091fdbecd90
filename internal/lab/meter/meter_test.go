package meter

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func retransmit() {}

func TestEachPieceOfATurnCountsUnderItsKind(t *testing.T) {
	var table Table
	var now time.Duration
	var sent env.Traffic
	self, other := quorum.PublicKey{1}, quorum.PublicKey{2}
	m := New(NewBook(&table), self, func() time.Duration { return now })
	work := func(subject any, size int, took time.Duration, frames int64) {
		m.Trace(subject, size, sent)
		now, sent = now+took*time.Microsecond, env.Traffic{Frames: sent.Frames + frames, Bytes: sent.Bytes + 100*frames}
	}
	work(core.Frame{From: other}, 0, 7, 0)
	work(&peer.Ping{}, 5, 1, 1)
	work(&peer.Propose{}, 900, 20, 0)
	work(core.Frame{From: self}, 0, 0, 0)
	work(&peer.Propose{}, 900, 20, 0)
	work(core.Frame{From: other}, 0, 3, 0)
	work(core.Frame{From: other}, 0, 0, 0)
	work(&peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(&peer.Ping{})}, Attempt: 1}, 60, 4, 6)
	work(core.Call{Request: call.Send{}}, 0, 30, 1)
	work(core.Lost{}, 0, 2, 0)
	work(retransmit, 0, 9, 24)
	work("turn end", 0, 5, 0)
	work(nil, 0, 1000, 0)
	work("turn end", 0, 5, 0)
	work(nil, 0, 0, 0)

	want := Kinds{
		"peer Ping":              {Count: 1, Bytes: 5, FramesOut: 1, BytesOut: 100, CPU: 1},
		"peer Propose":           {Count: 2, Frames: 1, Bytes: 900, CPU: 47},
		"peer (unread)":          {Frames: 1, CPU: 3},
		"peer Packet/Ping/again": {Count: 1, Frames: 1, Bytes: 60, FramesOut: 6, BytesOut: 600, CPU: 4},
		"call Send":              {Count: 1, FramesOut: 1, BytesOut: 100, CPU: 30},
		"input Lost":             {Count: 1, CPU: 2},
		"timer meter.retransmit": {Count: 1, FramesOut: 24, BytesOut: 2400, CPU: 9},
		"turn end":               {Count: 2, CPU: 10},
	}
	var got, read Kinds
	table.AddTo(&got)
	text, _ := json.Marshal(got)
	if err := json.Unmarshal(text, &read); err != nil || !maps.Equal(got, want) || !maps.Equal(read, want) {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestAFullTableLosesNothing(t *testing.T) {
	var table Table
	m := New(NewBook(&table), quorum.PublicKey{}, func() time.Duration { return 0 })
	for i := range 2 * len(table.slots) {
		m.Trace(fmt.Sprint(i), 0, env.Traffic{})
	}
	var got Kinds
	if table.AddTo(&got); len(got) != len(table.slots) || got[Other].Count != int64(len(table.slots)+1) {
		t.Errorf("%d kinds, and %+v", len(got), got[Other])
	}
}

// BenchmarkTrace leaves out the clock, which is a system call on real processes.
func BenchmarkTrace(b *testing.B) {
	m, vote := New(NewBook(new(Table)), quorum.PublicKey{}, func() time.Duration { return 0 }), &peer.Vote{}
	for b.Loop() {
		m.Trace(vote, 100, env.Traffic{})
	}
}

func TestQuestionsAreToldApartAndCountedWhereTheyBegin(t *testing.T) {
	table := new(Table)
	m := New(NewBook(table), quorum.PublicKey{}, func() time.Duration { return 0 })
	packet := func(ask *peer.Ask, attempt, hops int) *peer.Packet {
		return &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(ask)}, Attempt: attempt, Hops: hops, Salt: uint64(1 + hops)}
	}
	m.Trace("turn end", 0, env.Traffic{})
	for range 3 { // one question, sent to three nodes
		m.Sending(quorum.PublicKey{}, packet(&peer.Ask{Census: true}, 2, 1), false)
	}
	m.Sending(quorum.PublicKey{}, &peer.Ask{}, false)
	m.Event("turn: excused")
	m.Trace(packet(&peer.Ask{}, 9, 3), 0, env.Traffic{})
	m.Sending(quorum.PublicKey{}, packet(&peer.Ask{}, 9, 4), false) // relayed
	m.Trace(&peer.Tell{Census: new(chain.Census), Leap: new(chain.Leap)}, 0, env.Traffic{})

	var got Kinds
	table.AddTo(&got)
	want := Kinds{}
	for _, name := range []string{
		"turn end", "event ask routed/census/try2 in turn end", "event ask direct/key in turn end", "event turn: excused",
		"peer Packet/Ask/key/try5", "peer Tell/census+links",
	} {
		want[name] = Row{Count: 1}
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
