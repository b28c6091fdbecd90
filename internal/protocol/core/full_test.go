package core_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const tinyDisk = 4 << 20

func (w *network) startWithDisk(n *node, size int64) {
	usual := w.disk
	w.disk = size
	w.start(n)
	w.disk = usual
}

// fullSection has the second of two sections filled with mail for an address whose key nobody need have, until more is refused.
func fullSection(t *testing.T, renewal time.Duration) (w *network, junk []writer) {
	w = newAlteredNetwork(t, 1, func(c *genesis.Config) { c.Params.Renewal, c.Params.Grace = renewal, time.Minute })
	for _, n := range w.nodes[seats:] {
		w.startWithDisk(n, tinyDisk)
	}
	w.run(5 * time.Second)
	for i := byte(0); ; i++ {
		s := *w.from(identity("stranger", int(i), 0), application("nobody", 3), "")
		if err := w.try(s.write(8, mail.MaxPayload)); errors.Is(err, mail.ErrMailboxFull) {
			return w, junk
		} else if junk = append(junk, s); err != nil || i > 7 {
			t.Fatalf("run %d got: %v", i, err)
		}
	}
}

// Only the sender's section looks at its allowance, and it is empty again as soon as it has the receipt.
func TestMailFromAnotherSectionKeepsToTheDiskAllowance(t *testing.T) {
	t.Parallel()
	const allowance, batches = 4 << 20, 64
	w := newNetwork(t, 1)
	for _, n := range w.nodes[seats:] {
		config := core.Config{Network: w.Network, Secret: n.secret, Endpoint: n.Endpoint, DiskBytes: allowance, Entropy: sha256.Sum256(n.Key[:])}
		var err error
		if n.machine, err = core.New(config, n.store, w.now); err != nil {
			t.Fatal(err)
		}
		w.turn(n)
	}
	w.run(5 * time.Second)
	writers, ids := make([]writer, batches), make([]call.ID, batches)
	for i := range writers {
		writers[i] = w.writer(byte(i))
		ids[i] = w.call(w.nodes[0], call.Send{Messages: writers[i].write(8, mail.MaxPayload)})
		w.run(time.Second)
	}
	w.run(2 * time.Minute)
	for _, n := range w.nodes[seats:] {
		if held := w.status(n).Bytes; held > allowance*5/4 {
			t.Errorf("%s is allowed %d MiB, and holds %d", n.Endpoint, allowance>>20, held>>20)
		}
	}
	// Whatever was accepted must arrive once the recipient makes room.
	accepted, missing := 0, 0
	for range batches {
		accepted, missing = 0, 0
		for i, id := range ids {
			if w.outcome(id) == nil {
				ack := mail.NewAck(w.Network, application("recipient", 3), writers[i].stream, writers[i].at)
				w.call(w.nodes[seats], call.Acknowledge{Acks: []mail.Ack{ack}})
			} else if has[call.Accepted](w, id) {
				missing++
			}
			if has[call.Accepted](w, id) {
				accepted++
			}
		}
		if w.run(10 * time.Second); missing == 0 {
			break
		}
	}
	if t.Logf("%d of %d batches were accepted", accepted, batches); missing > 0 {
		t.Errorf("%d batches were accepted and never delivered", missing)
	}
}

func TestMailThatNobodyReadsDoesNotStopOtherMail(t *testing.T) {
	t.Parallel()
	w, _ := fullSection(t, time.Hour)
	letter := w.from(application("newcomer", 0), application("erin", 3), "").write(1, 100)
	id := w.call(w.nodes[0], call.Send{Messages: letter})
	for range 36 {
		w.run(5 * time.Minute)
	}
	if has[call.Accepted](w, id) && w.outcome(id) != nil {
		t.Error("the letter was accepted, and has no receipt")
	}
	knownbug.Expect(t, "DX4", "mailbox is full", w.try(letter))
}

func TestAFullSectionHandsOverAndTakesAcknowledgements(t *testing.T) {
	t.Parallel()
	w, junk := fullSection(t, time.Hour)
	key := w.status(w.nodes[seats]).Ref
	w.turn(w.nodes[2*seats-1], core.Leave{})
	if w.run(time.Minute); w.status(w.nodes[seats]).Ref == key {
		t.Fatal("there was no handover")
	}
	for _, s := range junk {
		w.call(w.nodes[seats], call.Acknowledge{Acks: []mail.Ack{mail.NewAck(w.Network, application("nobody", 3), s.stream, s.at)}})
	}
	w.run(10 * time.Second)
	if err := w.try(w.from(application("late", 0), application("erin", 3), "").write(1, 100)); err != nil {
		t.Error(err)
	}
}

