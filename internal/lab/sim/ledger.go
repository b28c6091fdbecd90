package sim

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// ledger is the union of the chains that honest nodes and applications have
// accepted. It checks P1 and P2 for links, and is the simulator's map of the network.
type ledger struct {
	w         *World
	genesis   *genesis.Genesis // nil if one node founded the network
	keys      map[quorum.Hash]*entry
	places    map[keyPlace]*entry
	successor map[quorum.Hash]quorum.Hash // from a key to the digest of its statement
	links     []*chain.Link               // made during the run
	shown     map[quorum.Hash]*chain.Link // by digest: those that honest nodes have sent before anybody accepted them
	heads     []*entry                    // in tree order
	ordered   []quorum.Hash               // the digests of the refoundings that operators have signed for
}

// keyPlace is where a key stands in the tree of chains. P2 allows one key in each place.
type keyPlace struct {
	prefix     address.Prefix
	generation uint64
}

type entry struct {
	chain.Trusted
	parents []*entry
	seen    time.Duration
	active  bool    // it is known to have taken over from them
	seats   []*Node // its members, once they have been looked up
	// lastChild is the last key that its successor makes. The next link of a proof may leave out that it is from there.
	lastChild quorum.Hash
	// troubled is the last moment of an outage that the messages through its section meet.
	troubled time.Duration
	// attested are the letters that it was the first to be seen to attest, in each box.
	attested [2][]*letter
}

func (l *ledger) open(w *World) {
	l.w, l.keys, l.successor = w, map[quorum.Hash]*entry{}, map[quorum.Hash]quorum.Hash{}
	l.places, l.shown = map[keyPlace]*entry{}, map[quorum.Hash]*chain.Link{}
	enter := func(key *chain.Key) *entry {
		e := &entry{Trusted: chain.Trusted{Key: key, Ref: key.Ref(w.Network)}}
		l.enter(e)
		return e
	}
	if first := enter(w.Network.Genesis()); l.genesis == nil {
		l.heads = []*entry{first}
		return
	}
	for _, section := range l.genesis.Sections {
		for _, step := range section.Steps() {
			parent := enter(&step.Parent)
			l.successor[parent.Ref.ID] = step.Link.Digest(w.Network)
			for _, child := range must(step.Link.Apply(w.Network, &step.Parent)) {
				parent.lastChild = child.ID(w.Network)
			}
		}
		l.heads = append(l.heads, enter(section.Key))
	}
}

func (l *ledger) enter(e *entry) {
	l.keys[e.Ref.ID], l.places[keyPlace{e.Prefix, e.Generation}] = e, e
}

// watch takes in what a node has accepted since it was last watched.
func (l *ledger) watch(n *Node) {
	d := n.disk
	if !d.unwatched && len(d.archived) == 0 {
		return
	}
	if n.followed, n.heads = nil, nil; n.hostile {
		d.unwatched, d.archived = false, nil
	} else {
		l.watchDisk(n.host, n.Name, d, n.verifier)
	}
}

// watchDisk reads a party's whole table at the barrier, if what it has written since the last time calls for that.
func (l *ledger) watchDisk(h *host, who string, d *disk, verifier func() *chain.Verifier) {
	news := func() bool {
		heirs := l.heirs(d)
		return d.unwatched || slices.ContainsFunc(d.archived, func(w write) bool { return l.novel(d, w, heirs) })
	}
	if !news() {
		d.archived = nil
		return
	}
	h.observe(func() {
		// Another party may have brought the same in this window.
		if d.settled(); len(l.w.scheduler.lanes) == 0 || news() {
			l.take(who, verifier())
		}
		d.unwatched, d.archived = false, nil
	})
}

// novel reports whether a write may change what reading the whole table would find, be it news or damage.
// Reading it after every write would be most of a large run's work.
func (l *ledger) novel(d *disk, w write, heirs map[address.Prefix]bool) bool {
	id := quorum.Hash(w.key[2:])
	known := l.keys[id]
	switch w.key[1] {
	case keyShelf:
		return known == nil || !bytes.Equal(w.value, wire.Encode(known.Key))
	case linkShelf:
		return l.novelLink(d, id)
	case headShelf:
		if known == nil {
			return true
		}
		if w.value == nil {
			return !replaced(known.Prefix, heirs)
		}
		_, held := d.Get(shelved(keyShelf, id))
		return !held || l.novelLink(d, id)
	}
	return w.key[1] == rivalShelf
}

// novelLink reports whether a disk holds a successor of a key other than the ledger's.
func (l *ledger) novelLink(d *disk, parent quorum.Hash) bool {
	var link chain.Link
	value, held := d.Get(shelved(linkShelf, parent))
	return held && (wire.Decode(value, &link) != nil || l.successor[parent] != link.Digest(l.w.Network))
}

