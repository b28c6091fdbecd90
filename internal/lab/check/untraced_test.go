package check_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// verdict checks each host's share, passes it through a written summary, and counts the merged report's violations.
func verdict(t *testing.T, hosts ...*check.Record) map[check.Kind]int {
	t.Helper()
	var summaries []*report.Summary
	for i, record := range hosts {
		s := report.NewSummary("run", i, len(hosts))
		s.Violations, s.Gaps, s.Chains = record.CheckShare()
		read, err := report.ReadSummary(bytes.NewReader(s.File()))
		if err != nil {
			t.Fatal(err)
		}
		summaries = append(summaries, read)
	}
	return report.Merge(summaries).ViolationCounts
}

// host returns the record of another host, whose one node holds some links.
func (r *run) host(node quorum.PublicKey, steps ...chain.Step) *check.Record {
	return &check.Record{Network: r.Network, Params: r.Params, Roots: r.Roots, Steps: steps, Examined: []quorum.PublicKey{node}}
}

// The sender's host has three receipts and no links. The other host has only the links, the newest first.
func TestSomeHostMustTraceTheKeyOfEveryReceipt(t *testing.T) {
	for name, c := range map[string]struct {
		want  int
		plant func(sender *run, other *check.Record)
	}{
		"nothing":                     {0, func(*run, *check.Record) {}},
		"no host has the last link":   {3, func(_ *run, o *check.Record) { o.Steps = o.Steps[1:] }},
		"no host has an earlier link": {3, func(_ *run, o *check.Record) { o.Steps = o.Steps[:len(o.Steps)-1] }},
		"the last link is forged":     {4, func(_ *run, o *check.Record) { o.Steps[0].Link.Certificate.Signatures[0][0]++ }},
		"the client held no such key": {3, func(s *run, _ *check.Record) { s.ClientKeys = nil }},
		"only clients hold the key":   {3, func(s *run, o *check.Record) { o.Steps, o.ClientKeys = nil, s.ClientKeys }},
		"a wrong signature": {1, func(s *run, _ *check.Record) {
			s.Sent[0].Receipt.Attestation.Certificate.Signatures[4][0]++
		}},
		"one signer too few": {1, func(s *run, _ *check.Record) { s.Sent[0].Receipt = s.receipt(0, mail.Inbox, s.key, 4) }},
		"a made-up key": {1, func(s *run, _ *check.Record) {
			fake := *s.key.Key
			fake.Roster = s.other.Roster
			s.ClientKeys = append(s.ClientKeys, fake)
			s.Sent[0].Receipt = s.receipt(0, mail.Inbox, chain.Trusted{Key: &fake, Ref: fake.Ref(s.b.Network)}, 5)
		}},
		"a made-up key under the real one's ID": {1, func(s *run, _ *check.Record) {
			fake := *s.key.Key
			fake.Roster = s.other.Roster
			s.ClientKeys = append(s.ClientKeys, fake)
			s.Sent[0].Receipt = s.receipt(0, mail.Inbox, chain.Trusted{Key: &fake, Ref: s.key.Ref}, 5)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			sender := cleanRun()
			other := sender.host(sender.key.Roster[0], slices.Clone(sender.Steps)...)
			sender.Steps, sender.Heads, sender.ClientKeys = nil, nil, []chain.Key{*sender.key.Key}
			c.plant(sender, other)
			if got := verdict(t, &sender.Record, other)[check.Forged]; got != c.want {
				t.Errorf("%d forgeries, want %d", got, c.want)
			}
		})
	}
}

