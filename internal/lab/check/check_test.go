package check_test

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
	"github.com/lanternet/lanternet/tools/audit/judge"
)

// run is a clean record, made with the production encoding, of three messages
// whose receipts are signed at the end of a chain with every kind of link.
type run struct {
	check.Record
	b          *chaintest.Builder
	old        chain.Trusted
	rival      chain.Link
	stream     mail.Stream
	positions  []mail.Position
	serving    []chain.Ref
	key, other chain.Trusted // the recipient's section, and its sibling
	lift       mail.Lift     // of the next receipt
	gap        mail.Gap      // likewise
}

func cleanRun() *run {
	b := chaintest.New(chaintest.Config{Seats: 7})
	b.Rooted = true
	r := &run{b: b, old: b.Genesis()}
	branch := b.Branch()
	branch.Renew(r.old)
	r.rival = branch.Last()
	zero, one := b.Split(b.Change(r.old))
	b.Advance(time.Hour)
	r.key, r.other = b.Split(b.Merge(b.Renew(zero), b.Change(b.Ask(one))))
	r.Record = check.Record{Network: b.Network.ID, Params: b.Network.Params, Roots: []chain.Key{*r.old.Key}, Heads: []chain.Ref{r.key.Ref, r.other.Ref}}
	prover := b.Prover()
	for _, link := range slices.Backward(b.Links) {
		parent, _ := prover.Lookup(link.Parent)
		r.Steps = append(r.Steps, chain.Step{Parent: *parent.Key, Link: link})
	}

	sender := quorum.NewSecret([32]byte{1})
	r.Hosts, r.Params.MinSeats, r.serving = 1, 7, slices.Clone(r.Heads)
	r.stream = mail.Stream{Sender: sender.Public(), Recipient: r.key.Prefix.Last(), Nonce: [8]byte{2}}
	box, position := check.Mailbox{Recipient: r.stream.Recipient}, mail.Position{}
	for i := range 3 {
		payload := sha256.Sum256([]byte{byte(i)})
		signed := mail.Message{Stream: r.stream, After: position, Payload: []byte{byte(i)}, Rank: 7}
		position = signed.Sign(b.Network, sender)
		r.positions = append(r.positions, position)
		r.Sent = append(r.Sent, check.Sent{Serial: i, Stream: r.stream, Payload: payload, Scheduled: b.Now, Delivered: b.Now.Add(time.Second)})
		box.Expected = append(box.Expected, check.Letter{Serial: i, Sender: r.stream.Sender, Payload: payload})
		box.Read = append(box.Read, check.Letter{Sender: r.stream.Sender, Payload: payload, Signed: &signed})
	}
	r.Mailboxes = []check.Mailbox{box}
	for i := range r.Sent {
		r.Sent[i].Receipt = r.receipt(i, mail.Inbox, r.key, r.key.Roster.Quorum())
	}
	return r
}

// receipt attests the last message, in a batch, and connects message i to it.
func (r *run) receipt(i int, box mail.Box, key chain.Trusted, signers int) *mail.Receipt {
	claims := []mail.Claim{{}, {Box: box, Stream: r.stream, Position: r.positions[2], Full: i == 1}, {Full: true}}
	claims[1].Lift, claims[1].Gap = r.lift, r.gap
	digest, paths := mail.Batch(r.b.Network, key.Ref.ID, claims)
	receipt := &mail.Receipt{
		Message:     r.positions[i],
		Attestation: mail.Attestation{Claim: claims[1], Key: key.Ref, Path: paths[1], Certificate: r.b.Certify(key.Roster, signers, digest)},
	}
	for _, later := range r.Sent[i+1:] {
		receipt.Later = append(receipt.Later, later.Payload)
	}
	return receipt
}

func (r *run) outage(from, to time.Duration, struck ...address.Prefix) {
	r.Outages = append(r.Outages, check.Outage{From: r.b.Now.Add(from * time.Second), To: r.b.Now.Add(to * time.Second), Struck: struck})
}

func (r *run) deliverAt(seconds time.Duration) {
	r.Sent[0].Delivered = r.b.Now.Add(seconds * time.Second)
}

