package clientcore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

const (
	// PageTime is how long a node may take over one page of proof, which it may have to fetch.
	PageTime = 8 * time.Second
	// fetchTime is how long it may take over all of them, or it could send one link in each. What has come is kept, so the next node goes on from there.
	fetchTime = 2 * PageTime
	// MaxPages bounds what one node can make a client fetch: decades of hourly links.
	MaxPages = 2048
)

// ErrEndless is the verdict on a proof of more than MaxPages.
var ErrEndless = fmt.Errorf("%w: the proof has no end", chain.ErrInvalid)

// ErrUntimed is why a client that has nothing but the network file takes no key, although a node answers.
var ErrUntimed = errors.New("the anchors have not confirmed this machine's clock: it is wrong, or they cannot be reached")

var errUnaskedBase = errors.New("the proof leaves out part of the chain")

// trust is the client's verifier, with the means to fetch what it lacks.
type trust struct {
	m        *Machine
	home     address.Address
	verifier *chain.Verifier
	walks    bool // it takes no base
	// untimed says that it started with nothing but the network file, and the anchors have yet to confirm its clock.
	// Until then it takes no key, since whoever can set that clock back could replay any day of the past.
	untimed  bool
	pruned   time.Time
	reported []chain.Refounding
	shared   map[source][]waiter // for each fetch that is under way
}

// source is a node and the section that it is asked about.
type source struct {
	api     string
	section address.Prefix
}

// archive keeps the verifier's records in memory, and has each change saved.
type archive struct {
	kv.Store
	m *Machine
}

func (a archive) Put(key, value []byte) {
	a.Store.Put(key, value)
	if value == nil {
		value = []byte{} // or it would be taken for a deletion
	}
	a.m.save(a.m.home, key, value)
}

func (a archive) Delete(key []byte) {
	a.Store.Delete(key)
	a.m.save(a.m.home, slices.Clone(key), nil)
}

// sharingArchive is the archive over a memory that is a kv.Sharer. Over any other, the verifier keeps the very keys
// that it was given, which many clients may have in common.
type sharingArchive struct {
	archive
	kv.Sharer
}

func (t *trust) open(m *Machine, config *Config) (err error) {
	t.m, t.home, t.shared = m, m.home.address(), map[source][]waiter{}
	memory := config.Memory
	if memory == nil {
		memory = kv.NewInterned()
	}
	for r := range inTable(config.Saved, tableChain) {
		memory.Put(r.Key, r.Value)
	}
	var records chain.Archive = archive{memory, m}
	if sharer, ok := memory.(kv.Sharer); ok {
		records = sharingArchive{archive{memory, m}, sharer}
	}
	t.verifier, err = chain.NewVerifier(m.network, records)
	if err != nil {
		return err
	}
	t.walks = config.Walk
	t.verifier.Follow(t.home, chain.Home)
	t.verifier.Inherit(config.Keys)
	if t.pruned = m.now; len(config.Saved) > 0 {
		t.prune()
	}
	return nil
}

// now is the time by which keys are judged. It runs backwards only on the anchors' word: see checkClock.
func (t *trust) now() time.Time { return t.verifier.Clock(t.m.now) }

func (t *trust) head() chain.Trusted { return t.verifier.Head(t.home) }

func (t *trust) live(key chain.Trusted) bool { return key.Live(t.m.network, t.now()) }

// knownOf says what the client knows of the section that holds an address.
func (t *trust) knownOf(a address.Address) chain.Known {
	return t.verifier.Known(t.verifier.Head(a).Prefix)
}

// prune forgets old keys of other sections.
func (t *trust) prune() {
	t.pruned = t.m.now
	t.verifier.Prune(t.m.now.Add(-t.m.network.Params.Lifetime))
}

// Cost counts the proof that something took.
type Cost struct{ Links, Bytes int }

func (c *Cost) count(proof *chain.Proof) {
	if !proof.Empty() {
		c.add(Cost{len(proof.Links), len(wire.Encode(proof))})
	}
}

