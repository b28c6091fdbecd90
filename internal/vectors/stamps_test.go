package vectors

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

type stampedFile struct {
	Note     string          `json:"note"`
	File     json.RawMessage `json:"file"`
	Verdict  string          `json:"verdict"`
	Recorded int64           `json:"recorded,omitempty"`
}

// receiptOf has a key sign a receipt, and b's anchors confirm that key at b's time.
func receiptOf(b *chaintest.Builder, key chain.Trusted, message byte) client.Dossier {
	n, position := b.Network, mail.Position{Number: 1, Hash: quorum.Hash{message}}
	a := mail.Attestation{Claim: mail.Claim{Box: mail.Inbox, Position: position}, Key: key.Ref}
	digest, paths := mail.Batch(n, key.Ref.ID, []mail.Claim{a.Claim})
	a.Path, a.Certificate = paths[0], b.Certify(key.Roster, key.Roster.Quorum(), digest)
	return client.Dossier{
		Network: n.ID, Receipt: &mail.Receipt{Message: position, Attestation: a}, Key: key.Key, Made: b.Now,
		Pages: []chain.Proof{{Checkpoint: b.Checkpoint(key.Ref)}},
	}
}

// stampedDigest follows the documents, for a dossier without an opening or revisions.
func stampedDigest(t *testing.T, n *chain.Network, d client.Dossier) quorum.Hash {
	var file struct{ Dossier []byte }
	if err := json.Unmarshal(d.File(), &file); err != nil {
		t.Fatal(err)
	}
	return n.Digest("dossier", wire.Func(func(c *wire.Coder) { c.Fixed(file.Dossier) }))
}

