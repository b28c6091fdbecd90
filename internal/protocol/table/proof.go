package table

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The limits of a Proof. Together they come to about 3 MB. An ordinary one for MaxKeys keys has 250 KB, and holds a turn for about 15 ms.
const (
	MaxKeys         = 256
	maxCertificates = 128
	maxSteps        = 256
)

// Proof gives some keys, with all that another member needs to list or admit them.
type Proof struct {
	Certificates []chain.TableCertificate
	Keys         []chain.Key
	Steps        []chain.Step
}

// Code implements the canonical encoding.
func (p *Proof) Code(c *wire.Coder) {
	wire.List(c, &p.Certificates, maxCertificates)
	wire.List(c, &p.Keys, MaxKeys)
	wire.List(c, &p.Steps, maxSteps)
}

// Show returns the proof for as many of some keys as the node has, and as fit in about so many bytes.
func (t *Table) Show(ids []quorum.Hash, room int) (p Proof) {
	shown := map[quorum.Hash]bool{}
	first := func(id quorum.Hash) bool {
		again := shown[id]
		shown[id] = true
		return !again
	}
	for _, id := range ids {
		if room <= 0 || !p.hasRoom() {
			break
		}
		key, ok := t.Key(id)
		if !ok || !first(id) {
			continue
		}
		p.Keys, room = append(p.Keys, *key.Key), room-len(wire.Encode(key.Key))
		d, err := t.derive(key, nil)
		if err != nil {
			d = &descent{bases: []quorum.Hash{id}} // it may be listed, and have lapsed
		}
		for _, step := range d.steps {
			if first(step.Link.Digest(t.net)) {
				p.Steps, room = append(p.Steps, step), room-len(wire.Encode(&step))
			}
		}
		for _, base := range d.bases {
			if certificate := t.Certificate(base); certificate != nil && first(certificate.Digest(t.net)) {
				p.Certificates, room = append(p.Certificates, *certificate), room-len(wire.Encode(certificate))
			}
		}
	}
	return p
}

// hasRoom reports whether the proof for any one more key is sure to fit.
func (p *Proof) hasRoom() bool {
	return len(p.Keys) < MaxKeys && len(p.Steps)+MaxLinks <= maxSteps && len(p.Certificates)+MaxLinks <= maxCertificates
}

// Take keeps what is good and new in a proof. It returns the keys that the proof's
// certificates list and that the node lacks, whose entries must wait for them.
//
// If trusting, the verifier takes the keys that are listed. The caller must not ask for that if the closing
// key has expired, since its members may then sign anything. Keys that are only admitted are never trusted.
func (t *Table) Take(p *Proof, trusting bool) (lacking []quorum.Hash, err error) {
	given, offered := map[quorum.Hash]chain.Trusted{}, map[quorum.Hash]*chain.Step{}
	keys := make([]chain.Trusted, len(p.Keys))
	for i := range p.Keys {
		keys[i] = chain.Trusted{Key: &p.Keys[i], Ref: p.Keys[i].Ref(t.net)}
		given[keys[i].Ref.ID] = keys[i]
	}
	for i := range p.Steps {
		step := &p.Steps[i]
		if parent := step.Parent.Ref(t.net); parent.ID == step.Link.Parent {
			given[parent.ID], offered[step.Link.Digest(t.net)] = chain.Trusted{Key: &step.Parent, Ref: parent}, step
		}
	}
	for i := range p.Certificates {
		some, err := t.takeCertificate(&p.Certificates[i], given, trusting)
		if err != nil {
			return nil, err
		}
		lacking = append(lacking, some...)
	}
	var listed []chain.Trusted
	for _, key := range keys {
		if t.Holds(key.Entry()) {
			continue
		}
		if t.listed(key.Entry()) {
			listed, t.gains = append(listed, key), t.gains+1
		} else if err := t.takeDescent(key, offered); err != nil {
			return nil, err
		}
	}
	t.hold(listed, trusting)
	return lacking, nil
}

// takeCertificate lists the entries of a certificate whose keys are at hand. One under another key is ignored.
func (t *Table) takeCertificate(c *chain.TableCertificate, given map[quorum.Hash]chain.Trusted, trusting bool) (lacking []quorum.Hash, err error) {
	if c.By != t.closing.Ref.ID {
		return nil, nil
	}
	news := slices.DeleteFunc(slices.Clone(c.Entries), t.listed)
	if len(news) == 0 {
		return nil, nil
	}
	if err := c.Check(t.net, t.closing); err != nil {
		return nil, err
	}
	var keys []chain.Trusted
	for _, e := range news {
		key, ok := given[e.ID]
		if !ok {
			key, ok = t.Key(e.ID)
		}
		if !ok {
			lacking = append(lacking, e.ID)
		} else if key.Entry().Equal(e) {
			keys = append(keys, key)
		}
	}
	t.hold(keys, trusting)
	return lacking, t.list(c, keys)
}

// list stores a certificate that has been checked, and moves the table forward to some of its keys.
func (t *Table) list(c *chain.TableCertificate, keys []chain.Trusted) error {
	if len(keys) == 0 {
		return nil
	}
	t.gains++
	digest := c.Digest(t.net)
	t.store.Put(t.at(certificateShelf, digest[:]), wire.Encode(c))
	entries := make([]chain.TableEntry, len(keys))
	for i, key := range keys {
		entries[i] = key.Entry()
		t.store.Put(t.at(listingShelf, key.Ref.ID[:]), wire.Encode(&listing{entries[i], digest}))
	}
	if !t.Based() {
		return nil // Rebase will join them
	}
	tree, err := t.Live().Join(entries...)
	if err == nil {
		t.save(version{t.live.under, tree.Root})
	}
	return err
}

// takeDescent keeps a key, and the steps that lead to it, if they admit it.
func (t *Table) takeDescent(key chain.Trusted, offered map[quorum.Hash]*chain.Step) error {
	d, err := t.derive(key, offered)
	if errors.Is(err, ErrUnlisted) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, step := range d.taken {
		digest := step.Link.Digest(t.net)
		if err := t.net.Verify(step.Parent.Roster, digest, &step.Link.Certificate); err != nil {
			return fmt.Errorf("%w: link to key %v: %w", chain.ErrInvalid, key.Ref, err)
		}
		t.store.Put(t.at(stepShelf, digest[:]), wire.Encode(step))
		t.gains++
	}
	t.putAside(key)
	return nil
}

// Base returns a key with what shows a client of the section that the table lists it. It reports false if it does not.
func (t *Table) Base(key chain.Trusted) (chain.Base, bool) {
	base := chain.Base{Key: *key.Key}
	if slices.ContainsFunc(t.rooted(key.Prefix), key.Entry().Equal) {
		path, err := t.root().Store.Prove(t.closing.Root, chain.TablePlace(key.Prefix))
		base.Warrant, base.Under, base.Path = chain.ByRoot, t.closing.Ref.ID, path
		return base, err == nil
	}
	certificate := t.Certificate(key.Ref.ID)
	if certificate == nil {
		return base, false
	}
	base.Warrant, base.Certificate = chain.ByCertificate, *certificate
	return base, true
}