func (c *Cost) add(other Cost) { c.Links, c.Bytes = c.Links+other.Links, c.Bytes+other.Bytes }

// offer adds a proof, and returns the verdict on a key. The proof's own verdict matters only if that is "not yet".
func (t *trust) offer(from *member, proof *chain.Proof, ref chain.Ref) (chain.Trusted, error) {
	if t.walks && len(proof.Bases) > 0 {
		return chain.Trusted{}, errUnaskedBase
	}
	var refused error
	if !proof.Empty() {
		proof = new(*proof)
		proof.Checkpoint = proof.Checkpoint.Relabeled(t.verifier.Network(), t.now()) // it may hold a rival revision
		refused = t.verifier.Offer(t.m.now, proof)
		t.m.report(Judged{from.Contact, proof, refused})
	}
	if fork, ok := errors.AsType[*chain.ForkError](refused); ok {
		t.m.log.Warn("refused a fork", "fork", fork)
	}
	key, err := t.verifier.Key(t.now(), ref)
	if IsMissing(err) && errors.Is(refused, chain.ErrInvalid) {
		return key, refused
	}
	if err == nil {
		t.reportRefounding(key)
	}
	return key, err
}

// revise takes revisions of the network file. One that is refused has no bearing on the proof that it came with.
func (t *trust) revise(revisions []chain.Revision) {
	before := t.verifier.Network()
	if err := t.verifier.Revise(revisions); err != nil {
		t.m.log.Warn("refused a revision of the network file", "reason", err)
	}
	if t.verifier.Network() != before {
		t.m.section.meetAnchors()
	}
}

// explain adds to a failure to start that the network file has expired, if it has.
func (t *trust) explain(failure error) error {
	if terms := t.verifier.Network().Latest(); terms.Expired(t.m.now) {
		return fmt.Errorf("the network file expired on %s, and no node gave a later revision: %w", terms.Expires.Format(time.DateOnly), failure)
	}
	return failure
}

// IsMissing reports whether a verdict is "not yet provable".
func IsMissing(verdict error) bool {
	_, missing := errors.AsType[*chain.MissingError](verdict)
	return missing
}

// keyOf finds the key of an attestation, once it counts. Whatever proof is lacking must come from
// the member that gave it, so a failure is that member's alone. If none is lacking, then is called at once.
func (t *trust) keyOf(sc *scope, from *member, a *mail.Attestation, proof *chain.Proof, spent *Cost, then func(chain.Trusted, error)) {
	spent.count(proof)
	owner := a.Stream.Owner(a.Box)
	if !a.Key.Prefix.Contains(owner) {
		then(chain.Trusted{}, fmt.Errorf("%w: section %v does not keep this box", chain.ErrInvalid, a.Key.Prefix))
		return
	}
	// A shared fetch may have begun before the key was born, so there is a second try.
	tries := 2
	var settle func(chain.Trusted, error)
	settle = func(key chain.Trusted, err error) {
		if !IsMissing(err) || tries == 0 {
			then(key, err)
			return
		}
		tries--
		t.share(sc, from, a.Key.Prefix, owner, spent, func(err error) {
			if err != nil {
				then(chain.Trusted{}, err)
				return
			}
			settle(t.verifier.Key(t.now(), a.Key))
		})
	}
	key, err := t.offer(from, proof, a.Key)
	if !IsMissing(err) || !t.startsAhead(proof) {
		settle(key, err)
		return
	}
	// If this fetch fails, so will the one that follows.
	t.share(sc, from, t.head().Prefix, t.home, spent, func(error) { settle(t.offer(from, proof, a.Key)) })
}

// startsAhead reports whether a trail starts at a key of the client's section that it has yet to learn.
func (t *trust) startsAhead(proof *chain.Proof) bool {
	head := t.head()
	return slices.ContainsFunc(proof.Trail, func(vouch chain.Vouch) bool {
		return vouch.By.Prefix.Contains(t.home) && (vouch.By.Generation > head.Generation || !t.live(head))
	})
}

