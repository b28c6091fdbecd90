package attack

import (
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
)

// askForRevival tells the anchors that the old key has stalled, if they keep its register. All its members seem to
// have decided the forker's branch, and to ask for a refounding.
func (f *forker) askForRevival() {
	anchors, _ := f.net.Registrar(f.now, f.old.Key)
	if anchors == nil {
		return
	}
	statement := f.links[0].Statement
	intents := f.secrets.certify(f.net, f.old.Roster, entry.IntentDigest(f.net, statement.Digest(f.net)))
	claim := &entry.Claim{Succession: entry.Succession{Parent: *f.old.Key, Statement: statement}, Intents: &intents}
	request := &peer.Register{Key: f.old.Ref, Home: f.old.Prefix.First(), Claim: claim, Census: f.atlas().CensusOf(f.old.Key)}
	if secret := f.secrets[pick(f.agent, f.old.Roster)]; secret != nil {
		request.Stalled = new(entry.NewWord(f.net, secret, entry.Stalled, f.old.Ref.ID, f.now))
	}
	for _, anchor := range anchors.Contacts() {
		f.send("revivals", anchor, request)
	}
}

// overhearEntry notes an anchor's signature for any successor of the old key but the real one.
func (f *forker) overhearEntry(message peer.Message) {
	m, signed := message.(*peer.Registered)
	if !signed || m.Statement.Parent != f.old.Ref.ID {
		return
	}
	if real, held := f.atlas().Successor(f.old.Ref.ID); held && real.Digest(f.net) != m.Statement.Digest(f.net) {
		f.count(Breached)
	}
}