// heirs returns the prefixes of the known heads that were just written, and are still there.
func (l *ledger) heirs(d *disk) map[address.Prefix]bool {
	heirs := map[address.Prefix]bool{}
	for _, w := range d.archived {
		if w.key[1] != headShelf {
			continue
		}
		if _, held := d.Get(w.key); held && l.keys[quorum.Hash(w.key[2:])] != nil {
			heirs[l.keys[quorum.Hash(w.key[2:])].Prefix] = true
		}
	}
	return heirs
}

// replaced reports whether one of those holds all the addresses of a head that was dropped.
func replaced(dropped address.Prefix, heirs map[address.Prefix]bool) bool {
	for n := range dropped.Len() + 1 {
		if heirs[dropped.Shorten(n)] {
			return true
		}
	}
	return false
}

// verifier reads a node's trust from its disk, as a restart would.
func (n *Node) verifier() *chain.Verifier {
	return must(chain.NewVerifier(n.w.Network, kv.ReadOnly(n.disk.settled().Memory)))
}

func (l *ledger) take(who string, v *chain.Verifier) {
	for _, head := range v.Heads(address.Prefix{}) {
		l.takeKey(who, v, head)
		if link, ok := v.Successor(head.Ref.ID); ok {
			l.takeLink(who, head, link)
		}
	}
}

// takeKey enters a key and its ancestors. A key fixes its ancestry, so one that is known needs no second look.
func (l *ledger) takeKey(who string, v *chain.Verifier, key chain.Trusted) *entry {
	if e := l.keys[key.Ref.ID]; e != nil {
		return e
	}
	e := &entry{Trusted: key, seen: l.w.now}
	parents, ok := v.Parents(key.Key)
	if (!ok || len(parents) == 0) && l.takeShown(who, e) {
		return e
	}
	if !ok || len(parents) == 0 {
		l.w.fail(Genuine, "%s trusts key %v, to which no honest party has a chain", who, key.Ref)
		return e
	}
	for _, parent := range parents {
		e.parents = append(e.parents, l.takeKey(who, v, parent))
		link, ok := v.Successor(parent.Ref.ID)
		if !ok || !slices.Contains(key.Origins, link.Digest(l.w.Network)) {
			l.w.fail(Genuine, "%s trusts key %v without a link from %v", who, key.Ref, parent.Ref)
			return e
		}
		l.takeLink(who, parent, link)
	}
	l.enter(e)
	l.promote(e)
	return e
}

// noteShown keeps those of some links from a known key that nobody has accepted.
func (l *ledger) noteShown(links ...chain.Link) {
	for _, link := range links {
		if _, accepted := l.successor[link.Parent]; !accepted && l.keys[link.Parent] != nil {
			l.shown[link.Digest(l.w.Network)] = &link
		}
	}
}

// takeShown enters a key that a link which has been shown makes, and reports whether there is one.
// A verifier that has checked a link may drop it, and still take its key when a checkpoint comes.
func (l *ledger) takeShown(who string, e *entry) bool {
	if len(e.Origins) != 1 || l.shown[e.Origins[0]] == nil {
		return false
	}
	link := l.shown[e.Origins[0]]
	parent := l.keys[link.Parent]
	children, _ := link.Apply(l.w.Network, parent.Key)
	if !slices.ContainsFunc(children, func(child *chain.Key) bool { return child.ID(l.w.Network) == e.Ref.ID }) {
		return false
	}
	e.parents = []*entry{parent}
	l.takeLink(who, parent.Trusted, link)
	l.enter(e)
	l.promote(e)
	return true
}

func (l *ledger) takeLink(who string, parent chain.Trusted, link *chain.Link) {
	w, digest := l.w, link.Digest(l.w.Network)
	if first, ok := l.successor[parent.Ref.ID]; ok {
		if first != digest {
			w.fail(OneChain, "%s accepted a second successor of key %v", who, parent.Ref)
		}
		return
	}
	if !l.warranted(parent, *link) {
		w.fail(Genuine, "%s accepted a link from %v that no quorum signed", who, parent.Ref)
	}
	l.successor[parent.Ref.ID], l.links = digest, append(l.links, link)
	children, _ := link.Apply(w.Network, parent.Key)
	if e := l.keys[parent.Ref.ID]; e != nil && len(children) > 0 {
		e.lastChild = children[len(children)-1].ID(w.Network)
	}
	w.figures.Handovers++
	if link.Kind == chain.Split {
		w.figures.Splits++
	}
	w.log.Info("sim: link", "from", parent.Ref, "kind", link.Kind, "first", who)
}

// certified counts signatures itself, so that a wrong quorum in the code under test shows.
func certified(d quorum.Domain, roster quorum.Roster, digest quorum.Hash, cert *quorum.Certificate) bool {
	signers := roster.Members(cert.Signers)
	return 3*len(signers) > 2*len(roster) && signed(d, signers, digest, cert)
}

