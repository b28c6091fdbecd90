package trust

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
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

// petition is this node's wish to have some keys in the table.
type petition struct {
	keys    []chain.Trusted // which the verifier has accepted
	former  bool            // the table may have passed the key
	itself  bool            // it is not enough that the table admits the key: a client needs it there
	until   time.Time
	pressed int                // how often, if it is for one key
	hinted  []quorum.PublicKey // fellows who have been asked for their proof
	digest  quorum.Hash        // of the certificate being gathered
	timer   env.Timer
}

// Admit is Await for a key whose attestation is to be stored: it also waits until the table admits the key.
func (t *Trust) Admit(ref chain.Ref, hint quorum.PublicKey, then func()) {
	t.Await(ref, hint, func() {
		key, err := t.atlas.Key(t.env.Now, ref)
		if err != nil || !errors.Is(t.atlas.Table.Admits(key), table.ErrUnlisted) {
			then()
			return
		}
		t.env.Wait(&t.unlisted, func() { t.Admit(ref, hint, then) })
		if !t.fellow(hint) || hint == t.env.Self.Key {
			t.petition(key, t.scoutsTurn(key)).until = t.wantedUntil()
			return
		}
		// A fellow that has stored the attestation can show why it may.
		p := t.petition(key, t.petitionTurn())
		if p.until = t.wantedUntil(); !slices.Contains(p.hinted, hint) {
			p.hinted = append(p.hinted, hint)
			t.env.Send(chain.Contact{Key: hint}, &peer.AskListed{IDs: []quorum.Hash{ref.ID}})
		}
	})
}

// Readmit asks for a key to be admitted even if the table has passed it, as long as it is live. That is only for mail that an
// evicted member brings back, which its source will not certify again. Every member asks, so each waits for its turn.
func (t *Trust) Readmit(ref chain.Ref, hint quorum.PublicKey) {
	t.Await(ref, hint, func() {
		if key, ok := t.atlas.Lookup(ref.ID); ok && t.atlas.Live(key.Key) && errors.Is(t.atlas.Table.Admits(key), table.ErrUnlisted) {
			p := t.petition(key, t.turnOf(Rank(t.atlas.Own().Roster, t.env.Self.Key, hint)))
			p.former, p.until = true, t.wantedUntil()
		}
	})
}

// wantedUntil is until when a petition that is needed now is pressed. It must get its turn.
func (t *Trust) wantedUntil() time.Time { return t.env.Now.Add(max(petitionFor, 2*t.petitionTurn())) }

// petitionTurn is how long a petition is given, this node's or another's. On full machines the walks take a while.
func (t *Trust) petitionTurn() time.Duration {
	if t.env.Lagging() {
		return max(t.turnOf(1), t.env.Timeout()*3/2)
	}
	return t.turnOf(1)
}

// scoutsTurn is how long this node leaves the petition for a key to the scout.
func (t *Trust) scoutsTurn(key chain.Trusted) time.Duration {
	if _, other := t.scout(key, 0); other {
		return t.petitionTurn()
	}
	return 0
}

// passed reports whether a key is live, and has a successor here, though the table holds a later one in its place.
func (t *Trust) passed(key chain.Trusted) bool {
	_, succeeded := t.atlas.Successor(key.Ref.ID)
	return succeeded && t.atlas.Live(key.Key) && t.atlas.Table.Live().Covers(key.Entry())
}

// petition returns the petition for a key. A new one is pressed after some time, if it is wanted by then.
func (t *Trust) petition(key chain.Trusted, after time.Duration) *petition {
	p, ok := t.petitions[key.Ref.ID]
	if !ok {
		p = &petition{keys: []chain.Trusted{key}}
		t.petitions[key.Ref.ID] = p
		t.env.Set(&p.timer, after, func() { t.renew(p) })
	}
	return p
}

// renew presses a petition for one key until the table admits that, or nobody wants it any more.
func (t *Trust) renew(p *petition) {
	key := p.keys[0]
	if t.env.Now.After(p.until) || t.atlas.Table.Admits(key) == nil && (!p.itself || t.listsLive(key)) {
		delete(t.petitions, key.Ref.ID)
		delete(t.vouching, p.digest)
		return
	}
	p.hinted, p.pressed = nil, p.pressed+1
	t.env.Set(&p.timer, t.env.Jitter(t.petitionTurn()), func() { t.renew(p) })
	t.canvass(p)
}