// share fetches once for all who need the same section from the same member. The first is charged.
func (t *trust) share(sc *scope, from *member, section address.Prefix, target address.Address, spent *Cost, then func(error)) {
	key := source{from.API, section}
	t.shared[key] = append(t.shared[key], waiter{scope: sc, then: then})
	if len(t.shared[key]) > 1 {
		return
	}
	t.fetch(nil, from, target, spent, func(err error) {
		t.m.release(t.shared[key], err)
		delete(t.shared, key)
		if spent.Links >= chain.PageLinks { // a long walk leaves over a kilobyte for each link
			t.prune()
		}
	})
}

// fetch is a series of requests to one node for pages of proof.
type fetch struct {
	*trust
	scope   *scope
	from    *member
	spent   *Cost
	then    func(error)
	request call.Prove
	section address.Prefix // of which the request says what is known
	held    chain.Ref      // the head at the request's address, when the fetch began
	pages   int
	began   time.Time
	// homeFetched says that the client's own section has been brought up to date too.
	homeFetched bool
	// doubted says that one trail was not enough, so that it needs the table as if its key had expired.
	doubted bool
	// timing says that the anchors are being asked about the clock. A page that comes meanwhile waits in early.
	timing bool
	early  func()
}

// fetch asks a node for pages of proof until the newest key that holds target counts.
func (t *trust) fetch(sc *scope, from *member, target address.Address, spent *Cost, then func(error)) {
	f := &fetch{trust: t, scope: sc, from: from, spent: spent, then: then}
	if jumped := t.verifier.Ahead(t.m.now) && !t.live(t.verifier.Head(target)); !t.untimed && !jumped {
		f.begin(target)
		return
	}
	t.checkClock(sc, from, func(err error) {
		switch {
		case t.untimed:
			then(cmp.Or(err, ErrUntimed))
		case !f.timing:
			f.begin(target)
		case f.early != nil:
			f.timing = false
			f.early()
		default:
			f.timing = false
		}
	})
	if f.timing = t.untimed && target == t.home; f.timing {
		f.begin(target) // a new client's first receipt waits for both
	}
}

// checkClock has a node ask the anchors whether the machine's clock is right, and if so goes back to it.
// Keys may have expired only because that clock was ahead for a while. It runs then whatever comes of it.
func (t *trust) checkClock(sc *scope, from *member, then func(error)) {
	seed := t.m.home.Secret.Seed() // since others may be able to foresee the dice
	challenge := t.verifier.Challenge(t.m.now, sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], t.m.rand.Uint64())))
	request := call.Prove{Address: t.home, Challenge: challenge, Revision: t.verifier.Network().LatestID()}
	ask(t.m, sc, from, request, PageTime, func(proved call.Proved, err error) {
		t.revise(proved.Revisions)
		proved.Answer = proved.Answer.Relabeled(t.verifier.Network(), challenge.Time)
		t.untimed = t.untimed && !challenge.Answered(t.verifier.Network(), proved.Answer, proved.Among)
		if t.verifier.Ahead(t.m.now) && t.verifier.Rewind(t.m.now, challenge, proved.Answer, proved.Among) {
			t.m.log.Warn("the clock was ahead and has been set back")
		}
		then(err)
	})
}

// begin is the rest of a fetch.
func (f *fetch) begin(target address.Address) {
	t := f.trust
	f.began, f.section, f.homeFetched = t.m.now, t.verifier.Head(target).Prefix, target == t.home
	f.held = t.verifier.Head(target).Ref
	lapsed := !t.live(t.head())
	// A checkpoint is what keeps a node from leaving out the other side of a merge.
	f.request = call.Prove{Address: target, Checkpoint: (lapsed || t.walks) && f.homeFetched}
	if lapsed && !f.homeFetched {
		f.fetchHome()
		return
	}
	f.askPage()
}