func signed(d quorum.Domain, signers []quorum.PublicKey, digest quorum.Hash, cert *quorum.Certificate) bool {
	if cosigner, joint, _ := d.For(signers, digest); cert.Joint {
		return len(cert.Signatures) == 1 && cosigner.VerifyJoint(joint, signers, cert.Signatures[0])
	}
	return len(signers) == len(cert.Signatures) && d.Scheme.Verify(digest, signers, cert.Signatures)
}

// countLists sees how many of the links that running nodes keep were never made compact.
func (l *ledger) countLists() {
	for _, n := range l.w.Nodes() {
		v := n.verifier()
		for _, made := range l.links {
			if link, ok := v.Successor(made.Parent); ok {
				if l.w.figures.Archived++; !link.Certificate.Joint {
					l.w.figures.Lists++
				}
			}
		}
	}
}

// promote puts a new key in its parents' place.
func (l *ledger) promote(e *entry) {
	w := l.w
	l.heads = slices.DeleteFunc(l.heads, func(head *entry) bool { return slices.Contains(e.parents, head) })
	for _, head := range l.heads {
		if head.Prefix.Overlaps(e.Prefix) {
			w.fail(Shape, "keys %v and %v own the same addresses", head.Ref, e.Ref)
		}
	}
	for _, parent := range e.parents {
		e.troubled = max(e.troubled, parent.troubled)
	}
	l.heads = append(l.heads, e)
	slices.SortFunc(l.heads, func(a, b *entry) int { return a.Prefix.Compare(b.Prefix) })
	if len(e.parents) == 2 {
		w.figures.Merges++
	}
	w.log.Info("sim: key", "key", e.Ref, "pledged", e.Pledged(), "members", w.ledger.members(e.Key))
	if w.enemy.besieged {
		w.enemy.ease(e)
	}
	if faulty := w.ledger.count(e.Key, (*Node).faulty); 3*faulty > len(e.Roster) {
		w.fail(Assumptions, "%d of the %d members of %v are hostile", faulty, len(e.Roster), e.Ref)
	}
}

// Sections returns the newest key of each section, in tree order.
func (w *World) Sections() []chain.Trusted {
	keys := make([]chain.Trusted, len(w.ledger.heads))
	for i, head := range w.ledger.heads {
		keys[i] = head.Trusted
	}
	return keys
}

// Section returns the newest key that holds an address.
func (w *World) Section(a address.Address) chain.Trusted {
	heads := w.ledger.heads
	after := sort.Search(len(heads), func(i int) bool { return heads[i].Ref.Prefix.Compare(a.Prefix(address.MaxLen)) > 0 })
	if after > 0 && heads[after-1].Prefix.Contains(a) {
		return heads[after-1].Trusted
	}
	// Nobody has yet kept the key for this half of a split. Its parent stands in.
	var newest chain.Trusted
	for e := range maps.Values(w.ledger.keys) {
		if e.Prefix.Contains(a) && (newest.Key == nil || e.Generation > newest.Generation) {
			newest = e.Trusted
		}
	}
	return newest
}

// Members returns the nodes that have seats in the section that holds an address.
func (w *World) Members(a address.Address) []*Node { return w.ledger.members(w.Section(a).Key) }

// seated returns the node in each seat of a key, or nil for one that went before the run.
func (l *ledger) seated(e *entry) []*Node {
	if e.seats == nil {
		for _, member := range e.Roster {
			e.seats = append(e.seats, l.w.byKey[member])
		}
	}
	return e.seats
}

func (l *ledger) members(key *chain.Key) []*Node {
	var nodes []*Node
	for _, member := range key.Roster {
		if n := l.w.byKey[member]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (l *ledger) count(key *chain.Key, test func(*Node) bool) (count int) {
	for _, member := range key.Roster {
		if n := l.w.byKey[member]; n != nil && test(n) {
			count++
		}
	}
	return count
}

// awaited returns the parents of a key that has yet to take over from them.
func (l *ledger) awaited(head *entry) []*entry {
	if !head.active && len(head.parents) > 0 {
		head.active = 3*l.count(head.Key, func(n *Node) bool { return n.serves(head) }) > len(head.Roster)
	}
	if head.active {
		return nil
	}
	return head.parents
}

// stalled returns a key of whom the assumptions expect no progress: it
// lacks a quorum of honest members, or its parent does and it has not yet taken over.
func (l *ledger) stalled() *entry {
	for _, head := range l.heads {
		if head.short(l.w, false) {
			return head
		}
		for _, parent := range head.parents {
			if !head.active && parent.short(l.w, true) && l.awaited(head) != nil {
				return parent
			}
		}
	}
	return nil
}

// short reports whether a key lacks a quorum of honest members, whatever heals.
func (e *entry) short(w *World, parent bool) bool {
	return 3*w.ledger.count(e.Key, func(n *Node) bool { return n.counts(e, parent) }) <= 2*len(e.Roster)
}
