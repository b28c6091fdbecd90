package trust

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// A key that is too far from the section's table needs a certificate before its mail can be stored.
// Whoever holds that mail asks the members for one. Each walks the chain for itself before it signs.

const (
	// petitionFor is how long a member goes on asking after the last mail that needed the key.
	petitionFor = 15 * time.Second
	// listedBytes is about the most that one AskListed is answered with.
	listedBytes = 256 << 10
	// maxWalked bounds the keys whose walks are remembered, to about 200 KB.
	maxWalked = 4096
)

// Table is a node's part in getting distant keys into its section's table.
type Table struct {
	view
	fetcher *fetcher
	archive *archive

	petitions map[quorum.Hash]*petition   // by key
	drafts    map[quorum.Hash]*tableDraft // by digest
	recalls   map[quorum.Hash]*recall     // by the key after the gap
	walked    map[quorum.Hash]bool        // the keys whose walks were good, since the table last moved
	unlisted  *env.Waitlist               // all that waits for the table to move
}

func newTable(v view, f *fetcher, a *archive, unlisted *env.Waitlist) *Table {
	return &Table{
		view: v, fetcher: f, archive: a, unlisted: unlisted,
		petitions: map[quorum.Hash]*petition{},
		drafts:    map[quorum.Hash]*tableDraft{},
		recalls:   map[quorum.Hash]*recall{},
	}
}

// tableDraft is a table certificate whose signatures are being collected.
type tableDraft struct {
	by          chain.Ref
	certificate *chain.TableCertificate
	tally       *quorum.Tally
}

// petition is this node's wish to have some keys in the table.
type petition struct {
	keys    []chain.Trusted // which the verifier has accepted
	former  bool            // the table may have passed the key
	itself  bool            // it is not enough that the table admits the key: a client needs it there
	until   time.Time
	pressed int                // how often, if it is for one key
	hinted  []quorum.PublicKey // members who have been asked for their proof
	digest  quorum.Hash        // of the certificate being gathered
	timer   env.Timer
}

// admit fetches a key, has it certified if it is too far from the table, and then runs then.
func (t *Table) admit(ref chain.Ref, hint quorum.PublicKey, then func()) {
	t.fetcher.await(ref, hint, func() {
		key, err := t.atlas.Key(t.env.Now, ref)
		if err != nil || !errors.Is(t.atlas.Table.Admits(key), table.ErrUnlisted) {
			then()
			return
		}
		t.env.Wait(t.unlisted, func() { t.admit(ref, hint, then) })
		if !t.inRoster(hint) || hint == t.env.Self.Key {
			t.petition(key, t.leaveToDelegate(key)).until = t.wantedUntil()
			return
		}
		// A member that has stored the attestation can show why it may.
		p := t.petition(key, t.petitionTurn())
		if p.until = t.wantedUntil(); !slices.Contains(p.hinted, hint) {
			p.hinted = append(p.hinted, hint)
			t.env.Send(chain.Contact{Key: hint}, &peer.AskListed{IDs: []quorum.Hash{ref.ID}})
		}
	})
}

// readmit asks for a key to be admitted even if the table has passed it, as long as it is live. That is only for mail
// that an evicted member brings back, which its source will not certify again. Every member asks, so each waits for its
// turn.
func (t *Table) readmit(ref chain.Ref, hint quorum.PublicKey) {
	t.fetcher.await(ref, hint, func() {
		if key, ok := t.atlas.Lookup(ref.ID); ok && t.atlas.Live(key.Key) && errors.Is(t.atlas.Table.Admits(key), table.ErrUnlisted) {
			p := t.petition(key, t.turnOf(Rank(t.atlas.Own().Roster, t.env.Self.Key, hint)))
			p.former, p.until = true, t.wantedUntil()
		}
	})
}

// awaitListing asks for a key to get an entry of its own, which a client needs. It runs then when the table next moves.
func (t *Table) awaitListing(key chain.Trusted, then func()) {
	t.env.Wait(t.unlisted, then)
	p := t.petition(key, 0)
	p.itself, p.until = true, t.env.Now.Add(petitionFor)
}

// wantedUntil is until when a petition that is needed now is pressed. It must get its turn.
func (t *Table) wantedUntil() time.Time { return t.env.Now.Add(max(petitionFor, 2*t.petitionTurn())) }

// petitionTurn is how long a petition is given, this node's or another's. On full machines the walks take a while.
func (t *Table) petitionTurn() time.Duration {
	if t.env.Lagging() {
		return max(t.turnOf(1), t.env.Timeout()*3/2)
	}
	return t.turnOf(1)
}

// passed reports whether a key is live, and has a successor here, though the table holds a later one in its place.
func (t *Table) passed(key chain.Trusted) bool {
	_, succeeded := t.atlas.Successor(key.Ref.ID)
	return succeeded && t.atlas.Live(key.Key) && t.atlas.Table.Live().Covers(key.Entry())
}

