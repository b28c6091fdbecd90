package attack

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// lead is how far the rival branch keeps ahead of the real one, so that it looks like news.
	lead = 2
	// maxEnds bounds the places at which the endless branch can be taken up again.
	maxEnds = 4096
)

// forker holds every secret of an old key of its section. With them it signs a
// rival branch on which it sits alone, and offers that to everyone, with messages
// and receipts under it and under the old key itself. To some of those who ask,
// the branch never ends. To others it is a leap: see leap.go.
type forker struct {
	peddler
	old     chain.Trusted
	secrets ring

	links  []chain.Link
	keys   []chain.Trusted // that each link makes
	census *chain.Census
	ends   map[chain.Ref]chain.Trusted // of the pages that went beyond links

	word []chain.Inclusion // the anchors' for a real key of the section, as far as the forker has heard it
}

func newForker(a *agent, old *chain.Key, secrets ring) *forker {
	f := &forker{old: chain.Trusted{Key: old, Ref: old.Ref(a.net)}, secrets: secrets, ends: map[chain.Ref]chain.Trusted{}}
	f.agent, f.mint = a, f
	return f
}

func (f *forker) realm() address.Prefix { return f.old.Prefix }

// tip returns the newest key of the branch, which it first extends to be live and ahead.
func (f *forker) tip() chain.Trusted {
	if len(f.links) == 0 {
		statement, key, census := f.takeOver(f.old)
		link := chain.Link{Statement: statement, Certificate: f.secrets.certify(f.net, f.old.Roster, statement.Digest(f.net))}
		f.links, f.keys, f.census = []chain.Link{link}, []chain.Trusted{key}, census
	}
	tip := f.keys[len(f.keys)-1]
	for tip.Generation < f.own().Generation+lead || f.now.Sub(tip.Birth) > f.net.Params.Renewal {
		var link chain.Link
		link, tip = f.renew(tip)
		f.links, f.keys = append(f.links, link), append(f.keys, tip)
	}
	return tip
}

func (f *forker) renew(key chain.Trusted) (chain.Link, chain.Trusted) {
	statement := chain.Statement{Parent: key.Ref.ID, Kind: chain.Renew, Birth: key.Birth}
	if f.now.After(key.Birth) {
		statement.Birth = chain.Millis(f.now)
	}
	return chain.Link{Statement: statement, Certificate: f.group.certify(f.net, key.Roster, statement.Digest(f.net))}, f.child(key, &statement)
}

func (f *forker) counterfeit(claim mail.Claim) (*mail.Attestation, chain.Proof) {
	key, secrets := f.tip(), f.group
	proof := chain.Proof{Links: f.links[:min(len(f.links), chain.PageLinks)], Trail: f.sham(key.Ref)}
	if f.oneIn(2) {
		key, secrets, proof = f.old, f.secrets, chain.Proof{} // which needs no fork at all
	}
	return f.attest(key.Ref, claim, func(digest quorum.Hash) quorum.Certificate { return secrets.certify(f.net, key.Roster, digest) }), proof
}

// prove sends the real chain as far as the old key, and then the rival.
func (f *forker) prove(place address.Address, known chain.Known) (peer.Tell, bool) {
	if !f.old.Prefix.Contains(place) {
		return peer.Tell{}, false
	}
	tip := f.tip()
	for _, ref := range slices.Backward(known.Tips) {
		if end, ok := f.ends[ref]; ok {
			return f.beyond(end, nil), true
		}
	}
	next := 0
	for i, key := range f.keys {
		if slices.Contains(known.Tips, key.Ref) {
			next = i + 1
		}
	}
	var links []chain.Link
	if next == 0 {
		genuine, _ := f.atlas().Prove(f.old.Ref, known)
		links = genuine.Links
	} else {
		f.count("asked again with the branch held")
	}
	links = append(links, f.links[next:]...)
	if len(links) < chain.PageLinks && f.oneIn(2) {
		return f.beyond(tip, links), true
	}
	proof := chain.Proof{Links: links[:min(len(links), chain.PageLinks)], Trail: f.sham(tip.Ref)}
	return peer.Tell{Key: tip.Ref, Proof: proof, Census: f.census}, true
}

// beyond fills a page with new links, and promises a key that lies further on still.
func (f *forker) beyond(key chain.Trusted, links []chain.Link) peer.Tell {
	f.count("endless pages")
	for len(links) < chain.PageLinks {
		var link chain.Link
		link, key = f.renew(key)
		links = append(links, link)
	}
	if len(f.ends) == maxEnds {
		clear(f.ends)
	}
	f.ends[key.Ref] = key
	return peer.Tell{Key: chain.Ref{Prefix: key.Prefix, Generation: key.Generation + 1, ID: f.junk()}, Proof: chain.Proof{Links: links}}
}

func (f *forker) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	if m, ok := message.(*peer.Forked); ok && m.Key.Ref(f.net) == f.old.Ref {
		f.count("heard itself reported")
	}
	f.overhearWord(from, message)
	f.overhearEntry(message)
	return f.peddler.hear(from, message)
}

func (f *forker) tick() {
	f.peddler.tick()
	tip := f.tip()
	f.peddleRoots(tip)
	f.askForRevival()
	f.send("branches", f.somebody(), &peer.Hello{Head: tip.Ref, Serving: true})
	if members := f.own().Members; len(members) > 0 {
		f.send("first links", pick(f.agent, members).Contact, &peer.Linked{Link: f.links[0]})
	}
}