// plant floods a section whose key is renewed often, for 20 minutes, and says whether an honest member then holds too much.
func (w *network) plant(honest *node) error {
	w.run(5 * time.Second)
	first := w.status(honest).Ref
	for i := range 120 {
		s := w.writer(0)
		s.stream.Nonce[1] = byte(1 + i)
		w.call(w.nodes[0], call.Send{Messages: s.write(8, mail.MaxPayload)})
		w.run(10 * time.Second)
	}
	status := w.status(honest)
	if handovers := status.Ref.Generation - first.Generation; handovers < 10 {
		w.Errorf("there were only %d handovers", handovers)
	}
	if status.Bytes > tinyDisk*5/4 {
		return fmt.Errorf("an honest member is allowed %d KiB, and holds %d", tinyDisk>>10, status.Bytes>>10)
	}
	return nil
}

// overstock has a member run the honest code with no allowance of its own, and ignore that its fellows are full.
func (w *network) overstock(n *node) {
	pass := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		full := false
		switch m := m.(type) {
		case *peer.Ping:
			full = m.Fullness == peer.SignsNone
		case *peer.Pong:
			full = m.Fullness == peer.SignsNone
		}
		return (!full || to != n.Key) && (pass == nil || pass(from, to, m))
	}
	w.startWithDisk(n, 1<<40)
}

func TestOneMemberCannotFillItsFellowsDisks(t *testing.T) {
	t.Parallel()
	for _, seat := range []int{-1, 0, seats - 1} { // the first is a control
		t.Run(fmt.Sprint("hostile seat ", seat), func(t *testing.T) {
			t.Parallel()
			w, _ := fullSection(t, 80*time.Second)
			if seat >= 0 {
				w.overstock(w.nodes[seats+seat])
			}
			w.must("after 20 minutes", w.plant(w.nodes[seats+1]))
		})
	}
}

// An honest member's reports never come, so no quorum of them can do without the hostile one's.
func TestAReportThatAQuorumNeedsFillsNoDisk(t *testing.T) {
	t.Parallel()
	w, _ := fullSection(t, 80*time.Second)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != w.nodes[seats+2] || !is[*peer.Report](m)
	}
	w.overstock(w.nodes[seats])
	knownbug.Expect(t, "RM1", "an honest member is allowed", w.plant(w.nodes[seats+1]))
}

func TestASectionWhoseDisksAreFullRefusesMailAndServesReaders(t *testing.T) {
	t.Parallel()
	w, erin := newNetwork(t, 1).warm(), application("erin", 3)
	in, out := w.from(application("friend", 0), erin, ""), w.from(erin, application("friend", 0), "")
	w.must("a letter", w.try(in.write(1, 100)))
	w.must("a first reply", w.try(out.write(1, 100)))
	first := *in
	for _, n := range w.nodes[seats:] {
		w.turn(n, core.Disk{Full: true, Spent: true})
	}
	held := w.status(w.nodes[seats]).Bytes
	waiting, reply := w.call(w.nodes[0], call.Send{Messages: in.write(1, 100)}), out.write(1, 100)
	if err := w.try(reply); !errors.Is(err, mail.ErrOverloaded) {
		t.Errorf("mail out of the full section got: %v", err)
	}
	if w.run(time.Minute); !has[call.Accepted](w, waiting) || w.status(w.nodes[seats]).Bytes != held {
		t.Fatalf("the next letter was told %v, and a member has stored %d bytes more", w.events[waiting], w.status(w.nodes[seats]).Bytes-held)
	}
	if err := w.try(w.from(application("other", 0), erin, "").write(1, 100)); !errors.Is(err, mail.ErrMailboxFull) {
		t.Errorf("mail into the full section got: %v", err)
	}
	if got := w.served(w.nodes[seats], call.Read{}, erin); len(got) != 1 {
		t.Errorf("the reader got %d messages", len(got))
	}
	if w.acknowledge(erin, &first); w.status(w.nodes[seats]).Bytes >= held {
		t.Error("the acknowledgement has freed nothing")
	}
	for _, n := range w.nodes[seats:] {
		w.turn(n, core.Disk{})
	}
	w.run(30 * time.Second)
	w.must("the letter that waited", w.outcome(waiting))
	w.must("the reply", w.try(reply))
}

func TestAFullDiskKeepsNoReadMailForPeersThatWereToldOfIt(t *testing.T) {
	t.Parallel()
	w, erin := newNetwork(t, 1).warm(), application("erin", 3)
	in := w.from(application("friend", 0), erin, "")
	w.must("some letters", w.try(in.write(3, 1000)))
	w.run(3 * time.Minute) // in which the members compare their trees
	for _, n := range w.nodes[seats:] {
		w.turn(n, core.Disk{Full: true})
	}
	w.acknowledge(erin, in)
	w.run(20 * time.Second)
	for i, n := range w.nodes[seats:] {
		n.store.Scan(kv.Key(kv.Bodies), kv.Beyond(kv.Key(kv.Bodies)), func(_, body []byte) bool {
			if len(body) > 1000 { // the letter that warmed the network is unread
				t.Errorf("member %d still stores a letter", i)
			}
			return true
		})
	}
}