// auditAgrees demands that tools/audit finds the same in the saved record: one kind of violation, or none.
func (r *run) auditAgrees(t *testing.T, kind check.Kind) {
	t.Helper()
	rule := map[check.Kind]judge.Rule{
		check.Lost: judge.Kept, check.Unreadable: judge.Kept, check.ReadLate: judge.Kept, check.Late: judge.InTime,
		check.Duplicate: judge.Once, check.Reordered: judge.Ordered, check.Foreign: judge.Authentic, check.Forged: "P1",
		check.Undelivered: judge.Taken, check.Unaccepted: judge.Taken, check.Stuck: judge.NeverDropped,
		check.Rivals: judge.OneSuccessor, check.Ownership: judge.Owned,
	}[kind]
	v := judge.Judge(r.Saved(r.serving, nil, r.b.Now, r.b.Now))
	matches := func(broken judge.Rule) bool { return strings.HasPrefix(string(broken), string(rule)) }
	if slices.ContainsFunc(v.Broken(), matches) != (kind != "") {
		t.Errorf("tools/audit should find %q:\n%v", rule, v)
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name  string
		want  check.Kind
		plant func(r *run, box *check.Mailbox)
	}{
		{"nothing", "", func(*run, *check.Mailbox) {}},
		{"a loss", check.Lost, func(_ *run, m *check.Mailbox) { m.Read = slices.Delete(m.Read, 1, 2) }},
		{"a duplicate", check.Duplicate, func(_ *run, m *check.Mailbox) { m.Read = append(m.Read, m.Read[0]) }},
		{"a reordering", check.Reordered, func(_ *run, m *check.Mailbox) { m.Read[1], m.Read[2] = m.Read[2], m.Read[1] }},
		{"a stray message", check.Foreign, func(_ *run, m *check.Mailbox) { m.Read = append(m.Read, check.Letter{}) }},
		{"an incomplete drain with a quorum", check.Unreadable, func(_ *run, m *check.Mailbox) { m.Incomplete = true }},
		{"a complete drain without one", check.Unreadable, func(_ *run, m *check.Mailbox) { m.Stranded = true }},
		{"a failed reading", check.Unreadable, func(_ *run, m *check.Mailbox) { m.Problem = "no" }},
		{"a missing receipt", check.Undelivered, func(r *run, _ *check.Mailbox) { r.Sent[1].Receipt = nil }},

		{"a reading that had to be made again", check.ReadLate, func(_ *run, m *check.Mailbox) { m.Setback = "no" }},
		{"a message that was never accepted", check.Unaccepted, func(r *run, m *check.Mailbox) {
			r.Sent[2].Receipt, m.Read = nil, m.Read[:2]
		}},
		{"an accepted message that never came", check.Stuck, func(r *run, m *check.Mailbox) {
			r.Sent[2].Receipt, r.Sent[2].Accepted, m.Read = nil, r.b.Now, m.Read[:2]
		}},

		{"a late receipt", check.Late, func(r *run, _ *check.Mailbox) { r.deliverAt(31) }},
		{"a receipt held up by two outages", "", func(r *run, _ *check.Mailbox) { r.outage(5, 50); r.outage(70, 90); r.deliverAt(120) }},
		{"a receipt late after an outage", check.Late, func(r *run, _ *check.Mailbox) { r.outage(5, 50); r.deliverAt(81) }},
		{"a receipt late before an outage", check.Late, func(r *run, _ *check.Mailbox) { r.outage(31, 50); r.deliverAt(40) }},

		{"a wrong signature", check.Forged, func(r *run, _ *check.Mailbox) { r.Sent[0].Receipt.Attestation.Certificate.Signatures[4][0]++ }},
		{"one signer too few", check.Forged, func(r *run, _ *check.Mailbox) { r.Sent[0].Receipt = r.receipt(0, mail.Inbox, r.key, 4) }},
		{"an outbox's word", check.Forged, func(r *run, _ *check.Mailbox) { r.Sent[0].Receipt = r.receipt(0, mail.Outbox, r.key, 5) }},
		{"another section's word", check.Forged, func(r *run, _ *check.Mailbox) { r.Sent[0].Receipt = r.receipt(0, mail.Inbox, r.other, 5) }},
		{"another message's receipt", check.Forged, func(r *run, _ *check.Mailbox) { r.Sent[0].Receipt = r.Sent[1].Receipt }},
		{"a receipt for other content", check.Forged, func(r *run, _ *check.Mailbox) { r.Sent[2].Payload[0]++ }},
		{"an expired key's word", check.Forged, func(r *run, _ *check.Mailbox) {
			r.Params.Lifetime, r.Sent[0].Receipt = time.Hour, r.receipt(0, mail.Inbox, r.old, 5)
		}},
		{"a key with no chain", check.Forged, func(r *run, _ *check.Mailbox) { r.Heads, r.Steps = nil, r.Steps[1:] }},
		{"a trusted key with no chain", check.Forged, func(r *run, _ *check.Mailbox) { r.Heads[0].ID[0]++ }},
		{"a forged link", check.Forged, func(r *run, _ *check.Mailbox) { r.Steps[3].Link.Certificate.Signatures[0][0]++ }},
		{"rival successors", check.Rivals, func(r *run, _ *check.Mailbox) {
			r.Steps = append(r.Steps, chain.Step{Parent: *r.old.Key, Link: r.rival})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := cleanRun()
			c.plant(r, &r.Mailboxes[0])
			v := r.Check()
			if got := slices.Collect(maps.Keys(v.Counts)); len(got) > 1 || append(got, "")[0] != c.want {
				t.Errorf("want only %q, got %v", c.want, v.Examples)
			}
			r.auditAgrees(t, c.want)
		})
	}
}

// liftAndGap gives the first two receipts a lift and a gap.
func (r *run) liftAndGap() {
	rank, _ := mail.LiftAbove(7)
	lifted := mail.Message{Stream: r.stream, Payload: []byte{0}, Rank: rank}
	position := lifted.Sign(r.b.Network, quorum.NewSecret([32]byte{1}))
	r.lift, r.gap = lifted.Lift(position), mail.Gap{First: 1, Last: 2}
	for i := range 2 {
		r.Sent[i].Receipt = r.receipt(i, mail.Inbox, r.key, 5)
	}
}

