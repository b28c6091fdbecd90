package mailbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// A section that has lost its quorum may be unable to attest anything: its members have sealed, or their key
// has expired, or too few of them are left. Then a reader can still salvage its mail. Any node serves what it
// holds, in any state, and claims nothing about it. Nor can anyone prove who the members are, so nodes only suggest them.

// leads is how many members of the next section on the way a reader is told of.
const leads = 4

// refer tells a salvaging reader whom else to ask.
func (mb *Mailbox) refer(id call.ID, recipient address.Address) {
	var holders call.Holders
	nodes := slices.Concat(mb.nearer(recipient), mb.holders(recipient))
	for _, node := range mb.Trust.Moves(nodes).Apply(nodes) {
		if node.API != "" && len(holders.APIs) < call.MaxHolders && !slices.Contains(holders.APIs, node.API) {
			holders.APIs = append(holders.APIs, node.API)
		}
	}
	mb.Env.Reply(id, holders, false)
}

// holders returns the nodes that this one knows of at an address. In a handover that was
// never finished, only the members of the key before may hold the mail, even those that went to the other half of a split.
func (mb *Mailbox) holders(at address.Address) []chain.Node {
	section := mb.Atlas.Section(mb.Atlas.Head(at))
	nodes := slices.Clone(section.Members)
	parents, _ := mb.Atlas.Parents(section.Key)
	for _, parent := range parents {
		nodes = append(nodes, mb.Atlas.Section(parent).Members...)
	}
	return append(nodes, section.Nodes()...)
}

// nearer returns a few members of the neighbour that is nearest to an address, unless the node's own section is as near.
func (mb *Mailbox) nearer(at address.Address) (nodes []chain.Node) {
	target := at.Prefix(chain.MaxDepth)
	best := mb.Atlas.Own().Prefix.Distance(target)
	for _, neighbour := range mb.Atlas.Neighbours() {
		if distance := neighbour.Prefix.Distance(target); distance < best {
			best, nodes = distance, slices.Clone(neighbour.Members)
		}
	}
	mb.Env.Rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), leads)]
}

// beyondInboxes leaves out of some orphans what the inboxes have too, or what has been acknowledged.
func (mb *Mailbox) beyondInboxes(orphans []*stream.Record) (rest []*stream.Record) {
	for _, orphan := range orphans {
		inbox := mb.Ledger.Get(mail.Inbox, orphan.Stream)
		if orphan.Head.Number <= inbox.Released.Number || mb.Ledger.Holds(inbox, orphan.Head) {
			continue
		}
		if inbox.Head.Number > orphan.Released.Number && mb.Ledger.Records.Passes(orphan, inbox.Head) {
			orphan.Released, orphan.Ack = inbox.Head, nil
		}
		rest = append(rest, orphan)
	}
	return rest
}

// serveOrphan sends a salvage, which has had all that is in the inboxes, a run of what the node has set aside. It reports whether there was any.
func (mb *Mailbox) serveOrphan(r *reader) bool {
	for ; len(r.orphans) > 0; r.orphans = r.orphans[1:] {
		orphan := r.orphans[0]
		run, read := mb.Ledger.Bodies.Earliest(orphan, max(min((servedBytes-mb.serving)/2, mailBytes), leastMailBytes))
		if mb.Env.Charge(r.host, time.Duration(read>>10)*kilobyteWork); len(run) == 0 {
			continue
		}
		r.busy, r.bytes, mb.serving = true, delivery.SizeOf(run), mb.serving+delivery.SizeOf(run)
		mb.Env.Reply(r.id, call.Mail{Runs: []call.Run{{Messages: run, Ack: orphan.Ack}}}, false)
		orphan.Released, orphan.Ack = run[len(run)-1].Position(mb.Env.Net), nil
		return true
	}
	return false
}
