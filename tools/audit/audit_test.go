package main

import (
	"crypto/ed25519"
	"math/bits"
	"slices"
	"testing"
	"time"
)

// recorded returns a real run of testdata/workload.json. To make another:
//
//	lanternet-lab bench testdata/workload.json --record record.json && gzip -9n record.json
func recorded(t *testing.T) *record {
	t.Helper()
	r, err := load("testdata/record.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// withReceipt returns the first message whose receipt has a joint certificate, or a list.
func withReceipt(r *record, joint bool) *sent {
	return &r.Sent[slices.IndexFunc(r.Sent, func(s sent) bool { return s.Receipt.Attestation.Certificate.Joint == joint })]
}

// last returns the message whose receipt came last.
func last(r *record) *sent {
	latest := slices.MaxFunc(r.Sent, func(s, u sent) int { return s.Delivered.Compare(u.Delivered) })
	return &r.Sent[slices.IndexFunc(r.Sent, func(s sent) bool { return s.Receipt == latest.Receipt })]
}

// delayByOutage holds the last message up for an outage of a minute, in its recipient's section or in one that is off its way.
func delayByOutage(r *record, onItsWay bool) {
	s := last(r)
	struck := []byte(bitsOf(s.Stream.Recipient))
	for bit := 0; bit < len(struck) && !onItsWay; bit += 2 {
		struck[bit] ^= 1
	}
	r.Outages = append(r.Outages, outage{s.Scheduled, s.Scheduled.Add(time.Minute), []prefix{prefix(struck)}})
	s.Delivered = s.Scheduled.Add(time.Minute)
}

func TestWhichSectionsRelay(t *testing.T) {
	from, to := hash{0b0000 << 4}, hash{0b1011 << 4}
	for p, want := range map[prefix]bool{"*": true, "0000": true, "1000": true, "1010": true, "1011": true, "001": true, "01": false, "11": false, "0100": false} {
		if relays(p, from, to) != want {
			t.Errorf("%s: want %v", p, want)
		}
	}
}

// loneLink returns a key with one member, and a link from it that is jointly signed under the plain sum, which is that member's key.
func loneLink(r *record, birth time.Duration) (key, link) {
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	k := key{Prefix: "*", Generation: 1 << 20, Birth: r.Roots[0].Birth, Roster: []hash{hash(secret[32:])}}
	l := link{Parent: network(r.Network).id(&k), Kind: renew, Birth: k.Birth.Add(birth)}
	digest := network(r.Network).statement(&l)
	l.Certificate = certificate{Signers: 1, Joint: true, Signatures: [][64]byte{[64]byte(ed25519.Sign(secret, digest[:]))}}
	return k, l
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	for name, c := range map[string]struct {
		plant func(r *record)
		want  []promise
	}{
		"nothing": {func(*record) {}, nil},
		"loss": {func(r *record) {
			r.Mailboxes[0].Read = r.Mailboxes[0].Read[1:]
		}, []promise{kept, neverDropped}},
		"loss before the receipt": {func(r *record) {
			r.Sent[0].Receipt = nil
			for i := range r.Mailboxes {
				r.Mailboxes[i].Read = slices.DeleteFunc(r.Mailboxes[i].Read, func(l letter) bool { return l.Payload == r.Sent[0].Payload })
			}
		}, []promise{neverDropped, answered}},
		"duplicate": {func(r *record) {
			r.Mailboxes[0].Read = append(r.Mailboxes[0].Read, r.Mailboxes[0].Read[0])
		}, []promise{once}},
		"reordering": {func(r *record) {
			read := r.Mailboxes[0].Read
			i := 1 + slices.IndexFunc(read[1:], func(l letter) bool { return l.Sender == read[0].Sender })
			read[0], read[i] = read[i], read[0]
		}, []promise{ordered}},
		"altered letter": {func(r *record) {
			altered := r.Mailboxes[0].Read[0]
			altered.Payload[0]++
			r.Mailboxes[0].Read = append(r.Mailboxes[0].Read, altered)
		}, []promise{authentic}},
		"letter with a bad signature": {func(r *record) {
			r.Mailboxes[0].Read[0].Signed.Signature[40]++
		}, []promise{authentic, kept, neverDropped}},
		"forged joint signature": {func(r *record) {
			withReceipt(r, true).Receipt.Attestation.Certificate.Signatures[0][40]++
		}, []promise{genuine}},
		"forged signature in a list": {func(r *record) {
			signatures := withReceipt(r, false).Receipt.Attestation.Certificate.Signatures
			signatures[len(signatures)-1][40]++
		}, []promise{genuine}},
		"genuine signatures, one short of a quorum": {func(r *record) {
			a := &withReceipt(r, false).Receipt.Attestation
			for short := 2 * len(examine([]*record{r}).lookUp(a.Key).Roster) / 3; bits.OnesCount32(a.Certificate.Signers) > short; {
				a.Certificate.Signers &= a.Certificate.Signers - 1
				a.Certificate.Signatures = a.Certificate.Signatures[1:]
			}
		}, []promise{genuine}},
		"another message's receipt": {func(r *record) {
			r.Sent[0].Receipt = r.Sent[1].Receipt
		}, []promise{genuine}},
		"an acceptance for a receipt": {func(r *record) {
			s := &r.Sent[slices.IndexFunc(r.Sent, func(s sent) bool {
				return s.Acceptance.Box != inbox && s.Acceptance.Position == s.Receipt.Attestation.Position
			})]
			s.Receipt.Attestation = *s.Acceptance
		}, []promise{genuine}},
		"forged acceptance": {func(r *record) {
			r.Sent[0].Acceptance.Crowded = true
		}, []promise{accepted}},
		"a forged sum of other streams": {func(r *record) {
			r.Sent[slices.IndexFunc(r.Sent, func(s sent) bool { return s.Acceptance.Kept })].Acceptance.Others++
		}, []promise{accepted}},
		"an acceptance that no quorum keeps": {func(r *record) {
			a := r.Sent[slices.IndexFunc(r.Sent, func(s sent) bool { return s.Acceptance.Kept })].Acceptance
			a.Kept, a.Full = false, true // which hashes alike
		}, []promise{accepted}},
		"expired keys": {func(r *record) {
			r.Params.Lifetime = time.Millisecond
		}, []promise{genuine, accepted, live}},
		"forged link": {func(r *record) {
			forged := r.Steps[0]
			forged.Link.Birth = forged.Link.Birth.Add(time.Second)
			r.Steps = append(r.Steps, forged)
		}, []promise{chained}},
		"a link signed by a stranger, who states its own key": {func(r *record) {
			forged, stranger := r.Steps[0], ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			c, digest := &forged.Link.Certificate, network(r.Network).statement(&forged.Link)
			c.Joint, c.Key, c.Signatures = true, (*hash)(stranger[32:]), [][64]byte{[64]byte(ed25519.Sign(stranger, digest[:]))}
			r.Steps = append(r.Steps, forged)
		}, []promise{chained}},
		"a genuine link that states a false key": {func(r *record) {
			forged := r.Steps[slices.IndexFunc(r.Steps, func(s step) bool { return s.Link.Certificate.Key != nil })]
			forged.Link.Certificate.Key = &r.Roots[0].Roster[0]
			r.Steps = append(r.Steps, forged)
		}, []promise{chained}},
		"a link under the plain sum": {func(r *record) {
			k, l := loneLink(r, time.Second)
			r.Roots, r.Steps = append(r.Roots, k), append(r.Steps, step{l})
		}, []promise{chained}},
		"evidence under the plain sum": {func(r *record) {
			k, first := loneLink(r, time.Second)
			_, second := loneLink(r, time.Minute)
			r.Forks = append(r.Forks, fork{k, [2]link{first, second}})
		}, []promise{reported}},
		"trusted key without a chain": {func(r *record) {
			r.Heads[0].ID[0]++
		}, []promise{chained}},
		"fork": {func(r *record) {
			f := r.Forks[0] // its links are really certified, and the false one seats only the attacker
			r.Roots, r.Steps = append(r.Roots, f.Key), append(r.Steps, step{f.Links[0]}, step{f.Links[1]})
		}, []promise{oneSuccessor, floor}},
		"fork of a key that nobody leaked": {func(r *record) { r.Leaked = nil }, []promise{oneSuccessor}},
		"unreported fork":                  {func(r *record) { r.Forks = nil }, []promise{reported}},
		"late delivery": {func(r *record) {
			s := last(r)
			s.Delivered = s.Scheduled.Add(deadline + time.Millisecond)
		}, []promise{inTime}},
		"late after an outage": {func(r *record) {
			s := last(r)
			r.Outages = append(r.Outages, outage{From: s.Scheduled.Add(time.Second), To: s.Scheduled.Add(time.Minute)})
			s.Delivered = s.Scheduled.Add(time.Minute + deadline + time.Millisecond)
		}, []promise{inTime}},
		"just in time after an outage": {func(r *record) {
			s := last(r)
			r.Outages = append(r.Outages, outage{From: s.Scheduled.Add(time.Second), To: s.Scheduled.Add(time.Minute)})
			s.Delivered = s.Scheduled.Add(time.Minute + deadline)
		}, nil},
		"late, with an outage elsewhere":  {func(r *record) { delayByOutage(r, false) }, []promise{inTime}},
		"late, with an outage on its way": {func(r *record) { delayByOutage(r, true) }, nil},
		"rosters under their floor":       {func(r *record) { r.Params.MinSeats = r.Params.MaxSeats + 1 }, []promise{floor}},
		"old links": {func(r *record) {
			for i := range r.Sent {
				r.Sent[i].Links = 1
			}
		}, []promise{onlyNew}},
		"unrecorded mailbox": {func(r *record) {
			r.Mailboxes = r.Mailboxes[1:]
		}, []promise{whole, kept, neverDropped}},
		"missing host": {func(r *record) { r.Hosts++ }, []promise{whole}},
	} {
		t.Run(name, func(t *testing.T) {
			r := recorded(t)
			c.plant(r)
			if a := examine([]*record{r}); !slices.Equal(a.broken(), c.want) {
				a.report(t.Output())
				t.Errorf("want broken %q", c.want)
			}
		})
	}
}

// Senders, readers and the two sides of a fork may each be on another host.
func TestHostsAreJudgedTogether(t *testing.T) {
	senders, readers := recorded(t), recorded(t)
	senders.Hosts, senders.Mailboxes = 2, nil
	readers.Hosts, readers.Host, readers.Sent = 2, 1, nil
	if broken := examine([]*record{senders, readers}).broken(); len(broken) > 0 {
		t.Errorf("broken: %q", broken)
	}
	f := senders.Forks[0]
	for i, r := range []*record{senders, readers} {
		r.Roots, r.Steps = append(r.Roots, f.Key), append(r.Steps, step{f.Links[i]})
	}
	if broken := examine([]*record{senders, readers}).broken(); !slices.Equal(broken, []promise{oneSuccessor, floor}) {
		t.Errorf("with a fork between the hosts, broken: %q", broken)
	}
}
