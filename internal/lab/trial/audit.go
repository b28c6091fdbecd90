package trial

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/quorum"
)

// audit is the keys whose way from the seeded ones is in the record, and the heads that are.
type audit struct {
	traced map[quorum.Hash]bool
	heads  map[chain.Ref]bool
}

func (t *Trial) seedAudit() {
	t.audit = audit{map[quorum.Hash]bool{}, map[chain.Ref]bool{}}
	for _, section := range t.Genesis.Sections {
		t.seed(section.Key)
		t.seed(section.Former())
	}
	t.seed(t.Genesis.Network.Genesis())
}

func (t *Trial) seed(key *chain.Key) {
	t.audit.traced[key.ID(t.Genesis.Network)] = true
	t.record.Roots = append(t.record.Roots, *key)
}

// Gather takes the links that an honest party's verifier has accepted. The checker verifies them for itself.
func (t *Trial) Gather(verifier *chain.Verifier) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, head := range verifier.Heads(address.Prefix{}) {
		// Among several hosts, the chain to a key that a node inherited may be on another.
		if t.summary.Hosts == 1 && !t.audit.heads[head.Ref] {
			t.audit.heads[head.Ref], t.record.Heads = true, append(t.record.Heads, head.Ref)
		}
		t.trace(verifier, head)
		t.note(verifier, head) // half of a merge, perhaps
	}
}

// Examined notes that one of this host's nodes is honest, and has had its links gathered.
func (t *Trial) Examined(node quorum.PublicKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.record.Examined = append(t.record.Examined, node)
}

// GatherClientKeys takes from a guide's verifier the keys under which its senders took their receipts.
func (t *Trial) GatherClientKeys(l *Load, guide *Party, verifier *chain.Verifier) {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := map[quorum.Hash]bool{}
	for _, s := range l.Streams {
		if s.Sender.Guide != guide {
			continue
		}
		for _, m := range s.Messages {
			if m.Receipt == nil || taken[m.Receipt.Attestation.Key.ID] {
				continue
			}
			if key, ok := verifier.Lookup(m.Receipt.Attestation.Key.ID); ok {
				taken[key.Ref.ID], t.record.ClientKeys = true, append(t.record.ClientKeys, *key.Key)
			}
		}
	}
}

// trace notes the steps to a key, and reports whether this verifier held them
// all. A key fixes its ancestry, so one whole trace of it is enough.
func (t *Trial) trace(v *chain.Verifier, key chain.Trusted) bool {
	if t.audit.traced[key.Ref.ID] || t.rooted(key) {
		return true
	}
	parents, whole := v.Parents(key.Key)
	for _, parent := range parents {
		whole = t.trace(v, parent) && whole
		t.note(v, parent)
	}
	t.audit.traced[key.Ref.ID] = whole
	return whole
}

// rooted reports whether a key is part of the seeded history. If so, its real
// successor is entered, so that any other shows up as a rival.
func (t *Trial) rooted(key chain.Trusted) bool {
	section := t.Genesis.Section(key.Prefix.First())
	if key.Generation >= section.Key.Generation {
		return false
	}
	step := t.Genesis.Step(section, key.Generation)
	if step.Link.Parent != key.Ref.ID {
		return false
	}
	t.seed(key.Key)
	t.record.Steps = append(t.record.Steps, step)
	return true
}

// note enters the link from a key, if the verifier has accepted one.
func (t *Trial) note(v *chain.Verifier, parent chain.Trusted) {
	if link, ok := v.Successor(parent.Ref.ID); ok {
		t.accepted(parent.Key, link)
	}
}

// Accepted enters a link that an honest party has accepted.
func (t *Trial) Accepted(parent *chain.Key, link *chain.Link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.accepted(parent, link)
}

func (t *Trial) accepted(parent *chain.Key, link *chain.Link) {
	whole := link.Digest(t.Genesis.Network)
	key, digest := report.ParentOf(link.Parent), [2]byte(whole[:])
	if noted, ok := t.summary.Links[key]; ok && noted.Digest == digest {
		return
	}
	t.record.Steps = append(t.record.Steps, chain.Step{Parent: *parent, Link: *link})
	t.summary.Links[key] = report.Link{
		Digest: digest, Window: t.window(link.Birth),
		Split: link.Kind == chain.Split, Merge: link.Kind == chain.Absorb,
	}
}
