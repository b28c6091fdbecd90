package core

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// A key costs nothing, so whatever a stranger sends is charged to its host, and is lost
// while that host has had too much. A node of this section or of a neighbour may rightly take
// all of this node's time. It pays only for what is of no use and for its questions, and is then slowed, but still heard.

const (
	messageWork = 20 * time.Microsecond
	// Any byte that comes may be part of a signature.
	byteInWork, byteOutWork = 250 * time.Nanosecond, 100 * time.Nanosecond
	// questionWork is for a proof from the archive, packetWork for a packet's way through the network, and wideWork for one that goes to many at each hop.
	questionWork, packetWork, wideWork = 200 * time.Microsecond, 500 * time.Microsecond, 10 * time.Millisecond
	// The prices of a question and of a call cover shortReads of the archive, which is a few links. Further ones are counted.
	shortReads = 128
	// dialWork is for dialling an applicant back, and ticketWork for checking or making the proofs of a ticket.
	dialWork, ticketWork = 500 * time.Microsecond, time.Millisecond
	// readWork is for noting when one mailbox was read.
	readWork = 2 * time.Microsecond
	// waitWork is for a message that must be kept, and that may set off the search for a key.
	waitWork = time.Millisecond
	// strangerFrame fits any page of proof. Only a long parcel is larger, and its outbox sends that again.
	strangerFrame = 1 << 20
	// frameWork is the most that one frame may waste, or a stranger's take. The rest of it is lost.
	frameWork = 10 * time.Millisecond

	// statusWork covers counting the mail that is held. networkWork is for a call that sets other nodes to work.
	statusWork, networkWork = 300 * time.Microsecond, 3 * time.Millisecond
)

// payer is a stranger's host, or a known node.
type payer struct {
	host quota.Host
	node quorum.PublicKey
}

// bill is the work that one frame has caused so far.
type bill struct {
	payer
	stranger bool
	section  address.Prefix // the node's own
	work     time.Duration
	useful   int // bytes of the messages that brought mail or receipts
}

func (n *node) billFor(in Frame) bill {
	switch {
	case in.Host.Local():
		return bill{}
	case n.knows(in.From) || n.register.Fellow(in.From):
		return bill{payer: payer{in.Host, in.From}}
	}
	return bill{payer: payer{host: in.Host}, stranger: true, section: n.atlas.Own().Prefix}
}

// knows reports whether a node is of this section or a neighbour. One that is out of date cannot tell, and has little to protect.
func (n *node) knows(key quorum.PublicKey) bool {
	lists := func(s atlas.Section) bool {
		_, listed := s.Find(key)
		return listed || s.Roster.Has(key)
	}
	own := n.atlas.Own()
	return lists(*own) || slices.ContainsFunc(n.atlas.Neighbours(), lists) || !n.atlas.Settled() || !n.atlas.Live(own.Key)
}

// readingSince is the price of what has been read from the archive of keys since it had been read so often.
func (n *node) readingSince(reads int) time.Duration {
	return time.Duration(max(n.atlas.Reads()-reads-shortReads, 0)) * quota.Lookup
}

// add puts a message on the bill, with the bytes of its answers and the reading that they took.
func (b *bill) add(m peer.Message, answered int, reading time.Duration, cause env.Cause) {
	if b.work += cause.Wasted; cause.Useful {
		b.useful += cause.Bytes
	}
	switch m := m.(type) {
	case *peer.Ask, *peer.CheckKey, *peer.AskHistory, *peer.Moved, *peer.Line:
		b.work += questionWork + reading
	case *peer.AskSeal, *peer.AskLogPage, *peer.AskLogged, *peer.Logged, *peer.AskRegister, *peer.Mirrored, *peer.AskRetained:
		b.work += sealWork
	case *peer.AskCosign, *peer.LogPage, *peer.AskClosedLogs, *peer.AskReads:
		b.work += questionWork
	case *peer.Reads:
		b.work += time.Duration(len(m.Reads)) * readWork
	}
	if !b.stranger {
		return
	}
	b.work += messageWork + time.Duration(answered)*byteOutWork + time.Duration(cause.Waits)*waitWork
	switch m := m.(type) {
	case *peer.Ask:
		if m.Forward {
			b.work += packetWork
		}
	case *peer.AskAnchor, *peer.AskInclusion, *peer.Announce, *peer.Revised:
		b.work += questionWork
	case *peer.Apply:
		b.work += dialWork
	case *peer.Join, *peer.Draw, *peer.Ordered, *peer.Petition, *peer.Register, *peer.Entered:
		b.work += ticketWork
	case *peer.Keep, *peer.AskTickets:
		b.work += questionWork
	case *peer.Tickets:
		b.work += time.Duration(len(m.Tickets)) * questionWork
	case *peer.Packet:
		if !b.section.Contains(m.To) {
			b.work += packetWork
		}
		if m.Attempt > 0 {
			b.work += wideWork
		}
	}
}

// spent reports whether the rest of the frame is to be lost.
func (b *bill) spent() bool { return !b.host.Local() && b.work >= frameWork }

// barred reports whether a frame is to be lost unread.
func (n *node) barred(b *bill, size int) bool {
	return b.stranger && (size > strangerFrame || n.work.Spent(n.env.Now, b.payer))
}

// pay charges for a frame, and has its connection paused if the payer has had too much.
func (n *node) pay(from quorum.PublicKey, b *bill) {
	if b.host.Local() || b.work == 0 {
		return
	}
	n.work.Charge(n.env.Now, b.payer, b.work)
	if wait := n.work.Wait(n.env.Now, b.payer); wait > 0 {
		n.pauses = append(n.pauses, Pause{Peer: from, For: wait})
	}
}

// answerRouted answers a question that came through relays. Its author is unknown, and the last relay is not to
// blame for it. So all such questions share one account, and while that is spent, those for over a page of links are lost.
func (n *node) answerRouted(arrival *relay.Arrival, ask *peer.Ask) {
	var anybody payer
	head := n.atlas.Head(ask.Address).Ref
	walks := !ask.Start && (ask.Long || atlas.Lacks(ask.Known, head))
	if walks && n.work.Spent(n.env.Now, anybody) && !n.atlas.Near(head, ask.Known, chain.OnePage) {
		return
	}
	reads := n.atlas.Reads()
	n.trust.Server.Arrived(arrival, ask)
	n.work.Charge(n.env.Now, anybody, n.readingSince(reads))
}

// callWork is the price of a request beyond that of any call. Delivery charges for its own, as it finds out what they take.
func callWork(request call.Request, answered bool) time.Duration {
	switch request := request.(type) {
	case call.Inspect, call.History:
		return statusWork
	case call.Stamp:
		return questionWork
	case call.Revive, call.Revise, call.Seal, call.StampLog, call.Survey, call.Rescue:
		return networkWork
	case call.Prove:
		if !answered && request.Challenge == nil {
			return networkWork
		}
		return questionWork
	}
	return 0
}
