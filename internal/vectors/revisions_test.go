package vectors

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
)

// revisionStories are about the succession of the network file.
func revisionStories() []story {
	return []story{
		{"the anchors are replaced", anchorsReplaced},
		{"the offline keys are replaced", offlineReplaced},
		{"revisions out of sequence", outOfSequence},
		{"revisions with impossible terms", impossibleTerms},
		{"a rival revision freezes nothing", rivalRevision},
		{"a revision expires", revisionExpires},
	}
}

// lapse lets every key expire, and returns a start at the own section's next, by the anchors of some history.
func (s *stage) lapse(anchors *chaintest.Builder) *chain.Proof {
	s.Advance(7 * time.Hour)
	return anchors.Start(s.Renew(s.At("000")))
}

func anchorsReplaced(s *stage) {
	old := s.Branch()
	next := s.Revise(s.NewAnchors, func(t *chain.Terms) { t.Retires = s.Now.Add(15 * time.Hour) })
	start := s.lapse(s.Builder)
	s.refuse("the new anchors, before the revision has come", missing, start)
	s.show("the revision", accepted, next)
	s.show("the new anchors again", accepted, start)
	s.show("the old anchors, until they are retired", accepted, s.lapse(old))
	start = s.lapse(old)
	s.refuse("the old anchors, once they are retired", missing, start)
	s.refuse("and with the links", missing, &chain.Proof{Links: []chain.Link{s.Last()}, Checkpoint: start.Checkpoint})
	start.Checkpoint.Under = s.Network.LatestID()
	s.refuse("the old anchors, under the new revision", invalid, start)
	s.show("a later revision with a long overlap", accepted, s.Revise(func(t *chain.Terms) { t.Retires = t.Expires }))
	s.refuse("which does not bring them back", missing, s.lapse(old))
}

func offlineReplaced(s *stage) {
	old, terms := s.Network.Latest().Offline, s.Draft(s.NewOfflineKeys).Terms
	draft := func() *chain.Revision { return &chain.Revision{Terms: terms} }
	s.show("signed by the old keys alone", invalid, s.Endorse(draft(), old...))
	s.show("signed by the new keys alone", invalid, s.Endorse(draft(), terms.Offline...))
	short := s.Endorse(draft(), old[0], terms.Offline[0], terms.Offline[1])
	s.show("one old key short", invalid, short)
	short.Signatures = append(short.Signatures, short.Signatures[0])
	s.show("and that one twice", invalid, short)
	s.show("signed by the anchors", invalid, s.Endorse(s.Endorse(draft(), terms.Signers()...), terms.Offline...))
	altered := s.Endorse(draft(), old[0], old[1], terms.Offline[0], terms.Offline[1])
	altered.Expires = altered.Expires.Add(time.Hour)
	s.show("altered after signing", invalid, altered)
	s.show("signed by enough of both", accepted, s.Revise(func(t *chain.Terms) { *t = terms }))
	s.show("the next, by the retired keys", invalid, s.Endorse(s.Draft(func(t *chain.Terms) { t.Offline = old }), old...))
	s.show("the next, with rules of admission", accepted, s.Revise(func(t *chain.Terms) { t.LeastWire, t.Admission = 7, []byte("not yet") }))
	s.show("the next, which seals a log of stamps", accepted, s.Revise(chaintest.Sealing([32]byte{1})))
}

func outOfSequence(s *stage) {
	second := s.Revise(s.NewAnchors)
	old := s.Branch()
	third := s.Revise(s.NewAnchors)
	s.show("a skipped number, though its signers are the right ones", invalid, third)
	s.show("the one that was skipped", accepted, second)
	s.show("and then the next", accepted, third)
	s.show("an earlier one again changes nothing", accepted, second)
	s.refuse("so its anchors stay retired", missing, s.lapse(old))
	s.show("another first revision", invalid, s.Endorse(s.Draft(func(t *chain.Terms) { t.Number = 1 }), third.Offline...))
}

func impossibleTerms(s *stage) {
	try := func(note string, change func(*chain.Terms)) {
		r := s.Draft(s.NewAnchors, change)
		s.show(note, invalid, s.Endorse(s.Endorse(r, s.Network.Latest().Offline...), r.Offline...))
	}
	try("a checkpoint by a minority", func(t *chain.Terms) { t.Threshold = 1 })
	try("a revision by a minority", func(t *chain.Terms) { t.OfflineThreshold = 1 })
	try("one key for two anchors", func(t *chain.Terms) { t.Anchors[1].Signer = t.Anchors[0].Signer })
	try("one node for two anchors", func(t *chain.Terms) { t.Anchors[1].Key = t.Anchors[0].Key })
	try("an anchor that signs with its node key", func(t *chain.Terms) { t.Anchors[0].Signer = t.Anchors[0].Key })
	try("an anchor that signs with a founder's key", func(t *chain.Terms) { t.Anchors[0].Signer = s.Genesis().Roster[0] })
	try("an anchor that signs with an offline key", func(t *chain.Terms) { t.Anchors[0].Signer = t.Offline[0] })
	try("a founder's key as an offline key", func(t *chain.Terms) { t.Offline = s.Genesis().Roster[:3] })
	try("an unsound key", func(t *chain.Terms) { t.Anchors[0].Signer = [32]byte{1} })
	try("an endpoint that no file could hold", func(t *chain.Terms) { t.Anchors[0].Endpoint = "\xff:1" })
}

func rivalRevision(s *stage) {
	other := s.Branch()
	rival := other.Revise(s.NewAnchors, s.NewOfflineKeys)
	s.show("the first to come", accepted, s.Revise(s.NewAnchors))
	s.show("a rival that too few have signed", invalid, &chain.Revision{Terms: rival.Terms, Signatures: rival.Signatures[1:]})
	s.show("its rival", fork, rival)
	s.show("and again", fork, rival)
	s.refuse("the rival's anchors", missing, s.lapse(other))
	s.show("the rival's successor", invalid, other.Branch().Revise())
	s.show("the accepted anchors", accepted, s.lapse(s.Builder))
	s.show("one that follows both", accepted, s.Endorse(s.Revise(), rival.Offline...))
}

func revisionExpires(s *stage) {
	s.show("a revision for ten hours", accepted, s.Revise(func(t *chain.Terms) { t.Expires = s.Now.Add(10 * time.Hour) }))
	s.show("a start within that time", accepted, s.lapse(s.Builder))
	s.Advance(3 * time.Hour)
	s.Renew(s.At("000"))
	s.show("links go on once it has expired", accepted, links(s.Last()))
	s.refuse("but nobody starts", missing, s.lapse(s.Builder))
	s.show("a revision that has expired too", accepted, s.Revise(func(t *chain.Terms) { t.Expires = s.Now }))
	s.show("leads to one that has not", accepted, s.Revise())
	s.show("and starts work again", accepted, s.Start(s.At("000")))
}