func (f *fetch) askPage() {
	if f.pages == MaxPages {
		f.then(ErrEndless)
		return
	}
	if f.m.now.Sub(f.began) > fetchTime {
		f.then(errSilent)
		return
	}
	f.pages++
	own := f.request.Address == f.home
	if !f.walks {
		f.request.Table = !own && !f.request.Checkpoint
		f.request.Start = (own || f.request.Table) && (f.doubted && !own || !f.live(f.verifier.Head(f.request.Address)))
	}
	f.request.Known, f.request.Revision = f.known(), f.verifier.Network().LatestID()
	if own {
		f.request.CensusOf = f.m.section.key.Ref.ID
	}
	ask(f.m, f.scope, f.from, f.request, PageTime, f.takePage)
}

func (f *fetch) takePage(page call.Proved, err error) {
	if f.timing {
		f.early = func() { f.takePage(page, err) }
		return
	}
	if err == nil && !page.Key.Prefix.Contains(f.request.Address) {
		err = fmt.Errorf("%w: the proof is for another section", chain.ErrInvalid)
	}
	if err != nil {
		f.then(err)
		return
	}
	f.spent.count(&page.Proof)
	if race := f.m.section.race; race != nil && f.scope == &race.scope && len(page.Proof.Links) >= chain.PageLinks-1 {
		f.began = f.m.now // a race asks others meanwhile, and this may be the only node that has a long chain to give
	}
	f.revise(page.Revisions)
	_, err = f.offer(f.from, &page.Proof, page.Key)
	if err == nil {
		f.m.section.adopt(f.m.section.censusIn(&page), page.Moves)
		f.m.section.lookAcross(page.Sibling)
		f.compareBranches(nil)
		return
	}
	if !IsMissing(err) {
		f.then(err)
		return
	}
	if wider := page.Proof.Widen; wider != nil && wider.Covers(f.section) {
		f.section = *wider
	}
	switch {
	case !sameKnown(f.known(), f.request.Known), f.request.Revision != f.verifier.Network().LatestID():
		f.askPage()
	case !f.homeFetched:
		f.fetchHome()
	case f.request.Table && !f.request.Start && f.verifier.Unseconded(f.now(), page.Key):
		f.doubted = true
		f.askPage()
	case f.request.Table && len(page.Proof.Bases) > 0: // it is another section's table, and a checkpoint would bring the whole chain
		f.then(err)
	case !f.request.Checkpoint:
		f.request.Checkpoint = true
		f.askPage()
	default:
		f.then(err)
	}
}

// fetchHome brings the client's own section up to date first, since a proof of any other rests on its newest key.
func (f *fetch) fetchHome() {
	f.homeFetched = true
	f.fetch(f.scope, f.from, f.home, f.spent, func(err error) {
		if err != nil {
			f.then(err)
			return
		}
		f.askPage()
	})
}

func sameKnown(a, b chain.Known) bool {
	return a.Scope == b.Scope && slices.Equal(a.Heads, b.Heads) && slices.Equal(a.Tips, b.Tips)
}

// prefetch is a fetch of the recipient's chain that runs while a message is on its way. A key
// that has expired cannot sign the receipt, so there is no need to wait and see. It may be nil.
type prefetch struct {
	done    bool
	waiters []waiter
	spent   Cost
}

// prefetch starts one if the client has no live key for an address. If it fails, the receipt's own fetch follows.
func (t *trust) prefetch(from *member, target address.Address) *prefetch {
	head := t.verifier.Head(target)
	if t.live(head) {
		return nil
	}
	p := new(prefetch)
	t.share(nil, from, head.Prefix, target, &p.spent, func(error) {
		t.m.release(p.waiters, nil)
		p.done, p.waiters = true, nil
	})
	return p
}

func (p *prefetch) running() bool { return p != nil && !p.done }

// charge moves what a finished prefetch cost to a delivery.
func (p *prefetch) charge(to *Cost) {
	if p != nil && p.done {
		to.add(p.spent)
		p.spent = Cost{}
	}
}