func TestMembersTakeBackTheirWordThatTheyHaveNoRoom(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	for _, full := range []bool{true, false} {
		for _, n := range w.nodes[1:seats] {
			w.turn(n, core.Disk{Full: full})
		}
		w.run(15 * time.Second)
		if refusal := w.status(w.nodes[0]).Room.Refusal; (refusal != "") != full {
			t.Errorf("the other disks are full: %v, and the node says %q", full, refusal)
		}
	}
}

func TestOneFullDiskStopsNoMail(t *testing.T) {
	t.Parallel()
	for i := range 2 * seats {
		w := newNetwork(t, 1).warm()
		w.turn(w.nodes[i], core.Disk{Full: true, Spent: true})
		s := w.from(application("friend", 0), application("erin", 3), "")
		for number := range 8 {
			m, began := s.write(1, 100), w.now
			for w.try(m) != nil {
				if w.run(time.Second); w.now.Sub(began) > 30*time.Second {
					t.Fatalf("with node %d full, message %d has no receipt", i, number)
				}
			}
		}
	}
}

// Disks never fill at quite the same moment. The members that are first must still help to attest the last mail.
func TestAMemberThatBringsInNoMailStillHoldsItsFellows(t *testing.T) {
	t.Parallel()
	w, erin := newNetwork(t, 1).warm(), application("erin", 3)
	for _, n := range w.nodes[seats+seats/2:] {
		w.turn(n, core.Disk{Full: true})
	}
	w.must("the letter", w.try(w.from(application("friend", 0), erin, "").write(1, 100)))
}

// openPastTheEntrance has a member propose a stream of each of some senders straight to its fellows. Their mail is delivered, and their heads stay.
func (w *network) openPastTheEntrance(count int, sender func(i int) *quorum.Secret) {
	for i := range count {
		s := w.from(sender(i), application("erin", 3), fmt.Sprint(i))
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
		for _, voter := range w.nodes[:seats-1] {
			w.tell(voter, w.nodes[seats-1].Key, &peer.Propose{Key: w.status(voter).Ref, Items: []peer.Item{item}})
		}
		if i%8 == 7 {
			w.run(8 * time.Second)
		}
	}
}

// withFewOutboxes starts a network whose first section has room for some 200 outboxes, and returns a sender that has one.
func withFewOutboxes(t *testing.T) (w *network, known *quorum.Secret) {
	w, known = newNetwork(t, 1), application("known", 0)
	for _, n := range w.nodes[:seats] {
		w.startWithDisk(n, smallDisk/16)
	}
	w.run(10 * time.Second)
	w.must("the known sender's first", w.try(w.from(known, application("erin", 3), "first").write(1, 1)))
	return w, known
}

func TestOneMemberCannotKeepKnownSendersFromOpeningStreamsWithFreshIdentities(t *testing.T) {
	t.Parallel()
	w, known := withFewOutboxes(t)
	w.openPastTheEntrance(300, func(i int) *quorum.Secret { return identity("stranger", i, 0) })
	w.must("the known sender's next stream", w.try(w.from(known, application("erin", 3), "next").write(1, 1)))
}

// The identities become known while there is room, and then each opens more.
func TestIdentitiesThatWereMadeKnownCannotKeepOthersFromOpeningStreams(t *testing.T) {
	t.Parallel()
	w, known := withFewOutboxes(t)
	w.openPastTheEntrance(300, func(i int) *quorum.Secret { return identity("sleeper", i%50, 0) })
	knownbug.Expect(t, "RM2", "no room for another stream", w.try(w.from(known, application("erin", 3), "next").write(1, 1)))
}

// The flood is more than a member lets wait, and comes faster than its section's rounds end.
func TestAFloodOfValidMailTurnsNobodyElseAway(t *testing.T) {
	t.Parallel()
	const flood = 800
	try := func(hosts int) error {
		w, erin := newNetwork(t, 1).warm(), application("erin", 3)
		w.pass = dropping[*peer.Vote]()
		var id call.ID
		for i := range 2 * flood {
			if i == flood {
				id = w.callFrom(flood+1, w.nodes[0], w.from(application("honest", 0), erin, "").write(1, mail.MaxPayload))[0]
			}
			w.callFrom(1+i%hosts, w.nodes[0], w.from(identity("stranger", i%8, 0), erin, fmt.Sprint(i)).write(1, mail.MaxPayload*3/4))
		}
		if has[call.Refused](w, id) {
			return w.outcome(id)
		}
		return nil
	}
	if err := try(16); err != nil {
		t.Errorf("beside a flood from a few addresses: %v", err)
	}
	knownbug.Expect(t, "K30", "too many calls are waiting", try(flood))
}