// petition returns the petition for a key. A new one is pressed after some time, if it is wanted by then.
func (t *Table) petition(key chain.Trusted, after time.Duration) *petition {
	p, ok := t.petitions[key.Ref.ID]
	if !ok {
		p = &petition{keys: []chain.Trusted{key}}
		t.petitions[key.Ref.ID] = p
		t.env.Set(&p.timer, after, func() { t.renew(p) })
	}
	return p
}

// renew presses a petition for one key until the table admits that, or nobody wants it any more.
func (t *Table) renew(p *petition) {
	key := p.keys[0]
	if t.env.Now.After(p.until) || t.atlas.Table.Admits(key) == nil && (!p.itself || t.listsLive(key)) {
		delete(t.petitions, key.Ref.ID)
		delete(t.drafts, p.digest)
		return
	}
	p.hinted, p.pressed = nil, p.pressed+1
	t.env.Set(&p.timer, t.env.Jitter(t.petitionTurn()), func() { t.renew(p) })
	t.collect(p)
}

// collect asks the members to sign for a petition's keys. Those who have signed the same before are not asked again.
func (t *Table) collect(p *petition) {
	own, serving := t.atlas.Serving()
	if !serving {
		return
	}
	draft := &chain.TableCertificate{By: own.Ref.ID, Entries: t.ends(p)}
	if len(draft.Entries) == 0 {
		return
	}
	if digest := draft.Digest(t.env.Net); digest != p.digest || t.drafts[digest] == nil {
		delete(t.drafts, p.digest)
		p.digest = digest
		t.drafts[digest] = &tableDraft{by: own.Ref, certificate: draft, tally: t.env.Net.NewTally(own.Roster, digest)}
	}
	signed := t.drafts[p.digest].tally.Seats()
	silent := slices.DeleteFunc(slices.Clone(own.Members), func(node chain.Node) bool {
		return signed.Has(own.Roster.Seat(node.Key)) || t.spared(p, node.Key)
	})
	t.env.SendAll(silent, &peer.AskEntries{By: own.Ref, Entries: draft.Entries, Former: p.former})
	t.count(t.env.Self.Key, &peer.VouchVote{For: p.digest, Signature: t.env.Sign(p.digest)})
}