// canvass asks the members to sign for a petition's keys. Those who have signed the same before are not asked again.
func (t *Trust) canvass(p *petition) {
	own, serving := t.atlas.Serving()
	if !serving {
		return
	}
	draft := &chain.TableCertificate{By: own.Ref.ID, Entries: t.ends(p)}
	if len(draft.Entries) == 0 {
		return
	}
	if digest := draft.Digest(t.env.Net); digest != p.digest || t.vouching[digest] == nil {
		delete(t.vouching, p.digest)
		p.digest = digest
		t.vouching[digest] = &vouching{by: own.Ref, table: draft, tally: t.env.Net.NewTally(own.Roster, digest)}
	}
	signed := t.vouching[p.digest].tally.Seats()
	silent := slices.DeleteFunc(slices.Clone(own.Members), func(node chain.Node) bool {
		return signed.Has(own.Roster.Seat(node.Key)) || t.spared(p, node.Key)
	})
	t.env.SendAll(silent, &peer.AskEntries{By: own.Ref, Entries: draft.Entries, Former: p.former})
	t.VouchVote(t.env.Self.Key, &peer.VouchVote{For: p.digest, Signature: t.env.Sign(p.digest)})
}

// ends returns the entries at which the walks to a petition's keys end, as far as they fit in a certificate.
func (t *Trust) ends(p *petition) (entries []chain.TableEntry) {
	if p.former && t.passed(p.keys[0]) {
		return []chain.TableEntry{p.keys[0].Entry()}
	}
	for _, key := range p.keys {
		for _, e := range t.walk(key, func() { t.canvass(p) }) {
			if len(entries) < chain.MaxTableEntries && !slices.ContainsFunc(entries, e.Equal) {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// walk is Table.Walk. If links are missing it fetches them, and runs again once some have come.
func (t *Trust) walk(key chain.Trusted, again func()) []chain.TableEntry {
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
func (t *Trust) AskEntries(from quorum.PublicKey, m *peer.AskEntries) {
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
func (t *Trust) checked(key chain.Trusted, again func()) bool {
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
func (t *Trust) awaitEntries(entries []chain.TableEntry, hint quorum.PublicKey, then func()) (waiting bool) {
	for _, e := range entries {
		_, err := t.atlas.Key(t.env.Now, e.Ref)
		if !atlas.Missing(err) || t.env.Now.Sub(e.Birth) >= t.env.Net.Params.Lifetime {
			continue
		}
		t.Await(e.Ref, hint, then)
		then, waiting = func() {}, true
	}
	return waiting
}

// showTable tells a fellow that has missed a certificate what the table holds in place of some entries.
func (t *Trust) showTable(to quorum.PublicKey, entries []chain.TableEntry) {
	var ids []quorum.Hash
	for _, e := range entries {
		if held, ok := t.atlas.Table.At(e.Prefix.First()); ok && held.Compare(e) >= 0 {
			ids = append(ids, held.ID)
		}
	}
	t.AskListed(to, &peer.AskListed{IDs: ids})
}

// spareWalk shows the table's key to a fellow that asks for a chain which the section has already walked.
// The answer to its question can then start there.
func (t *Trust) spareWalk(to quorum.PublicKey, ask *peer.Ask) {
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

// certify hands round a table certificate that a quorum has signed.
func (t *Trust) certify(name quorum.Hash, draft *chain.TableCertificate, certificate quorum.Certificate) {
	delete(t.vouching, name)
	draft.Certificate = certificate
	m := &peer.Listed{By: t.atlas.Own().Ref, Proof: table.Proof{Certificates: []chain.TableCertificate{*draft}}}
	t.env.SendAll(t.atlas.Own().Nodes(), m)
	t.atlas.TakeListed(&m.Proof)
}

// AskListed shows a node of the section how some keys follow from the table.
func (t *Trust) AskListed(from quorum.PublicKey, m *peer.AskListed) {
	own := t.atlas.Own()
	if _, listed := own.Find(from); !listed {
		return
	}
	if proof := t.atlas.Table.Show(m.IDs, listedBytes); len(proof.Keys) > 0 {
		t.env.Send(chain.Contact{Key: from}, &peer.Listed{By: own.Ref, Proof: proof})
	}
}

// Listed takes a fellow's certificate or proof, and asks for the keys that it names and does not give.
func (t *Trust) Listed(from quorum.PublicKey, m *peer.Listed) {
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

// awaitsTable reports whether the section's root, which is on its way, will spare the node a long walk to the key at an address.
func (t *Trust) awaitsTable(place address.Address) bool {
	if t.atlas.Table.Based() || !t.atlas.Settled() || !t.atlas.TrustsTable() {
		return false
	}
	return !t.atlas.Live(t.atlas.Head(place).Key)
}

// tableMoved lets all that waits for keys look again.
func (t *Trust) tableMoved() {
	t.walked = nil
	t.env.Resume(&t.unlisted)
	for _, head := range slices.SortedFunc(maps.Keys(t.fetches), address.Prefix.Compare) {
		if f, running := t.fetches[head]; running && t.atlas.Head(f.asking.place).Ref != f.beyond {
			t.resume(f)
		}
	}
}
