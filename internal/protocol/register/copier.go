package register

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// copyEvery is how often an anchor asks again for a page that has not come.
const copyEvery = 30 * time.Second

// copier fetches the other anchors' records once after each start, since the disk may be an old or an empty one.
// Otherwise disks that are lost one after another would together forget the successor of a section that has stopped.
// Only an unordered refounding waits for the copy. Anything else needs a quorum of members that have caught up, or a person.
type copier struct {
	// from is where each anchor's next page begins. It is nil once that anchor has been copied.
	from  map[quorum.PublicKey]*address.Prefix
	timer env.Timer
	// started is when this run began. Copied has the Since of each anchor that has been copied, or is being.
	started time.Time
	copied  map[quorum.PublicKey]time.Time
}

// since returns the time after which no key was made whose successor this anchor may have signed for and forgotten.
// Its own run counts. So does the memory of enough others that every entry has a signer among them, or a copy of all.
func (c *copier) since(self quorum.PublicKey, anchors *chain.Terms) time.Time {
	var times []time.Time
	all := true
	for _, anchor := range anchors.Anchors {
		if at, begun := c.copied[anchor.Key]; begun && c.from[anchor.Key] == nil {
			times = append(times, at)
		} else if anchor.Key != self {
			all = false
		}
	}
	spare := len(anchors.Anchors) - anchors.Threshold
	switch {
	case all:
		return time.Time{}
	case len(times) <= spare:
		return c.started
	}
	slices.SortFunc(times, time.Time.Compare)
	return timer.Earlier(c.started, times[spare])
}

// Changed tells the part that the network file may have.
func (k *Keeper) Changed() {
	if k.copier.from != nil || !k.Fellow(k.env.Self.Key) {
		return
	}
	k.copier.from = map[quorum.PublicKey]*address.Prefix{}
	for _, anchor := range k.env.Net.Latest().Anchors {
		if anchor.Key != k.env.Self.Key {
			k.copier.from[anchor.Key] = new(address.Prefix)
		}
	}
	k.askForPages()
}

func (k *Keeper) askForPages() {
	for _, anchor := range k.env.Net.Latest().Contacts() {
		if from := k.copier.from[anchor.Key]; from != nil && k.Fellow(anchor.Key) {
			k.env.Send(anchor, &peer.AskRegister{From: *from})
			k.env.Set(&k.copier.timer, copyEvery, k.askForPages)
		}
	}
}

// AskRegister gives another anchor a page of entries, and repeats the page's records that have none.
func (k *Keeper) AskRegister(from quorum.PublicKey, m *peer.AskRegister) {
	if !k.Fellow(from) || m.From.Len() > chain.MaxDepth {
		return
	}
	page, seen := &peer.RegisterPage{From: m.From, Since: k.copier.since(k.env.Self.Key, k.env.Net.Latest())}, 0
	var unentered []*record
	k.env.Store.Scan(place(recordRow, m.From), kv.Beyond(kv.Key(kv.Register, []byte{recordRow})), func(_, value []byte) bool {
		r := new(record)
		if wire.Decode(bytes.Clone(value), r) != nil {
			return true
		}
		if seen++; seen > peer.PageEntries {
			page.Next = &r.Parent.Prefix
			return false
		}
		if last := r.lastEntry(); last != nil && k.env.Net.Bound(k.env.Now, &last.Parent) {
			page.Entries = append(page.Entries, peer.Entered{Entry: *last})
		}
		if r.certificate == nil && k.registrar(&r.Parent) != nil {
			unentered = append(unentered, r)
		}
		return true
	})
	k.env.Send(chain.Contact{Key: from}, page)
	for _, r := range unentered {
		k.repeat(from, r)
	}
}

// repeat puts a record without an entry to another anchor again, in the way that it came. The entry may exist though no
// anchor was shown it, and the other may have forgotten that it signed.
func (k *Keeper) repeat(to quorum.PublicKey, r *record) {
	key := chain.Trusted{Key: &r.Parent, Ref: r.Parent.Ref(k.env.Net)}
	switch {
	case k.overtaken(key):
	case r.stage == final && k.book.votes(key.Ref) != nil:
		k.hearing(key).drive() // which shows the decision
	case r.Intents != nil:
		k.env.Send(chain.Contact{Key: to}, &peer.Register{Key: key.Ref, Claim: &r.Claim})
	}
}

// RegisterPage takes a page, and asks for the next.
func (k *Keeper) RegisterPage(from quorum.PublicKey, m *peer.RegisterPage) {
	if wanted := k.copier.from[from]; wanted == nil || *wanted != m.From {
		return
	}
	for i := range m.Entries {
		k.Entered(&m.Entries[i])
	}
	k.copier.from[from], k.copier.copied[from] = nil, timer.Later(k.copier.copied[from], m.Since)
	if m.Next != nil && m.Next.Len() <= chain.MaxDepth && bytes.Compare(place(recordRow, *m.Next), place(recordRow, m.From)) > 0 {
		k.copier.from[from] = m.Next
		k.env.Send(chain.Contact{Key: from}, &peer.AskRegister{From: *m.Next})
	}
}