// ends returns the entries at which the walks to a petition's keys end, as far as they fit in a certificate.
func (t *Table) ends(p *petition) (entries []chain.TableEntry) {
	if p.former && t.passed(p.keys[0]) {
		return []chain.TableEntry{p.keys[0].Entry()}
	}
	for _, key := range p.keys {
		for _, e := range t.walk(key, func() { t.collect(p) }) {
			if len(entries) < chain.MaxTableEntries && !slices.ContainsFunc(entries, e.Equal) {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// walk is Table.Walk. If links are missing it fetches them, and runs again once some have come.
func (t *Table) walk(key chain.Trusted, again func()) []chain.TableEntry {
	entries, err := t.atlas.Table.Walk(key)
	var gap *table.GapError
	switch {
	case errors.As(err, &gap):
		t.recall(gap, again)
	case errors.Is(err, table.ErrRival):
		t.env.Log.Warn("fork: an accepted key is not on the line of the section's table", "key", key.Ref)
	}
	return entries
}

// AskEntries signs a table certificate, once this node has walked from its table to every key in it.
func (t *Table) AskEntries(from quorum.PublicKey, m *peer.AskEntries) {
	again := func() { t.AskEntries(from, m) }
	own, serving := t.atlas.Serving()
	switch {
	case m.By.Generation < own.Generation || !m.By.Prefix.Overlaps(own.Prefix):
		return
	case m.By != own.Ref || !serving:
		t.atlas.Await(again)
		return
	case !own.Roster.Has(from):
		return
	}
	news := slices.DeleteFunc(slices.Clone(m.Entries), t.atlas.Table.Holds)
	if len(news) < len(m.Entries) || slices.ContainsFunc(news, t.atlas.Table.Live().Covers) {
		t.showTable(from, m.Entries)
	}
	if len(news) == 0 || t.awaitEntries(news, from, again) {
		return
	}
	for _, e := range news {
		key, accepted := t.atlas.Lookup(e.ID)
		if !accepted || !key.Entry().Equal(e) || (!m.Former || !t.passed(key)) && !t.checked(key, again) {
			return
		}
	}
	if key, ok := t.atlas.Lookup(news[0].ID); ok {
		t.petition(key, t.petitionTurn()) // so that mail which comes here next waits for this certificate
	}
	digest := (&chain.TableCertificate{By: m.By.ID, Entries: m.Entries}).Digest(t.env.Net)
	t.env.Promise(chain.Contact{Key: from}, &peer.VouchVote{For: digest, Signature: t.env.Repeat(digest)})
}

// checked reports whether the walk to a key is good. That is remembered
// until the table moves, since a few bytes can ask for a long walk again.
func (t *Table) checked(key chain.Trusted, again func()) bool {
	if !t.walked[key.Ref.ID] && len(t.walk(key, again)) == 0 {
		return false
	}
	if t.walked == nil || len(t.walked) == maxWalked {
		t.walked = map[quorum.Hash]bool{}
	}
	t.walked[key.Ref.ID] = true
	return true
}

// awaitEntries fetches, side by side, the live keys that are not accepted yet, and reports whether
// there are any. The others in a certificate are siblings on the way, which come with those.
func (t *Table) awaitEntries(entries []chain.TableEntry, hint quorum.PublicKey, then func()) (waiting bool) {
	for _, e := range entries {
		_, err := t.atlas.Key(t.env.Now, e.Ref)
		if !atlas.Missing(err) || t.env.Now.Sub(e.Birth) >= t.env.Net.Params.Lifetime {
			continue
		}
		t.fetcher.await(e.Ref, hint, then)
		then, waiting = func() {}, true
	}
	return waiting
}

// showTable tells a member that has missed a certificate what the table holds in place of some entries.
func (t *Table) showTable(to quorum.PublicKey, entries []chain.TableEntry) {
	var ids []quorum.Hash
	for _, e := range entries {
		if held, ok := t.atlas.Table.At(e.Prefix.First()); ok && held.Compare(e) >= 0 {
			ids = append(ids, held.ID)
		}
	}
	t.AskListed(to, &peer.AskListed{IDs: ids})
}

// spareWalk shows the table's key to a member that asks for a chain which the section has already walked.
// The answer to its question can then start there.
func (t *Table) spareWalk(to quorum.PublicKey, ask *peer.Ask) {
	head := t.atlas.Head(ask.Address).Ref
	near := func(known chain.Ref) bool {
		return known.Prefix.Contains(ask.Address) && known.Generation+table.MaxLinks >= head.Generation
	}
	if slices.ContainsFunc(ask.Known.Heads, near) {
		return
	}
	if e, ok := t.atlas.Table.At(ask.Address); ok && atlas.Lacks(ask.Known, e.Ref) {
		t.AskListed(to, &peer.AskListed{IDs: []quorum.Hash{e.ID}})
		ask.Known.Heads = append(ask.Known.Heads, e.Ref)
	}
}

// count takes a member's signature, and reports whether it is for a table certificate that is being collected.
func (t *Table) count(from quorum.PublicKey, m *peer.VouchVote) bool {
	own := t.atlas.Own()
	d, ok := t.drafts[m.For]
	if !ok || d.by != own.Ref || !own.Roster.Has(from) {
		return ok
	}
	d.tally.Add(from, m.Signature)
	if certificate, whole := d.tally.Certificate(own.Roster.Quorum()); whole {
		t.certify(m.For, d.certificate, certificate)
	}
	return true
}

// dropStaleDrafts forgets the signatures that were collected under an earlier key of the section.
func (t *Table) dropStaleDrafts() {
	own := t.atlas.Own().Ref
	maps.DeleteFunc(t.drafts, func(_ quorum.Hash, d *tableDraft) bool { return d.by != own })
}

// certify hands round a table certificate that a quorum has signed.
func (t *Table) certify(name quorum.Hash, draft *chain.TableCertificate, certificate quorum.Certificate) {
	delete(t.drafts, name)
	draft.Certificate = certificate
	m := &peer.Listed{By: t.atlas.Own().Ref, Proof: table.Proof{Certificates: []chain.TableCertificate{*draft}}}
	t.env.SendAll(t.atlas.Own().Nodes(), m)
	t.atlas.TakeListed(&m.Proof)
}

// AskListed shows a node of the section how some keys follow from the table.
func (t *Table) AskListed(from quorum.PublicKey, m *peer.AskListed) {
	own := t.atlas.Own()
	if _, listed := own.Find(from); !listed {
		return
	}
	if proof := t.atlas.Table.Show(m.IDs, listedBytes); len(proof.Keys) > 0 {
		t.env.Send(chain.Contact{Key: from}, &peer.Listed{By: own.Ref, Proof: proof})
	}
}

// Listed takes a member's certificate or proof, and asks for the keys that it names and does not give.
func (t *Table) Listed(from quorum.PublicKey, m *peer.Listed) {
	own := t.atlas.Own()
	_, listed := own.Find(from)
	switch {
	case m.By.Generation > own.Generation && m.By.Prefix.Contains(t.atlas.Home()):
		t.atlas.Await(func() { t.Listed(from, m) })
	case m.By == own.Ref && listed:
		if lacking := t.atlas.TakeListed(&m.Proof); len(lacking) > 0 {
			t.env.Send(chain.Contact{Key: from}, &peer.AskListed{IDs: lacking[:min(len(lacking), table.MaxKeys)]})
		}
	}
}

// moved lets all that waits for keys look again.
func (t *Table) moved() {
	t.walked = nil
	t.env.Resume(t.unlisted)
	t.fetcher.resumeOvertaken()
}

// listsLive reports whether the table holds a head, or only entries at its addresses that will be live at any client.
func (t *Table) listsLive(head chain.Trusted) bool {
	params := &t.env.Net.Params
	entries, _ := t.atlas.Table.Live().Overlapping(head.Prefix)
	expiring := func(e chain.TableEntry) bool { return t.env.Now.Sub(e.Birth) >= params.Lifetime-params.Skew }
	return t.atlas.Table.Holds(head.Entry()) || !slices.ContainsFunc(entries, expiring)
}