// The sender has leapt to the key of its receipts, which have a lift and a gap. Its host has lost its nodes. No other
// host has the whole chain either: each has a newcomer that holds only the links which made its own key.
func TestTheHostsTraceAKeyBetweenThem(t *testing.T) {
	scatter := func() (sender *run, others []*check.Record) {
		sender = cleanRun()
		sender.liftAndGap()
		prover := sender.b.Prover()
		var visit func(key chain.Trusted)
		visit = func(key chain.Trusted) {
			parents, _ := prover.Parents(key.Key)
			other := sender.host(key.Roster[0])
			for _, parent := range parents {
				link, _ := prover.Successor(parent.Ref.ID)
				other.Steps = append(other.Steps, chain.Step{Parent: *parent.Key, Link: *link})
				visit(parent)
			}
			// Both sides of the merge descend from the same keys.
			known := func(r *check.Record) bool { return r.Steps[0].Link.Parent == other.Steps[0].Link.Parent }
			if len(parents) > 0 && (key.Prefix != parents[0].Prefix || !slices.ContainsFunc(others, known)) {
				others = append(others, other)
			}
		}
		visit(sender.key)
		sender.Steps, sender.Heads, sender.ClientKeys = nil, nil, []chain.Key{*sender.key.Key}
		return sender, others
	}
	sender, others := scatter()
	if got := verdict(t, append(others, &sender.Record)...); got[check.Forged]+got[check.Rivals] != 0 || len(others) < 8 {
		t.Fatalf("true receipts, on %d hosts: %v", len(others), got)
	}
	for i := range others {
		for step := range others[i].Steps {
			sender, others := scatter()
			parent := others[i].Steps[step].Link.Parent
			for _, other := range others { // the link of a split is on two hosts
				if at := slices.IndexFunc(other.Steps, func(s chain.Step) bool { return s.Link.Parent == parent }); at >= 0 {
					certificate := &other.Steps[at].Link.Certificate
					certificate.Signatures = slices.Clone(certificate.Signatures)
					certificate.Signatures[0][0]++
				}
			}
			if got := verdict(t, append(others, &sender.Record)...); got[check.Forged] < len(sender.Sent) {
				t.Errorf("with link %d of host %d forged: %v", step, i, got)
			}
		}
	}
}

func TestAHostSpeaksOnlyForTheKeysOfItsOwnNodes(t *testing.T) {
	r := cleanRun()
	if _, _, chains := r.host(quorum.PublicKey{1}, r.Steps...).CheckShare(); len(chains.Made) > 0 {
		t.Errorf("it names %d keys in which it has no seat", len(chains.Made))
	}
}

func TestAClientsKeyProvesNothingOnALoneHost(t *testing.T) {
	r := cleanRun()
	r.Steps, r.Heads, r.ClientKeys = nil, nil, []chain.Key{*r.key.Key}
	if got := r.Check().Counts[check.Forged]; got != len(r.Sent) {
		t.Errorf("%d forgeries, want %d", got, len(r.Sent))
	}
}

// An old key's quorum has signed a rival branch, and the sender has taken a receipt under it. Every signature is good.
func TestAReceiptFromARivalBranchFailsTheRun(t *testing.T) {
	for name, c := range map[string]struct {
		accepted bool
		want     check.Kind
	}{
		"no node has the branch":          {false, check.Forged},
		"another host's node accepted it": {true, check.Rivals},
	} {
		t.Run(name, func(t *testing.T) {
			sender := cleanRun()
			other := sender.host(sender.key.Roster[0], sender.Steps...)
			branch := sender.b.Branch()
			rival := branch.Renew(sender.old)
			sender.Steps, sender.Heads, sender.ClientKeys = nil, nil, []chain.Key{*sender.key.Key, *rival.Key}
			if c.accepted {
				other.Steps = append(other.Steps, chain.Step{Parent: *sender.old.Key, Link: branch.Last()})
				other.Examined = append(other.Examined, rival.Roster[0])
			}
			sender.Sent[0].Receipt = sender.receipt(0, mail.Inbox, rival, rival.Roster.Quorum())
			if got := verdict(t, &sender.Record, other); got[c.want] != 1 || got[check.Forged]+got[check.Rivals] != 1 {
				t.Errorf("the violations are %v, want one of kind %s", got, c.want)
			}
		})
	}
}
