package vectors

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

type foundersFile struct {
	Note    string          `json:"note"`
	File    json.RawMessage `json:"file"`
	Verdict string          `json:"verdict"`
}

// founding is a network of four, and receipts that its first three founders seem to have signed.
type founding struct {
	Note    string          `json:"note"`
	Network json.RawMessage `json:"network"`
	Now     int64           `json:"now"`
	Files   []foundersFile  `json:"files"`

	t     *testing.T
	b     *chaintest.Builder
	key   chain.Trusted
	rogue *quorum.Secret // of the plain sum of those three, if the first one's key cancels the others
}

func found(t *testing.T, note string, leastWire int, rogue bool) *founding {
	b := chaintest.New(chaintest.Config{Seats: 4})
	f, charter := &founding{Note: note, Now: b.Now.UnixMilli(), t: t, b: b}, b.Network.Charter
	charter.First.LeastWire, charter.Founders = leastWire, slices.Clone(charter.Founders)
	if all := charter.Founders; rogue {
		point := pointOf(all[0].Key)
		point.Subtract(point, pointOf(all[1].Key)).Subtract(point, pointOf(all[2].Key))
		f.rogue, all[0].Key = b.Secret(all[0].Key), quorum.PublicKey(point.Bytes())
	}
	n, err := chain.NewNetwork(charter, quorum.Ed25519())
	if err != nil {
		t.Fatal(err)
	}
	later := *n.Genesis() // a founder's key stays in the roster
	later.Generation, later.Origins = 7, []quorum.Hash{{1}}
	b.Network, f.Network, f.key = n, n.File(), chain.Trusted{Key: &later, Ref: later.Ref(n)}
	return f
}

// weighted returns a receipt as the founders sign one now.
func (f *founding) weighted() client.Dossier {
	d := receiptOf(f.b, f.key, 1)
	a := &d.Receipt.Attestation
	a.Certificate = f.b.CertifySummed(f.key.Roster, 3, a.Digest(f.b.Network))
	return d
}

// plain returns a receipt under the plain sum. A rogue founder makes it alone.
func (f *founding) plain() client.Dossier {
	honest := *f.key.Key // receiptOf needs the signers' secrets
	honest.Roster = honest.Roster[1:]
	d := receiptOf(f.b, chain.Trusted{Key: &honest, Ref: f.key.Ref}, 2)
	d.Key = f.key.Key
	a, keys := &d.Receipt.Attestation, f.key.Roster[:3]
	digest := named(keys, a.Digest(f.b.Network))
	a.Certificate = quorum.Certificate{Signers: 0b111, Joint: true}
	if f.rogue != nil {
		a.Certificate.Signatures = []quorum.Signature{f.b.Network.Sign(f.rogue, digest)}
		return d
	}
	secrets := []*quorum.Secret{f.b.Secret(keys[0]), f.b.Secret(keys[1]), f.b.Secret(keys[2])}
	a.Certificate.Signatures = []quorum.Signature{signSummed(keys, secrets, digest)}
	return d
}

// proved adds the best proofs of possession that some seats can give.
func (f *founding) proved(d client.Dossier, seats ...int) client.Dossier {
	for _, seat := range seats {
		key := f.key.Roster[seat]
		secret := f.b.Secret(key)
		if secret == nil {
			secret = f.rogue
		}
		proof := f.b.Network.Sign(secret, f.b.Network.Digest("possession", &key))
		d.Founders = append(d.Founders, chain.Endorsement{Key: key, Signature: proof})
	}
	return d
}

// stamped adds a stamp, for which so many of the two anchors sign as they did before wire format 3.
func (f *founding) stamped(d client.Dossier, former int) client.Dossier {
	n := f.b.Network
	root := stampedDigest(f.t, n, d)
	d.Stamp = &chain.Timestamp{Stamp: f.b.Stamp(root).Stamp}
	for i := range former {
		w := &d.Stamp.Stamp.Cosignatures[i]
		at := wire.Func(func(c *wire.Coder) { c.Time(&w.Time) })
		w.Signature = n.Sign(f.b.Secret(w.Key), n.Digest("cosignature", &root, at))
	}
	return d
}

func (f *founding) show(note, want string, d client.Dossier) {
	f.t.Helper()
	read, err := client.ParseDossier(d.File())
	if err != nil {
		f.t.Fatal(err)
	}
	_, err = read.Verify(f.b.Network)
	verdicts := map[string]error{"valid": nil, "invalid": chain.ErrInvalid, "unproven": client.ErrUnprovenFounders}
	if !errors.Is(err, verdicts[want]) {
		f.t.Errorf("%s, %s: want %s, got %v", f.Note, note, want, err)
	}
	f.Files = append(f.Files, foundersFile{note, d.File(), want})
}

func TestNoFounderSignsForOthers(t *testing.T) {
	honest := found(t, "honest founders", 3, false)
	honest.show("under MuSig2", "valid", honest.weighted())
	honest.show("a plain sum with all proofs", "invalid", honest.proved(honest.plain(), 0, 1, 2))

	rogue := found(t, "a founder whose key cancels two others", 3, true)
	rogue.show("its forgery", "invalid", rogue.plain())
	rogue.show("its forgery, stamped", "invalid", rogue.stamped(rogue.plain(), 0))

	old := found(t, "honest founders, before wire format 3", 2, false)
	old.show("under MuSig2", "valid", old.weighted())
	old.show("a plain sum with a stamp of that time", "valid", old.stamped(old.plain(), 2))
	old.show("a plain sum with all proofs", "valid", old.proved(old.plain(), 0, 1, 2))
	old.show("the same, stamped since", "valid", old.proved(old.stamped(old.plain(), 0), 0, 1, 2))
	old.show("a bare plain sum", "unproven", old.plain())

	both := found(t, "a founder whose key cancels two others, before wire format 3", 2, true)
	both.show("its forgery", "unproven", both.plain())
	both.show("its forgery, stamped since", "unproven", both.stamped(both.plain(), 0))
	both.show("its forgery, with one hostile anchor", "unproven", both.stamped(both.plain(), 1))
	both.show("its forgery, with the honest founders' proofs", "unproven", both.proved(both.plain(), 1, 2, 3))
	both.show("its forgery, with a proof for the sum", "unproven", both.proved(both.plain(), 0, 1, 2))

	for _, f := range []*founding{rogue, both} {
		a := f.plain().Receipt.Attestation
		if a.Check(f.b.Network, f.key, 3) == nil || a.CheckGenuine(f.b.Network, f.key) == nil {
			t.Errorf("%s: a sender or a reader takes its forgery", f.Note)
		}
	}
	golden(t, "founders.json", []*founding{honest, rogue, old, both})
}