// The forger has a whole quorum of an old key and all the old anchors' keys, and can have the present anchors stamp
// and seal whatever it likes. The auditor looks two years later.
func TestStampedReceiptFiles(t *testing.T) {
	const day = 24 * time.Hour
	b := chaintest.New(chaintest.Config{Seats: 4})
	key, n := b.Renew(b.Genesis()), b.Network
	forger, recorded := b.Branch(), b.Now.UnixMilli()
	digest := func(d client.Dossier) quorum.Hash { return stampedDigest(t, n, d) }
	id := func(d client.Dossier) quorum.Hash { return d.Stamp.Stamp.ID(n, digest(d)) }
	stamp := func(by *chaintest.Builder, d client.Dossier) client.Dossier {
		path := chain.Path{{0xff}, {}}
		d.Stamp = &chain.Timestamp{Stamp: by.Stamp(path.Root(n, digest(d))).Stamp}
		d.Stamp.Stamp.Path = path
		return d
	}
	restamp := func(by *chaintest.Builder, d client.Dossier) client.Dossier {
		d.Stamp = &chain.Timestamp{Stamp: d.Stamp.Stamp, Restamp: new(by.Stamp(id(d)).Stamp)}
		return d
	}
	toHead := chain.Path{{7}}
	withSeal := func(d client.Dossier) client.Dossier {
		d.Stamp = &chain.Timestamp{Stamp: d.Stamp.Stamp, Restamp: d.Stamp.Restamp, Seal: &toHead}
		return d
	}
	sealing := func(id quorum.Hash) func(*chain.Terms) { return chaintest.Sealing(toHead.Root(n, id)) }

	genuine, forged := stamp(b, receiptOf(b, key, 1)), receiptOf(forger, key, 2)
	madeUp := receiptOf(forger, forger.Change(key), 3)
	unconfirmed := madeUp
	unconfirmed.Pages = nil
	madeUp.Stamp = stamp(b, unconfirmed).Stamp
	borrowed, afterDraft := forged, stamp(b, receiptOf(b, key, 4))
	borrowed.Stamp = genuine.Stamp
	b.Advance(n.Params.Lifetime)
	tooLate := stamp(b, forged)
	// One renewal is drafted before a receipt and published after it. Another is its rival, which the auditor refuses.
	slow, rival := b.Branch(), b.Branch()
	b.Revise(sealing(id(genuine)))
	slow.Advance(day)
	whileSigning := stamp(slow, receiptOf(slow, slow.Renew(key), 5))
	rival.Revise(sealing(id(afterDraft)))
	underRival, sealedByRival := stamp(rival, receiptOf(rival, rival.Renew(key), 6)), withSeal(afterDraft)
	thief := forger.Branch() // who has the first offline keys
	thief.Revise(thief.NewAnchors)
	underThief := stamp(b, receiptOf(thief, thief.Change(key), 7))
	underThief.Revisions = thief.Network.Revisions()
	b.Revise(sealing(id(madeUp)))
	b.Revise(b.NewAnchors, sealing(id(tooLate)), func(t *chain.Terms) { t.Retires = b.Now.Add(7 * day) })
	restamped := restamp(b, afterDraft)
	whileSigning, underRival = restamp(b, whileSigning), restamp(b, underRival)
	underRival.Revisions, sealedByRival.Revisions = rival.Network.Revisions(), rival.Network.Revisions()
	b.Advance(360 * day)
	backdated := stamp(forger, forged)
	laundered := restamp(b, backdated)
	b.Revise(sealing(id(backdated)))
	b.Revise(sealing(restamped.Stamp.Restamp.ID(n, id(restamped))))
	b.Advance(360 * day)
	b.Revise(sealing(laundered.Stamp.Restamp.ID(n, id(laundered))))
	b.Advance(day)

	files := []stampedFile{
		{"genuine, and sealed", fileOf(withSeal(genuine)), "sealed", recorded},
		{"genuine, and restamped in time", fileOf(restamped), "stamped", recorded},
		{"the same, sealed", fileOf(withSeal(restamped)), "sealed", recorded},
		{"genuine, but without its seal", fileOf(genuine), "expired", 0},
		{"genuine, and made while a renewal was signed", fileOf(whileSigning), "stamped", slow.Now.UnixMilli()},
		{"genuine, and made under a rival renewal", fileOf(underRival), "stamped", rival.Now.UnixMilli()},
		{"genuine, but sealed only by a rival renewal", fileOf(sealedByRival), "expired", 0},
		{"confirmed by anchors that only a rival names", fileOf(underThief), "invalid", 0},
		{"forged, without a stamp", fileOf(forged), "expired", 0},
		{"forged as its key expired, and stamped and sealed then", fileOf(withSeal(tooLate)), "expired", 0},
		{"forged, and stamped by the present anchors", fileOf(stamp(b, forged)), "expired", 0},
		{"forged, with the stamp of another", fileOf(withSeal(borrowed)), "invalid", 0},
		{"backdated by the retired anchors", fileOf(backdated), "expired", 0},
		{"the same, sealed by a later revision", fileOf(withSeal(backdated)), "expired", 0},
		{"the same, restamped by the retired anchors", fileOf(restamp(forger, backdated)), "expired", 0},
		{"the same, restamped by the present anchors", fileOf(laundered), "expired", 0},
		{"the same, restamped and sealed", fileOf(withSeal(laundered)), "expired", 0},
		{"with a seal that no revision lists", fileOf(withSeal(afterDraft)), "invalid", 0},
		{"of a made-up key, stamped in time and confirmed by retired anchors", fileOf(withSeal(madeUp)), "invalid", 0},
	}
	for _, want := range files {
		if verdict, by := audit(t, b, want.File); verdict != want.Verdict || by != want.Recorded {
			t.Errorf("%s: it is %s, and dated %d", want.Note, verdict, by)
		}
	}
	network := json.RawMessage(b.Network.File())
	golden(t, "stamps.json", map[string]any{"network": network, "now": b.Now.UnixMilli(), "files": files})
}

func fileOf(d client.Dossier) json.RawMessage { return d.File() }

func audit(t *testing.T, b *chaintest.Builder, file []byte) (verdict string, recorded int64) {
	d, err := client.ParseDossier(file)
	if err != nil {
		t.Fatal(err)
	}
	switch finding, err := d.Verify(b.Network); {
	case errors.Is(err, chain.ErrInvalid):
		return "invalid", 0
	case err != nil:
		return err.Error(), 0
	case !b.Now.Before(finding.Expiry):
		return "expired", 0
	case finding.Sealed:
		return "sealed", finding.Recorded.UnixMilli()
	default:
		return "stamped", finding.Recorded.UnixMilli()
	}
}
