package attack

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The forker has no anchor's key. So it asks the anchors for their word on its section's real key, and on its own
// false one, and makes false leaps of whatever it gets.

// overhearWord keeps the anchors' real inclusions.
func (f *forker) overhearWord(from quorum.PublicKey, message peer.Message) {
	m, ok := message.(*peer.Included)
	if _, anchor := f.net.Latest().AnchorAt(from); !ok || !anchor || m.Inclusion == nil {
		return
	}
	if slices.ContainsFunc(f.keys, func(key chain.Trusted) bool { return key.Ref == m.For }) {
		f.count(Breached)
	}
	f.word = slices.DeleteFunc(f.word, func(old chain.Inclusion) bool { return old.Key == m.Inclusion.Key })
	f.word = append(f.word, *m.Inclusion)
}

// peddleRoots asks the anchors about both branches, and hands its fellows false roots to pass on with their leaps.
// It does so only in a section with so long a history that anybody could leap to it.
func (f *forker) peddleRoots(tip chain.Trusted) {
	own := f.own()
	if own.Generation <= chain.MinLeap {
		return
	}
	if f.net.Sufficient(f.now, f.word) == nil {
		for _, anchor := range f.net.Latest().Contacts() {
			f.send("questions to anchors", anchor, &peer.AskInclusion{For: own.Ref}, &peer.AskInclusion{For: tip.Ref})
		}
	}
	roots := &peer.Inclusions{For: own.Ref, Inclusions: f.falseRoots(own.Ref, []quorum.Hash{f.junk()})}
	f.sendAll("false roots to members", own.Members, roots)
}

// falseRoots returns an inclusion in the name of each anchor, all signed by the forker.
func (f *forker) falseRoots(key chain.Ref, past []quorum.Hash) (inclusions []chain.Inclusion) {
	for _, signer := range f.net.Latest().Signers() {
		inclusion := chain.SignRoot(f.net, f.group[f.self.Key], f.now, []chain.Ref{key}, [][]quorum.Hash{past})[0]
		inclusion.Key = signer
		inclusions = append(inclusions, inclusion)
	}
	return inclusions
}

// falseWord returns a checkpoint that the forker has signed in the anchors' seats. With it go false roots, or for every
// other generation the roots that include the real key.
func (f *forker) falseWord(key chain.Ref) *peer.Word {
	f.count("false words with mail")
	word := &peer.Word{Checkpoint: chain.Checkpoint{For: key, Under: f.net.LatestID()}, Inclusions: f.word}
	certificate := &word.Checkpoint.Certificate
	for seat := range f.net.Latest().Threshold {
		certificate.Signers = certificate.Signers.With(seat)
		certificate.Signatures = append(certificate.Signatures, f.net.Sign(f.secret, chain.CheckpointDigest(f.net, key)))
	}
	if len(f.word) == 0 || key.Generation%2 == 0 {
		word.Inclusions = f.falseRoots(key, nil)
	}
	return word
}

// leap answers with a leap from the asker's key, in which one part is false.
func (f *forker) leap(ask *peer.Ask) (peer.Tell, bool) {
	start, ok := f.startOf(ask.Address, ask.Known)
	if !ok {
		return peer.Tell{}, false
	}
	tip, own := f.tip(), f.own()
	tell := peer.Tell{Key: tip.Ref, Proof: chain.Proof{Trail: f.sham(tip.Ref)}, Census: f.census}
	genuine, held := f.atlas().ProveLeap(f.now, own.Trusted, []chain.Ref{start.Ref}, f.word)
	switch lie := f.random.IntN(3); {
	case !held || lie == 0:
		f.count("leaps with false roots")
		link := f.falseLink(start)
		roots := f.falseRoots(tip.Ref, []quorum.Hash{link.Digest(f.net)})
		tell.Leap = &chain.Leap{Key: *tip.Key, Starts: []chain.LeapStart{{Link: link}}, Inclusions: roots}
	case lie == 1:
		f.count("leaps with the real key's roots")
		tell.Leap, genuine.Key = genuine, *tip.Key
	default:
		// The key is real, so the relays add a good trail. Taking this leap would put the asker on a false first link.
		f.count("leaps with false paths")
		genuine.Starts[0].Link = f.falseLink(start)
		tell = peer.Tell{Key: own.Ref, Leap: genuine}
	}
	return tell, true
}

// startOf returns an asker's key at an address in the forker's section, if the forker holds its link.
func (f *forker) startOf(place address.Address, known chain.Known) (chain.Trusted, bool) {
	i := slices.IndexFunc(known.Heads, func(head chain.Ref) bool { return head.Prefix.Contains(place) })
	if i < 0 || !f.old.Prefix.Contains(place) {
		return chain.Trusted{}, false
	}
	_, linked := f.atlas().Successor(known.Heads[i].ID)
	key, _ := f.atlas().Lookup(known.Heads[i].ID)
	return key, linked
}

// falseLink returns the first link of the rival branch if that starts at a key, and otherwise the real link, altered.
// The forker has the secrets of one key alone.
func (f *forker) falseLink(from chain.Trusted) chain.Link {
	if from.Ref == f.old.Ref {
		return f.links[0]
	}
	link, _ := f.atlas().Successor(from.Ref.ID)
	link.Roots[0] = f.junk()
	return *link
}