func TestAReceiptsLiftAndGapAreSigned(t *testing.T) {
	r := cleanRun()
	r.liftAndGap()
	if v := r.Check(); len(v.Counts) > 0 {
		t.Fatalf("true receipts with a lift and a gap: %v", v.Examples)
	}
	r.Sent[0].Receipt.Attestation.Lift.Rank += 1024
	r.Sent[1].Receipt.Attestation.Gap = mail.Gap{}
	if v := r.Check(); v.Counts[check.Forged] != 2 {
		t.Errorf("a raised lift and a hidden gap: %v", v.Examples)
	}
}

func TestAMessageWithAReceiptIsLostOnlyIfItsMailboxWasRead(t *testing.T) {
	r := cleanRun()
	r.Sent[2].Receipt, r.Mailboxes[0].Read, r.Mailboxes[0].Problem = nil, r.Mailboxes[0].Read[:1], "no answer"
	want := map[check.Kind]int{check.Unreadable: 1, check.Unverified: 1, check.Unaccepted: 1}
	if got := r.Check().Counts; !maps.Equal(got, want) {
		t.Errorf("with an unreadable mailbox: %v", got)
	}
	r.Mailboxes[0].Problem, want = "", map[check.Kind]int{check.Lost: 1, check.Unaccepted: 1}
	if got := r.Check().Counts; !maps.Equal(got, want) {
		t.Errorf("with one that was read: %v", got)
	}
}

// In a network of 256 sections, the messages of a stream pass those that routing by prefix takes them through.
func TestOnlyAnOutageOnItsWayExcusesAMessage(t *testing.T) {
	r := cleanRun()
	r.deliverAt(60)
	from, to := mail.AddressOf(r.stream.Sender)[0], r.stream.Recipient[0]
	onTheWay := map[byte]bool{}
	for bit := range 9 {
		rest := byte(0xff >> bit)
		onTheWay[to&^rest|from&rest], onTheWay[from&^rest|to&rest] = true, true
	}
	excusing := 0
	for section := range 256 {
		r.Outages = nil
		r.outage(5, 50, address.Address{byte(section)}.Prefix(8))
		late := r.Check().Counts[check.Late] > 0
		if section%8 == 0 {
			r.auditAgrees(t, map[bool]check.Kind{true: check.Late}[late])
		}
		if !late {
			excusing++
		} else if onTheWay[byte(section)] {
			t.Errorf("section %08b is on the way from %08b to %08b, and its outage was no excuse", section, from, to)
		}
	}
	if excusing > 256/4 {
		t.Errorf("an outage in any of %d sections is an excuse, where %d are on the way", excusing, len(onTheWay))
	}
}

func TestForkEvidence(t *testing.T) {
	r := cleanRun()
	fork := chain.Fork{Key: *r.old.Key, Links: [2]chain.Link{r.b.Links[0], r.rival}}
	if err := r.Fork(&fork); err != nil {
		t.Error(err)
	}
	fork.Links[1].Birth = fork.Links[1].Birth.Add(time.Second)
	if r.Fork(&fork) == nil || r.Fork(&chain.Fork{Key: *r.old.Key, Links: [2]chain.Link{r.rival, r.rival}}) == nil {
		t.Error("false evidence passed")
	}
}

func TestOwners(t *testing.T) {
	ref := func(prefix string, generation uint64, id byte) chain.Ref {
		return chain.Ref{Prefix: chaintest.Prefix(prefix), Generation: generation, ID: quorum.Hash{id}}
	}
	for name, c := range map[string]struct {
		serving  []chain.Ref
		sections int // or none, if there is a violation
	}{
		"a tree":                 {[]chain.Ref{ref("0", 3, 1), ref("10", 4, 2), ref("11", 9, 3)}, 3},
		"one behind a split":     {[]chain.Ref{ref("*", 1, 1), ref("0", 2, 2), ref("1", 2, 3)}, 2},
		"one behind a merge":     {[]chain.Ref{ref("*", 5, 1), ref("0", 4, 2)}, 1},
		"nobody":                 {nil, 0},
		"a hole":                 {[]chain.Ref{ref("0", 3, 1), ref("10", 4, 2)}, 0},
		"half of a split":        {[]chain.Ref{ref("*", 1, 1), ref("0", 2, 2)}, 0},
		"two keys for one place": {[]chain.Ref{ref("*", 1, 1), ref("*", 1, 2)}, 0},
	} {
		sections, v := check.Owners(c.serving)
		if clean := len(v.Counts) == 0; clean != (c.sections > 0) || (clean && len(sections) != c.sections) {
			t.Errorf("%s: sections %v, violations %v", name, sections, v.Examples)
		}
		r := cleanRun()
		r.serving = c.serving
		r.auditAgrees(t, map[int]check.Kind{0: check.Ownership}[c.sections])
	}
}
